package treesim

import (
	"errors"
	"io"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/sluice/internal/query"
)

func TestATaskSaysWhenItIsEnding(t *testing.T) {
	scenario(t, "one task", fleet(1), func(t *testing.T, c *cluster) {
		var read, readThen atomic.Int64
		who := query.Client{Task: true, Ending: func() { readThen.Store(read.Load()) }}
		result, err := c.process(c.topology.Tier(1)[0].Name).engine.Open(t.Context(), everything(), who)
		if err != nil {
			t.Fatal(err)
		}
		defer result.Close()
		for {
			frame, err := result.Next(t.Context())
			if errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				t.Fatal(err)
			}
			read.Add(int64(len(frame.Bytes)))
			result.Done(frame)
		}
		const frameBytes = 128 << 10
		if left := read.Load() - readThen.Load(); readThen.Load() == 0 || left < fleetShards*frameBytes/16 || left > 2*fleetShards*frameBytes {
			t.Errorf("it says so after %d of %d bytes, want about a frame of each shard before the end", readThen.Load(), read.Load())
		}
	})
}

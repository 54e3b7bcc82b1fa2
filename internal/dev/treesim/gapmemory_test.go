package treesim

import (
	"errors"
	"io"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/query"
)

func TestATrailersGapsAreOnTheLedger(t *testing.T) {
	const shards = 12
	req := everything()
	req.AllowPartial, req.ShardWait = true, 0
	req.After = series.After(keyOf(1, strings.Repeat("\x01", 30_000)), nil)
	withoutShards := func(t *testing.T, c *cluster) (state *result.State, held int64, end error) {
		for shard := range shards {
			killTwo(c, shard)
		}
		opened, err := c.process("root-0").engine.Open(t.Context(), req, query.Client{})
		if err != nil {
			t.Fatal(err)
		}
		defer opened.Close()
		for state = new(result.State); ; {
			frame, err := opened.Next(t.Context())
			if err != nil {
				return state, c.process("root-0").ledger.Reserved(), err
			}
			if err := state.Add(frame.Bytes); err != nil {
				t.Fatal(err)
			}
			opened.Done(frame)
		}
	}
	s := plain(10, shards, 2, 1)
	scenario(t, "room", s, func(t *testing.T, c *cluster) {
		state, held, err := withoutShards(t, c)
		line := state.Trailer().Line()
		if !errors.Is(err, io.EOF) || len(state.Missing) != shards || held < int64(len(line)) {
			t.Errorf("%d bytes are reserved for %d gaps in %d bytes, and the result ends with %v", held, len(state.Missing), len(line), err)
		}
	})
	s.ledgers = map[string]int64{"root-0": 4 << 20}
	scenario(t, "no room", s, func(t *testing.T, c *cluster) {
		state, _, err := withoutShards(t, c)
		if !fault.Is(err, fault.MemoryBudget) || len(state.Missing) == 0 {
			t.Errorf("the result ends with %v after %d gaps", err, len(state.Missing))
		}
	})
}

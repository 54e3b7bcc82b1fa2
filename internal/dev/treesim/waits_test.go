package treesim

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

func TestFrozenShardsAreWaitedForTogether(t *testing.T) {
	const shards = 12
	for _, isWarm := range []bool{false, true} {
		scenario(t, fmt.Sprint("links open=", isWarm), plain(100, shards, 1, 1), func(t *testing.T, c *cluster) {
			if isWarm {
				c.mustRead(everything(), nil)
			}
			for shard := range shards - 1 {
				for _, replica := range c.topology.Replicas(shard) {
					t.Cleanup(freeze(c, replica.Name))
				}
			}
			req, got, began := everything(), &reading{gaps: map[int]series.Cursor{}}, time.Now()
			req.AllowPartial, req.ShardWait = true, stream.DefaultShardWait
			if err := c.readFrom(t.Context(), c.topology.Node("root-0"), req, got, func() {}); err != nil || len(got.gaps) != shards-1 {
				t.Errorf("got %v, with the gaps %v", err, got.gaps)
			}
			if took := time.Since(began); took < req.ShardWait || took > req.ShardWait+shards*1500*time.Millisecond {
				t.Errorf("it took %v", took)
			}
		})
	}
}

func TestTheOnlyServerOfATierServesItsClientsWhileItDrains(t *testing.T) {
	long.Only(t)
	for _, name := range []string{"mid-0", "leaf-0"} {
		s := plain(20_000, 2, 1, 1, 1)
		s.rate = 1e6
		scenario(t, name, s, func(t *testing.T, c *cluster) {
			req, got := everything(), &reading{gaps: map[int]series.Cursor{}}
			if err := c.readFrom(t.Context(), c.topology.Node(name), req, got, c.process(name).engine.Drain); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAQueryWaitsForItsTurnAtTheTables(t *testing.T) {
	s, req, crowd := crowdedRoot()
	scenario(t, "behind a slow reader", s, func(t *testing.T, c *cluster) {
		crowd(c)
		first, err := c.process("root-0").engine.Open(t.Context(), req, query.Client{})
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(30*time.Second, first.Close)
		time.Sleep(2 * time.Second)
		c.mustRead(req, nil)
	})
}

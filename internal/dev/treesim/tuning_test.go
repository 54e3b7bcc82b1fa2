package treesim

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
)

// Each test here shows what one mechanism gains. TestSimulationCatchesMutants takes the mechanism out.

func TestSilencesOnOneMachineAreWaitedOutTogether(t *testing.T) {
	long.Only(t)
	s := plain(16000, 8, 1)
	s.rate = 20e6
	scenario(t, "one replica of each of 8 shards", s, func(t *testing.T, c *cluster) {
		got := c.mustRead(everything(), func(frames int) {
			if frames != 10 {
				return
			}
			frozen := map[int]bool{}
			for _, name := range c.busy(topology.Storage) {
				if shard := c.topology.Node(name).Shard; !frozen[shard] {
					frozen[shard] = true
					t.Cleanup(freeze(c, name))
				}
			}
		})
		if t.Logf("paused for %v, and %v in all", got.longestPause, got.paused); got.paused > 600*time.Millisecond {
			t.Errorf("the silences added up to %v", got.paused)
		}
	})
}

func TestAHungScanIsReplaced(t *testing.T) {
	for _, victim := range []string{"storage-0-a", "storage-0-b"} {
		s := plain(100, 1, 1)
		s.work = func(node string) time.Duration {
			if node == victim {
				return 10 * time.Second
			}
			return 0
		}
		scenario(t, victim, s, func(t *testing.T, c *cluster) {
			began := time.Now()
			if c.mustRead(everything(), nil); time.Since(began) > time.Second {
				t.Errorf("the hung scan held the query for %v", time.Since(began))
			}
		})
	}
}

// A leaf that resamples a long series, or evaluates an expression, may have nothing to send for seconds.
func TestANodeAtWorkIsNotReplaced(t *testing.T) {
	s := plain(10, 1, 2, 2, 1)
	s.warmUp = 5 * time.Second
	scenario(t, "5 s without a record", s, func(t *testing.T, c *cluster) {
		if c.mustRead(everything(), nil); c.races() > 0 {
			t.Errorf("%d spares were opened beside a node at work", c.races())
		}
	})
}

func TestReplicasThatOftenDifferBothSendData(t *testing.T) {
	r, s := rand.New(rand.NewPCG(1, 1)), plain(0, 1, 1)
	for i := range 1000 {
		s.data.add(stored{keyOf(i, ""), 0, noise(r, 10)}, func(i int) int { return i })
	}
	scenario(t, "in every series", s, func(t *testing.T, c *cluster) {
		c.mustRead(everything(), nil)
		if fetches := c.process("root-0").engine.Stats().Fetches; fetches > 20 {
			t.Errorf("%d series were fetched one by one", fetches)
		}
	})
}

// take reads so many bytes of a result, at the given time a byte.
func take(ctx context.Context, t *testing.T, result *query.Result, bytes int, each time.Duration) {
	for bytes > 0 {
		frame, err := result.Next(ctx)
		if err != nil {
			t.Error(err)
			return
		}
		bytes -= len(frame.Bytes)
		time.Sleep(time.Duration(len(frame.Bytes)) * each)
		result.Done(frame)
	}
}

func TestSlowReadersShareTheirCreditMessages(t *testing.T) {
	long.Only(t)
	s := plain(4000, 1, 1, 1)
	s.rate = 1e9
	scenario(t, "100 readers", s, func(t *testing.T, c *cluster) {
		const readers, bytes = 100, 2 << 20
		var crowd sync.WaitGroup
		for i := range readers {
			result, err := c.process("root-0").engine.Open(t.Context(), everything(), query.Client{})
			if err != nil {
				t.Fatal(err)
			}
			defer result.Close()
			crowd.Go(func() { take(t.Context(), t, result, bytes, time.Duration(8000+17*i)) })
		}
		crowd.Wait()
		var writes int
		c.fabric.change(func() { writes = c.fabric.writesBy["root-0"] })
		if t.Logf("%d writes", writes); writes > readers*bytes/(32<<10)/2 {
			t.Errorf("the root woke its child %d times", writes)
		}
	})
}

// All simulated nodes are on one machine, which with 4,098 storage nodes is kept busy by one start at a time.
func TestASmallQueryPassesTheStartsOfACrowd(t *testing.T) {
	const shards, used = 1366, 16
	s := plain(4000, used, 1)
	s.data.replicas = append(s.data.replicas, make([][3][]stored, shards-used)...)
	s.shape.Shards, s.rate, s.warmUp = shards, 100e6, 100*time.Millisecond
	scenario(t, "50 exports", s, func(t *testing.T, c *cluster) {
		engine, export := c.process("root-0").engine, everything()
		export.Shards = c.topology.AllShards()[:used]
		open := func(req stream.Query) *query.Result {
			result, err := engine.Open(t.Context(), req, query.Client{})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(result.Close)
			return result
		}
		for range 50 {
			open(export)
		}
		time.Sleep(time.Second)
		waiting := 0
		for _, q := range engine.Queries() {
			if q.WaitsFor == query.WaitsForTurn {
				waiting++
			}
		}
		if waiting < 30 {
			t.Errorf("the crowd's starts were not paced: only %d wait", waiting)
		}
		small, began := export, time.Now()
		small.Through = keyOf(9, "")
		if take(t.Context(), t, open(small), 1, 0); time.Since(began) > 3*s.warmUp {
			t.Errorf("the small query waited behind the crowd for %v", time.Since(began))
		}
	})
}

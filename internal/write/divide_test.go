package write

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
)

const maxCuts = 6

// cut splits the next shard, and does not tell the server.
func (f *fakeCluster) cut() {
	f.mu.Lock()
	defer f.mu.Unlock()
	before, layout, spares := f.grown.Placement(), f.grown.Layout().Clone(), f.grown.Spares()
	layout.Shards, layout.Seats[before.Shards] = before.Shards+1, [...]string{spares[0].Name, spares[1].Name, spares[2].Name}
	f.grown = f.grown.With(layout)

	parent := f.shards[before.NextParent()]
	parent.lastEdit.Index++
	child := *parent
	child.values = maps.Clone(parent.values)
	kept, moved := before.Residue(before.NextParent()).Halves()
	maps.DeleteFunc(parent.values, func(id series.ID, _ map[int64]uint64) bool { return moved.Holds(f.hashes[id]) })
	maps.DeleteFunc(child.values, func(id series.ID, _ map[int64]uint64) bool { return kept.Holds(f.hashes[id]) })
	f.shards = append(f.shards, &child)
}

// withGrowingCluster is withCluster for a server that hears of a split only by asking.
func withGrowingCluster(t *testing.T, test func(*fakeCluster)) {
	withCluster(t, 2, func(f *fakeCluster) {
		go func() {
			for f.ctx.Err() == nil {
				select {
				case <-f.cfg.Topology.Ahead():
					f.mu.Lock()
					_ = f.cfg.Topology.Replace(f.grown)
					f.mu.Unlock()
				case <-f.ctx.Done():
				}
			}
		}()
		test(f)
	})
}

func TestWritesFollowShardsThatAreSplitUnderThem(t *testing.T) {
	const senders, each, rounds = 6, 50, 12
	for seed := range uint64(40) {
		withGrowingCluster(t, func(f *fakeCluster) {
			r := rand.New(rand.NewPCG(seed, 1))
			f.grown.ShardBy = []string{"", "feeder"}[seed%2]
			f.limitCalls([]int{f.callBytes, 1 << 10}[r.IntN(2)])
			var group sync.WaitGroup
			for sender := range senders {
				group.Go(func() {
					for at := range int64(rounds) {
						// Of two values for a time, the first stays.
						began, samples := time.Now(), slices.Concat(scrape(sender*each, each, at, 1), scrape(sender*each, each*(sender/5), at, 2))
						result, err := f.Write(f.t.Context(), samples)
						if took := time.Since(began); err != nil || result.Saved != each || took > time.Second {
							t.Errorf("seed %d: after %v: %.80v: %v", seed, took, result, err)
						}
					}
				})
			}
			for range maxCuts {
				time.Sleep(time.Duration(r.IntN(2)*r.IntN(40)) * time.Millisecond)
				f.cut()
			}
			group.Wait()
			for i := range senders * each * rounds {
				if value, _ := f.held(keyOf(i/rounds), int64(i%rounds)); value != 1 {
					t.Fatalf("seed %d: series %d has %v at %d", seed, i/rounds, value, i%rounds)
				}
			}
		})
	}
}

func TestWhatEveryShardGetsReachesThoseThatTheServerHasNotHeardOf(t *testing.T) {
	for name, c := range map[string]struct {
		send    func(*fakeCluster) error
		hasCome func(*fakeShard) bool
	}{
		"a deletion": {
			func(f *fakeCluster) error {
				return f.Delete(f.t.Context(), wire.Deletion{Selectors: []selector.Selector{{}}})
			},
			func(s *fakeShard) bool { return len(s.values) == 0 },
		},
		"a withdrawal": {
			func(f *fakeCluster) error { return f.Withdraw(f.t.Context(), withdrawal.Attempt{Epoch: 1, Hash: 1}) },
			func(s *fakeShard) bool { return s.hasWithdrawn },
		},
		"a probe": {
			func(f *fakeCluster) error { return f.Probe(f.t.Context()) },
			func(s *fakeShard) bool { return s.entries == 2 },
		},
	} {
		withGrowingCluster(t, func(f *fakeCluster) {
			f.mustSave(scrape(0, 100, 1, 1)...)
			for range 3 {
				f.cut()
			}
			err := c.send(f)
			for shard := range 5 {
				f.change(shard, func(s *fakeShard) {
					if err != nil || !c.hasCome(s) {
						t.Errorf("%s has missed shard %d: %v", name, shard, err)
					}
				})
			}
		})
	}
}

func TestAWriteWithoutAReplyIsNotRepeatedAfterASplit(t *testing.T) {
	withGrowingCluster(t, func(f *fakeCluster) {
		key := f.keyIn(0)
		f.mustSave(one(key, 1, 1))
		f.intercept = func(_ context.Context, _ *topology.Node, answer func() []byte) ([]byte, error) {
			answer()
			f.change(0, func(s *fakeShard) { s.deleteAll(); f.intercept = nil })
			f.cut()
			return nil, fault.New(fault.Unavailable, "the reply is lost")
		}
		_, err := f.Write(f.t.Context(), []Series{one(key, 2, 1)})
		if _, isBack := f.held(key, 2); isBack || !fault.Is(err, fault.Unavailable) {
			t.Errorf("the deleted sample is back: %v, and the write ended with %v", isBack, err)
		}
	})
}

// While hundreds of shards are split in a row, nearly every request meets a split.
func TestADividedWriteWaitsForThePacerOnlyOnce(t *testing.T) {
	withGrowingCluster(t, func(f *fakeCluster) {
		f.pacer.windowStart = time.Now().Add(time.Hour) // so that it forgets no call
		f.cut()
		if _, err := f.Write(f.t.Context(), scrape(0, 50, 0, 1)); err != nil {
			t.Fatal(err)
		}
		if paced := f.pacer.calls; paced != 2 {
			t.Errorf("%d calls have asked the pacer, want only the first to each of the two old shards", paced)
		}
	})
}

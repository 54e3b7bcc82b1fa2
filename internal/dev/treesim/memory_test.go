package treesim

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
)

// Each leaf has room for one query, and two queries reach them in any order.
func TestQueriesNeverWaitForEachOtherAcrossTiers(t *testing.T) {
	s := plain(2000, 2, 2, 2)
	s.ledgers = map[string]int64{"leaf-0": 740 << 10, "leaf-1": 740 << 10}
	scenario(t, "two", s, func(t *testing.T, c *cluster) {
		c.mustRead(everything(), nil)
		var both sync.WaitGroup
		errs := make([]error, 2)
		for i := range errs {
			both.Go(func() {
				began := time.Now()
				got := &reading{}
				if errs[i] = c.readFrom(t.Context(), c.topology.Tier(2)[i], everything(), got, func() {}); errs[i] == nil {
					if err := got.check(c.data.expect(everything()), true); err != nil {
						t.Error(err)
					}
				} else if !fault.Is(errs[i], fault.MemoryBudget) || time.Since(began) > 100*time.Millisecond {
					t.Errorf("after %v: %v", time.Since(began), errs[i])
				}
			})
		}
		both.Wait()
		if errs[0] == nil && errs[1] == nil {
			t.Error("the leaves had room for both")
		}
	})
}

func TestASmallQueryPassesAFullRoot(t *testing.T) {
	s := plain(2000, 2, 2, 1)
	s.ledgers = map[string]int64{"root-0": 5 << 20}
	scenario(t, "full", s, func(t *testing.T, c *cluster) {
		engine := c.process("root-0").engine
		for {
			result, err := engine.Open(t.Context(), everything(), query.Client{})
			if err != nil {
				if !fault.Is(err, fault.MemoryBudget) || fault.From(err).NeededBytes == 0 {
					t.Fatalf("got %#v", err)
				}
				break
			}
			defer result.Close()
		}
		small := everything()
		small.Through = keyOf(9, "")
		began := time.Now()
		if c.mustRead(small, nil); time.Since(began) > 100*time.Millisecond {
			t.Errorf("the small query took %v", time.Since(began))
		}

		time.AfterFunc(2*time.Second, func() {
			queries := engine.Queries()
			if queued := queries[len(queries)-1]; queued.WaitsFor != query.WaitsForBudget || !engine.Cancel(queued.ID) {
				t.Errorf("the queued query is %+v", queued)
			}
		})
		if _, err := engine.Open(t.Context(), everything(), query.Client{}); !fault.Is(err, fault.Cancelled) {
			t.Errorf("a cancelled query that was queued gave %v", err)
		}
	})
}

// Remote read and striped exports ask for the next frame before they give the last one back.
func TestALargeRecordFollowsAFrameThatIsStillHeld(t *testing.T) {
	r, s := rand.New(rand.NewPCG(1, 1)), plain(1, 1, 1)
	s.data.add(stored{keyOf(1, strings.Repeat("x", 16<<10)), 0, randomSamples(r, 10)}, nil)
	scenario(t, "16 KiB of labels", s, func(t *testing.T, c *cluster) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		result, err := c.process("root-0").engine.Open(ctx, everything(), query.Client{})
		if err != nil {
			t.Fatal(err)
		}
		defer result.Close()
		for {
			frame, err := result.Next(ctx)
			if errors.Is(err, io.EOF) {
				return
			} else if err != nil {
				t.Fatal(err)
			}
			time.AfterFunc(time.Second, func() { result.Done(frame) })
		}
	})
}

// An admitted export must not fail because others have taken the remaining floors since.
func TestLargeRecordsPassAFullServer(t *testing.T) {
	r, s := rand.New(rand.NewPCG(1, 1)), plain(2000, 4, 2, 1)
	for i := range 8 {
		s.data.add(stored{keyOf(2000+i, strings.Repeat("x", 16<<10)), i % 4, randomSamples(r, 10)}, nil)
	}
	s.ledger = 12 << 20
	for _, name := range []string{"root-0", "leaf-0"} {
		scenario(t, name, s, func(_ *testing.T, c *cluster) {
			ledger := c.process(name).ledger
			others := ledger.Empty(flow.Large)
			defer others.Release()
			c.mustRead(everything(), func(int) {
				_ = others.Resize(others.Bytes() + ledger.Free(flow.Large)) // if the run took some meanwhile, the next call succeeds
			})
		})
	}
}

// A merge needs an input's next record as soon as it has passed on the last. If
// that one filled the window, every input in turn would cost a round trip.
func TestLargeRecordsDoNotCostARoundTripEach(t *testing.T) {
	const shards = 200
	r, d := rand.New(rand.NewPCG(1, 1)), newDataset(shards)
	for i := range 20 * shards {
		d.add(stored{keyOf(i, strings.Repeat("x", 9000)), r.IntN(shards), randomSamples(r, 1)}, nil)
	}
	s := setup{shape: topology.Shape{Shards: shards, Tiers: []int{100, 10, 1}}, data: d, latency: 10 * time.Millisecond, rate: 200e6, ledger: 1 << 30}
	scenario(t, "20 ms", s, func(t *testing.T, c *cluster) {
		began := time.Now()
		c.mustRead(everything(), nil)
		if trips := time.Since(began) / (2 * s.latency); trips > shards/2 {
			t.Errorf("%d shards took %d round trips", shards, trips)
		}
	})
}

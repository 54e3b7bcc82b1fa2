package results

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
)

const computing = time.Second

// A stopwatch is a cluster whose every answer takes a second, and says when, for whom and as of what time it was computed.
type stopwatch struct {
	*Batcher
	t                     *testing.T
	series                int
	failure               error
	panics                atomic.Bool // the next computation does
	computations, running atomic.Int64
}

func newStopwatch(t *testing.T) *stopwatch {
	s := &stopwatch{t: t, series: 1}
	s.Batcher = NewBatcher(New(s.open, topology.Hold(&topology.Topology{Shards: 1}), flow.NewLedger(32<<20), nil), nil)
	t.Cleanup(func() {
		if synctest.Wait(); len(s.turns) > 0 || s.cache.ledger.Reserved() > 0 || s.running.Load() > 0 {
			t.Errorf("%d queries, %d bytes and %d computations are left", len(s.turns), s.cache.ledger.Reserved(), s.running.Load())
		}
	})
	return s
}

func (s *stopwatch) open(ctx context.Context, req stream.Query, who query.Client) (backend.Source, error) {
	s.computations.Add(1)
	s.running.Add(1)
	defer s.running.Add(-1)
	point := chunk.Samples{Times: []int64{req.Start}, Values: []float64{float64(time.Now().UnixMilli())}}
	select {
	case <-time.After(computing):
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if s.panics.Swap(false) {
		panic("a bug in the engine")
	}
	who.Overrides.Add(stream.Overrides{Shards: []int{7}})
	who.Plan.NoteSparse(time.Hour)
	var list recordList
	for i := range s.series {
		key := must(series.KeyFromMap(map[string]string{"for": req.PromQL + who.Scope.String(), "n": fmt.Sprintf("%06d", i)}))
		list = append(list, stream.AppendPiece(nil, key, point.Summarize(), new(chunk.Encoder).Append(nil, point)))
	}
	return &frames{Source: &list}, s.failure
}

// view asks for the present value of an expression, and checks the answer. It calls each, if set, with each record.
func (s *stopwatch) view(ctx context.Context, expression string, scope selector.Scope, each func(Source)) error {
	asked := time.Now().UnixMilli()
	req := stream.Query{PromQL: expression, Request: stream.Request{Start: asked, End: asked}}
	who := query.Client{Plan: must(compile(&req)), Scope: scope, Overrides: new(stream.OverrideSet), Overhead: 1000}
	result, err := s.Open(ctx, req, who, compile, true)
	if err != nil {
		return err
	}
	defer result.Close()
	count := 0
	for record, err := range result.Records() {
		if err != nil {
			return err
		}
		point := must(record.Samples(new(chunk.Decoder)))
		if count++; point.Times[0] < asked || int64(point.Values[0]) < asked || string(record.Key().Get("for")) != expression+scope.String() {
			s.t.Errorf("WRONG ANSWER: %s at %d got %v %v", expression, asked, record.Key(), point)
		}
		if each != nil {
			each(result)
		}
	}
	if count != s.series || len(who.Overrides.All().Shards) != 1 || who.Plan.SparseInterval() != time.Hour {
		s.t.Errorf("WRONG ANSWER: it has %d series, or lacks its warnings", count)
	}
	return nil
}

// crowd has 30 viewers ask within five seconds, and returns the longest wait.
func crowd(view func(viewer int)) (longest time.Duration) {
	var viewers sync.WaitGroup
	var mu sync.Mutex
	for i := range 30 {
		viewers.Go(func() {
			time.Sleep(time.Duration(i) * 170 * time.Millisecond)
			began := time.Now()
			view(i)
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, time.Since(began))
		})
	}
	viewers.Wait()
	return longest
}

func TestViewersShareComputationsThatBeginAfterTheyAsk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStopwatch(t)
		north := selector.Unlimited().And(selector.Selector{{Name: "region", Value: "north"}})
		longest := crowd(func(i int) {
			if err := s.view(t.Context(), []string{"a", "a", "b"}[i%3], []selector.Scope{selector.Unlimited(), north, north}[i%3], nil); err != nil {
				t.Error(err)
			}
		})
		if longest > 2*computing || s.computations.Load() > 3*6 {
			t.Errorf("the viewers took %d computations, and waited up to %v", s.computations.Load(), longest)
		}
	})
}

func TestQueriesThatDifferAreNotShared(t *testing.T) {
	seen := map[queryID]bool{}
	for _, req := range []stream.Query{
		{}, {PromQL: "a"}, {Step: 1}, {Lookback: 1}, {Zone: "UTC"}, {IsRetried: true}, {Request: stream.Request{Start: 1}},
		{Request: stream.Request{End: 1}}, {Request: stream.Request{Shards: []int{}}}, {Request: stream.Request{AllowUnconfirmed: true}},
	} {
		id := idOf(t.Context(), req, query.Client{}, sameTime)
		if seen[id] {
			t.Errorf("WRONG ANSWER: %+v is taken for another query", req)
		}
		seen[id] = true
	}
}

func TestASlowClientHoldsUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStopwatch(t)
		var slow sync.WaitGroup
		defer slow.Wait()
		if longest := crowd(func(i int) {
			view := func(each func(Source)) { _ = s.view(t.Context(), "a", selector.Unlimited(), each) }
			if i%10 == 0 {
				slow.Go(func() { view(func(result Source) { result.Sending(); time.Sleep(time.Hour) }) })
			} else {
				view(nil)
			}
		}); longest > 2*computing {
			t.Errorf("a viewer waited %v", longest)
		}
	})
}

func TestAResultThatIsTooLargeToShareIsComputedForEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStopwatch(t)
		s.series = 5000
		crowd(func(int) {
			if err := s.view(t.Context(), "a", selector.Unlimited(), nil); err != nil {
				t.Error(err)
			}
		})
		if s.computations.Load() < 30 {
			t.Errorf("%d computations were held for 30 viewers", s.computations.Load())
		}
	})
}

func TestAFailureReachesTheWholeBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStopwatch(t)
		s.failure = fault.New(fault.ShardUnavailable, "shard 3 is down")
		crowd(func(int) {
			if err := s.view(t.Context(), "a", selector.Unlimited(), nil); err == nil || !strings.Contains(err.Error(), "shard 3") {
				t.Errorf("a viewer gets %v", err)
			}
		})
	})
}

func TestAViewerThatLeavesEndsOnlyItsOwnQuery(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the race detector crashes if two threads fire timers of one bubble
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			s := newStopwatch(t)
			crowd(func(i int) {
				// Some leave at the very moment at which their turn comes.
				patience := time.Duration(rand.New(rand.NewPCG(seed, uint64(i))).Uint64N(10+3*seed)) * 10 * time.Millisecond
				ctx, leave := context.WithTimeout(t.Context(), patience)
				defer leave()
				if err := s.view(ctx, "a", selector.Unlimited(), nil); err != nil && (ctx.Err() == nil || !errors.Is(err, ctx.Err())) {
					t.Errorf("a viewer gets %v", err)
				}
			})
		})
	}
}

func TestAPanicHoldsUpNoLaterQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStopwatch(t)
		s.panics.Store(true)
		func() {
			defer func() { _ = recover() }() // as the HTTP server does
			if err := s.view(t.Context(), "a", selector.Unlimited(), nil); !fault.Is(err, fault.Internal) {
				t.Errorf("the query that panics gets %v", err)
			}
		}()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began := time.Now()
		if err := s.view(ctx, "a", selector.Unlimited(), nil); err != nil || time.Since(began) > computing {
			t.Errorf("the next query gets %v after %v", err, time.Since(began))
		}
	})
}

func TestAQueryThatWorksAloneDoesNotTimeOutBehindItsTwin(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the race detector crashes if two threads fire timers of one bubble
	synctest.Test(t, func(t *testing.T) {
		s := newStopwatch(t)
		crowd(func(int) {
			ctx, cancel := context.WithTimeout(t.Context(), computing*6/5)
			defer cancel()
			if err := s.view(ctx, "a", selector.Unlimited(), nil); err != nil {
				t.Errorf("a viewer gets %v", err)
			}
		})
	})
}

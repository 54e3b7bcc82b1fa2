package write

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// replicas is a network of storage nodes that never restart. Package replica tests
// the coordinator against real ones.
type replicas struct {
	*Coordinator
	topology *topology.Topology
	ledger   *flow.Ledger
	// delay says how long a call takes to arrive.
	delay func(to *topology.Node) time.Duration

	mu   sync.Mutex
	held map[*topology.Node]map[position]uint64
}

func newReplicas(tb testing.TB, shards int, memory int64) *replicas {
	r := &replicas{
		topology: topology.New(topology.Shape{Shards: shards, Tiers: []int{1}}), ledger: flow.NewLedger(memory),
		held: map[*topology.Node]map[position]uint64{}, delay: func(*topology.Node) time.Duration { return time.Millisecond },
	}
	r.Coordinator = New(Config{r.topology, r, r.ledger, slog.New(slog.DiscardHandler)})
	tb.Cleanup(func() {
		if r.Close(); r.ledger.Reserved() != 0 {
			tb.Errorf("%d bytes are still reserved", r.ledger.Reserved())
		}
	})
	return r
}

func (r *replicas) Handle(string, transport.CallHandler) {}

func (r *replicas) Call(ctx context.Context, to *topology.Node, method string, request []byte) (_ []byte, err error) {
	select {
	case <-time.After(r.delay(to)):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	var room int
	if method == wire.Write {
		room, request, err = wire.CutWriteHeader(request)
	} else {
		_, request, err = wire.CutView(request)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held[to] == nil {
		r.held[to] = map[position]uint64{}
	}
	var ack wire.Ack
	var decoder batch.Decoder
	var previous series.Key
	for place := -1; len(request) > 0 && err == nil; {
		var key series.Key
		var run batch.Run
		if key, run, request, err = batch.Cut(request); err != nil {
			return nil, err
		}
		if !bytes.Equal(key, previous) {
			place, previous = place+1, key
		}
		if key.Shard(r.topology.Shards) != to.Shard {
			panic("a series came to the wrong shard")
		}
		var samples chunk.Samples
		samples, err = decoder.Decode(run)
		for i, t := range samples.Times {
			at, bits := position{string(key), t}, math.Float64bits(samples.Values[i])
			switch held, found := r.held[to][at]; {
			case !found || method == wire.Correct:
				r.held[to][at] = bits
			case held == bits:
			case len(ack.Conflicts) < room:
				ack.Conflicts = append(ack.Conflicts, wire.Conflict{Series: place, Time: t, Held: held})
			default:
				ack.Omitted++
			}
		}
	}
	return ack.Append(nil), err
}

// holding returns how many samples a replica of each shard holds, all together.
func (r *replicas) holding(replica int) (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for node, held := range r.held {
		if node.Replica == replica {
			n += len(held)
		}
	}
	return n
}

func named(name string) series.Key {
	return series.AppendField(series.AppendField(nil, "__name__"), name)
}

// of returns a series with the given pairs of time and value.
func of(name string, pairs ...float64) Series {
	s := Series{Key: named(name)}
	for i := 0; i < len(pairs); i += 2 {
		s.Append(int64(pairs[i]), pairs[i+1])
	}
	return s
}

func grid(count, samples int, start, step int64, value float64) []Series {
	batch := make([]Series, count)
	for i := range batch {
		batch[i].Key = named(fmt.Sprintf("%0120d", i))
		for j := range int64(samples) {
			batch[i].Append(start+j*step, value+float64(j%10))
		}
	}
	return batch
}

func TestEverySampleIsSavedOrNamed(t *testing.T) {
	reserved, _ := series.NewKey(series.Label{Name: "source", Value: "synthetic"})
	for name, test := range map[string]struct {
		before, batch  []Series
		saved, refused int
		names          string
	}{
		"nothing":               {batch: []Series{of("a")}},
		"any order, repeated":   {batch: []Series{of("a", 3, 1, 1, 1, 3, 1), of("b", 1, 1), of("a", 2, 1, 1, 1)}, saved: 6},
		"two values at once":    {batch: []Series{of("a", 1, 5), of("a", 1, 6)}, saved: 1, refused: 1, names: "with value 6: another value"},
		"the second is saved":   {before: []Series{of("a", 1, 6)}, batch: []Series{of("a", 1, 5, 1, 6, 1, 5)}, saved: 1, refused: 2, names: "with value 5: another value"},
		"minus zero is another": {before: []Series{of("a", 1, 0)}, batch: []Series{of("a", 1, math.Copysign(0, -1))}, refused: 1, names: "value -0"},
		"generated series":      {batch: []Series{{reserved, of("", 1, 1).Samples}, of("a", 1, 1)}, saved: 1, refused: 1, names: "generated"},
		"times out of range":    {batch: []Series{of("a", -1e15, 1, 0, 1, 1e18, 1)}, saved: 1, refused: 2, names: "milliseconds"},
		"the reserved NaN":      {batch: []Series{of("a", 1, math.Float64frombits(series.ContestedNaN), 2, math.NaN())}, saved: 1, refused: 1, names: "reserved"},
		"one long series":       {batch: grid(1, 3*partSamples, 0, 10, 1), saved: 3 * partSamples},
		"a sample a day":        {batch: grid(1, 10_000, 0, chunk.Window, 1), saved: 10_000},
		"all in conflict":       {before: grid(50, 1440, 0, 1, 1), batch: grid(51, 1440, 0, 1, 2), saved: 1440, refused: 50 * 1440, names: "and 71990 more"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newReplicas(t, 3, flow.Capacity(64<<20))
				if _, err := r.Write(t.Context(), test.before); err != nil {
					t.Fatal(err)
				}
				sent := fmt.Sprint(test.batch)
				result, err := r.Write(t.Context(), test.batch)
				if err != nil || result.Saved != test.saved || result.Refused != test.refused || !strings.Contains(result.String(), test.names) {
					t.Errorf("got %v, %v", result, err)
				}
				if fmt.Sprint(test.batch) != sent {
					t.Error("the caller's batch was changed")
				}
			})
		})
	}
}

func TestAFrozenThirdCostsNeitherTimeNorUnboundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicas(t, 2, flow.Capacity(64<<20))
		r.delay = func(to *topology.Node) time.Duration {
			return []time.Duration{time.Millisecond, 2 * time.Millisecond, 5 * time.Second}[to.Replica]
		}
		const writes, count = 300, 200
		for i := range int64(writes) {
			began := time.Now()
			if _, err := r.Write(t.Context(), grid(count, 1, i, 1, 1)); err != nil || time.Since(began) != 2*time.Millisecond {
				t.Fatalf("write %d took %v of simulated time: %v", i, time.Since(began), err)
			}
		}
		if held := r.ledger.Reserved(); held == 0 || held > r.ledger.Limit(flow.Work)/4 {
			t.Errorf("the backlog holds %d bytes", held)
		}
		time.Sleep(callTimeout)
		if got := r.holding(2); got == 0 || got >= writes*count || r.ledger.Reserved() != 0 {
			t.Errorf("the third got %d of %d samples, and %d bytes stay reserved", got, writes*count, r.ledger.Reserved())
		}
	})
}

func TestOverloadIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicas(t, 2, flow.Capacity(64<<20))
		r.delay = func(*topology.Node) time.Duration { return time.Hour }
		errs := make(chan error)
		for i := range int64(100) {
			go func() {
				_, err := r.Write(t.Context(), grid(2000, 1, i, 1, 1))
				errs <- err
			}()
			synctest.Wait()
		}
		began, codes := time.Now(), map[fault.Code]int{}
		for range 100 {
			err := <-errs
			if codes[fault.From(err).Code]++; fault.Is(err, fault.MemoryBudget) && time.Since(began) > 0 {
				t.Errorf("a refusal came after %v", time.Since(began))
			}
		}
		if len(codes) != 2 || codes[fault.MemoryBudget] == 0 || codes[fault.ShardUnavailable] == 0 {
			t.Errorf("the writes ended in %v", codes)
		}
	})
}

func TestAPrepaidWriteWaitsOnlyForWhatItLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicas(t, 2, flow.Capacity(64<<20))
		others, _ := r.ledger.Reserve(flow.Work, r.ledger.Limit(flow.Work))
		if _, err := r.WritePrepaid(t.Context(), grid(2000, 1, 0, 1, 1), 2<<20); err != nil {
			t.Error(err)
		}
		time.AfterFunc(patience*3/2, others.Release)
		if _, err := r.WritePrepaid(t.Context(), grid(2000, 1, 0, 1, 1), 600<<10); !fault.Is(err, fault.MemoryBudget) {
			t.Errorf("with too little paid, got %v", err)
		}
		if _, err := r.WritePrepaid(t.Context(), grid(2000, 1, 0, 1, 1), 600<<10); err != nil {
			t.Errorf("with memory freed in time, got %v", err)
		}
	})
}

// busyReplicas have no memory for calls until some time.
type busyReplicas struct {
	*replicas
	until time.Time
}

func (b busyReplicas) Call(ctx context.Context, to *topology.Node, method string, request []byte) ([]byte, error) {
	if time.Now().Before(b.until) {
		return nil, fault.New(fault.MemoryBudget, "full")
	}
	return b.replicas.Call(ctx, to, method, request)
}

func TestAWriteWaitsForReplicasThatAreOnlyBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicas(t, 2, flow.Capacity(64<<20))
		r.cfg.Network = busyReplicas{r, time.Now().Add(callTimeout * 3 / 2)}
		if _, err := r.Write(t.Context(), grid(10, 1, 0, 1, 1)); !fault.Is(err, fault.ShardUnavailable) {
			t.Errorf("the first write got %v", err)
		}
		if _, err := r.Write(t.Context(), grid(10, 1, 0, 1, 1)); err != nil {
			t.Errorf("the second write got %v", err)
		}
	})
}

func TestAWriteToManyShardsFitsASmallServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicas(t, 800, flow.Capacity(64<<20))
		if result, err := r.Write(t.Context(), grid(10_000, 1, 0, 1, 1)); err != nil || result.Saved != 10_000 {
			t.Errorf("got %v, %v", result, err)
		}
	})
}

// With the third replica gone, two values that reached the others in opposite
// orders could not be decided.
func TestRacingWritersOfOneServerTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicas(t, 1, 64<<20)
		began := time.Now()
		r.delay = func(to *topology.Node) time.Duration {
			if early := time.Since(began) == 0; to.Replica == 2 {
				return time.Hour
			} else if early == (to.Replica == 0) {
				return time.Millisecond
			}
			return 9 * time.Millisecond
		}
		var writers sync.WaitGroup
		for i := range 2 {
			writers.Go(func() {
				if result, err := r.Write(t.Context(), []Series{of("a", 1, float64(i))}); err != nil || result.Refused != i {
					t.Errorf("writer %d: %v, %v", i, result, err)
				}
			})
			time.Sleep(time.Microsecond)
		}
		writers.Wait()
	})
}

type acknowledger struct{ wire.Network }

func (acknowledger) Call(context.Context, *topology.Node, string, []byte) ([]byte, error) {
	return wire.Ack{}.Append(nil), nil
}

// BenchmarkWrite measures the coordinator alone, against replicas that answer at once.
func BenchmarkWrite(b *testing.B) {
	for _, shape := range []struct{ shards, series, samples int }{{2, 2000, 1}, {2, 100, 1440}, {800, 2000, 1}} {
		b.Run(fmt.Sprintf("shards=%d/series=%d/samples=%d", shape.shards, shape.series, shape.samples), func(b *testing.B) {
			r := newReplicas(b, shape.shards, 1<<30)
			r.cfg.Network = acknowledger{}
			batch := grid(shape.series, shape.samples, 0, 60_000, 1)
			b.ReportAllocs()
			for b.Loop() {
				if _, err := r.Write(b.Context(), batch); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*shape.series*shape.samples), "ns/sample")
		})
	}
}

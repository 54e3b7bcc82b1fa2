package write

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestLoneWriteLeavesAtOnce(t *testing.T) {
	withCluster(t, 800, func(f *fakeCluster) {
		f.mustSave(one(keyOf(1), 1, 1))
		began := time.Now()
		f.mustSave(one(keyOf(1), 2, 1))
		if took := time.Since(began); took != commitTime {
			t.Errorf("it took %v, and the shard only %v", took, commitTime)
		}
	})
}

func TestRequestsShareCallsAndKeepTheirOwnRefusals(t *testing.T) {
	const senders, each, shards = 100, 200, 50
	withCluster(t, shards, func(f *fakeCluster) {
		f.mustSave(scrape(0, senders*each, 1, 230.5)...)
		var group sync.WaitGroup
		for sender := range senders {
			group.Go(func() {
				// Each sender contradicts as many saved samples as its number.
				samples := slices.Concat(scrape(sender*each, each, 2, 1), scrape(sender*each, sender, 1, 110))
				result, err := f.Write(f.t.Context(), samples)
				if err != nil || result.Saved != each || result.Refused != sender {
					t.Errorf("sender %d: %v: %v", sender, result, err)
				}
				for _, r := range result.Refusals {
					own := slices.ContainsFunc(samples[each:], func(s Series) bool { return slices.Equal(s.Key, r.Key) })
					if !own || r.Time != 1 || r.Value != 110 || strings.Contains(r.String(), "230.5") {
						t.Errorf("sender %d is told %v", sender, r)
					}
				}
			})
		}
		group.Wait()
		for i, s := range f.shards {
			if s.entries > 5 {
				t.Errorf("shard %d got %d entries from %d requests", i, s.entries, senders)
			}
		}
	})
}

func TestBusyServersSendToAShardAtTheSameMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards = 800
		var moments []time.Time
		for server := range 3 {
			p := newPacer(shards)
			for shard := range shards {
				if delay, linger := p.next(shard); delay != 0 || linger != 0 {
					t.Fatalf("call %d of an idle server waits %v and %v", shard, delay, linger)
				}
			}
			time.Sleep(time.Duration(1+server) * 7 * time.Millisecond)
			delay, _ := p.next(700)
			moments = append(moments, time.Now().Add(delay))
		}
		if len(slices.CompactFunc(slices.Clone(moments), time.Time.Equal)) != 1 {
			t.Errorf("they send at %v", moments)
		}
	})
}

func TestKeysTravelOnlyForNewSeries(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		f.mustSave(scrape(0, 1000, 1, 1)...)
		f.shards[0].bytes = 0
		f.mustSave(scrape(1, 1000, 2, 1)...)
		if _, ok := f.held(keyOf(1000), 2); !ok || f.shards[0].bytes > 2*1000*liveItemBytes {
			t.Errorf("%d bytes were sent, and the new series is saved: %v", f.shards[0].bytes, ok)
		}
	})
}

// A countedSource notes what a Coordinator asks of it.
type countedSource struct {
	sliceSource
	held    int64
	rereads int
}

func (s *countedSource) Shrink(bytes int64, _ bool) { s.held = bytes }

func (s *countedSource) Reread(add func(series.Key)) error {
	s.rereads++
	return s.sliceSource.Reread(add)
}

func TestKeysAreKeptOnlyWhileMostRequestsNeedThem(t *testing.T) {
	const count = 2000
	withCluster(t, 800, func(f *fakeCluster) {
		keyBytes := int64(count * len(keyOf(0)))
		save := func(first int, at int64, value float64) (*countedSource, Result) {
			source := &countedSource{sliceSource: scrape(first, count, at, value)}
			result, err := f.Save(f.t.Context(), wire.Samples, source, 0)
			if _, ok := f.held(keyOf(first+count-1), at); err != nil || !ok {
				t.Errorf("the last series is saved: %v; %v", ok, err)
			}
			return source, result
		}
		if source, _ := save(0, 0, 1); source.held < keyBytes || source.rereads > 0 {
			t.Errorf("a new server's first request held %d bytes, and was read %d more times", source.held, source.rereads)
		}
		for at := range int64(demandWeight) {
			f.mustSave(one(keyOf(0), 1+at, 1))
		}
		if source, _ := save(0, 100, 1); source.held > keyBytes/2 || source.rereads > 0 {
			t.Errorf("known series held %d bytes, and were read %d more times", source.held, source.rereads)
		}
		if source, _ := save(count, 100, 1); source.rereads != 1 {
			t.Errorf("new series on most shards were read %d more times", source.rereads)
		}
		_, result := save(0, 100, 2)
		if result.Refused != count || len(result.Refusals) != MaxRefusals || result.Refusals[0].Key.Validate() != nil {
			t.Errorf("conflicts gave %v", result)
		}
	})
}

func TestARequestWithoutMemoryForItsKeysHoldsUpNoOther(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		f.mustSave(one(keyOf(0), 0, 1))
		synctest.Wait() // until that call has ended, and given back its memory
		f.keyDemand.unneeded.Store(demandScale)
		all := f.ledger.Charge(flow.Saving, f.ledger.Free(flow.Saving))
		defer f.ledger.Charge(flow.Overdraft, f.ledger.Free(flow.Overdraft)).Release()
		defer all.Release()
		errs := make([]error, 3)
		var group sync.WaitGroup
		for i, key := range []series.Key{keyOf(0), keyOf(1), keyOf(0)} { // the last two share a call
			group.Go(func() { _, errs[i] = f.Save(f.t.Context(), wire.Samples, sliceSource{one(key, int64(1+i), 1)}, 1<<20) })
			time.Sleep(time.Millisecond)
		}
		if group.Wait(); errs[0] != nil || !fault.Is(errs[1], fault.MemoryBudget) || errs[2] != nil {
			t.Errorf("got %v", errs)
		}
		if _, err := f.Save(f.t.Context(), wire.Samples, sliceSource{one(keyOf(1), 2, 1)}, 1<<20); err != nil {
			t.Errorf("sent again: %v", err)
		}
	})
}

// A starvedSource has no memory to read its keys again.
type starvedSource struct{ sliceSource }

func (starvedSource) Reread(func(series.Key)) error {
	return fault.New(fault.MemoryBudget, "no room to decode")
}

func TestKeysThatCannotBeReadAgainKeepNoMemory(t *testing.T) {
	withCluster(t, 2, func(f *fakeCluster) {
		before := f.ledger.Reserved()
		r := requestFrom(f.t.Context(), starvedSource{})
		r.series = 1000
		for range f.shards { // each one's call asks before the request is closed
			if err := f.loadKeys(r); !fault.Is(err, fault.MemoryBudget) {
				t.Errorf("got %v", err)
			}
		}
		r.close()
		if leaked := f.ledger.Reserved() - before; leaked != 0 {
			t.Errorf("%d bytes stay reserved", leaked)
		}
	})
}

// Requests of any shape, larger than a call too, end as if their samples had been sent one by one.
func TestAgainstAModel(t *testing.T) {
	for seed := range uint64(8) {
		withCluster(t, 3, func(f *fakeCluster) {
			const cutoff = -chunk.Window
			random := rand.New(rand.NewPCG(seed, 0))
			for _, s := range f.shards {
				s.cutoff = cutoff
			}
			type place struct {
				series int
				time   int64
			}
			model := map[place]float64{}
			for range 4 {
				var samples []Series
				var want Result
				for range random.IntN(5000) {
					n := random.IntN(3000)
					s := Series{Key: keyOf(n)}
					for range 1 + random.IntN(2)*random.IntN(40) {
						at, value := place{n, (random.Int64N(100) - 50) * chunk.Window / 30}, float64(random.IntN(2))
						s.Append(at.time, value)
						switch held, ok := model[at]; {
						case at.time < cutoff:
							want.Refused++
							want.Expired++
						case ok && held != value:
							want.Refused++
						default:
							model[at] = value
							want.Saved++
						}
					}
					samples = append(samples, s)
				}
				f.keyDemand.unneeded.Store(int64(seed%2) * demandScale) // keys are kept, or read again
				got, err := f.Write(f.t.Context(), samples)
				if err != nil || got.Saved != want.Saved || got.Refused != want.Refused ||
					got.Expired != want.Expired || got.Expired > 0 && got.Cutoff != cutoff {
					t.Fatalf("seed %d: got %v, want %v: %v", seed, got, want, err)
				}
			}
			for at, want := range model {
				if got, ok := f.held(keyOf(at.series), at.time); !ok || got != want {
					t.Fatalf("seed %d: %+v holds %v, want %v", seed, at, got, want)
				}
			}
		})
	}
}

func TestRefusesWhatNoShardCouldSave(t *testing.T) {
	withCluster(t, 2, func(f *fakeCluster) {
		mixed := one(keyOf(1), series.MaxTime+1, 1)
		mixed.Append(5, math.Float64frombits(series.ContestedNaN))
		mixed.Append(6, 1)
		generated := one(series.Key("source\x00synthetic\x00"), 1, 1)
		result, err := f.Write(f.t.Context(), []Series{mixed, generated, {Key: keyOf(2)}})
		if err != nil || result.Saved != 1 || result.Refused != 3 {
			t.Fatalf("%v: %v", result, err)
		}
		for _, reason := range []string{reasonTime, reasonContested, reasonReserved} {
			if !strings.Contains(fmt.Sprint(result.Refusals), reason) {
				t.Errorf("%q lacks %q", result.Refusals, reason)
			}
		}
	})
}

func TestFindsTheSuccessorOfAFrozenLeader(t *testing.T) {
	const election = 400 * time.Millisecond
	withCluster(t, 1, func(f *fakeCluster) {
		f.mustSave(one(keyOf(1), 1, 1))
		f.change(0, func(s *fakeShard) { s.frozen[0] = true })
		time.AfterFunc(election, func() { f.change(0, func(s *fakeShard) { s.leader, s.term = 2, 2 }) })
		began := time.Now()
		f.mustSave(one(keyOf(1), 2, 1))
		if took := time.Since(began); took > election+maxPause+2*commitTime {
			t.Errorf("the write took %v", took)
		}
	})
}

func TestReachesALeaderThroughItsFollower(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		f.mustSave(one(keyOf(1), 1, 1))
		f.change(0, func(s *fakeShard) { s.frozen[0] = true }) // to this server only, since it stays the leader
		for i, limit := range []time.Duration{time.Second, commitTime} {
			began := time.Now()
			f.mustSave(one(keyOf(1), int64(2+i), 1))
			if took := time.Since(began); took > limit {
				t.Errorf("write %d took %v", i, took)
			}
		}
	})
}

// On a busy cluster the followers take so long to miss their leader that the call goes through one of them first.
func TestFindsTheSuccessorOfALeaderThatIsCutOff(t *testing.T) {
	const election = 1500 * time.Millisecond
	for successor := 1; successor <= 2; successor++ {
		withCluster(t, 1, func(f *fakeCluster) {
			f.mustSave(one(keyOf(1), 1, 1))
			f.change(0, func(s *fakeShard) { s.cutOff[0], s.frozen[3-successor] = true, true })
			time.AfterFunc(election, func() { f.change(0, func(s *fakeShard) { s.leader, s.term = successor, 2 }) })
			began := time.Now()
			f.mustSave(one(keyOf(1), 2, 1))
			if took := time.Since(began); took > election+maxPause+2*commitTime {
				t.Errorf("the write took %v", took)
			}
		})
	}
}

func TestFollowsAMovedLeadAtOnce(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		f.mustSave(one(keyOf(1), 1, 1))
		for move := 1; move <= 3; move++ {
			f.change(0, func(s *fakeShard) { s.leader, s.term = move%3, s.term+1 })
			began := time.Now()
			f.mustSave(one(keyOf(1), int64(1+move), 1))
			if took := time.Since(began); took != 2*commitTime {
				t.Errorf("the write after move %d took %v", move, took)
			}
		}
	})
}

func TestSlowLeaderIsWaitedFor(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		f.mustSave(one(keyOf(1), 1, 1))
		attempts := 0
		f.intercept = func(_ context.Context, _ *topology.Node, answer func() []byte) ([]byte, error) {
			attempts++
			time.Sleep(callTimeout - time.Second)
			return answer(), nil
		}
		f.mustSave(one(keyOf(1), 2, 1))
		if attempts != 1 {
			t.Errorf("it was sent %d times", attempts)
		}
	})
}

// loseReply makes the next call take effect, runs then, and loses the reply.
func (f *fakeCluster) loseReply(then func(*fakeShard)) {
	f.intercept = func(_ context.Context, to *topology.Node, answer func() []byte) ([]byte, error) {
		answer()
		f.change(to.Shard, func(s *fakeShard) {
			f.intercept = nil
			then(s)
		})
		return nil, fault.New(fault.Unavailable, "the link broke")
	}
}

func TestRetryDoesNotUndoADeletion(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		f.mustSave(one(keyOf(1), 1, 1))
		f.loseReply(func(*fakeShard) {})
		f.mustSave(one(keyOf(1), 2, 1))

		f.loseReply((*fakeShard).deleteAll)
		_, err := f.Write(f.t.Context(), []Series{one(keyOf(1), 3, 1)})
		if _, back := f.held(keyOf(1), 3); back || !fault.Is(err, fault.Unavailable) {
			t.Errorf("the deleted sample is back: %v; the error is %v", back, err)
		}

		// An edit that came before the write is no reason to fail it.
		f.change(0, (*fakeShard).deleteAll)
		f.mustSave(one(keyOf(1), 3, 1))

		// Nor is the server's own, even if the write is interrupted.
		if err := f.Delete(f.t.Context(), wire.Deletion{}); err != nil {
			t.Error(err)
		}
		f.loseReply(func(*fakeShard) {})
		f.mustSave(one(keyOf(1), 4, 1))
	})
}

func TestReplaceAndDelete(t *testing.T) {
	withCluster(t, 4, func(f *fakeCluster) {
		f.mustSave(scrape(0, 5000, 1, 1)...)
		if result, err := f.Replace(f.t.Context(), scrape(0, 9000, 1, 2)); err != nil || result.Saved != 9000 {
			t.Fatalf("%v: %v", result, err)
		}
		if got, _ := f.held(keyOf(7), 1); got != 2 {
			t.Errorf("after the replacement the value is %v", got)
		}

		f.loseReply(func(*fakeShard) {})
		f.change(2, func(s *fakeShard) { s.frozen = [3]bool{true, true, true} })
		err := f.Delete(f.t.Context(), wire.Deletion{})
		if !fault.Is(err, fault.ShardUnavailable) || !slices.Equal(fault.From(err).Shards, []int{2}) {
			t.Errorf("a deletion that missed shard 2 gave %v", err)
		}
		for i, s := range f.shards {
			if (len(s.values) == 0) != (i != 2) {
				t.Errorf("shard %d has %d series", i, len(s.values))
			}
		}
	})
}

func TestADeletionThatMustWaitHoldsUpNoWrite(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		f.mustSave(one(keyOf(1), 1, 1))
		f.change(0, func(s *fakeShard) { s.putsOffDeletions = true })
		// With little memory left, a queue that has stalled turns requests away at once.
		ledger := f.cfg.Ledger
		memory, err := ledger.Reserve(flow.Saving, ledger.Limit(flow.Saving)/2+1)
		if err != nil {
			t.Fatal(err)
		}
		defer memory.Release()
		var deletions sync.WaitGroup
		for range 2 * maxWorkers {
			deletions.Go(func() {
				if err := f.Delete(f.t.Context(), wire.Deletion{}); !fault.Is(err, fault.ShardUnavailable) {
					t.Errorf("a deletion that was put off gave %v", err)
				}
			})
		}
		const pause = 20 * time.Millisecond // so that some come while deletions are being failed
		for i := range int64(2 * callTimeout / pause) {
			time.Sleep(pause)
			began := time.Now()
			f.mustSave(one(keyOf(1), 2+i, 1))
			if took := time.Since(began); took != commitTime {
				t.Fatalf("write %d took %v", i, took)
			}
		}
		deletions.Wait()
	})
}

func TestProbeNamesTheShardsThatTakeNoWrites(t *testing.T) {
	withCluster(t, 3, func(f *fakeCluster) {
		if err := f.Probe(f.t.Context()); err != nil || f.shards[2].entries != 1 {
			t.Errorf("shard 2 has logged %d entries: %v", f.shards[2].entries, err)
		}
		f.change(1, func(s *fakeShard) { s.leader = wire.NoLeader })
		if err := f.Probe(f.t.Context()); err == nil || !slices.Equal(fault.From(err).Shards, []int{1}) {
			t.Errorf("without a leader on shard 1: %v", err)
		}
	})
}

func TestShardWithoutQuorumHoldsUpNoOther(t *testing.T) {
	withCluster(t, 8, func(f *fakeCluster) {
		f.mustSave(scrape(0, 100, 1, 1)...)
		f.change(3, func(s *fakeShard) { s.leader, s.frozen = wire.NoLeader, [3]bool{true, true, false} })
		timed := func(samples ...Series) (time.Duration, error) {
			began := time.Now()
			_, err := f.Write(f.t.Context(), samples)
			return time.Since(began), err
		}

		var group sync.WaitGroup
		for second := range 30 {
			group.Go(func() {
				limit := 2 * shedEvery
				if second < int(patience/time.Second) {
					limit += patience
				}
				took, err := timed(scrape(0, 100, 2, 1)...)
				if took > limit || !fault.Is(err, fault.ShardUnavailable) || !strings.Contains(err.Error(), "shard 3") {
					t.Errorf("a wide write in second %d took %v: %v", second, took, err)
				}
			})
			if took, err := timed(one(f.keyIn(4), 2, 1)); err != nil || took > 2*commitTime {
				t.Errorf("a write to another shard took %v: %v", took, err)
			}
			time.Sleep(time.Second)
		}
		group.Wait()

		f.change(3, func(s *fakeShard) { s.leader, s.term = 2, 2 })
		f.mustSave(scrape(0, 100, 2, 1)...)
	})
}

func TestAFailureKeepsTheLeadersReason(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		f.intercept = func(context.Context, *topology.Node, func() []byte) ([]byte, error) {
			return nil, fault.New(fault.ShardUnavailable, "its disk is full")
		}
		_, err := f.Write(f.t.Context(), []Series{one(keyOf(1), 1, 1)})
		if err == nil || !strings.Contains(err.Error(), "storage-0-a: its disk is full") {
			t.Errorf("got %v", err)
		}
	})
}

func TestAdmittedWriteFinishesOnAFullLedger(t *testing.T) {
	withCluster(t, 50, func(f *fakeCluster) {
		all, _ := f.ledger.Reserve(flow.Saving, f.ledger.Limit(flow.Saving))
		defer all.Release()
		if _, err := f.Save(f.t.Context(), wire.Samples, sliceSource(scrape(0, 20_000, 1, 1)), all.Bytes()); err != nil {
			t.Error(err)
		}
	})
}

func TestCancelledWriteLeavesTheQueue(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		var group sync.WaitGroup
		group.Go(func() { f.mustSave(one(keyOf(1), 1, 1)) })
		time.Sleep(time.Millisecond)
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Millisecond)
		defer cancel()
		_, err := f.Write(ctx, []Series{one(keyOf(2), 1, 1)})
		group.Wait()
		time.Sleep(time.Second)
		if _, saved := f.held(keyOf(2), 1); saved || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("it was sent: %v; the error is %v", saved, err)
		}
	})
}

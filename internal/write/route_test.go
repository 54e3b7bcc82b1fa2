package write

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestCallsThatWereBrieflyOverduePutOffNoLaterProbe(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		f.mustSave(one(keyOf(1), 1, 1))
		// For ten seconds, twice as many probes are wanted as may leave. Each call ends soon after.
		var overdue sync.WaitGroup
		for range 10 * 2 * probeRate {
			overdue.Go(func() {
				ctx, cancel := context.WithTimeout(f.t.Context(), 50*time.Millisecond)
				defer cancel()
				(&call{server: f.Coordinator}).awaitProbe(ctx)
			})
			time.Sleep(time.Second / (2 * probeRate))
		}
		overdue.Wait()

		f.change(0, func(s *fakeShard) { s.cutOff[0], s.leader, s.term = true, 1, 2 })
		began := time.Now()
		f.mustSave(one(keyOf(1), 2, 1))
		if took := time.Since(began); took > time.Second {
			t.Errorf("the write took %v", took)
		}
	})
}

// A leader that was slow to answer for a moment is reached through a follower. Then that follower is cut off.
func TestLeavesARelayThatIsCutOffForALeaderThatAnswersAgain(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		f.mustSave(one(keyOf(1), 1, 1))
		f.change(0, func(s *fakeShard) { s.frozen[0], s.frozen[2] = true, true })
		f.mustSave(one(keyOf(1), 2, 1))
		if route := f.currentTable().shards[0].shard.route; !route.isRelayed() || route.replica != 1 {
			t.Fatalf("the route is %+v", route)
		}
		f.change(0, func(s *fakeShard) { s.frozen, s.cutOff[1] = [topology.Replicas]bool{}, true })
		began := time.Now()
		f.mustSave(one(keyOf(1), 3, 1))
		if took := time.Since(began); took > minOverdue+maxPause {
			t.Errorf("the write took %v", took)
		}
	})
}

// A deposed leader's reply has its successor's term. If the route took that term and kept
// the replica, no probe could move it, and the next call would wait for the old leader's slow link.
func TestADeposedLeadersReplyDoesNotPinTheRouteToIt(t *testing.T) {
	for name, named := range map[string]int{"names its successor": 1, "knows none": wire.NoLeader} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 1, func(f *fakeCluster) {
				key := f.keyIn(0)
				f.mustSave(one(key, 1, 1))
				deposed := false
				f.intercept = func(ctx context.Context, to *topology.Node, answer func() []byte) ([]byte, error) {
					switch {
					case to.Replica != 0:
					case !deposed: // another is elected while the call is under way, and commits its entry
						deposed = true
						reply, err := wire.ParseWriteReply(answer())
						f.change(0, func(s *fakeShard) {
							s.leader, s.term = 1, s.term+1
							reply.Leader, reply.Term = named, s.term
						})
						return reply.Append(nil), err
					case !timing.Sleep(ctx, time.Minute): // probes still get through, but a batch does not
						return nil, ctx.Err()
					}
					return answer(), nil
				}
				f.mustSave(one(key, 2, 2))
				began := time.Now()
				if f.mustSave(one(key, 3, 3)); time.Since(began) > time.Second {
					f.t.Errorf("the shard has a sound leader, but a write took %v", time.Since(began))
				}
			})
		})
	}
}

// On a full link, probes wait behind the call. One that is sent again fills the link and saves nothing.
func TestACallThatIsBeingReadIsSentOnce(t *testing.T) {
	for name, way := range map[string]int{"to the leader": 0, "through a follower": 1} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 1, func(f *fakeCluster) {
				f.mustSave(one(keyOf(1), 1, 1))
				f.change(0, func(s *fakeShard) { s.frozen[0], s.frozen[2] = way == 1, true })
				f.mustSave(one(keyOf(1), 2, 1))
				sent := 0
				f.intercept = func(ctx context.Context, _ *topology.Node, answer func() []byte) ([]byte, error) {
					sent++
					f.change(0, func(s *fakeShard) { s.frozen[0], s.frozen[way], s.reading[way] = false, true, true })
					timing.Sleep(ctx, 5*time.Second)
					return answer(), ctx.Err()
				}
				if f.mustSave(one(keyOf(1), 3, 1)); sent != 1 {
					t.Errorf("the call was sent %d times", sent)
				}
			})
		})
	}
}

func TestABacklogOnANarrowLinkGoesInCallsThatDoNotTimeOut(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		const meters, requests, bytesASecond = 1000, 24, 50_000 // a backlog of 13 s
		f.limitCalls(1 << 20)
		for minute := range int64(50) {
			f.mustSave(scrape(0, meters, minute, 1)...)
		}
		link := make(chan struct{}, 1)
		f.onCall = func(bytes int) {
			if bytes > minCallBytes+100 {
				t.Errorf("a call has %d bytes", bytes)
			}
			link <- struct{}{}
			time.Sleep(time.Duration(bytes) * time.Second / bytesASecond)
			<-link
		}
		f.change(0, func(s *fakeShard) { s.reading[0] = true })
		var backlog sync.WaitGroup
		for minute := range int64(requests) {
			backlog.Go(func() { f.mustSave(scrape(0, meters, 100+minute, 1)...) })
		}
		backlog.Wait()
	})
}

func TestAServerFirstAsksOnlyTheLikelyLeaders(t *testing.T) {
	withCluster(t, 6, func(f *fakeCluster) {
		f.change(4, func(s *fakeShard) { s.leader = 0 })
		f.mustSave(scrape(0, 100, 1, 1)...)
		if probes := testutil.ToFloat64(f.probes); probes != 7 {
			t.Errorf("%v replicas were asked, though only one of six leaders has moved", probes)
		}
	})
}

func TestALikelyLeaderThatIsSilentDelaysTheFirstWriteOnlyUntilItIsOverdue(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		f.change(0, func(s *fakeShard) { s.cutOff[0], s.leader = true, 1 })
		began := time.Now()
		if f.mustSave(one(keyOf(1), 1, 1)); time.Since(began) > minOverdue+2*commitTime {
			t.Errorf("the write took %v", time.Since(began))
		}
	})
}

// A leader whose disk hangs cannot learn that it is deposed, and may refuse each attempt long before that is overdue.
func TestLeavesADeposedLeaderThatRefusesEachAttemptAtOnce(t *testing.T) {
	for name, refuse := range map[string]func() ([]byte, error){
		"busy": func() ([]byte, error) {
			return wire.WriteReply{Outcome: wire.Busy, Leader: 0, Term: 1}.Append(nil), nil
		},
		"out of memory": func() ([]byte, error) { return nil, fault.New(fault.MemoryBudget, "no room") },
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 1, func(f *fakeCluster) {
				f.mustSave(one(keyOf(1), 1, 1))
				f.change(0, func(s *fakeShard) { s.leader, s.term = 1, 2 })
				f.intercept = func(_ context.Context, to *topology.Node, answer func() []byte) ([]byte, error) {
					if to.Replica == 0 {
						return refuse()
					}
					return answer(), nil
				}
				began := time.Now()
				if f.mustSave(one(keyOf(1), 2, 1)); time.Since(began) > minOverdue+2*maxPause {
					t.Errorf("the write took %v", time.Since(began))
				}
			})
		})
	}
}

package replica

import (
	"maps"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
)

// Operators take readiness as leave to empty the next disk.

func TestAReplicaThatHasCopiedDamageIsNotReadyUntilItIsMended(t *testing.T) {
	for name, restarts := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{limits: tinyLimits}, func(s *shard) {
				want, day := values{}, newMeterDay(daysAgo(10), 20, 50)
				day.addTo(want)
				paths := s.sealDay(day, A, B, C)
				maps.Copy(want, s.fill("later", 30)) // so that no log holds the day
				s.flush(A, B, C)

				s.stop(C) // so that the mend takes long
				s.damage(B, paths[B], 10, 1)
				s.awaitFence(C)
				s.wipe(A)
				s.start(A)
				s.await("refilled", func() bool { return s.status(A).Voting })
				if restarts {
					s.crash(A)
					s.start(A)
				}
				for range 100 {
					if status := s.status(A); status.Ready || status.DamagedFiles == 0 {
						s.t.Fatalf("while only C has the day, A says %+v", status)
					}
					time.Sleep(100 * time.Millisecond)
				}

				s.start(C)
				s.awaitReady(A)
				s.wipe(C)
				s.start(C)
				s.awaitWhole(want, A, B, C)
			})
		})
	}
}

func TestARefilledReplicaIsReadyOnlyWithWhatWasSavedMeanwhile(t *testing.T) {
	limits := tinyLimits
	limits.spareBytes, limits.entries = 1<<20, 1000
	inShard(t, options{limits: limits, syncTime: 20 * time.Millisecond}, func(s *shard) {
		s.fill("x", 30)
		s.flush(A, B, C)
		leader, refilled, _ := s.leader()
		s.wipe(refilled)
		release := s.impose(true, func(r route) bool { return r.method == "reply to "+wire.Snapshot })
		s.start(refilled)
		s.fill("meanwhile", 100)
		saved := s.status(leader).Applied
		release()
		s.awaitEvery(time.Millisecond, "ready", func() bool { return s.status(refilled).Ready })
		if status := s.status(refilled); status.Applied < saved || s.count(wire.Snapshot) == 0 {
			s.t.Errorf("%d entries are saved, and the replica says %+v", saved, status)
		}
	})
}

func TestAReplicaThatFallsBehindIsNoLongerReady(t *testing.T) {
	long.Only(t)
	for name, c := range map[string]struct {
		limits   limits
		holdBack func(s *shard, replica int) (release func())
		says     string
	}{
		"its disk is full": {roomyLimits, func(s *shard, i int) func() {
			s.machines[i].fill(true)
			return func() { s.machines[i].fill(false) }
		}, "full"},
		"it is cut off": {roomyLimits, func(s *shard, i int) func() {
			node := s.machines[i].node
			return s.impose(false, func(r route) bool { return r.from == node || r.to == node })
		}, "neither peer"},
		"its refill fails": {tinyLimits, func(s *shard, i int) func() {
			node := s.machines[i].node
			heal := s.impose(false, func(r route) bool { return r.from == node || r.to == node })
			s.fill("missed", 30)
			s.flush(A, B, C)
			s.machines[i].failWrites(datadir.RefillDir)
			heal()
			s.await("refilling", func() bool { return s.count(wire.Snapshot) > 0 })
			return func() { s.machines[i].intercept(nil) }
		}, "copying"},
	} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{limits: c.limits}, func(s *shard) {
				_, behind, _ := s.leader()
				release := c.holdBack(s, behind)
				s.save(manySeries("missed")...)
				s.fill("x", 30)
				time.Sleep(2 * noticeTime)
				for range 100 {
					if status := s.status(behind); status.Ready || !strings.Contains(status.Waiting, c.says) {
						s.t.Fatalf("it lacks saved writes, and says %+v", status)
					}
					time.Sleep(70 * time.Millisecond)
				}
				release()
				s.awaitReady(behind)
				if shown := s.read(behind, 0); shown == nil || shown.values[point{"x", 29}] != 29 {
					s.t.Errorf("it is ready, and shows %v", shown)
				}
			})
		})
	}
}

// Nothing else reaches the replica, as in the moment after a frozen process goes on.
func TestAReplicaThatHasNotHeardOfItsFenceDoesNotConfirmThatItIsReady(t *testing.T) {
	inShard(t, options{limits: roomyLimits}, func(s *shard) {
		s.fill("x", 3)
		_, frozen, _ := s.leader()
		confirmed := func() Status {
			s.live(frozen).Confirm(s.t.Context())
			return s.status(frozen)
		}
		if status := confirmed(); !status.Ready {
			s.t.Fatalf("it is level, and says %+v", status)
		}
		node := s.machines[frozen].node
		release := s.impose(true, func(r route) bool {
			return (r.from == node || r.to == node) && !strings.HasSuffix(r.method, fencedCall)
		})
		s.save(manySeries("missed")...)
		s.awaitFence(frozen)
		if !s.status(frozen).Ready {
			s.t.Fatal("it has noticed by itself, so this tests nothing")
		}
		if status := confirmed(); status.Ready || !strings.Contains(status.Waiting, "fenced") {
			s.t.Errorf("it is fenced, and says %+v", status)
		}
		release()
		s.await("ready", func() bool { return confirmed().Ready })
	})
}

func TestALagEndsOnlyWhenAGoalIsReachedInTime(t *testing.T) {
	var l lag
	began := time.Now()
	for _, step := range []struct {
		at        time.Duration
		own, peer uint64
		lags      bool
	}{
		{0, 1, 2, false}, {maxLag, 2, 100, false}, {2 * maxLag, 3, 200, false}, {3 * maxLag, 4, 300, true},
		{9 * maxLag, 100, 900, true}, {9*maxLag + time.Second, 500, 910, true}, {10 * maxLag, 900, 920, false},
		{20 * maxLag, 920, 920, false}, {30 * maxLag, 920, 921, false},
	} {
		if lags := l.update(began.Add(step.at), step.own, step.peer); lags != step.lags {
			t.Errorf("at %+v it reports %v", step, lags)
		}
	}
}

func TestAReplicaThatAnswersStaysFencedAndUnreadyUntilItHasCaughtUp(t *testing.T) {
	inShard(t, options{limits: roomyLimits}, func(s *shard) {
		s.fill("x", 3)
		leader, frozen, _ := s.leader()
		node := s.machines[frozen].node
		thaw := s.impose(false, func(r route) bool { return r.from == node || r.to == node })
		s.save(manySeries("missed")...)
		s.awaitFence(frozen)
		s.machines[frozen].fill(true) // so that it answers, and takes no entries
		thaw()
		if time.Sleep(noticeTime); s.status(leader).Fenced == "" {
			s.t.Error("the fence is lifted")
		}
		if s.live(frozen).Confirm(s.t.Context()); s.status(frozen).Ready {
			s.t.Errorf("it is ready at entry %d of %d", s.status(frozen).Applied, s.status(leader).Applied)
		}
		s.machines[frozen].fill(false)
		s.await("ready", func() bool { s.live(frozen).Confirm(s.t.Context()); return s.status(frozen).Ready })
	})
}

// A leader of an earlier release lifts a fence before its replica has heard of it.
func TestAPeerTellsOfAFenceThatHasBeenLifted(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		_, peer, fenced := s.leader()
		s.crash(fenced)
		s.save(x.with(1))
		s.awaitFence(fenced)
		s.start(fenced)
		s.awaitReady(A, B, C)
		s.save(y.with(2))
		s.expect(values{x: 1, y: 2}, A, B, C)
		s.live(fenced).Confirm(s.t.Context())
		lift, running := s.live(peer).session.Load().view.Load().Roster.Index, s.live(fenced).session.Load()
		for _, commit := range []uint64{lift - 1, lift} {
			then := *running.view.Load()
			if then.Commit.Index = commit; running.hasMissedFence(&then) != (commit < lift) {
				s.t.Errorf("at entry %d it misjudges a fence that was lifted at %d", commit, lift)
			}
		}
	})
}

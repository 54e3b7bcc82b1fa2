package replica

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/write"
)

// A call that is held up inside the cluster arrives after its server has given up, and after a write that has followed.
func TestAnEditThatHasFailedChangesNoLaterWrite(t *testing.T) {
	old, later := point{"x", daysAgo(0)}, point{"x", daysAgo(0) + 1}
	for _, written := range []point{old, later} { // the first is a repeat
		for kind, edit := range editsOf(written) {
			for passed := range int64(3) {
				t.Run(fmt.Sprintf("%s of %v, cut off after %d calls", kind, written, passed), func(t *testing.T) {
					inShard(t, options{seed: 1}, func(s *shard) {
						_, err := s.writers[1].Write(s.t.Context(), []write.Series{old.with(1)}) // so that it knows its leader
						s.must(err)
						var calls atomic.Int64
						arrive := s.impose(true, func(r route) bool { return r.from.Is(s.topology.Tier(1)[1]) && calls.Add(1) > passed })
						if err := edit.run(s.t.Context(), s.writers[1]); err == nil {
							arrive()
							return
						}
						s.save(written.with(1))
						arrive()
						time.Sleep(5 * time.Second)
						s.expect(values{old: 1, written: 1}, A, B, C)
					})
				})
			}
		}
	}
}

// Each case holds up an edit with its ticket, changes a sample in its range, and then delivers the edit.
func TestAnUnansweredEditChangesNothingThatWasConfirmedSinceItsTicket(t *testing.T) {
	first, gap, last, newest := point{"x", daysAgo(0)}, point{"x", daysAgo(0) + 1}, point{"x", daysAgo(0) + 2}, point{"x", daysAgo(0) + 3}
	edits := map[string]ticketedEdit{
		"deletion":    deleting(deletion("x", 0, series.MaxTime)),
		"replacement": replacing(first.with(7), gap.with(7), last.with(7), newest.with(7)),
	}
	changes := map[string]struct {
		at   point
		make func(*shard, point)
	}{
		"a live sample": {newest, func(s *shard, p point) { s.save(p.with(1)) }},
		"a late sample": {gap, func(s *shard, p point) { s.save(p.with(1)) }},
		"a repeat":      {last, func(s *shard, p point) { s.save(p.with(1)) }},
		"a replacement": {last, func(s *shard, p point) { s.must(replacing(p.with(1)).run(s.t.Context(), s.writers[0])) }},
		"a sample under the next leader": {gap, func(s *shard, p point) {
			s.crash(s.leading())
			s.save(p.with(1))
		}},
		"a sample under another leader, until the first is back": {gap, func(s *shard, p point) {
			leader := s.leading()
			node := s.machines[leader].node
			heal := s.impose(false, func(r route) bool { return r.from == node || r.to == node })
			s.save(p.with(1))
			heal()
			s.await("led as before", func() bool {
				if now := s.leading(); now != leader {
					session := s.live(now).session.Load()
					session.Tell(func() { session.node.HandOver(leader) })
				}
				return s.leading() == leader
			})
		}},
	}
	for kind, edit := range edits {
		for name, change := range changes {
			for _, edit.isNamed = range []bool{false, true} {
				t.Run(fmt.Sprintf("%s after %s, named: %t", kind, name, edit.isNamed), func(t *testing.T) {
					inShard(t, options{seed: 1}, func(s *shard) {
						s.save(first.with(1), last.with(1))
						ticket := s.offer(edit, 1, "")
						change.make(s, change.at)
						want := values{first: 1, last: 1, change.at: 1}
						if s.deliver(edit, 1, ticket) == nil {
							want = values{change.at: 1} // only a deletion can go on, by ending sooner
						}
						s.expect(want, s.leading())
					})
				})
			}
		}
	}
}

func TestALateDeletionSparesADayThatWasRestoredSinceItsTicket(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		restored, recent := point{"x", daysAgo(5)}, point{"x", daysAgo(0)}
		day, edit := s.publish(values{restored: 1}).Days[0], deleting(deletion("x", 0, series.MaxTime))
		s.save(recent.with(2))
		ticket := s.offer(edit, 1, "")
		_, err := s.attachDay(day)
		s.must(err)
		s.requireLate(edit, ticket, true)
		s.expect(values{restored: 1, recent: 2}, A, B, C)
	})
}

func TestALiveSeriesIsDeletedWithoutDelayingItsWrites(t *testing.T) {
	inShard(t, options{seed: 1}, func(s *shard) {
		s.save(point{"x", daysAgo(3)}.with(1))
		s.flush(A, B, C)
		s.save(point{"x", daysAgo(0)}.with(1))
		edit, live := deleting(deletion("x", 0, series.MaxTime)), values{}
		ticket := s.offer(edit, 1, "")
		for i := range int64(6) {
			p := point{"x", daysAgo(0) + 1 + i}
			if live[p] = 2; s.save(p.with(2)) > time.Second {
				s.t.Error("broken promise: a live write waits for a ticket")
			}
			time.Sleep(time.Second)
		}
		s.requireLate(edit, ticket, false)
		s.expect(live, A, B, C)
	})
}

func TestALiveSeriesThatLagsBehindItsShardIsDeleted(t *testing.T) {
	edit := deleting(deletion("x", 0, series.MaxTime))
	inShard(t, options{seed: 1}, func(s *shard) {
		now := time.Now().UnixMilli()
		forecast := point{"y", now + 24*time.Hour.Milliseconds()}
		s.save(point{"x", daysAgo(3)}.with(1), point{"x", now - 6000}.with(1), forecast.with(1))
		s.flush(A, B, C)
		s.save(point{"x", now - 5000}.with(1))
		ticket, want := s.offer(edit, 1, ""), values{forecast: 1}
		for i := range int64(6) {
			p := point{"x", now - 4000 + 1000*i}
			if want[p] = 2; s.save(p.with(2)) > time.Second {
				s.t.Error("broken promise: a live write waits for a ticket")
			}
			time.Sleep(time.Second)
		}
		s.requireLate(edit, ticket, false)
		s.expect(want, A, B, C)
	})
}

// A leader must count its files, and not only its memtable, when it says which samples are newer than all others.
func TestAShortenedDeletionMissesNoSampleFromBeforeItsTicket(t *testing.T) {
	inShard(t, options{seed: 1}, func(s *shard) {
		s.save(point{"x", daysAgo(1)}.with(1))
		s.flush(A, B, C)
		s.save(point{"x", daysAgo(3)}.with(1))
		edit, live := deleting(deletion("x", 0, series.MaxTime)), point{"x", daysAgo(0)}
		ticket := s.offer(edit, 1, "")
		s.save(live.with(2))
		s.requireLate(edit, ticket, false)
		s.expect(values{live: 2}, A, B, C)
	})
}

// The write and the deletion both wait for a round, so the deletion's command is made before the write can shorten it.
func TestADeletionSparesAWriteOfItsOwnRound(t *testing.T) {
	inShard(t, options{seed: 1}, func(s *shard) {
		edit, live, other := deleting(deletion("x", 0, series.MaxTime)), point{"x", daysAgo(0)}, point{"y", daysAgo(0)}
		s.save(point{"x", daysAgo(1)}.with(1), point{"y", daysAgo(1)}.with(1))
		edit.isNamed = true
		ticket := s.offer(edit, 1, "")
		endRound := s.impose(true, func(r route) bool { return r.method == wire.Raft })
		var senders sync.WaitGroup
		for server, p := range []point{other, live} {
			senders.Go(func() {
				_, err := s.writers[server].Write(s.t.Context(), []write.Series{p.with(2)})
				s.must(err)
			})
			time.Sleep(50 * time.Millisecond)
		}
		time.AfterFunc(50*time.Millisecond, endRound)
		s.requireLate(edit, ticket, false)
		senders.Wait()
		s.expect(values{live: 2, other: 2, {"y", daysAgo(1)}: 1}, A, B, C)
	})
}

// The change is judged before the ticket is issued, and goes into the log afterwards.
func TestAnEditSparesAWriteThatWaitedInTheLeaderWhenItBegan(t *testing.T) {
	x, other := point{"x", daysAgo(0)}, point{"y", daysAgo(0)}
	changes := map[string]func(*write.Coordinator, context.Context, []write.Series) (write.Result, error){
		"write": (*write.Coordinator).Write, "replacement": (*write.Coordinator).Replace,
	}
	for kind, edit := range editsOf(x) {
		for name, change := range changes {
			t.Run(kind+" after a "+name, func(t *testing.T) {
				inShard(t, options{seed: 1}, func(s *shard) {
					want := values{{"x", daysAgo(1)}: 1, {"y", daysAgo(1)}: 1, x: 2, other: 2}
					s.save(point{"x", daysAgo(1)}.with(1), point{"y", daysAgo(1)}.with(1))
					endRound := s.impose(true, func(r route) bool { return r.method == wire.Raft })
					var senders sync.WaitGroup
					senders.Go(func() {
						_, err := s.writers[1].Write(s.t.Context(), []write.Series{other.with(2)})
						s.must(err)
					})
					time.Sleep(50 * time.Millisecond)
					senders.Go(func() {
						_, err := change(s.writers[0], s.t.Context(), []write.Series{x.with(2)})
						s.must(err)
					})
					time.Sleep(50 * time.Millisecond)
					edit.isNamed = true
					ticket := s.offer(edit, 1, "")
					endRound()
					senders.Wait()
					_ = s.deliver(edit, 1, ticket) // it may lapse
					s.expect(want, A, B, C)
				})
			})
		}
	}
}

// The leader knows the series, so the replacement comes without its key.
func TestAWaitingReplacementOfAnotherSeriesEndsNoTicket(t *testing.T) {
	x, y, z := point{"x", daysAgo(0)}, point{"y", daysAgo(0)}, point{"z", daysAgo(0)}
	inShard(t, options{seed: 1}, func(s *shard) {
		s.save(x.with(1), y.with(1), z.with(1))
		endRound := s.impose(true, func(r route) bool { return r.method == wire.Raft })
		var senders sync.WaitGroup
		senders.Go(func() {
			_, err := s.writers[1].Write(s.t.Context(), []write.Series{point{"z", daysAgo(0) + 1}.with(2)})
			s.must(err)
		})
		time.Sleep(50 * time.Millisecond)
		senders.Go(func() { s.must(replacing(y.with(2)).run(s.t.Context(), s.writers[0])) })
		time.Sleep(50 * time.Millisecond)
		edit := deleting(deletion("x", 0, series.MaxTime))
		edit.isNamed = true
		ticket := s.offer(edit, 1, "")
		endRound()
		senders.Wait()
		s.must(s.deliver(edit, 1, ticket))
		s.expect(values{y: 2, z: 1, {"z", daysAgo(0) + 1}: 2}, A, B, C)
	})
}

// keepWriting has a server repeat a sample without a pause. stop returns how long its slowest write took.
func (s *shard) keepWriting(one write.Series) (stop func() time.Duration) {
	var isStopped atomic.Bool
	var sender sync.WaitGroup
	var slowest time.Duration
	sender.Go(func() {
		for !isStopped.Load() {
			slowest = max(slowest, s.save(one))
		}
	})
	return func() time.Duration {
		isStopped.Store(true)
		sender.Wait()
		return slowest
	}
}

func TestRepeatsStarveNoDeletion(t *testing.T) {
	inShard(t, options{seed: 1}, func(s *shard) {
		old, repeated, other := point{"x", daysAgo(1)}, point{"x", daysAgo(0)}, point{"y", daysAgo(1)}
		s.save(old.with(1), repeated.with(1))
		stop, edit := s.keepWriting(repeated.with(1)), deleting(deletion("x", 0, series.MaxTime))
		ticket := s.offer(edit, 1, "")
		time.Sleep(500 * time.Millisecond)
		if s.save(other.with(1)) > 500*time.Millisecond {
			s.t.Error("broken promise: a write of another series waits for the deletion")
		}
		s.requireLate(edit, ticket, false)
		s.must(edit.run(s.t.Context(), s.writers[1]))
		stop()
		s.save(repeated.with(1))
		s.expect(values{repeated: 1, other: 1}, A, B, C)
	})
}

// A client that knows nothing of tickets gets one after another.
func TestUnusedTicketsStarveNoWrite(t *testing.T) {
	inShard(t, options{seed: 1}, func(s *shard) {
		x := point{"x", daysAgo(0)}
		s.save(x.with(1))
		stop := s.keepWriting(x.with(1))
		for range 150 {
			s.offer(editsOf(x)["deletion"], 1, "")
			time.Sleep(30 * time.Millisecond)
		}
		if slowest := stop(); slowest > 3*time.Second {
			s.t.Errorf("broken promise: a write takes %v", slowest)
		}
	})
}

// So do the requests of one import.
func TestReplacementsOfOtherTimesOfASeriesEndNoTicket(t *testing.T) {
	inShard(t, options{seed: 1}, func(s *shard) {
		early, late := daysAgo(2), daysAgo(0)
		one, other := replacing(point{"x", early}.with(1), point{"y", late}.with(1)), replacing(point{"x", late}.with(2), point{"y", early}.with(2))
		one.isNamed, other.isNamed = true, true
		ticket := s.offer(one, 1, "")
		s.requireLate(other, s.offer(other, 1, ""), false)
		s.requireLate(one, ticket, false)
	})
}

// deliver sends an edit through a server, with a ticket that may be empty.
func (s *shard) deliver(e ticketedEdit, server int, ticket string) error {
	ctx, w := s.t.Context(), s.writers[server]
	if e.isNamed {
		ctx = write.WithAttempt(ctx, withdrawal.Attempt{Epoch: withdrawal.FirstEpoch, Hash: 1})
	}
	run := func(ctx context.Context) error { return e.run(ctx, w) }
	return w.WithTicket(ctx, ticket, write.Edit{Scope: e.scope, IsDeletion: e.isDeletion, Run: run})
}

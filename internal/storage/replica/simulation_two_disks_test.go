package replica

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/recovery"
)

// These moves go beyond the promise of one bad disk at a time. The shard may then wait, but must not answer wrongly.

// beginOnGoodDisks makes the shard whole and equal, and returns its replicas in any order. It does nothing
// while a disk is bad, or once the move has been made twice.
func (s *schedule) beginOnGoodDisks(move string) (first, second, third int, ok bool) {
	if s.bad.replica != raft.None || s.isOlder() || s.times(move) > 1 {
		return 0, 0, 0, false
	}
	s.recover()
	s.await("upgraded", func() bool { return s.status(A).Version+s.status(B).Version+s.status(C).Version == 3*newestVersion })
	s.awaitPlacers()
	s.awaitEqual(func(*reading) bool { return true })
	order := s.random.Perm(raft.Size)
	s.note(move, letter(order[0]), letter(order[1]), "beside", letter(order[2]))
	return order[0], order[1], order[2], true
}

// crashAndFence crashes a replica, and requires that its peers fence it. If one of those turns out to have been fenced
// just before, for a slow answer, the shard rightly waits, so it tries again.
func (s *schedule) crashAndFence(replica int) {
	peers := raft.Peers(replica)
	isFenced := func() bool {
		return !slices.ContainsFunc(peers[:], func(i int) bool { return s.status(i).Fenced != s.machines[replica].node.Name })
	}
	for range 5 {
		s.crashOne(replica)
		s.await("fenced", func() bool {
			return isFenced() || slices.ContainsFunc(peers[:], func(i int) bool {
				return s.live(i).session.Load().view.Load().obstacle == raft.PartnerAway && s.status(i).Blocked
			})
		})
		if isFenced() {
			return
		}
		s.recover()
	}
	s.t.Fatalf("broken promise: %s is never fenced:\n%s", letter(replica), s.describe())
}

// work makes a few writes and edits, and checks what readers are shown meanwhile.
func (s *schedule) work() {
	for range 1 + s.random.IntN(6) {
		pick(s.random, s.write, s.write, s.replace, s.remove, s.flushAny)()
		time.Sleep(s.pause())
		s.check()
	}
	s.clients.Wait()
}

// standIn loses one replica, and then one of the pair. The first returns on any disk, and the shard must go on by itself.
// The seed may then restart on a disk from before the reseed, or the absent one return at any moment.
func (s *schedule) standIn() {
	first, second, seed, ok := s.beginOnGoodDisks("two fail apart")
	if !ok {
		return
	}
	s.crashAndFence(first)
	s.work()
	s.await("led", func() bool { return s.status(seed).Fenced == s.machines[first].node.Name })
	before := s.backup(seed)
	lose := pick(s.random, s.crashOne, func(i int) {
		node := s.machines[i].node
		s.disturb(i, s.random.IntN(2) == 0, func(r route) bool { return r.from == node || r.to == node })
	})
	lose(second)
	if s.random.IntN(3) == 0 {
		s.bad.replica = first
		s.wipe(first)
	}
	s.start(first)
	if s.random.IntN(2) == 0 { // the random moves go on, perhaps in the middle of the reseed
		time.Sleep(logUniform(s.random, recovery.StandInAfter, 2*recovery.StandInAfter))
		return
	}
	s.awaitReady(seed, first)
	s.note("has stood in")
	s.insist()
	if s.check(); s.bad.replica == raft.None && s.random.IntN(2) == 0 {
		s.note("the seed goes back")
		s.bad.replica = seed
		s.restore(seed, before)
		s.healNetwork(raft.None)
		s.start(second, seed)
	}
}

// awaitPlacers waits until four nodes keep the map, and all the replicas that run count for it.
func (s *shard) awaitPlacers() {
	s.await("placed", func() bool {
		reply, err := s.roots[0].Do(s.t.Context(), placer.Request{})
		isUnsettled := func(m *machine) bool { return m.replica != nil && m.placer != nil && !m.placer.IsSettled() }
		return err == nil && len(reply.Placers) == 4 && !slices.ContainsFunc(s.machines, isUnsettled)
	})
}

// rollBackTwo takes two disks back to copies, which may hold a fence on the third, or empties one of them.
// The third has everything, and starts late. Nothing may be lost, with or without an override.
// The two are placers as well, so the map forks if the fourth placer has missed its last rounds.
// The operator ends that one fork. Any other fails the schedule.
func (s *schedule) rollBackTwo() {
	a, b, sound, ok := s.beginOnGoodDisks("roll back two")
	if !ok {
		return
	}
	if s.random.IntN(3) > 0 {
		s.crashAndFence(sound)
		s.note("copies with a fence")
	}
	copyOfA, copyOfB := s.backup(a), pick(s.random, s.backup(b), s.backup(b), vfs.NewCrashableMem())
	if s.random.IntN(2) == 0 {
		s.blackout()
	}
	s.recover()
	s.work()
	s.insist()
	s.awaitEqual(func(*reading) bool { return true })
	mayFork := s.roots[0].AcceptedRound() < s.machines[sound].placer.AcceptedRound()
	s.crashOne(sound)
	s.restore(a, copyOfA)
	s.restore(b, copyOfB)
	s.start(a, b)
	time.Sleep(noticeTime)
	s.work()
	s.start(sound)
	s.repeatUntilReady(func() {
		if mayFork {
			mayFork = !s.overrideEndingAFork()
		} else {
			s.override()
		}
	}, []int{A, B, C})
}

// fork takes two disks back while the third lacks what they lose. The map notices that if the copies are from before
// the third was fenced, and the writers unless they lose their disks too. The shard must then wait for an override. If neither can,
// one of the true disks returns later. All three must then halt, with their disks, until an operator empties that one.
func (s *schedule) fork() {
	a, b, absent, ok := s.beginOnGoodDisks("fork")
	if !ok {
		return
	}
	copyOfA, copyOfB, lostSince := s.backup(a), s.backup(b), time.Now()
	s.crashAndFence(absent)
	shown := pick(s.random, "the map shows a loss", "writers show a loss", "")
	s.await("reported", func() bool {
		reply, err := s.roots[0].Do(s.t.Context(), placer.Request{})
		return err == nil && reply.Row.Mark.Out() == absent
	})
	if shown != "the map shows a loss" {
		copyOfA, copyOfB = s.backup(a), s.backup(b)
	}
	s.work()
	s.insist()
	s.stop(a)
	trueDisk := s.backup(a)
	s.restore(a, copyOfA)
	s.restore(b, copyOfB)
	if shown == "writers show a loss" {
		s.restartWriters()
	} else {
		defer s.impose(false, func(r route) bool { return r.method == wire.LastSaved })()
	}
	if shown != "" {
		s.start(A, B, C)
		time.Sleep(noticeTime)
		s.note(shown)
		s.check()
		s.forgive(lostSince)
		s.overrideUntilReady([]int{A, B, C})
		return
	}
	s.wipeWriters()
	s.forgive(lostSince)
	s.start(A, B, C)
	s.awaitReady(A, B, C)
	s.insist()
	s.work()
	if s.random.IntN(2) == 0 {
		s.flush(A, B, C) // so that no log has the place of the fork any more
	}

	s.awaitReady(A, B, C)
	s.note("the true disk returns", letter(a))
	s.restore(a, trueDisk)
	s.start(a)
	s.await("halted by a fork", func() bool { return s.status(A).Halted && s.status(B).Halted && s.status(C).Halted })
	s.crash(A, B, C)
	s.wipe(a)
	s.recover()
}

// overrideAfterARefill loses two disks just when the third has copied a store, and its log has not followed yet.
// That store has everything, and the override must keep it.
func (s *schedule) overrideAfterARefill() {
	if s.isOlder() {
		return // `sluice override` refuses
	}
	survivor, second, third, ok := s.beginOnGoodDisks("lose two beside a refill")
	if !ok {
		return
	}
	s.crashAndFence(survivor)
	if s.random.IntN(2) == 0 {
		s.wipe(survivor)
	}
	s.work()
	s.insist()
	s.await("equal", func() bool { return s.status(second).Applied == s.status(third).Applied })
	s.flush(second, third)
	if !s.refillAheadOfLog(survivor) {
		s.recover()
		return
	}
	s.note("override after a refill")
	s.wipe(second, third)
	s.heal()
	running := []int{survivor, second, third}[:2+s.random.IntN(2)]
	if s.random.IntN(3) == 0 {
		s.crashOne(survivor)
	}
	s.start(running...)
	s.overrideUntilReady(running)
	if !slices.Contains(running, third) {
		s.bad.replica = third
	}
}

// refillAheadOfLog starts a replica, and holds up its log once it has asked for a snapshot.
// It reports whether its store has then got ahead, and as far as its peers'. Otherwise it waits until the replica is ready.
func (s *schedule) refillAheadOfLog(replica int) (isAhead bool) {
	node, snapshots := s.machines[replica].node, s.count(wire.Snapshot)
	peers := raft.Peers(replica)
	flushed := min(s.storeOf(peers[0]).Durable(), s.storeOf(peers[1]).Durable()) // an earlier refill may have left it ahead
	s.disturb(replica, true, func(r route) bool {                                // with the fabric's lock
		return s.calls[wire.Snapshot] > snapshots && r.to == node && (r.method == wire.Raft || r.method == "reply to "+wire.Raft)
	})
	s.start(replica)
	for deadline := time.Now().Add(time.Minute); !isAhead && !s.status(replica).Ready && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
		session := s.live(replica).session.Load()
		durable := session.store.Load().Durable()
		isAhead = durable >= flushed && durable > session.view.Load().Last.Index && session.refiller.Progress() == nil
	}
	return isAhead
}

// wipeWriters restarts them on empty disks, so that they forget what they have confirmed.
func (s *shard) wipeWriters() {
	clear(s.writerDisks[:])
	s.restartWriters()
}

// restartWriters cuts their power, and starts them again.
func (s *shard) restartWriters() {
	for i, old := range s.writers {
		s.startWriter(i, s.topology)
		s.dying.Go(old.Close)
	}
	s.restartRoots()
}

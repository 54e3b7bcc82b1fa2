package replica

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// These are the simulation's moves of an operator.

// isOlder reports whether a replica runs any version but the newest.
func (s *schedule) isOlder() bool {
	return slices.ContainsFunc(s.machines, func(m *machine) bool { return m.knows != 0 })
}

// changeRelease upgrades a replica, or takes it back while another has never been upgraded.
func (s *schedule) changeRelease() {
	i := s.random.IntN(raft.Size)
	m := s.machines[i]
	switch {
	case m.knows != 0:
		s.note("upgrade", letter(i))
		s.stop(i)
		m.knows, s.upgraded[i] = 0, true
	case slices.Contains(s.upgraded[:], false):
		s.note("downgrade", letter(i))
		s.stop(i)
		m.knows = s.knows
		s.recover() // as the manual says, so that both peers know of it before the next upgrade
	}
	s.start(i)
}

// bootOldMachine moves a replica to a new machine, and lets the old one boot all the same.
// That stays to the end, and may be parted from its successor together with a peer.
func (s *schedule) bootOldMachine() {
	if len(s.twins) > 0 {
		return
	}
	i := s.claimBadDisk()
	s.note("new machine", letter(i))
	old := s.backup(i)
	s.wipe(i)
	s.start(i)
	if s.random.IntN(2) == 0 {
		s.recover()
	}
	s.note("old machine boots", letter(i))
	twin, peer := s.startTwin(i, old), s.machines[raft.Peers(i)[s.random.IntN(2)]]
	if s.random.IntN(2) == 0 {
		time.Sleep(s.pause())
		s.note("parted from the rest", twin.name, peer.name)
		s.disturb(raft.None, false, func(r route) bool {
			return (r.from == twin.node || r.from == peer.node) != (r.to == twin.node || r.to == peer.node)
		})
	}
}

// loseTwo goes beyond the promise: one replica loses its log, and another its disk or its machine. Overrides then
// reach the replicas one by one. Only what the third had missed may be lost, and all that follows must hold again.
func (s *schedule) loseTwo() {
	if s.bad.replica != raft.None || s.isOlder() || s.times("override") > 2 {
		return
	}
	s.recover()
	s.awaitEqual(func(*reading) bool { return true })
	order := s.random.Perm(raft.Size)
	survivor, first, second := order[0], order[1], order[2]
	s.note("lose two", "survivor", letter(survivor))
	s.crash(survivor)
	missedSince := time.Now()
	for range s.random.IntN(8) {
		pick(s.random, s.write, s.write, s.replace, s.remove, s.flushAny, s.backUp)()
		time.Sleep(s.pause())
	}
	s.clients.Wait()
	s.forgive(missedSince)

	s.crash(first, second)
	isAway := s.random.IntN(2) == 0
	for _, i := range order[1:] {
		loss := pick(s.random, "loses its disk", "loses its log")
		switch {
		case i == second && isAway:
			s.note("stays away", letter(i))
			continue
		case loss == "loses its disk":
			s.wipe(i)
		default:
			s.replaceFolder(i, datadir.LogDir, nil)
		}
		s.note(loss, letter(i))
		s.start(i)
	}
	s.start(survivor)
	s.overrideUntilReady(slices.DeleteFunc(order, func(i int) bool { return i == second && isAway }))
	if isAway {
		s.bad.replica = second
	}
}

// overrideUntilReady overrides one blocked replica after another, and sometimes restarts one in between.
func (s *schedule) overrideUntilReady(replicas []int) {
	s.repeatUntilReady(func() { s.override() }, replicas)
}

// repeatUntilReady is overrideUntilReady with the operator's way to override.
func (s *schedule) repeatUntilReady(override func(), replicas []int) {
	restarts := s.random.IntN(3)
	time.Sleep(noticeTime) // an operator does not give up a replica that is just starting
	s.await("ready after overrides", func() bool {
		if i := pick(s.random, replicas...); s.status(i).Blocked {
			s.tally("override")
			override()
			if time.Sleep(s.pause()); restarts > 0 {
				restarts--
				i = pick(s.random, replicas...)
				s.crashOne(i)
				s.start(i)
				time.Sleep(noticeTime)
			}
		}
		return s.areReady(replicas)
	})
	s.insist()
}

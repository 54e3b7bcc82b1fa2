package replica

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/write"
)

// These moves require that the shard gets on, wherever docs/guarantees.md says that it does.

// noticeTime is enough for every replica to have tried its peers and its disk.
const noticeTime = greetEvery + 2*callTimeout

// soothe ends the faults of the network and the disks, and leaves down what is down.
func (s *schedule) soothe() { s.sootheAllBut(raft.None) }

func (s *schedule) sootheAllBut(replica int) {
	s.healNetwork(replica)
	for i, m := range s.machines {
		m.faults.doomed.Store(0)
		if i != replica {
			m.repair()
		}
	}
}

// probe returns a point that nobody has written to.
func (s *schedule) probe() point { return point{"probe", daysAgo(0) + int64(s.newValue())} }

// insist requires that a write is answered soon, if it is sent again after each failure.
func (s *schedule) insist() { s.insistOn("written to", 0, s.probe()) }

func (s *schedule) insistOn(what string, writer int, p point) {
	s.t.Helper()
	s.await(what, func() bool { return s.send(writer, s.newValue(), p) != unknown })
}

// awaitEqual waits until all three replicas have applied and show the same, and that satisfies right.
func (s *schedule) awaitEqual(right func(*reading) bool) {
	s.t.Helper()
	s.await("equal, with the true cutoff", func() bool {
		a, b, c := s.read(A, 0), s.read(B, 0), s.read(C, 0)
		return a != nil && b != nil && c != nil && maps.Equal(a.values, b.values) && maps.Equal(b.values, c.values) &&
			right(a) && right(b) && right(c) &&
			s.status(A).Applied == s.status(B).Applied && s.status(B).Applied == s.status(C).Applied
	})
}

// recover ends every fault, and waits until the shard is whole.
func (s *schedule) recover() {
	s.t.Helper()
	s.soothe()
	s.start(A, B, C)
	s.clients.Wait()
	s.awaitReady(A, B, C)
	s.insist()
}

// calm ends the faults but for replicas that are down. If two replicas then count, they must take writes.
// If they do so without the third, they must fence it, and then either may restart.
func (s *schedule) calm() {
	s.note("calm")
	s.soothe()
	time.Sleep(noticeTime)
	down := slices.IndexFunc(s.machines, func(m *machine) bool { return s.process(m.node) == nil })
	if down < 0 {
		s.awaitReady(A, B, C)
		s.insist()
		return
	}
	peers := raft.Peers(down)
	for _, peer := range peers {
		if status := s.status(peer); !status.Voting || status.Blocked || s.bad.replica != raft.None {
			return
		}
	}
	s.tally("calm with one down")
	s.insist()
	s.awaitFence(down)
	restarted := pick(s.random, peers[:]...)
	s.crashOne(restarted)
	s.start(restarted)
	s.awaitReady(restarted)
}

// isSilent reports whether a replica's faults may keep it from answering a peer.
func (s *schedule) isSilent(replica int) bool {
	r, m := s.live(replica), s.machines[replica]
	if r == nil || s.isAiling(replica) && r.session.Load().Ctx.Err() != nil { // its disk may not close, or not open
		return true
	}
	hangs := m.faults.hung.isOn() || m.faults.stuck.isOn() && r.session.Load().IsStalled() // on the file of an era
	return hangs || m.faults.failing.Load() ||
		slices.ContainsFunc(s.disturbances, func(d disturbance) bool { return d.replica == replica })
}

// isAiling reports whether a replica has a fault with which it can still answer its peers.
func (s *schedule) isAiling(replica int) bool {
	m := s.machines[replica]
	return m.full || m.size > 0 || m.faults.stuck.isOn() || m.faults.slow.Load() || m.faults.slowSync.Load() > 0
}

// endure leaves one replica all its faults, and ends those of the other two. They must then serve while the faults
// last. Their one excuse is mustWaitFor.
func (s *schedule) endure() {
	order := s.random.Perm(raft.Size)
	at := slices.IndexFunc(order, func(i int) bool { return s.isAiling(i) || s.isSilent(i) })
	if at < 0 {
		return
	}
	sick := order[at]
	peers := raft.Peers(sick)
	if slices.Contains(peers[:], s.bad.replica) {
		return // what it has lost may be only on the sick one
	}
	s.note("endure", letter(sick))
	s.sootheAllBut(sick)
	s.start(peers[:]...)
	time.Sleep(noticeTime)
	isExcused := func() bool { return s.mustWaitFor(sick) }
	insist := func(what string, done func() bool) {
		s.t.Helper()
		s.await(fmt.Sprintf("%s beside %s", what, letter(sick)), func() bool { return isExcused() || done() })
	}
	for writer := range s.writers {
		// An old point makes the stores read their files, and an edit holds up a leader until it is applied.
		for _, kind := range []wire.Kind{wire.Samples, wire.Replace} {
			points := append(s.somePoints(), s.probe())
			insist("written to", func() bool { return s.submit(kind, writer, s.newValue(), points...) != unknown })
		}
	}
	s.await("read beside "+letter(sick), func() bool { return s.readsMustWaitFor(sick) || s.countReadable() >= 2 })
	sync := time.Duration(s.machines[sick].faults.slowSync.Load())
	if sync > 10*max(s.syncTime, s.maxDelay, 30*time.Millisecond) {
		s.tally("outruns a slow disk")
		insist("written to at speed", func() bool {
			began := time.Now()
			return s.send(0, s.newValue(), s.probe()) != unknown && time.Since(began) < sync
		})
	}
	switch {
	case isExcused():
		s.tally("waits for a sick replica")
	case s.isSilent(sick):
		s.tally("serves beside a silent replica")
	default:
		s.tally("serves beside an ailing replica")
	}
}

// mustWaitFor reports whether the peers of a replica may wait for it, which they may only while one of them recovers
// or is fenced. Either the replica is silent, and the shard says that it waits. Or it is as good as down for the
// lift of the fence: its faults keep it from catching up, or its log has no room even for the lift and an election.
// The last release waits for any full disk.
func (s *schedule) mustWaitFor(sick int) bool {
	peers := raft.Peers(sick)
	r, m := s.live(sick), s.machines[sick]
	isPeerFenced := slices.ContainsFunc([]int{A, B, C}, func(i int) bool {
		return s.live(i) != nil && slices.Contains(peers[:], s.live(i).session.Load().view.Load().excluded)
	})
	isBlocked := s.status(A).Blocked || s.status(B).Blocked || s.status(C).Blocked
	if s.isSilent(sick) && isBlocked && (isPeerFenced || slices.ContainsFunc(peers[:], s.isRecovering)) {
		return true
	}
	if r == nil || r.session.Load().Ctx.Err() != nil || !isPeerFenced {
		return false
	}
	isFull := m.full || m.size > 0
	cannotCatchUp := !r.Status().Voting && (isFull || m.faults.stuck.isOn() && s.bad.replica == sick)
	return cannotCatchUp || isFull && !hasRoomForALift(r.session.Load())
}

// hasRoomForALift asks the loop, which owns the log. One that hangs or has ended can log no lift either.
func hasRoomForALift(s *session) bool {
	ctx, cancel := context.WithTimeout(s.Ctx, 5*time.Second)
	defer cancel()
	fits, err := eventloop.Ask(ctx, s.Loop, func() func() bool {
		return func() bool { return s.log.Fits(2 * wal.RecordBytes(raft.Entry{})) }
	})
	return err == nil && fits
}

// readsMustWaitFor is mustWaitFor for reads, which need no leader. A fence alone does not hold them up.
func (s *schedule) readsMustWaitFor(sick int) bool {
	peers := raft.Peers(sick)
	return s.mustWaitFor(sick) && slices.ContainsFunc(peers[:], func(i int) bool {
		return s.isRecovering(i) || !s.live(i).session.Load().view.Load().readable
	})
}

func (s *schedule) isRecovering(replica int) bool {
	r := s.live(replica)
	return r == nil || r.session.Load().view.Load().Role == raft.Recovering
}

func (s *schedule) countReadable() (count int) {
	for i := range raft.Size {
		if s.glance(i) != nil {
			count++
		}
	}
	return count
}

// writeBesideEdits requires that edits through one server, back to back, do not starve one that is farther away.
func (s *schedule) writeBesideEdits() {
	s.recover()
	s.insistOn("written to", 1, s.probe()) // for a moment, a server may still turn away writes after an earlier fault
	near, far := s.topology.Tier(1)[0], s.topology.Tier(1)[1]
	distance := logUniform(s.random, 2*time.Millisecond, 25*time.Millisecond)
	s.note("write beside edits", distance)
	s.setDistance(near, 0)
	s.setDistance(far, distance)
	defer s.setMaxDelay(s.maxDelay)
	s.setMaxDelay(time.Millisecond)

	var written atomic.Bool
	edited, base := point{"edited", daysAgo(0)}, s.newValue()
	s.clients.Go(func() {
		for n := 0.0; !written.Load(); n++ {
			s.submit(wire.Replace, 0, base+n/(1<<20), edited)
		}
	})
	time.Sleep(10 * s.syncTime)
	outcome := s.send(1, s.newValue(), s.probe())
	if written.Store(true); outcome == unknown {
		s.t.Errorf("broken promise: with no fault, a write has failed beside edits of another series")
	}
}

// fillAll writes until three equal disks are full. The shard must then say so, answer reads, and take the
// deletion of a whole day.
func (s *schedule) fillAll() {
	if s.bad.replica != raft.None || s.times("all disks are full") > 0 {
		return
	}
	s.recover()
	s.awaitEqual(func(*reading) bool { return true })
	free := pick[int64](s.random, 0, 5000, 50_000)
	s.note("fill all disks", free)
	for _, m := range s.machines {
		m.leaveFree(free)
	}
	const filledDay = 2
	for batchSize, failures := pick(s.random, 50, 500), 0; ; {
		result, err := s.writeFiller(daysAgo(filledDay), batchSize)
		if result.Expired > 0 {
			return // wrong clocks have moved the cutoff, so nothing would ever fill the disks
		}
		if err == nil {
			failures = 0
			continue
		}
		if slices.ContainsFunc(s.machines, func(m *machine) bool { return m.replica.session.Load().isFull() }) {
			break
		}
		if failures++; failures == 10 {
			s.t.Fatalf("broken promise: writes fail, and no replica says that its disk is full:\n%s", s.describe())
		}
	}
	s.note("all disks are full")
	s.await("read on full disks", func() bool { return s.countReadable() >= 2 })
	wholeDay := deletion(".+", daysAgo(filledDay), daysAgo(filledDay-1)-1)
	wholeDay.Selectors[0][0].Type = labels.MatchRegexp
	s.await("deleted on full disks", func() bool { return s.writers[0].Delete(s.t.Context(), wholeDay) == nil })
	s.await("read after a deletion on full disks", func() bool { return s.countReadable() >= 2 })
}

// fillBesideAnAbsence takes one replica away, and sends its peers twice as much log as they have room for.
// The stores hardly grow, since it repeats one write. So the two must go on saving, and the third must catch up.
func (s *schedule) fillBesideAnAbsence() {
	if s.bad.replica != raft.None || s.times("fill beside an absence") > 0 {
		return
	}
	s.recover()
	send, samples, entryBytes := s.writers[0].Replace, 300, int64(300*8)
	if s.random.IntN(3) == 0 { // these take many more entries, but unlike edits they bring no flush
		send, samples, entryBytes = s.writers[0].Write, 1, repeatBytes
	}
	filler := []write.Series{s.newFiller(daysAgo(0), samples)}
	isSaved := func() bool {
		_, err := send(s.t.Context(), filler)
		return err == nil
	}
	s.await("written to", isSaved)
	s.awaitEqual(func(*reading) bool { return true })
	s.flush(A, B, C)
	absent, spare := s.victim(), pick[int64](s.random, 20_000, 40_000)
	s.note("fill beside an absence", letter(absent), spare)
	pick(s.random, s.crashOne, s.stop)(absent)
	for _, i := range raft.Peers(absent) {
		kept := s.freeBytes(i) - s.storeOf(i).SpareBytes()
		s.machines[i].leaveFree(kept + spare)
	}
	for range 2 * spare / entryBytes {
		s.await("written to beside an absent replica", isSaved)
	}
	s.note("outlasts an absence on tight disks")
	s.recover()
}

// fillerName names a series that only takes space. The history knows nothing of it.
const fillerName = "filler"

func (s *schedule) newFiller(dayStart int64, count int) write.Series {
	filler := point{fillerName, dayStart + int64(s.newValue())*1000}.with(0)
	for i := range count - 1 {
		filler.Times = append(filler.Times, filler.Times[i]+1)
		filler.Values = append(filler.Values, s.random.Float64())
	}
	return filler
}

func (s *schedule) writeFiller(dayStart int64, count int) (write.Result, error) {
	result, err := s.writers[0].Write(s.t.Context(), []write.Series{s.newFiller(dayStart, count)})
	s.note("filler", count, err)
	return result, err
}

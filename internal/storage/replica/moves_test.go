package replica

import (
	"math"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/quorum"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/write"
)

// The moves of a schedule.

// pause is mostly of the order of a message, and sometimes long enough for a fence.
func (s *schedule) pause() time.Duration {
	switch n := s.random.IntN(25); {
	case n == 0, s.roving && n < 6:
		return logUniform(s.random, 30*time.Second, time.Minute)
	case s.roving && n < 15:
		return logUniform(s.random, 2*time.Second, 12*time.Second)
	default:
		return logUniform(s.random, 50*time.Microsecond, 20*s.maxDelay)
	}
}

// storm makes any move at all. Much of the time the shard has no quorum.
func (s *schedule) storm() {
	i := s.random.IntN(quorum.Size)
	m := s.machines[i]
	switch n := s.random.IntN(100); {
	case n < 44:
		s.write()
	case n < 62:
		if s.live(i) == nil {
			s.note("start", m.node.Name)
			s.crash(i)
			s.start(i)
		}
	case n < 64:
		s.note("stop", m.node.Name)
		s.stop(i)
	case n < 66:
		s.note("crash", m.node.Name)
		s.crash(i)
	case n < 68:
		s.note("crash in the next fsync", m.node.Name)
		m.doom.Store(s.live(i) != nil)
	case n < 69:
		s.note("restart all")
		s.crash(A, B, C)
		s.start(A, B, C)
	case n < 74:
		s.backups[i] = append(s.backups[i], s.backup(i))
	case n < 82:
		s.spoil(i)
	case n < 89:
		s.cut(i)
	case len(s.heals) > 0:
		s.note("heal")
		s.heals[0]()
		s.heals = s.heals[1:]
	}
}

// rove keeps all processes running and at most one cut off. So recoveries and fences
// complete, and a schedule gets several of them deep.
func (s *schedule) rove() {
	i := s.random.IntN(quorum.Size)
	isolate := func(i int) {
		for _, heal := range s.heals {
			heal()
		}
		if s.heals = nil; i < quorum.Size {
			s.heals = append(s.heals, s.isolate(i))
		}
		s.note("isolate", i)
	}
	switch n := s.random.IntN(100); {
	case n < 45:
		s.write()
	case n < 55:
		s.stray(i)
	case n < 72:
		isolate(s.random.IntN(quorum.Size + 1))
	case n < 84:
		isolate(quorum.Peers(i)[s.random.IntN(2)])
		fallthrough
	default:
		s.spoil(i)
		s.start(A, B, C)
	}
}

// stray is a write that reaches one replica only, whose disk is then backed up. At
// times that disk is lost at once, and the backup alone remembers the write.
func (s *schedule) stray(i int) {
	if !s.status(i).Voting || s.machines[i].stalled.Load() != nil {
		return
	}
	p := s.newPoint()
	s.note("stray", s.machines[i].node.Name, p)
	s.plant(s.draw(p), i)
	s.backups[i] = append(s.backups[i], s.backup(i))
	if s.random.IntN(2) == 0 {
		s.spoil(i)
		s.start(i)
	}
}

// harass makes the moves that only harsh schedules have.
func (s *schedule) harass() {
	i := s.random.IntN(quorum.Size)
	switch m, n := s.machines[i], s.random.IntN(100); {
	case n < 25:
		s.operate()
	case n < 33 && s.live(i) != nil:
		s.note("stall", m.node.Name)
		m.stall()
		s.write()
		if s.roving && n < 29 { // long enough for a fence, and then the power fails
			time.Sleep(2 * s.maxDelay)
			s.heals = append(s.heals, s.isolate(quorum.Peers(i)[s.random.IntN(2)]))
			time.Sleep(fenceAfter + 2*heartbeat)
			s.crashStalled(i)
		}
	case n < 45 && m.stalled.Load() != nil:
		s.crashStalled(i)
	case n < 75:
		m.resume()
	}
}

// crashStalled loses what a replica has shown and not synced, and a peer's disk with it.
func (s *schedule) crashStalled(i int) {
	s.note("crash while stalled", s.machines[i].node.Name)
	s.crash(i)
	s.spoil(quorum.Peers(i)[s.random.IntN(2)])
	s.start(i)
}

// operate settles a sample that some replicas differ on. The operator has heard every
// answer and contradicts none, but is free to choose where nothing was confirmed.
func (s *schedule) operate() {
	held := [quorum.Size]map[point]quorum.Vote{s.holdings(A), s.holdings(B), s.holdings(C)}
	open := slices.DeleteFunc(slices.Clone(s.points), func(p point) bool {
		votes := slices.DeleteFunc([]quorum.Vote{held[A][p], held[B][p], held[C][p]}, func(v quorum.Vote) bool { return !v.Held })
		return len(slices.Compact(votes)) < 2
	})
	if len(open) == 0 {
		return
	}
	s.writes.Wait()
	p := pick(s.random, open...)
	choice := s.saved[p]
	if !choice.Held {
		choice = pick(s.random, s.eligible(p, s.sent[p])...)
	}
	if err := s.settle(p, math.Float64frombits(choice.Bits)); err != nil {
		s.note("not settled", p, choice)
		return
	}
	s.note("settled", p)
	s.answered(p, choice, false)
}

// eligible returns those of the values that have not been refused for p.
func (s *schedule) eligible(p point, values []quorum.Vote) []quorum.Vote {
	left := slices.DeleteFunc(slices.Clone(values), func(v quorum.Vote) bool { return slices.Contains(s.refused[p], v) })
	if len(left) == 0 {
		s.t.Fatalf("broken promise: all of %v were refused for %v", values, p)
	}
	return left
}

// spoil gives a replica an empty or old disk, unless another one has that now.
func (s *schedule) spoil(i int) {
	if s.bad >= 0 && s.bad != i {
		return
	}
	s.bad = i
	if old := s.backups[i]; len(old) > 0 && s.random.IntN(2) == 0 {
		s.note("old disk", s.machines[i].node.Name)
		s.restore(i, old[max(0, len(old)-1-int(s.random.ExpFloat64()*2))])
	} else {
		s.note("wipe", s.machines[i].node.Name)
		s.wipe(i)
	}
	if s.random.IntN(4) > 0 {
		s.start(i)
	}
}

// cut loses or holds back the messages of a replica: all, or those to or from one other node.
func (s *schedule) cut(i int) {
	node, other := s.machines[i].node, pick(s.random, s.topology.Nodes...)
	hold, shape := s.random.IntN(2) == 0, s.random.IntN(4)
	s.note("cut", node.Name, other.Name, hold, shape)
	s.heals = append(s.heals, s.impose(hold, func(r route) bool {
		to, from := r.from == other && r.to == node, r.from == node && r.to == other
		return [...]bool{to, from, to || from, r.from == node || r.to == node}[shape]
	}))
}

// write sends a few samples, and at times another writer sends rivals at once.
func (s *schedule) write() {
	var points []point
	for range 1 + s.random.IntN(3) {
		if p := s.point(); !slices.Contains(points, p) {
			points = append(points, p)
		}
	}
	first := s.random.IntN(2)
	s.send(s.writers[first], points)
	if s.random.Float64() < s.racing/2 {
		time.Sleep(time.Microsecond)
		s.send(s.writers[1-first], points)
	}
}

// point returns a new point, or if writers race, a recent one.
func (s *schedule) point() point {
	if len(s.points) > 0 && s.random.Float64() < s.racing {
		return s.points[max(0, len(s.points)-1-int(s.random.ExpFloat64()*4))]
	}
	return s.newPoint()
}

func (s *schedule) newPoint() point {
	s.points = append(s.points, point{pick(s.random, "x", "y", "z"), chunk.Window - 900_000 + int64(len(s.points))*15_000})
	return s.points[len(s.points)-1]
}

// draw returns a sample for p, and notes it as sent.
func (s *schedule) draw(p point) write.Series {
	value := pick(s.random, 1, 2, math.Float64frombits(series.PlainNaN), math.Float64frombits(series.StaleNaN))
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.sent[p], vote(value)) {
		s.sent[p] = append(s.sent[p], vote(value))
	}
	return p.with(value)
}

func (s *schedule) send(writer *write.Coordinator, points []point) {
	var batch []write.Series
	for _, p := range points {
		batch = append(batch, s.draw(p))
	}
	s.writes.Go(func() {
		result, err := writer.Write(s.t.Context(), batch)
		if err != nil {
			s.note("failed", points)
			return
		}
		for i, p := range points {
			refused := slices.ContainsFunc(result.Refusals, func(r write.Refusal) bool { return r.Time == p.time })
			s.answered(p, vote(batch[i].Values[0]), refused)
		}
	})
}

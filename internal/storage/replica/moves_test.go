package replica

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// chooseMoves gives each schedule its own mix, and leaves some kinds of move out of it.
// A schedule with few kinds of fault goes deeper into each than one with all of them.
func (s *schedule) chooseMoves() []func() {
	moves := slices.Repeat([]func(){s.write, s.write, s.write, s.startAny, s.heal}, 3)
	for _, move := range []func(){
		s.replace, s.remove, s.crashAny, s.restart, s.stopAny, s.doom, s.blackout, s.spoil, s.backUp, s.flip,
		s.partition, s.holdReplies, s.troubleDisk, s.flushAny, s.missetClock, s.calm,
	} {
		moves = append(moves, slices.Repeat([]func(){move}, s.random.IntN(4))...)
	}
	return moves
}

// victim picks a replica, and the leader more often than the others.
func (s *schedule) victim() int {
	if leader := s.leading(); leader != raft.None && s.random.IntN(4) == 0 {
		return leader
	}
	return s.random.IntN(raft.Size)
}

func letter(replica int) string { return string(rune('A' + replica)) }

// somePoints picks distinct points, of which about half were written before.
func (s *schedule) somePoints() (points []point) {
	for range 1 + s.random.IntN(3) {
		p := point{pick(s.random, "a", "b", "c", "d"), daysAgo(pick(s.random, writtenDays...)) + s.random.Int64N(50)}
		if len(s.points) > 0 && s.random.IntN(2) == 0 {
			p = s.points[len(s.points)-1-s.random.IntN(min(len(s.points), 8))]
		}
		if !slices.Contains(points, p) {
			points = append(points, p)
		}
	}
	s.points = append(s.points, points...)
	return points
}

func (s *schedule) write()   { s.submitLater(wire.Samples) }
func (s *schedule) replace() { s.submitLater(wire.Replace) }

func (s *schedule) submitLater(kind wire.Kind) {
	writer, value, points := s.random.IntN(len(s.writers)), s.newValue(), s.somePoints()
	s.clients.Go(func() { s.submit(kind, writer, value, points...) })
}

// remove deletes one point, or its series' day.
func (s *schedule) remove() {
	writer, p := s.random.IntN(len(s.writers)), s.somePoints()[0]
	start, end := p.time, p.time
	if s.random.IntN(2) == 0 {
		start = p.time - p.time%day.Milliseconds()
		end = start + 49
	}
	var ops []*op
	for t := start; t <= end; t++ {
		ops = append(ops, s.begin(point{p.series, t}, wire.Delete, 0))
	}
	s.note("delete", p.series, start, end)
	s.clients.Go(func() {
		outcome := unknown
		if err := s.writers[writer].Delete(s.t.Context(), deletion(p.series, start, end)); err == nil {
			outcome = saved
			s.note("deleted", p.series, start, end)
		}
		for _, o := range ops {
			s.history.end(o, outcome)
		}
	})
}

func (s *schedule) startAny() {
	for _, i := range s.random.Perm(raft.Size) {
		if s.live(i) == nil {
			s.note("start", letter(i))
			s.start(i)
			return
		}
	}
}

func (s *schedule) crashAny() { s.crashOne(s.victim()) }

// crashOne cuts the power, or only kills the process.
func (s *schedule) crashOne(i int) {
	percent := pick(s.random, 0, 50, 100)
	s.note("crash", letter(i), percent)
	s.shard.end(i, percent)
}

func (s *schedule) restart() {
	i := s.victim()
	s.crashOne(i)
	s.start(i)
}

func (s *schedule) stopAny() {
	i := s.victim()
	s.note("stop", letter(i))
	s.stop(i)
}

// doom cuts a replica's power in the middle of one of its next syncs.
func (s *schedule) doom() {
	i := s.victim()
	if syncs := 1 + s.random.Int32N(6); s.live(i) != nil {
		s.note("doom", letter(i), syncs)
		s.machines[i].faults.doomed.Store(syncs)
	}
}

func (s *schedule) blackout() {
	for i := range raft.Size {
		s.crashOne(i)
	}
	for range raft.Size {
		s.startAny()
	}
}

// claimBadDisk returns the replica whose disk may go bad.
func (s *schedule) claimBadDisk() int {
	if s.bad == raft.None {
		s.bad = s.victim()
	}
	return s.bad
}

func (s *schedule) spoil() {
	i := s.claimBadDisk()
	if len(s.backups[i]) > 0 && s.random.IntN(3) > 0 {
		s.note("old disk", letter(i))
		s.restore(i, pick(s.random, s.backups[i]...))
		s.damaged = s.seen["damage"] > 0 // the copy may have some
	} else {
		s.note("wipe", letter(i))
		s.wipe(i)
	}
	s.start(i)
}

func (s *schedule) backUp() {
	i := s.random.IntN(raft.Size)
	s.note("backup", letter(i))
	s.backups[i] = append(s.backups[i], s.backup(i))
}

// flip damages a bit or a stretch of any file.
func (s *schedule) flip() {
	i := s.claimBadDisk()
	s.crashOne(i)
	if paths := s.files(i, pick(s.random, "log/*", "store/0*", "*/*")); len(paths) > 0 {
		path := pick(s.random, paths...)
		offset := s.random.IntN(1 + len(bytes.TrimRight(s.contents(i, path), "\x00")))
		length := pick(s.random, 1, 1, 2000)
		s.note("damage", letter(i), path, offset, length)
		s.damage(i, path, offset, length)
		s.damaged = true
	}
	s.start(i)
}

// partition loses or holds the messages of one replica, or of one of its links, perhaps in one direction only.
func (s *schedule) partition() {
	i := s.victim()
	node, other := s.machines[i].node, pick(s.random, s.topology.Nodes...)
	hold, all, oneWay := s.random.IntN(2) == 0, s.random.IntN(2) == 0, s.random.IntN(4) == 0
	s.note("partition", letter(i), other.Name, "hold", hold, "all", all, "one way", oneWay)
	s.heals = append(s.heals, s.impose(hold, func(r route) bool {
		return r.from == node && (all || r.to == other) || !oneWay && r.to == node && (all || r.from == other)
	}))
}

// holdReplies makes a writer miss its answers, so that it tries again what is saved already.
func (s *schedule) holdReplies() {
	from := s.machines[s.victim()].node
	s.note("lose replies to writes", from.Name)
	s.heals = append(s.heals, s.impose(false, func(r route) bool {
		return r.from == from && r.to == s.topology.Tier(1)[0] && strings.HasPrefix(r.method, "reply")
	}))
}

// heal ends the faults of the network, and perhaps those of a disk.
func (s *schedule) heal() {
	s.note("heal")
	for _, heal := range s.heals {
		heal()
	}
	s.heals = nil
	m := s.machines[s.random.IntN(raft.Size)]
	m.resume()
	m.fill(false)
	m.faults.failing.Store(false)
}

func (s *schedule) troubleDisk() {
	i := s.victim()
	m := s.machines[i]
	trouble := pick(s.random, "disk hangs", "disk is full", "disk fails")
	s.note(trouble, letter(i))
	switch trouble {
	case "disk hangs":
		m.hang()
	case "disk is full":
		m.fill(true)
	default:
		m.faults.failing.Store(true)
	}
}

// flushAny makes a store durable, so that its log can be trimmed and its files damaged.
func (s *schedule) flushAny() {
	if r := s.live(s.random.IntN(raft.Size)); r != nil {
		s.clients.Go(r.session.Load().flushForClose)
	}
}

// missetClock restarts a replica with another clock or setting.
func (s *schedule) missetClock() {
	const year = 365 * day
	i, m := A, s.machines[A]
	switch s.clocks {
	case allRight:
		return
	case oneWrong:
		m.clockError = pick(s.random, 0, day, year, -year)
		m.retention = pick(s.random, s.retention, 0, day, kept-day)
	case allWrong:
		i = s.random.IntN(raft.Size)
		m = s.machines[i]
		m.clockError = pick(s.random, 0, year, year)
		m.retention = pick(s.random, s.retention, s.retention, 3*day)
	}
	s.note("clock and setting", letter(i), m.clockError, m.retention)
	s.crashOne(i)
	s.start(i)
}

// calm ends the faults but for replicas that are down. If two replicas then count, they must take writes.
// If they do so without the third, they must fence it, and then either may restart.
func (s *schedule) calm() {
	s.note("calm")
	s.soothe()
	time.Sleep(greetEvery + 2*callTimeout)
	down := slices.IndexFunc(s.machines[:], func(m *machine) bool { return s.process(m.node) == nil })
	if down < 0 {
		s.awaitReady(A, B, C)
		s.insist()
		return
	}
	peers := raft.Peers(down)
	for _, peer := range peers {
		if status := s.status(peer); !status.Voting || status.Blocked || s.bad != raft.None {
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

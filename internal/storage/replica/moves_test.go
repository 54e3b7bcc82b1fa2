package replica

import (
	"maps"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// chooseMoves gives each schedule its own mix, and leaves some kinds of move out of it.
// A schedule with few kinds of fault goes deeper into each than one with all of them.
func (s *schedule) chooseMoves() []func() {
	moves := slices.Repeat([]func(){s.write, s.write, s.write, s.startAny, s.heal}, 3)
	for _, move := range []func(){
		s.replace, s.remove, s.crashAny, s.restart, s.stopAny, s.doom, s.blackout, s.spoil, s.backUp, s.flip,
		s.partition, s.holdReplies, s.troubleDisk, s.flushAny, s.missetClock, s.calm, s.withdrawOrRelease,
	} {
		moves = append(moves, slices.Repeat([]func(){move}, s.random.IntN(4))...)
	}
	rarer := map[string]func(){
		"removeSeries": s.removeSeries, "editInARow": s.editInARow, "flipLive": s.flipLive, "spoilHalf": s.spoilHalf,
		"misread": s.misread, "shrinkDisk": s.shrinkDisk, "lagStore": s.lagStore, "slowDisk": s.slowDisk,
		"moveAway": s.moveAway, "split": s.split, "bootOldMachine": s.bootOldMachine, "loseTwo": s.loseTwo,
		"endure": s.endure, "writeBesideEdits": s.writeBesideEdits, "fillAll": s.fillAll, "damageTwo": s.damageTwo,
		"editBehindARetry": s.editBehindARetry, "returnUnderAFence": s.returnUnderAFence,
		"endureASlowDisk": s.endureASlowDisk, "fillBesideAnAbsence": s.fillBesideAnAbsence,
		"replaceDisksInTurn": s.replaceDisksInTurn, "rollBackTwo": s.rollBackTwo, "fork": s.fork, "loseASample": s.loseASample,
		"overrideAfterARefill": s.overrideAfterARefill, "standIn": s.standIn, "contend": s.contend, "cutOneLink": s.cutOneLink,
	}
	for _, name := range slices.Sorted(maps.Keys(rarer)) {
		if count := pick(s.random, 0, 0, 1, 2); !slices.Contains(strings.Split(*without, ","), name) {
			moves = append(moves, slices.Repeat([]func(){rarer[name]}, count)...)
		}
	}
	if *often != "" {
		moves = append(moves, slices.Repeat([]func(){rarer[*often]}, 6)...)
	}
	if s.knows != 0 {
		moves = append(moves, s.changeRelease, s.changeRelease, s.changeRelease)
	}
	return moves
}

// victim picks a replica, and the leader more often than the others.
func (s *schedule) victim() int {
	if leader := s.leading(); leader != raft.None && s.random.IntN(4) == 0 {
		return leader
	}
	return s.random.IntN(len(s.machines))
}

func letter(replica int) string { return string(rune('A' + replica)) }

// somePoints picks distinct points, of which about half were written before.
func (s *schedule) somePoints() (points []point) {
	for range 1 + s.random.IntN(3) {
		p := point{pick(s.random, seriesNames...), daysAgo(pick(s.random, writtenDays...))}
		p.time += s.random.Int64N(timesPerDay)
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

// editInARow replaces samples back to back.
func (s *schedule) editInARow() {
	writer, points := s.random.IntN(len(s.writers)), s.somePoints()
	var values []float64
	for range 2 + s.random.IntN(8) {
		values = append(values, s.newValue())
	}
	s.clients.Go(func() {
		for _, value := range values {
			if s.submit(wire.Replace, writer, value, points...) == unknown {
				return
			}
		}
	})
}

// remove deletes one point, or its series' day.
func (s *schedule) remove() {
	writer, p := s.random.IntN(len(s.writers)), s.somePoints()[0]
	start, end := p.time, p.time
	if s.random.IntN(2) == 0 {
		start = p.time - p.time%day.Milliseconds()
		end = start + timesPerDay - 1
	}
	s.deleteLater(writer, p.series, start, end)
}

// removeSeries deletes a whole series, so that it is swept, and gets a new number when it returns.
func (s *schedule) removeSeries() {
	s.deleteLater(s.random.IntN(len(s.writers)), pick(s.random, seriesNames...), 0, daysAgo(-1))
}

func (s *schedule) deleteLater(writer int, name string, start, end int64) {
	var ops []*op
	for _, n := range writtenDays {
		for t := max(start, daysAgo(n)); t <= min(end, daysAgo(n)+timesPerDay-1); t++ {
			ops = append(ops, s.begin(point{name, t}, wire.Delete, 0))
		}
	}
	s.note("delete", name, start, end)
	s.clients.Go(func() {
		outcome := unknown
		if err := s.writers[writer].Delete(s.t.Context(), deletion(name, start, end)); err == nil {
			outcome = saved
			s.note("deleted", name, start, end)
		}
		for _, o := range ops {
			s.history.end(o, outcome)
		}
	})
}

func (s *schedule) startAny() {
	for _, i := range s.random.Perm(len(s.machines)) {
		if m := s.machines[i]; s.process(m.node) == nil && !m.isGone {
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
	for i := range s.machines {
		s.crashOne(i)
	}
	for range s.machines {
		s.startAny()
	}
}

// partition loses or holds the messages of one replica, or of one of its links, perhaps in one direction only.
func (s *schedule) partition() {
	i := s.victim()
	node, other := s.machines[i].node, pick(s.random, s.topology.Nodes...)
	hold, all, oneWay := s.random.IntN(2) == 0, s.random.IntN(2) == 0, s.random.IntN(4) == 0
	s.note("partition", letter(i), other.Name, "hold", hold, "all", all, "one way", oneWay)
	s.disturb(i, hold, func(r route) bool {
		return r.from == node && (all || r.to == other) || !oneWay && r.to == node && (all || r.from == other)
	})
}

// holdReplies makes a writer miss its answers, so that it tries again what is saved already.
func (s *schedule) holdReplies() {
	i := s.victim()
	from := s.machines[i].node
	s.note("lose replies to writes", from.Name)
	s.disturb(i, false, func(r route) bool {
		return r.from == from && r.to == s.topology.Tier(1)[0] && strings.HasPrefix(r.method, "reply")
	})
}

// editBehindARetry edits a sample between the first copy of a write, which is saved unanswered, and the next.
func (s *schedule) editBehindARetry() {
	p, kind, value := s.somePoints()[0], pick(s.random, wire.Samples, wire.Replace), s.newValue()
	s.note("edit behind a retry", p)
	lift := s.impose(false, func(r route) bool { return r.to == s.topology.Tier(1)[0] })
	s.clients.Go(func() { s.submit(kind, 0, value, p) })
	time.Sleep(logUniform(s.random, 10*time.Millisecond, time.Second))
	s.check() // a reader may now see the first copy
	if edit := s.newValue(); s.random.IntN(2) == 0 {
		s.clients.Go(func() { s.submit(wire.Replace, 1, edit, p) })
	} else {
		s.deleteLater(1, p.series, p.time, p.time)
	}
	time.Sleep(logUniform(s.random, 10*time.Millisecond, time.Second))
	lift()
	if s.random.IntN(2) == 0 {
		s.restart() // which breaks the link, if it is the leader
	}
}

// returnUnderAFence lets a fenced replica talk to only one of its peers for a while. That one then loses its disk,
// and recovers from the other alone.
func (s *schedule) returnUnderAFence() {
	if s.bad.replica != raft.None {
		return
	}
	s.recover()
	leader, _, _ := s.leader()
	fenced := raft.Peers(leader)[s.random.IntN(2)]
	third := raft.Third(leader, fenced)
	s.note("return under a fence", letter(fenced))
	s.crashAndFence(fenced)
	heal := s.cut(s.machines[leader].node, s.machines[third].node)
	s.start(fenced)
	for range 1 + s.random.IntN(3) {
		s.write()
		time.Sleep(logUniform(s.random, 10*time.Millisecond, 3*time.Second))
	}
	s.crashOne(pick(s.random, fenced, third))
	heal()
	s.bad.replica = leader
	s.spoil()
}

// split parts the processes into two sides, which lose each other's messages.
func (s *schedule) split() {
	var side []*topology.Node
	var names []string
	for _, m := range slices.Concat(s.machines, s.twins) {
		if s.random.IntN(2) == 0 {
			side, names = append(side, m.node), append(names, m.name)
		}
	}
	side = append(side, s.topology.Tier(1)[s.random.IntN(len(s.writers))])
	s.note("split", names, side[len(side)-1].Name)
	s.disturb(raft.None, false, func(r route) bool {
		return slices.Contains(side, r.from) != slices.Contains(side, r.to)
	})
}

// moveAway gives a node a new distance from all others, which no healing takes back.
func (s *schedule) moveAway() {
	node, distance := pick(s.random, s.topology.Nodes...), logUniform(s.random, time.Millisecond, 25*time.Millisecond)
	s.note("distance", node.Name, distance)
	s.setDistance(node, distance)
}

// A disturbance is a fault of the network that touches only one replica's links, or with raft.None any.
type disturbance struct {
	replica int
	lift    func()
}

func (s *schedule) disturb(replica int, hold bool, catches func(route) bool) {
	s.disturbances = append(s.disturbances, disturbance{replica, s.impose(hold, catches)})
}

// healNetwork ends the faults of the network, but for those of one replica, unless that is raft.None.
func (s *schedule) healNetwork(but int) {
	s.disturbances = slices.DeleteFunc(s.disturbances, func(d disturbance) bool {
		ends := but == raft.None || d.replica != but
		if ends {
			d.lift()
		}
		return ends
	})
}

// heal ends the faults of the network, and perhaps those of a disk.
func (s *schedule) heal() {
	i := s.random.IntN(len(s.machines))
	s.note("heal", letter(i))
	s.healNetwork(raft.None)
	s.machines[i].repair()
}

// flushAny makes a store durable, so that its log can be trimmed and its files damaged.
func (s *schedule) flushAny() {
	if r := s.live(s.random.IntN(len(s.machines))); r != nil {
		s.clients.Go(func() { r.session.Load().flush(leaveFlushTimeout) })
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

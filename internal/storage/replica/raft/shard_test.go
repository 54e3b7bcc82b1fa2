package raft

import (
	"cmp"
	"fmt"
	"slices"
)

// A shard is three Nodes with their disks and the calls between them. Nothing happens unless a test makes it.
// After every step it checks the promises of the log, and panics with a brokenPromise if one fails.
type shard struct {
	replicas     [Size]replica
	incarnations uint64
	// batch is the most entries that a message carries.
	batch int
	// mayFork says that more disks have gone bad than the promises allow.
	mayFork bool
	// forgetful says that no writer remembers what it was told.
	forgetful bool
	row       Row

	// committed is the one history, by index. confirmed is the last index of which a writer was told.
	committed []Entry
	confirmed uint64
	leaders   map[uint64]uint64 // the incarnation that led each term
}

type replica struct {
	node *Node // nil while it is down
	disk disk
	// knows is its release's version, or 0 for the newest.
	knows uint64
	// full makes it refuse a leader's commands, and unreadable makes it send no entries.
	full, unreadable bool
	// halted says that it has met a contradiction, and is down for that.
	halted bool
	// calls holds the one in flight to each peer.
	calls [Size]*call
}

type disk struct {
	state   State
	entries []Entry
	// commit survives a crash, and hint only perhaps.
	commit, hint Position
	stored       uint64
}

func (d disk) clone() disk {
	d.entries = slices.Clone(d.entries)
	return d
}

// A call is a request, which becomes its reply when it is answered.
type call struct {
	from, to int
	message  Message
	answered bool
}

var founders = [Size]NodeID{1, 2, 3}

type brokenPromise string

func require(ok bool, format string, args ...any) {
	if !ok {
		panic(brokenPromise("broken promise: " + fmt.Sprintf(format, args...)))
	}
}

func name(replica int) string {
	if replica == None {
		return "-"
	}
	return string(rune('A' + replica))
}

func newShard() *shard {
	s := &shard{batch: 100, committed: []Entry{{}}, leaders: map[uint64]uint64{}}
	for i := range s.replicas {
		s.replicas[i].disk.state = NewState(false)
	}
	return s
}

func (s *shard) start(i int) {
	r := &s.replicas[i]
	log := NewLog(r.disk.state.Base)
	for _, e := range r.disk.entries {
		log.Add(e)
	}
	s.incarnations++
	r.node = New(Config{
		Self: i, Node: founders[i], Founders: founders, Incarnation: s.incarnations, State: r.disk.state, Log: log, Commit: r.disk.hint.Index,
		Stored: r.disk.stored, Knows: cmp.Or(r.knows, NamesNodes),
	})
	var saved Position
	if !s.forgetful {
		saved = s.committed[s.confirmed].Position
	}
	r.node.Witnessed(saved)
	r.node.MayUpgrade()
}

// crash stops a replica. Its requests stay on their way, and their replies are lost.
func (s *shard) crash(i int, power bool) {
	r := &s.replicas[i]
	r.node, r.calls = nil, [Size]*call{}
	if power {
		r.disk.hint = r.disk.commit
	}
}

func (s *shard) wipe(i int) {
	s.crash(i, true)
	s.replicas[i].disk = disk{state: NewState(true)}
}

// do changes a replica's node, if it runs, and saves the outcome.
func (s *shard) do(i int, change func(*Node)) {
	r := &s.replicas[i]
	if r.node == nil {
		return
	}
	change(r.node)
	if roster := r.node.Roster(); !s.mayFork && r.node.role != Recovering && roster.isNamed() && roster.Index > s.row.Mark.Index {
		s.row.Mark = roster
	}
	if q, ok := r.node.Question(false); ok {
		r.node.Placed(q, s.row)
	}
	if r.halted = r.node.Outcome() == Contradicted; r.halted {
		require(s.mayFork, "%s meets a contradiction", name(i))
		s.crash(i, false)
		return
	}
	update, d := r.node.Update(), &r.disk
	for _, e := range update.Entries {
		d.entries = append(d.entries[:e.Index-d.state.Base.Index-1], e)
	}
	if update.Reset {
		d.entries = nil
	} else {
		d.entries = d.entries[update.State.Base.Index-d.state.Base.Index:]
	}
	if d.hint = update.Commit; update.SaveCommit || update.State != d.state {
		d.commit = update.Commit
	}
	d.state = update.State
	s.check(i)
}

func (s *shard) check(i int) {
	r := &s.replicas[i]
	status := r.node.Status()
	if s.mayFork {
		return
	}
	for base := r.disk.state.Base; base.IsAdopted() && uint64(len(s.committed)) <= base.Index; {
		s.committed = append(s.committed, Entry{}) // only a store has it
	}
	for _, e := range r.disk.entries[:status.Commit.Index-r.disk.state.Base.Index] {
		if e.Index == uint64(len(s.committed)) {
			s.committed = append(s.committed, e)
		}
		first := s.committed[e.Index]
		require(first.Position == e.Position && string(first.Data) == string(e.Data),
			"%s commits %v, where %v was committed", name(i), e.Position, first.Position)
	}
	if status.Role == Leader {
		first, known := s.leaders[status.Term]
		require(!known || first == status.Incarnation, "term %d has two leaders", status.Term)
		s.leaders[status.Term] = status.Incarnation
		if status.Commit.Term == status.Term {
			s.confirmed = max(s.confirmed, status.Commit.Index)
		}
	}
	stale := ""
	for i, r := range s.replicas {
		if r.node != nil && r.node.Readable() && r.node.commit < s.confirmed {
			stale += name(i)
		}
	}
	require(len(stale) < 2, "a reader of %s misses entry %d", stale, s.confirmed)
}

func (s *shard) attach(i int, m Message, isReply bool) Message {
	if d := &s.replicas[i].disk; m.WantsEntries(isReply) && !s.replicas[i].unreadable {
		entries := d.entries[m.Prev.Index-d.state.Base.Index:]
		m.Entries = slices.Clone(entries[:min(len(entries), s.batch)])
	}
	return m
}

// send returns a new call, or nil if the replica has one in flight or nothing to ask.
func (s *shard) send(from, to int) *call {
	r := &s.replicas[from]
	if r.node == nil || r.calls[to] != nil {
		return nil
	}
	if m, ok := r.node.Request(to); ok {
		r.calls[to] = &call{from: from, to: to, message: s.attach(from, m, false)}
	}
	return r.calls[to]
}

// answer delivers a request, to whichever incarnation runs now. It returns false if none does.
func (s *shard) answer(c *call) bool {
	node := s.replicas[c.to].node
	if s.replicas[c.to].full && slices.ContainsFunc(c.message.Entries, func(e Entry) bool { return e.Kind == Command }) {
		c.message.Entries = nil
	}
	s.do(c.to, func(n *Node) { c.message = n.Answer(c.message) })
	if node == nil || node != s.replicas[c.to].node {
		s.fail(c)
		return false
	}
	c.message, c.answered = s.attach(c.to, c.message, true), true
	return true
}

// finish delivers a reply, if its caller still waits, and reports whether that made progress.
func (s *shard) finish(c *call) (progress bool) {
	if r := &s.replicas[c.from]; r.calls[c.to] == c {
		r.calls[c.to] = nil
		s.do(c.from, func(n *Node) { progress = n.Step(c.message) })
	}
	return progress
}

// fail makes the caller give up. The request may still arrive.
func (s *shard) fail(c *call) {
	if r := &s.replicas[c.from]; r.calls[c.to] == c {
		r.calls[c.to] = nil
		s.do(c.from, func(n *Node) { n.Unreachable(c.to) })
	}
}

// trim applies what a replica has committed, and drops that from its log.
func (s *shard) trim(i int) {
	s.do(i, func(n *Node) {
		d := &s.replicas[i].disk
		if d.stored >= n.Base() {
			d.stored = max(d.stored, n.commit)
		}
		n.Stored(d.stored)
		n.Trim(n.commit)
	})
}

// refill copies a peer's store, if the replica needs that and the peer's will do.
func (s *shard) refill(i, from int) (done bool) {
	s.do(i, func(n *Node) {
		source := &s.replicas[from]
		if done = n.Needed() > 0 && source.node != nil && source.disk.stored >= n.Needed(); done {
			s.replicas[i].disk.stored = source.disk.stored
			n.Stored(source.disk.stored)
		}
	})
	return done
}

// settle completes calls between the replicas that linked allows, and fails the others, until nothing changes.
func (s *shard) settle(linked func(from, to int) bool) {
	for round, quiet := 0, 0; quiet < 2; round++ {
		require(round < 10_000, "the replicas never come to rest")
		quiet++
		for from := range Size {
			for _, to := range Peers(from) {
				c := s.send(from, to)
				switch {
				case c == nil:
				case !linked(from, to):
					s.fail(c)
				case s.answer(c) && s.finish(c), s.refill(from, to), s.refill(to, from):
					quiet = 0
				}
			}
		}
	}
}

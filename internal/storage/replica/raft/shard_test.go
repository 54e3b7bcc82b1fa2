package raft_test

import (
	"cmp"
	"slices"

	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// maxNodes is the three founders, A to C, and two spares.
const maxNodes = 5

var founders = [raft.Size]raft.NodeID{1, 2, 3}

// A shard is some Nodes with their disks and stores, the calls between them, and a map that is one correct register.
// Nothing happens unless a test makes it. After every step it checks the promises.
type shard struct {
	replicas     []*replica
	incarnations uint64
	// batch is the most entries that a message carries.
	batch int
	// forgetful says that no writer remembers what it was told.
	forgetful bool
	placers   clustermap.Map
	// foundings holds all that may have been committed.
	foundings []raft.Founding
	promises
	// notaries is nil in a cluster without sites.
	notaries *notaries
	// onStep, if set, is told of every change of a node.
	onStep func(r *replica, what string)
}

type replica struct {
	id          raft.NodeID
	seat        int
	node        *raft.Node // nil while it is down
	incarnation uint64
	disk        disk
	// knows is its release's version, or 0 for the newest. discards counts the disks that reseeds have cost it.
	knows    uint64
	discards int
	// full makes it refuse a leader's commands, and unreadable makes it send no entries.
	full, unreadable bool
	// halted says that it has met a contradiction, and is down for that.
	halted bool
	// calls holds the one in flight to each seat, and question that to the map.
	calls    [raft.Size]*call
	question *question
	// checked is the last entry that has been compared with those of the other replicas.
	checked uint64
}

func (r *replica) String() string { return name(r.id) }

func name(id raft.NodeID) string { return string(rune('A' + id - 1)) }

func (r *replica) is(role raft.Role) bool { return r.node != nil && r.node.Role() == role }

func (r *replica) hasRecovered() bool { return r.node != nil && r.node.Role() != raft.Recovering }

// A disk is a log and a store. Its entries are never changed in place, so a copy of it is a backup.
type disk struct {
	state   raft.State
	entries []raft.Entry
	// commit survives a crash, and hint only perhaps.
	commit, hint raft.Position
	store        store
}

func blankDisk() disk { return disk{state: raft.NewState(true)} }

func (d *disk) entry(index uint64) raft.Entry { return d.entries[index-d.state.Base.Index-1] }

func (d *disk) last() raft.Position {
	if len(d.entries) == 0 {
		return d.state.Base.Position
	}
	return d.entries[len(d.entries)-1].Position
}

func (d *disk) holds(p raft.Position) bool {
	return p.Index <= d.state.Base.Index || p.Index <= d.last().Index && d.entry(p.Index).Position == p
}

func (d *disk) save(update raft.Update) {
	for _, e := range update.Entries {
		if kept := int(e.Index - d.state.Base.Index - 1); kept < len(d.entries) {
			d.entries = slices.Clip(d.entries[:kept])
		}
		d.entries = append(d.entries, e)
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
}

// A store stands for the samples by a digest of the entries that have made them.
type store struct {
	history  raft.HistoryID
	founding raft.Founding
	branch   raft.Position
	// applied is what it holds whole, and mended what a peer has given it parts of.
	applied, mended stamp
	// salvaged stands for the samples that it has given up.
	salvaged uint64
}

// A call is a request, which becomes its reply when it is answered.
type call struct {
	from, to *replica
	message  raft.Message
	answered bool
}

// newShard returns the founders, with new disks, and stopped.
func newShard(state raft.State) *shard {
	s := &shard{batch: 100, promises: newPromises(), placers: clustermap.Map{IsOpen: true}}
	for seat := range raft.Size {
		s.addNode(seat).disk = disk{state: state, store: store{history: state.History.ID}}
	}
	return s
}

func (s *shard) addNode(seat int) *replica {
	s.replicas = append(s.replicas, &replica{id: raft.NodeID(len(s.replicas) + 1), seat: seat, disk: blankDisk()})
	return s.replicas[len(s.replicas)-1]
}

func (s *shard) replica(id raft.NodeID) *replica { return s.replicas[id-1] }

func (s *shard) start(r *replica) {
	d := &r.disk
	d.matchHistories()
	log := raft.NewLog(d.state.Base)
	for _, e := range d.entries {
		log.Add(e)
	}
	s.incarnations++
	r.checked, r.incarnation = 0, s.incarnations
	r.node = raft.New(raft.Config{
		Self: r.seat, Node: r.id, Founders: founders, Incarnation: r.incarnation, Knows: cmp.Or(r.knows, raft.NamesNodes),
		NewFounding: s.newFounding(), State: d.state, Log: log, Commit: d.hint.Index, Stored: d.store.applied.index, Mended: d.store.mended.index,
		Branch: d.store.branch, AwaitsNotaries: s.notaries != nil && !s.notaries.isAppointed(r) && r.knows != 4,
	})
	var saved raft.Position
	if !s.forgetful {
		saved = s.saved
	}
	s.do(r, "starts", func(n *raft.Node) { n.HeardFromWriters(saved) })
}

// matchHistories sets aside the log or the store if they are of different histories, as package replica does.
func (d *disk) matchHistories() {
	own, stored := d.state.History.ID, d.store.history
	switch {
	case d.store.applied.index == 0 && d.store.mended.index == 0:
		d.store.founding = 0
	case own.Admits(stored, d.state.Version):
	case stored.IsFounding() && stored < own:
		d.store = store{}
	default:
		*d = disk{state: raft.NewState(true), store: d.store}
		d.state.History.ID = stored
	}
	d.state.History.Founding = cmp.Or(d.state.History.Founding, d.store.founding)
	d.nameStore()
}

func (d *disk) nameStore() {
	d.store.history, d.store.founding = d.state.History.ID, d.state.History.Founding
}

func (s *shard) newFounding() raft.Founding {
	s.foundings = append(s.foundings, raft.Founding(len(s.foundings)+1))
	return s.foundings[len(s.foundings)-1]
}

// crash stops a replica. Its requests stay on their way, and their replies are lost.
func (s *shard) crash(r *replica, power bool) {
	if s.endSession(r, power); s.notaries != nil {
		s.notaries.endProcess(r)
	}
}

func (s *shard) endSession(r *replica, power bool) {
	r.node, r.calls, r.question = nil, [raft.Size]*call{}, nil
	if power {
		r.disk.hint = r.disk.commit
	}
}

// replaceDisk stops a replica, and gives it another disk.
func (s *shard) replaceDisk(r *replica, d disk) {
	s.crash(r, true)
	r.disk, r.disk.entries = d, slices.Clip(d.entries)
	s.spoiled[r.id] = true
}

// do changes a replica's node, if it runs, and saves the outcome.
func (s *shard) do(r *replica, what string, change func(*raft.Node)) {
	n := r.node
	if n == nil {
		return
	}
	change(n)
	switch n.Outcome() {
	case raft.Contradicted:
		require(s.mayFork, "%v meets a contradiction", r)
		r.halted = true
		s.crash(r, false)
		return
	case raft.GivenUp:
		s.checkGivenUp(r)
		r.discards++
		r.disk = blankDisk()
		r.disk.state.Frozen = n.State().Frozen
	case raft.LogGivenUp:
		s.checkGivenUp(r)
		r.disk = disk{state: raft.NewState(true), store: r.disk.store}
	default:
		if s.notaries == nil {
			r.disk.save(n.Update())
		} else if !s.notaries.save(r, n.Update()) {
			return
		}
		r.disk.nameStore()
		if branch := n.Branch(); r.disk.store.branch.Less(branch) {
			r.disk.store.branch = branch
		}
		n.Stamped()
	}
	if s.onStep != nil {
		s.onStep(r, what)
	}
	if n.Outcome() == raft.GoesOn {
		s.check(r)
		return
	}
	s.endSession(r, false)
	s.start(r)
}

// transmit gives a message its entries.
func (s *shard) transmit(r *replica, m *raft.Message, isReply bool) {
	if d := &r.disk; m.WantsEntries(isReply) && !r.unreadable {
		entries := d.entries[m.Prev.Index-d.state.Base.Index:]
		m.Entries = entries[:min(len(entries), s.batch)]
	}
}

// send returns a new call, or nil if the replica has one in flight or nothing to ask.
func (s *shard) send(r *replica, seat int) *call {
	if r.node == nil || r.calls[seat] != nil {
		return nil
	}
	if m, ok := r.node.Request(seat); ok {
		r.calls[seat] = &call{from: r, to: s.replica(r.node.Occupant(seat)), message: m}
		s.transmit(r, &r.calls[seat].message, false)
	}
	return r.calls[seat]
}

// answer delivers a request, to whichever incarnation runs now. It returns false if the call fails.
func (s *shard) answer(c *call) bool {
	node := c.to.node
	if c.to.full && slices.ContainsFunc(c.message.Entries, func(e raft.Entry) bool { return e.Kind == raft.Command }) {
		c.message.Entries = nil
	}
	s.do(c.to, "answers", func(n *raft.Node) { c.message = n.Answer(c.message) })
	if node == nil || node != c.to.node {
		s.fail(c)
		return false
	}
	s.transmit(c.to, &c.message, true)
	c.answered = true
	return true
}

// end reports whether the caller was still waiting.
func (c *call) end() bool {
	if c.from.calls[c.to.seat] != c {
		return false
	}
	c.from.calls[c.to.seat] = nil
	return true
}

// finish delivers a reply, and reports whether that made progress.
func (s *shard) finish(c *call) (progress bool) {
	if c.end() {
		s.do(c.from, "gets a reply", func(n *raft.Node) { progress = n.Step(c.message) })
	}
	return progress
}

// fail makes the caller give up. The request may still arrive.
func (s *shard) fail(c *call) {
	if c.end() {
		s.do(c.from, "gives up a call", func(n *raft.Node) { n.Unreachable(c.to.seat) })
	}
}

func (s *shard) greet(r *replica) {
	if r.node != nil {
		for _, seat := range raft.Peers(r.seat) {
			r.node.Greet(seat)
		}
	}
}

// apply gives a replica's store what it has committed.
func (s *shard) apply(r *replica) {
	s.do(r, "applies", func(n *raft.Node) {
		for at := &r.disk.store.applied; at.index >= n.Base() && at.index < n.Committed(); {
			*at = at.plus(r.disk.entry(at.index + 1))
		}
		n.Stored(r.disk.store.applied.index)
	})
}

// trim applies, and drops that from the log.
func (s *shard) trim(r *replica) {
	s.apply(r)
	s.do(r, "trims", func(n *raft.Node) { n.Trim(n.Committed()) })
}

// salvage takes the next step for a seed that must give up damaged samples, and reports whether there was one.
func (s *shard) salvage(r *replica) bool {
	if r.node == nil || r.node.Salvaging() == 0 {
		return false
	}
	switch held, loss := &r.disk.store, uint64(r.disk.state.History.ID); {
	case held.applied.index < r.node.Salvaging():
		s.apply(r)
		return held.applied.index == r.node.Salvaging()
	case held.salvaged != loss:
		s.do(r, "salvages", func(n *raft.Node) {
			held.applied = s.lineOf(held.history).links[held.applied.index].stamp
			held.salvaged, held.mended = loss, stamp{}
			n.Mended(0)
		})
	default:
		s.do(r, "has salvaged", (*raft.Node).Salvaged)
	}
	return true
}

// mayBorrow reports whether a replica may read another's store.
func mayBorrow(r, source *replica) bool {
	own, other := &r.disk.state, &source.disk.state
	return r.node != nil && source.node != nil && own.Frozen == 0 && own.History.ID.Admits(other.History.ID, own.Version) &&
		!other.Lost && !source.node.IsSeeding()
}

// refill copies a peer's store, if the replica needs that and the peer's will do.
func (s *shard) refill(r, source *replica) bool {
	if r.node == nil || r.node.Needed() == 0 || !mayBorrow(r, source) || source.disk.store.applied.index < r.node.Needed() {
		return false
	}
	s.do(r, "is refilled", func(n *raft.Node) {
		r.disk.store = source.disk.store
		n.Mended(r.disk.store.mended.index)
		n.Stored(r.disk.store.applied.index)
	})
	return true
}

// mend takes a part of a peer's store that is further.
func (s *shard) mend(r, source *replica) {
	held, other := &r.disk.store, &source.disk.store
	if mayBorrow(r, source) && held.salvaged == other.salvaged && other.mended.index <= other.applied.index && !r.node.IsSeeding() &&
		max(held.applied.index, held.mended.index) < other.applied.index {
		s.do(r, "is mended", func(n *raft.Node) {
			held.mended = other.applied
			n.Mended(held.mended.index)
		})
	}
}

// settle completes the calls that linked allows, and fails the others, until nothing changes.
// The map is linked if to is nil.
func (s *shard) settle(linked func(from, to *replica) bool) {
	for round, quiet := 0, 0; quiet < 3; round++ {
		require(round < 1000, "the replicas never come to rest")
		quiet++
		for _, r := range s.replicas {
			if linked(r, nil) && s.consult(r, false) || s.salvage(r) {
				quiet = 0
			}
			for _, seat := range raft.Peers(r.seat) {
				c := s.send(r, seat)
				switch {
				case c == nil:
				case !linked(r, c.to):
					s.fail(c)
				case s.answer(c) && s.finish(c), s.refill(r, c.to), s.refill(c.to, r):
					quiet = 0
				}
			}
		}
	}
}

package raft_test

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

type brokenPromise string

func breaks(format string, args ...any) {
	panic(brokenPromise("broken promise: " + fmt.Sprintf(format, args...)))
}

func require(ok bool, format string, args ...any) {
	if !ok {
		breaks(format, args...)
	}
}

// A stamp stands for all entries through an index.
type stamp struct{ index, digest uint64 }

var digestSeed = maphash.MakeSeed()

func (s stamp) plus(e raft.Entry) stamp {
	return stamp{e.Index, maphash.Comparable(digestSeed, [...]uint64{s.digest, e.Term, maphash.Bytes(digestSeed, e.Data)})}
}

// A link is a committed entry, with the last roster up to it.
type link struct {
	raft.Position
	stamp  stamp
	roster raft.Roster
}

// A line is what any replica has committed in one history, by index.
type line struct {
	links []link
	// first is the index of the entry that its reseed has made. next continues it, if that has lost nothing.
	first uint64
	next  *line
	// copied is the last entry at which a seed has salvaged. A store that has not reached it is to be replaced.
	copied uint64
	// losses counts the overrides before it.
	losses int
	// leaders holds the incarnation that has led each term, and salvaged what the stores have given up by each index.
	leaders, salvaged map[uint64]uint64
}

func newLine(links []link) *line {
	return &line{links: links, leaders: map[uint64]uint64{}, salvaged: map[uint64]uint64{}}
}

func (l *line) end() *link { return &l.links[len(l.links)-1] }

func (l *line) add(e raft.Entry) {
	roster, _ := e.Roster()
	l.links = append(l.links, link{e.Position, l.end().stamp.plus(e), cmp.Or(roster, l.end().roster)})
}

func (l *line) holds(s stamp) bool {
	return s.index < uint64(len(l.links)) && l.links[s.index].stamp == s
}

func votersOf(r raft.Roster) [raft.Size]raft.NodeID {
	voters := cmp.Or(r.Nodes, founders)
	if r.Out() != raft.None {
		voters[r.Out()] = 0
	}
	return voters
}

// promises holds what the replicas have told anybody.
type promises struct {
	// mayFork says that more disks have gone bad than the promises allow.
	mayFork bool
	// spoiled marks the nodes that have not recovered since their disks were replaced.
	spoiled [maxNodes + 1]bool

	lines             map[raft.HistoryID]*line
	founding, current *line
	// confirmed is the last entry of which a writer may have been told since the last override. saved outlasts those.
	confirmed stamp
	saved     raft.Position
	// opened is the first of a query's two streams. The second may open at any later time.
	opened *stream
}

func newPromises() promises {
	first := newLine([]link{{}})
	return promises{lines: map[raft.HistoryID]*line{}, founding: first, current: first}
}

func (p *promises) lineOf(id raft.HistoryID) *line {
	if id.IsFounding() {
		return p.founding
	}
	return p.lines[id]
}

// beginHistory follows the record of a reseed.
func (p *promises) beginHistory(r *reseed, seed *disk) {
	parent, after := p.lineOf(r.Parent), r.Reseed.After
	var next *line
	if after.IsAdopted() || after.Index == 0 {
		next = newLine(slices.Clone(parent.links[:after.Index+1]))
		next.end().Position = after
		if seed.store.applied.index == after.Index {
			next.end().stamp = seed.store.applied
		}
	} else {
		next = newLine(slices.Clone(parent.links[:seed.state.Base.Index+1]))
		for _, e := range seed.entries {
			next.add(e)
		}
	}
	require(next.end().Position == after, "the history begins after %v, and its seed ends at %v", after, next.end().Position)
	next.add(raft.RosterEntry(r.Reseed.Roster))
	next.first, next.losses = after.Index+1, p.current.losses
	if next.copied = parent.copied; r.Reseed.Salvages {
		next.copied = next.first
	} else if next.copied > after.Index {
		next.copied = 0
	}
	if r.Reseed.Lossless {
		require(p.mayFork || next.holds(p.current.end().stamp), "a reseed loses the committed entry %v", p.current.end().Position)
		p.current.next = next
	} else {
		require(next.holds(r.keeps), "an override loses entry %d, though two sound voters take part", r.keeps.index)
		next.losses++
		p.confirmed, p.opened = stamp{}, nil
	}
	p.lines[r.Reseed.History.ID], p.current = next, next
}

// check follows every change of a replica.
func (s *shard) check(r *replica) {
	if r.hasRecovered() {
		s.spoiled[r.id] = false
	}
	if s.mayFork {
		return
	}
	l := s.lineOf(r.disk.state.History.ID)
	l.checkCommits(r)
	l.checkStore(r)
	if r.is(raft.Leader) {
		term := r.disk.state.Term
		if l.leaders[term] = cmp.Or(l.leaders[term], r.incarnation); l.leaders[term] != r.incarnation {
			breaks("term %d has two leaders", term)
		}
	}
	if told := &l.links[r.node.Confirmed()]; l.losses == s.current.losses && told.Index > s.confirmed.index {
		require(s.current.holds(told.stamp), "%v confirms %v, which the current history lacks", r, told.Position)
		s.confirmed, s.saved = told.stamp, told.Position
	}
	s.checkReads()
}

func (l *line) checkCommits(r *replica) {
	if base := r.disk.state.Base; r.checked < base.Index {
		require(base.Index < uint64(len(l.links)) && l.links[base.Index].Position == base.Position,
			"the log of %v begins after %v, which nobody has committed", r, base.Position)
		r.checked = base.Index
	}
	for ; r.checked < r.node.Committed(); r.checked++ {
		e := r.disk.entry(r.checked + 1)
		if e.Index == uint64(len(l.links)) {
			l.add(e)
			if l.next != nil && !l.next.holds(l.end().stamp) {
				breaks("%v commits %v after a reseed that lacks it", r, e.Position)
			}
		}
		if first := &l.links[e.Index]; first.stamp != l.links[e.Index-1].stamp.plus(e) {
			breaks("%v commits %v, where %v was committed", r, e.Position, first.Position)
		}
	}
}

// checkStore requires that a store is what its history's entries make, and has lost the same samples as any other.
func (l *line) checkStore(r *replica) {
	held := &r.disk.store
	if r.node.IsSeeding() || held.applied.index < l.copied {
		return
	}
	if !l.holds(held.applied) {
		breaks("the store of %v differs from its history at entry %d", r, held.applied.index)
	}
	if !l.holds(held.mended) {
		breaks("the store of %v was mended with entry %d, which its history lacks", r, held.mended.index)
	}
	if held.applied.index < l.first || l.losses == 0 {
		return
	}
	if first, known := l.salvaged[held.applied.index]; !known {
		l.salvaged[held.applied.index] = held.salvaged
	} else if first != held.salvaged {
		breaks("the store of %v has lost other samples than its peer's", r)
	}
}

// checkGivenUp requires that no disk is set aside for a reseed that has lost nothing.
func (s *shard) checkGivenUp(r *replica) {
	if id := r.disk.state.History.ID; !s.mayFork && !r.disk.state.Salvages && (!id.IsFounding() || id == 0) {
		require(s.lineOf(id).losses < s.current.losses, "the disk of %v is given up, though nothing was lost", r)
	}
}

// A stream is what a reader gets of one replica.
type stream struct {
	from    *replica
	line    *line
	commit  uint64
	version uint64
	voters  [raft.Size]raft.NodeID
	// confirmed is what writers had been told when it opened.
	confirmed stamp
}

// open fails unless the replica answers reads.
func (s *shard) open(r *replica) (_ stream, ok bool) {
	if r.node == nil || !r.node.Readable() {
		return stream{}, false
	}
	state := &r.disk.state
	opened := stream{r, s.lineOf(state.History.ID), r.node.Committed(), state.Version, r.node.ReadSet(), s.confirmed}
	return opened, opened.names(r) || state.Version < raft.NamesNodes
}

func (a *stream) names(r *replica) bool { return a.voters[r.seat] == r.id }

func (a *stream) shows(write stamp) bool { return a.commit >= write.index && a.line.holds(write) }

// checkReads requires that any two streams which a reader may take show every write that was confirmed before the first.
// Once nodes are replaced, it takes two only if they are of one history, and each names both as voters.
func (s *shard) checkReads() {
	streams := make([]stream, 0, maxNodes+1)
	if s.opened != nil {
		streams = append(streams, *s.opened)
	}
	for _, r := range s.replicas {
		b, ok := s.open(r)
		if !ok {
			continue
		}
		for i := range streams {
			a := &streams[i]
			isTaken := len(s.replicas) == raft.Size || a.line == b.line && a.names(a.from) && b.names(r) && a.names(r) && b.names(a.from)
			if a.from != r && isTaken && !a.shows(a.confirmed) && !b.shows(a.confirmed) {
				breaks("a reader of %v and %v misses entry %d", a.from, r, a.confirmed.index)
			}
		}
		streams = append(streams, b)
	}
}

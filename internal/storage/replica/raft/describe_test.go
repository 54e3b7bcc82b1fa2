package raft_test

import (
	"fmt"
	"runtime/debug"
	"strings"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// describe gives a line for each replica.
func (s *shard) describe() string {
	var out strings.Builder
	for _, r := range s.replicas {
		fmt.Fprintln(&out, s.describeReplica(r))
	}
	return out.String()
}

func (s *shard) describeReplica(r *replica) string {
	if r.node == nil {
		return fmt.Sprint(r, map[bool]string{false: " down", true: " halted"}[r.halted])
	}
	n, status := r.node, r.node.Status()
	text := fmt.Sprintf("%v %s [%s]", r, status.Role, describeLog(&r.disk, status.Commit.Index))
	if seat := n.Excluded(); seat == r.seat {
		text += ", excludes " + r.String()
	} else if seat != raft.None {
		text += ", excludes " + name(n.Occupant(seat))
	}
	for _, note := range []struct {
		text string
		set  bool
	}{
		{"vouches", status.Vouches != raft.None},
		{"lost", status.Lost},
		{"frozen", status.Frozen},
		{"seeding", n.IsSeeding()},
		{"of an earlier history", !s.row().IsCurrent(status.History.ID)},
		{fmt.Sprint("adopted a store at ", r.disk.state.Base.Index), r.disk.state.Base.IsAdopted()},
		{"salvaged", r.disk.store.salvaged != 0},
		{"discarded a disk", r.discards > 0},
		{"before version 5", status.Version < raft.NamesNodes},
		{"unreadable", !n.Readable() && status.Role != raft.Recovering},
		{"waits for a peer", n.Obstacle() == raft.PeerAway},
		{"two disks are lost", n.Obstacle() == raft.TwoLost},
		{"waits for a partner", n.Obstacle() == raft.PartnerAway},
		{"waits for the map", n.Obstacle() == raft.MapAway},
		{"the map is older", n.Obstacle() == raft.MapOlder},
	} {
		if note.set {
			text += ", " + note.text
		}
	}
	return text
}

// describeLog leaves out no-ops. "|" follows what is known to be committed, and a roster is shown by its voters.
func describeLog(d *disk, commit uint64) string {
	var words []string
	if d.state.Base.Index > 0 {
		words = append(words, "...")
	}
	for _, e := range d.entries {
		if e.Index == commit+1 {
			words = append(words, "|")
		}
		switch roster, _ := e.Roster(); {
		case e.Kind == raft.Command:
			words = append(words, string(e.Data))
		case e.Kind != raft.Noop:
			words = append(words, describeRoster(roster))
		}
	}
	if d.last().Index == commit {
		words = append(words, "|")
	}
	return strings.Join(words, " ")
}

func describeRoster(r raft.Roster) (text string) {
	for _, id := range votersOf(r) {
		if id != 0 {
			text += name(id)
		}
	}
	return text
}

// newTracer returns a function that prints each step which has changed a replica or the map.
func newTracer(s *shard) func(*replica, string) {
	shown := map[*replica]string{}
	show := func(r *replica, what, text string) {
		if shown[r] != text {
			shown[r] = text
			fmt.Printf("%-18s %s\n", what, text)
		}
	}
	return func(r *replica, what string) {
		row, status := s.row(), r.node.Status()
		show(nil, "map", fmt.Sprintf("mark %v %s, %+v", row.Mark.Position(), describeRoster(row.Mark), row.Reseed))
		show(r, what, fmt.Sprintf("%s; seat %d, start %d, history %.4x, term %d, commit %v, last %v, store %d, mended %d",
			s.describeReplica(r), r.seat, r.incarnation, uint16(status.History.ID), status.Term, status.Commit, status.Last,
			r.disk.store.applied.index, r.disk.store.mended.index))
	}
}

// explain adds the stack to a panic that is no broken promise.
func explain(failure any) any {
	if _, ok := failure.(brokenPromise); ok {
		return failure
	}
	return fmt.Sprintf("%v\n%s", failure, debug.Stack())
}

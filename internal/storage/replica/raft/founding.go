package raft

import (
	"cmp"
	"slices"
	"time"
)

// Formatted disks found a shard, in the history 0. Retired nodes that are formatted again, and reach nobody who knows
// better, found it a second time. Neither terms nor indexes tell the two apart, and either may be the one with the data.
//
// So the first roster that names its nodes also names the founding, and every later roster and history repeats that.
// Disks of two foundings never share entries, and only an operator gives one up.

// A Founding is the millisecond at which a shard was founded, followed by random bits. 0 stands for one that is
// not known: that of a disk which is empty, or has yet to commit a roster of version 5.
type Founding uint64

const foundingRandomBits = 22

// NewFounding draws one. The time only lets an operator tell two apart.
func NewFounding(at time.Time, random uint64) Founding {
	return Founding(at.UnixMilli())<<foundingRandomBits | Founding(random>>(64-foundingRandomBits)) | 1
}

func (f Founding) String() string {
	return time.UnixMilli(int64(f >> foundingRandomBits)).UTC().Format(time.RFC3339)
}

// Excludes reports whether both are known, and differ.
func (f Founding) Excludes(other Founding) bool { return f != 0 && other != 0 && f != other }

// noteFounding takes the founding from the committed rosters.
func (d *durable) noteFounding() {
	d.state.History.Founding = cmp.Or(d.state.History.Founding, d.log.rosterAt(d.commit).Founding)
}

// meetOtherFounding is Placed for the row of another founding. The replica stops, and keeps its disk as it is.
func (n *Node) meetOtherFounding(q Question, row Row) {
	if slices.Contains(row.GivenUp, n.state.History.Founding) {
		n.outcome = GivenUp
		return
	}
	n.mapObstacle, n.role, n.leader, n.recovery.planned = OtherFounding, Recovering, None, false
	if q.thaws == n.state.Frozen {
		n.state.Frozen = 0
	}
}

package raft

import (
	"cmp"
	"slices"
)

// Formatted disks found a shard, in the history 0. Retired nodes that are formatted again, and reach nobody who knows
// better, found it a second time. Neither terms nor indexes tell the two apart, and either may be the one with the data.
//
// So the first roster that names its nodes also names the founding, and every later roster and history repeats that.
// Disks of two foundings never share entries, and only an operator gives one up.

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

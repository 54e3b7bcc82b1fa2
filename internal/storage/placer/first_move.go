package placer

import (
	"slices"
	"time"
)

// firstMovePatience bounds the wait for the first move, since the nodes that are to join may not have been started.
const firstMovePatience = 15 * time.Second

// awaitsFirstMove reports whether a new map still depends on its three founders, though the cluster has a fourth machine.
// Three placers cannot outlast a death and an empty disk in turn, and a shard can do that as soon as it is ready. So the
// founders are not ready until the map has moved. The caller holds the tender's lock.
func (t *tender) awaitsFirstMove() bool {
	if !t.beganEmpty || !t.isSettled || time.Since(t.settledAt) > firstMovePatience {
		return false
	}
	v, _ := t.member.Accepted()
	founders := t.proposer.Founders
	return (slices.Equal(v.Members, founders) || slices.Equal(v.Former, founders)) && !HasThreeMachines(t.Topology.Snapshot())
}

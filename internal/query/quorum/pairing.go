package quorum

import (
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// maxRejections gives each pair of replicas two turns, however short the query's patience.
	maxRejections = 2 * topology.Replicas
	// A replica that seems stale is excluded for minExclusion, and twice as long with each further rejection.
	minExclusion, maxExclusion = 100 * time.Millisecond, 4 * time.Second
)

// A pairing finds two streams whose replicas hold every saved write between them.
//
// A node may answer for a shard that has gone on without it: it has been voted out, is still being filled, belongs to a history
// that was given up, or is a process that was replaced. It need not know that. But each change takes two of the three voters,
// so of any two, one knows. Two streams therefore pass only if each one's Standing acknowledges the other.
//
// Voters change all the time, and a Standing is as old as its stream. So the first rejection only opens both again.
// After that the group excludes the one that seems stale, briefly, since it may be back among the voters at any moment.
type pairing struct {
	passed [2]uint64 // the ids of the streams that have last passed

	rejections int // since then
	since      time.Time
	last       [2]*topology.Node // of the last rejection
	stale      *topology.Node    // the one of them that is excluded
	reason     string
}

// A member is a replica, as its stream describes it.
type member struct {
	node *topology.Node
	*stream.Standing
}

func (q *Reader) member(in Input) member { return member{in.Node(), q.standing(in)} }

// disowns returns why m does not take another node for a replica of its shard, or nothing if it does.
func (m member) disowns(other member) string {
	if !m.HasVoters() || !other.HasVoters() {
		if other.IsReplaced(other.node.Replica, *m.Standing) {
			return "has met a later process of"
		}
	} else if m.History != other.History {
		return "has another history than"
	}
	seat := slices.Index(m.Voters[:], other.node.ID())
	if !m.HasVoters() && !other.HasVoters() { // no seat has changed hands yet
		seat = other.node.Replica
	}
	switch {
	case seat < 0 && !m.HasVoters():
		return ""
	case seat < 0:
		return "does not count the vote of"
	case m.Incarnations[seat] != 0 && other.Incarnations[seat] != 0 && m.Incarnations[seat] != other.Incarnations[seat]:
		return "knows another process as"
	}
	return ""
}

// findStale returns the one of two members that seems stale and why, or nil if they may be read together.
func findStale(shard int, a, b member) (stale *topology.Node, reason string) {
	for _, pair := range [...][2]member{{a, b}, {b, a}} {
		m, other := pair[0], pair[1]
		if m.HasVoters() && (m.Shard != shard || !slices.Contains(m.Voters[:], m.node.ID())) {
			return m.node, m.node.Name + " is no voter of this shard"
		}
		if how := m.disowns(other); how != "" {
			return other.node, m.node.Name + " " + how + " " + other.node.Name
		}
	}
	if a.IsBehind && b.IsBehind { // of any two, one knows of each confirmed write
		return b.node, a.node.Name + " and " + b.node.Name + " lack writes that the query server has confirmed"
	}
	return nil, ""
}

// IsPair reports whether two replicas of a shard, which stand so, hold every saved write between them.
func IsPair(shard int, a, b *topology.Node, ofA, ofB *stream.Standing) bool {
	stale, _ := findStale(shard, member{a, ofA}, member{b, ofB})
	return stale == nil && !a.Is(b)
}

// pair reports whether the data input and a second one, on another node, may be read together. If not, both must be opened again.
func (q *Reader) pair(second Input) (bool, error) {
	p, streams := &q.pairing, [...]uint64{q.data.StreamID(), second.StreamID()}
	if streams == p.passed {
		return true, nil
	}
	nodes := [...]*topology.Node{q.data.Node(), second.Node()}
	if stale, reason := findStale(q.shard, q.member(q.data), q.member(second)); stale != nil {
		return false, q.exclude(nodes, stale, reason)
	}
	if p.stale != nil && !slices.ContainsFunc(nodes[:], p.stale.Is) {
		q.group.Server.Health.Failed(time.Now(), p.stale, p.reason) // so later queries begin with these two
	}
	if *p = (pairing{}); !q.haveEdits(second) {
		return false, nil
	}
	p.passed = streams
	return true, nil
}

// exclude keeps the next streams off one of two nodes that do not match, or fails if no two have for as long as a shard is waited for.
func (q *Reader) exclude(nodes [2]*topology.Node, stale *topology.Node, reason string) error {
	p, g := &q.pairing, q.group
	// Two histories look alike from here. But the stale node is in each pair that fails.
	if wasIn := func(n *topology.Node) bool { return slices.ContainsFunc(p.last[:], n.Is) }; wasIn(nodes[0]) && !wasIn(nodes[1]) {
		stale = nodes[0]
	} else if wasIn(nodes[1]) && !wasIn(nodes[0]) {
		stale = nodes[1]
	}
	if p.rejections, p.last = p.rejections+1, nodes; p.rejections == 1 {
		p.since = time.Now()
		return nil
	}
	if p.rejections > maxRejections {
		if waited := time.Since(p.since); waited >= g.ShardWait {
			message := fmt.Sprintf("waited %v for two replicas of shard %d that acknowledge each other (%s)", waited.Round(minExclusion), q.shard, reason)
			return &fault.Error{Code: fault.ShardUnavailable, Message: message, Shards: []int{q.shard}}
		}
		g.Run.Pause(minExclusion)
	}
	if p.stale != nil {
		delete(g.excluded, p.stale.Name)
	} else if g.excluded == nil {
		g.excluded = make(map[string]time.Time)
	}
	p.stale, p.reason = stale, reason
	g.excluded[stale.Name] = time.Now().Add(min(minExclusion<<min(p.rejections-2, 8), maxExclusion))
	return nil
}

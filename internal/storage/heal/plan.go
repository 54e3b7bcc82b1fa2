package heal

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// DefaultAfter is how long a replica is away before it is replaced, unless the topology says otherwise.
const DefaultAfter = 15 * time.Minute

const (
	// At most one shard in copyShare is copied at once, but in any case minCopies are.
	copyShare, minCopies = 50, 4
	// learnerPatience is the most that a learner may be silent before another is chosen.
	learnerPatience = 2 * time.Minute
	// A learner that is cut off from a peer gets linkPatience more, since it takes a while to notice that one which
	// has restarted is back. It is replaced unless so many have been already: the fault is then hardly theirs.
	linkPatience, maxCutOff = 10 * time.Second, 2
)

// A Sighting is what the calls to a node have shown.
type Sighting struct {
	// SilentFor is how long it has not answered, or 0 if it has answered the last call. A disk that fails is no answer.
	SilentFor time.Duration
	// CutOffFor is how long it has been unable to get to the seat that it was given, as when a link is broken.
	CutOffFor time.Duration
	// FailedAt is when that had last gone on for too long, if ever.
	FailedAt time.Time
	// Holds is the seat whose data it has, if it has answered and has room.
	Holds *topology.Seat
}

// A Scene is all that a plan depends on.
type Scene struct {
	// Topology has the Map's layout.
	Topology *topology.Topology
	Map      *clustermap.Map
	// Seen holds at least the nodes that Watched returns.
	Seen map[string]Sighting
	Now  time.Time
}

// A Plan changes the learners of some shards. One without a Node cancels that shard's.
type Plan map[int]topology.Learner

// Watched returns the nodes of which a plan needs to know.
func Watched(t *topology.Topology, m *clustermap.Map) []*topology.Node {
	nodes := slices.Concat(t.Spares(), onLostMachines(t, m))
	for shard := range t.Shards {
		replicas := t.Replicas(shard)
		if learner := t.Learner(shard); learner != nil {
			nodes = append(append(nodes, learner), replicas[:]...)
		} else if out := m.Out(shard); out != raft.None {
			nodes = append(nodes, replicas[out])
		}
		if heirs := t.Heirs(t.NextChild(shard)); heirs != nil {
			nodes = append(append(nodes, heirs...), replicas[:]...)
		}
	}
	return nodes
}

// Plan returns the changes that are due.
func (s Scene) Plan() Plan {
	plan, t := Plan{}, s.Topology
	learners := maps.Clone(t.Layout().Learners)
	for shard, l := range learners {
		if !s.isStillWanted(shard, l) {
			plan[shard] = topology.Learner{}
		}
	}
	spares := s.takableSpares()
	incoming, outgoing := map[string]int{}, map[string]int{}
	for shard, l := range learners {
		if source := t.Node(l.Source); source != nil {
			outgoing[source.Host()]++
		}
		if learner := t.Learner(shard); learner != nil {
			incoming[learner.Host()]++
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(learners)) {
		if _, isCancelled := plan[shard]; isCancelled {
			continue
		}
		if spare := s.betterLinked(shard, spares, incoming); spare != nil {
			plan[shard] = topology.Learner{Node: spare.Name, Seat: learners[shard].Seat, Source: learners[shard].Source}
			spares = slices.DeleteFunc(spares, spare.Is)
		}
	}
	room := max(minCopies, t.Shards/copyShare) - len(learners)
	for _, leaver := range s.leavers() {
		if _, isMoving := learners[leaver.Shard]; isMoving || plan[leaver.Shard].Node != "" || room <= 0 {
			continue
		}
		source := slices.MinFunc(peersOf(t, leaver), func(a, b *topology.Node) int { return outgoing[a.Host()] - outgoing[b.Host()] })
		if outgoing[source.Host()] > 0 && !t.IsLocal() { // two at once would both end when the second of two in turn does
			continue
		}
		sound, failed := s.byFailure(spares)
		spare := cmp.Or(s.successor(leaver, sound, incoming), s.successor(leaver, failed, incoming))
		if spare != nil && s.shouldReplace(spare, leaver) {
			plan[leaver.Shard] = topology.Learner{Node: spare.Name, Seat: leaver.Replica, Source: source.Name}
			spares = slices.DeleteFunc(spares, spare.Is)
			incoming[spare.Host()]++
			outgoing[source.Host()]++
			room--
		}
	}
	return plan
}

// betterLinked returns a spare in place of a shard's learner, if that has long been cut off from a peer.
func (s Scene) betterLinked(shard int, spares []*topology.Node, incoming map[string]int) *topology.Node {
	l := s.Topology.Layout().Learners[shard]
	leaver := s.Topology.Replicas(shard)[l.Seat]
	if s.Seen[l.Node].CutOffFor <= cutOffPatience(s.Topology) {
		return nil
	}
	sound, failed := s.byFailure(spares)
	if len(s.holding(leaver.Seat(), spares)) >= maxCutOff {
		return s.successor(leaver, s.holding(leaver.Seat(), sound), incoming)
	}
	return cmp.Or(s.successor(leaver, sound, incoming), s.successor(leaver, s.holding(topology.NoSeat, failed), incoming))
}

// successor prefers a spare that has been copying the seat, since that cannot empty its disk until the seat is filled.
func (s Scene) successor(leaver *topology.Node, spares []*topology.Node, incoming map[string]int) *topology.Node {
	former, empty := s.holding(leaver.Seat(), spares), s.holding(topology.NoSeat, spares)
	return cmp.Or(Successor(s.Topology, leaver, former, incoming), Successor(s.Topology, leaver, empty, incoming))
}

// byFailure sets apart the spares that have failed to get to a seat. They are the last resort, the latest last.
func (s Scene) byFailure(spares []*topology.Node) (sound, failed []*topology.Node) {
	for _, n := range spares {
		if s.Seen[n.Name].FailedAt.IsZero() {
			sound = append(sound, n)
		} else {
			failed = append(failed, n)
		}
	}
	slices.SortStableFunc(failed, func(a, b *topology.Node) int { return s.Seen[a.Name].FailedAt.Compare(s.Seen[b.Name].FailedAt) })
	return sound, failed
}

func (s Scene) healAfter() time.Duration { return cmp.Or(s.Topology.HealAfter, DefaultAfter) }

func (s Scene) isDrained(n *topology.Node) bool { return slices.Contains(s.Map.Drained, n.Name) }

func (s Scene) isHeld(n *topology.Node) bool { return s.Now.UnixMilli() < s.Map.Holds[n.Host()] }

func (s Scene) takableSpares() []*topology.Node {
	return slices.DeleteFunc(s.Topology.Spares(), func(n *topology.Node) bool { return s.isDrained(n) || s.isHeld(n) })
}

func (s Scene) lacksRoom(name string) bool {
	seen, ok := s.Seen[name]
	return ok && seen.SilentFor == 0 && seen.Holds == nil
}

// holding returns those of the nodes that have answered, and have a seat's data.
func (s Scene) holding(seat topology.Seat, nodes []*topology.Node) []*topology.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *topology.Node) bool {
		holds := s.Seen[n.Name].Holds
		return holds == nil || *holds != seat
	})
}

// isStillWanted reports whether a learner is there, and the node that it is to replace is still to go.
// A drain gives way to a seat that is out, since only that one can be filled.
func (s Scene) isStillWanted(shard int, l topology.Learner) bool {
	learner, leaver, out := s.Topology.Node(l.Node), s.Topology.Replicas(shard)[l.Seat], s.Map.Out(shard)
	switch {
	case learner == nil || s.isDrained(learner) || s.Seen[l.Node].SilentFor > min(s.healAfter(), learnerPatience):
		return false
	case s.lacksRoom(l.Node):
		return false
	case !s.Topology.Sites.Allow(learner, peersOf(s.Topology, leaver)): // it was chosen before the cluster had sites
		return false
	case out != raft.None && out != l.Seat:
		absent := s.Topology.Replicas(shard)[out]
		return s.mayReturn(absent) && s.Seen[absent.Name].SilentFor < s.healAfter()
	default:
		return s.shouldReplace(learner, leaver)
	}
}

// mayReturn reports whether the layout's node in a seat that is out is the one that its shard would take back.
func (s Scene) mayReturn(n *topology.Node) bool {
	awaited := s.Map.Rows[n.Shard].Mark.Nodes[n.Replica]
	return awaited == 0 || awaited == raft.NodeID(n.ID())
}

func (s Scene) shouldReplace(spare, leaver *topology.Node) bool {
	return s.Map.Out(leaver.Shard) == leaver.Replica || s.isDrained(leaver) || s.isMisplaced(leaver) && spare.Rack != "" && !s.hasPeerIn(spare.Rack, leaver)
}

// isMisplaced reports whether a move has put a replica into a peer's rack or outside the sites, for want of a better spare.
func (s Scene) isMisplaced(n *topology.Node) bool {
	filed := s.Topology.File().Node(n.Name)
	hasMoved := filed == nil || filed.Seat() != n.Seat()
	return hasMoved && (n.Rack != "" && s.hasPeerIn(n.Rack, n) || !s.Topology.Sites.Allow(n, nil))
}

func (s Scene) hasPeerIn(rack string, n *topology.Node) bool {
	return slices.ContainsFunc(peersOf(s.Topology, n), func(peer *topology.Node) bool { return peer.Rack == rack })
}

// leavers returns the replicas that are to be replaced, the most urgent first.
func (s Scene) leavers() []*topology.Node {
	var away, drained, misplaced []*topology.Node
	for shard := range s.Topology.Shards {
		replicas, out := s.Topology.Replicas(shard), s.Map.Out(shard)
		if out != raft.None {
			away = append(away, replicas[out])
		} else if i := slices.IndexFunc(replicas[:], s.isDrained); i >= 0 {
			drained = append(drained, replicas[i])
		} else if i := slices.IndexFunc(replicas[:], s.isMisplaced); i >= 0 && !s.isHeld(replicas[i]) {
			misplaced = append(misplaced, replicas[i])
		}
	}
	outage := s.outageOf(away)
	away = slices.DeleteFunc(away, func(n *topology.Node) bool { return !s.isDrained(n) && s.mayReturn(n) && !outage.isOverdue(n) })
	slices.SortStableFunc(away, func(a, b *topology.Node) int { return cmp.Compare(s.Seen[b.Name].SilentFor, s.Seen[a.Name].SilentFor) })
	return slices.Concat(away, drained, misplaced)
}

func peersOf(t *topology.Topology, replica *topology.Node) []*topology.Node {
	replicas := t.Replicas(replica.Shard)
	return slices.DeleteFunc(replicas[:], replica.Is)
}

// mayJoin reports whether a node may be in one shard with some peers: on another machine, and in another site.
// In a cluster on one host, each process stands for a machine.
func mayJoin(sites topology.Sites, isLocal bool, n *topology.Node, peers []*topology.Node) bool {
	sharesMachine := func(peer *topology.Node) bool { return !isLocal && peer.Host() == n.Host() }
	return !slices.ContainsFunc(peers, sharesMachine) && sites.Allow(n, peers)
}

// Successor returns the best of some spares for a replica's seat, or nil if none will do. It shares no machine and no site
// with the shard's other replicas, and no rack if that can be. incoming counts the copies that each machine is receiving.
func Successor(t *topology.Topology, leaver *topology.Node, spares []*topology.Node, incoming map[string]int) *topology.Node {
	peers, isLocal := peersOf(t, leaver), t.IsLocal()
	spares = slices.DeleteFunc(slices.Clone(spares), func(n *topology.Node) bool { return !mayJoin(t.Sites, isLocal, n, peers) })
	if len(spares) == 0 {
		return nil
	}
	inRack := func(n *topology.Node) int {
		return count(peers, func(peer *topology.Node) bool { return n.Rack != "" && peer.Rack == n.Rack })
	}
	return slices.MinFunc(spares, func(a, b *topology.Node) int {
		return cmp.Or(cmp.Compare(inRack(a), inRack(b)), cmp.Compare(incoming[a.Host()], incoming[b.Host()]))
	})
}

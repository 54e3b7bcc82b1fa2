package topology

import (
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/model/daily"
)

// NoShard is the Shard of a spare: a storage node that waits to be given one.
const NoShard = -1

// IsSpare reports whether n is a storage node without a shard.
func (n *Node) IsSpare() bool { return n.Role == Storage && n.Shard == NoShard }

// A Seat is a place in a shard.
type Seat struct{ Shard, Replica int }

// NoSeat is a spare's.
var NoSeat = Seat{Shard: NoShard}

// Seat returns the place in a shard that a storage node has, or is to take.
func (n *Node) Seat() Seat { return Seat{n.Shard, n.Replica} }

// In returns a copy of n that has a seat.
func (n *Node) In(seat Seat) *Node {
	seated := *n
	seated.Shard, seated.Replica = seat.Shard, seat.Replica
	return &seated
}

// A Layout is how a running cluster differs from its topology file. The map has the current one. A node that knows
// only an earlier one may be slow to find a shard's replicas, but is never misled: those say themselves who votes.
type Layout struct {
	// Origin is the id of the map that has made it, and Revision rises with each change.
	Origin   uint64 `json:",omitzero"`
	Revision uint64 `json:",omitzero"`
	// Epoch is drawn whenever the map goes on from disks. Continues has the last revision of each earlier epoch that
	// this layout follows from. That map is replaced, and never changed.
	Epoch     uint64            `json:",omitzero"`
	Continues map[uint64]uint64 `json:",omitempty"`
	// Shards is how many there are, once the cluster has grown. A new shard counts only if all its Seats are given.
	Shards int `json:",omitzero"`
	// Goal is how many an operator has asked for, and Heirs names the nodes that are being filled for the next of those.
	Goal  int                      `json:",omitzero"`
	Heirs map[int][Replicas]string `json:",omitempty"`
	// Added holds the spares that have joined, and Removed names the nodes that have left.
	Added   []*Node  `json:",omitempty"`
	Removed []string `json:",omitempty"`
	// AddedSum is a hash of Added, which is only ever appended to.
	AddedSum uint64 `json:",omitzero"`
	// Seats names the nodes of the shards that have moved, and Learners those that are being filled.
	Seats    map[int][Replicas]string `json:",omitempty"`
	Learners map[int]Learner          `json:",omitempty"`
	// SeatedAt has the roster that each shard's Seats are from.
	SeatedAt map[int]Seating `json:",omitempty"`
	// DailyJobs are those that the cluster has learned. The slice is replaced, and never changed.
	DailyJobs []daily.Job `json:",omitempty"`
	// Pending names the query servers among Added that have not started yet, and so get no queries.
	Pending []string `json:",omitempty"`
	// Rebuild is drawn anew when a map with notaries is rebuilt, which tells the replicas to appoint theirs again.
	Rebuild uint64 `json:",omitzero"`
	// Sites are those that the map has recorded. They hold for a node whose file has none.
	Sites Sites `json:",omitempty"`
}

// A Seating names a roster: by its shard's founding, and its place in the log.
type Seating struct {
	Founding, Term, Index uint64
	// Since is the first layout that has had it.
	Since Stamp `json:",omitzero"`
}

// A Learner is a node that is to take a seat, once it has caught up.
type Learner struct {
	Node string
	Seat int
	// Source is the voter whose store it should copy.
	Source string `json:",omitempty"`
}

// Disowns reports whether a map is not the one under which replicas have moved. Nodes that have been retired and
// formatted again can found such a second map, which knows nothing of the moves.
func (l Layout) Disowns(origin uint64) bool { return len(l.Seats) > 0 && l.Origin != origin }

// ChangesNodes reports whether any node has been added, removed or moved, or is being moved.
func (l Layout) ChangesNodes() bool {
	return len(l.Added)+len(l.Removed)+len(l.Seats)+len(l.Learners) > 0
}

// Supersedes reports whether a node that has another layout should take l instead.
func (l Layout) Supersedes(other Layout) bool {
	return !other.Disowns(l.Origin) && (l.Revision > other.Revision && !l.Excludes(other.Stamp()) || l.Disowns(other.Origin))
}

// Clone returns a copy that may be changed, but for its nodes.
func (l Layout) Clone() Layout {
	c := l
	c.Added, c.Removed = slices.Clone(l.Added), slices.Clone(l.Removed)
	c.Seats, c.Learners, c.SeatedAt = map[int][Replicas]string{}, map[int]Learner{}, map[int]Seating{}
	maps.Copy(c.SeatedAt, l.SeatedAt)
	c.Heirs = map[int][Replicas]string{}
	maps.Copy(c.Heirs, l.Heirs)
	maps.Copy(c.Seats, l.Seats)
	maps.Copy(c.Learners, l.Learners)
	return c
}

// Abridged returns what to send of l to a node whose own layout has an AddedSum.
// Once a cluster has doubled, Added is most of a layout.
func (l Layout) Abridged(addedSum uint64) *Layout {
	if addedSum != 0 && addedSum == l.AddedSum {
		l.Added = nil
	}
	return &l
}

// CompletedBy undoes Abridged. It fails for nil, and if the receiver's layout has got other nodes meanwhile.
func (l *Layout) CompletedBy(own Layout) (_ Layout, ok bool) {
	if l == nil {
		return Layout{}, false
	}
	whole := *l
	if l.AddedSum == 0 || l.Added != nil {
		return whole, true
	}
	whole.Added = own.Added
	return whole, l.AddedSum == own.AddedSum
}

// File returns the topology as its file has it.
func (t *Topology) File() *Topology {
	if t.file != nil {
		return t.file
	}
	return t
}

// Layout returns how t differs from its file.
func (t *Topology) Layout() Layout { return t.layout }

// With returns the file's topology as a layout has changed it. A node's Shard and Replica are then the seat that it
// has or is to take, and it has its machine's Rack. Where the file lists a node that was added, the file's address holds.
func (t *Topology) With(l Layout) *Topology {
	file := t.File()
	next := *file
	next.file, next.layout, next.Nodes = file, l, nil
	if len(file.Sites) == 0 {
		next.Sites = l.Sites
	}
	isNew := func(n *Node) bool { return file.Node(n.Name) == nil }
	for _, n := range file.Nodes {
		next.Nodes = append(next.Nodes, new(*n))
	}
	for _, n := range l.Added {
		if isNew(n) {
			next.Nodes = append(next.Nodes, new(*n))
		}
	}
	next.index()
	next.addShards()
	for shard, names := range l.Seats {
		for seat, name := range names {
			if n := next.Node(name); n != nil && shard < next.Shards {
				next.replicas[shard][seat] = n
			}
		}
	}
	next.seat()
	next.inheritRacks()
	next.Nodes = slices.DeleteFunc(next.Nodes, func(n *Node) bool {
		return (n.IsSpare() || n.Role != Storage) && slices.Contains(l.Removed, n.Name)
	})
	next.indexNames()
	next.indexSites()
	return &next
}

// addShards makes room for the layout's new shards, as far as their nodes are known.
func (t *Topology) addShards() {
	for ; t.Shards < t.layout.Shards; t.Shards++ {
		names := t.layout.Seats[t.Shards]
		if slices.ContainsFunc(names[:], func(name string) bool { return t.Node(name) == nil }) {
			return
		}
		t.replicas = append(t.replicas, [Replicas]*Node{})
	}
}

// seat gives each storage node its Shard and Replica.
func (t *Topology) seat() {
	for _, n := range t.Nodes {
		if n.Role == Storage {
			n.Shard, n.Replica = NoShard, 0
		}
	}
	for child, names := range t.layout.Heirs {
		for seat, name := range names {
			if n := t.Node(name); n != nil {
				n.Shard, n.Replica = child, seat
			}
		}
	}
	for shard, l := range t.layout.Learners {
		if n := t.Node(l.Node); n != nil {
			n.Shard, n.Replica = shard, l.Seat
		}
	}
	for shard, nodes := range t.replicas {
		for seat, n := range nodes {
			n.Shard, n.Replica = shard, seat
		}
	}
}

// Learner returns the node that is being filled for a shard, or nil.
func (t *Topology) Learner(shard int) *Node { return t.Node(t.layout.Learners[shard].Node) }

// Spares returns the storage nodes that have no shard, in the file's order.
func (t *Topology) Spares() []*Node {
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(n *Node) bool { return !n.IsSpare() })
}

// NodeByID returns the node that has an ID, or nil.
func (t *Topology) NodeByID(id uint64) *Node { return t.byID[id] }

// IsLocal reports whether all storage is on one host, as in a trial.
func (t *Topology) IsLocal() bool { return isLocal(t.Nodes) }

func isLocal(nodes []*Node) bool {
	host := nodes[slices.IndexFunc(nodes, func(n *Node) bool { return n.Role == Storage })].Host()
	return !slices.ContainsFunc(nodes, func(n *Node) bool { return n.Role == Storage && n.Host() != host })
}

// StorageOn returns a machine's storage nodes.
func (t *Topology) StorageOn(host string) []*Node {
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(n *Node) bool { return n.Role != Storage || n.Host() != host })
}

// Flattened returns the topology file that a new machine needs: the nodes in their first seats, and all that were added as spares.
func (t *Topology) Flattened() *Topology {
	flat := t.With(Layout{Added: t.layout.Added})
	flat.file, flat.layout = nil, Layout{}
	return flat
}

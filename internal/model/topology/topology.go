// Package topology describes a cluster: its nodes, and the default shape of its tree.
//
// A [Topology] is the file that all nodes share, together with a [Layout], which says how healing and growth have
// changed the cluster since. A node with an old layout may be slow to find a shard's replicas, but is never misled,
// because the replicas say themselves who votes.
//
// A process keeps its current topology in a [Holder]. A query or a call takes one snapshot, and works on that to its
// end:
//
//	t := holder.Snapshot()
package topology

import (
	"fmt"
	"net"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Replicas is the number of storage nodes that hold each shard.
const Replicas = 3

// A Role is a node's place in the default tree.
type Role string

// The roles. All but Storage run the same query server.
const (
	Root    Role = "root"
	Mid     Role = "mid"
	Leaf    Role = "leaf"
	Storage Role = "storage"
	// A Worker stands outside the tree. It does the tasks of in-cluster exports, backups and restores, at low priority.
	Worker Role = "worker"
)

// A Node is one process. Its name identifies it; its pointer does not.
type Node struct {
	Name    string `json:"name"`
	Role    Role   `json:"role"`
	Address string `json:"address"` // host:port, for HTTP and for links between nodes
	// Rack is that of the node's machine, if the operator has stated it. It may be one of the Sites.
	Rack string `json:"rack,omitempty"`
	// Memory is the process's budget in bytes.
	Memory int64 `json:"memory"`
	// Tier is a query server's height: 1 for leaves, 2 or more for mids, and one more for roots. See also WorkerTier.
	Tier int `json:"tier,omitempty"`

	// For storage nodes. A spare has NoShard.
	Shard   int    `json:"shard,omitempty"`
	Replica int    `json:"replica,omitempty"` // 0, 1 or 2
	DataDir string `json:"data_dir,omitempty"`
}

// Is reports whether n and other are the same node, of whichever snapshots of the topology. Nil is only nil.
func (n *Node) Is(other *Node) bool {
	if n == nil || other == nil {
		return n == nil && other == nil
	}
	return n.Name == other.Name
}

// ID stands for the node's name where a fixed size is needed, as in a shard's roster. It is never 0.
func (n *Node) ID() uint64 { return max(xxhash.Sum64String(n.Name), 1) }

// Host returns the machine that the node runs on.
func (n *Node) Host() string {
	host, _, _ := net.SplitHostPort(n.Address)
	return host
}

// Synthetic describes the generated series that storage nodes serve beside the written ones.
type Synthetic struct {
	Series int64  `json:"series"`
	Seed   uint64 `json:"seed"`
	Noise  bool   `json:"noise,omitempty"`
}

// Name tells the settings apart. It is empty if there are no generated series.
func (s Synthetic) Name() string {
	if s.Series == 0 {
		return ""
	}
	return fmt.Sprintf("%+v", s)
}

// A Topology names every node of a cluster. It does not change once it is built.
type Topology struct {
	// Cluster is a random id, which disks and handshakes carry too.
	Cluster string
	// Shards is how many there are now. The file has FirstShards.
	Shards    int
	Synthetic Synthetic
	// Retention is the age at which samples are deleted. Zero keeps them all.
	Retention time.Duration
	// Lookback, unless it is zero, is that of the queries which give none.
	Lookback time.Duration
	// ShardBy, if set, is the label whose value alone places the series that have it.
	ShardBy string
	// Colocate holds selectors, whose series get excerpts before any job has asked for them. It changes only speed.
	Colocate []string
	// ExportTo holds the addresses below which query servers may write exports.
	ExportTo []string
	Archive  Archive
	// Copy tells a cluster from the one whose disks it has copied, and whose id it therefore has.
	Copy string
	// HealAfter, unless it is zero, is how long a replica is away before a spare replaces it.
	HealAfter time.Duration
	// NoRacks says that the machines fail independently, so that no replica needs a Move.
	NoRacks bool
	Sites   Sites
	// Notaries lets a cluster with sites go on by itself after a blackout that leaves one site dead. Without them, that
	// takes `sluice override`. They are off by default, since they add two syncs to each write, which made it about a third
	// slower where the nearest site was 10 ms away. Turn them on if a blackout must need no operator.
	// journal/notaries.md has the measurements.
	Notaries bool
	Nodes    []*Node

	// file is nil, unless a layout has changed it.
	file   *Topology
	layout Layout

	byName   map[string]*Node
	byID     map[uint64]*Node
	replicas [][Replicas]*Node
	tiers    [][]*Node
	workers  []*Node

	siteTiers map[string][][]*Node
}

// Fingerprint sums up the settings that decide what a query returns. Nodes
// whose fingerprints differ must not work together; addresses and budgets may differ.
func (t *Topology) Fingerprint() uint64 {
	s := t.Synthetic
	settings := fmt.Appendf(nil, "%q %d %d %d %t", t.Cluster, t.FirstShards(), s.Series, s.Seed, s.Noise)
	if t.ShardBy != "" { // without it, the sum is that of releases that lack the setting
		settings = fmt.Appendf(settings, " %q", t.ShardBy)
	}
	return xxhash.Sum64(settings)
}

// Node returns the named node, or nil.
func (t *Topology) Node(name string) *Node { return t.byName[name] }

// Replicas returns a shard's storage nodes, by replica number.
func (t *Topology) Replicas(shard int) [Replicas]*Node { return t.replicas[shard] }

// Height returns the tier of the roots.
func (t *Topology) Height() int { return len(t.tiers) }

// Tier returns the query servers at a height from 1 to Height, in the file's order.
func (t *Topology) Tier(tier int) []*Node { return t.tiers[tier-1] }

// Owner is Tree.Owner for the tree of all servers.
func (t *Topology) Owner(tier, shard int) int { return t.TreeIn("").Owner(tier, shard) }

func (t *Topology) indexNames() {
	t.byName, t.byID = make(map[string]*Node, len(t.Nodes)), make(map[uint64]*Node, len(t.Nodes))
	for _, n := range t.Nodes {
		t.byName[n.Name], t.byID[n.ID()] = n, n
	}
}

func (t *Topology) index() {
	t.indexNames()
	t.replicas = make([][Replicas]*Node, t.Shards)
	t.tiers, t.workers = nil, nil
	for _, n := range t.Nodes {
		if n.Role == Storage {
			if !n.IsSpare() {
				t.replicas[n.Shard][n.Replica] = n
			}
			continue
		}
		if !t.layout.takesQueries(n) {
			continue
		}
		if n.Role == Worker {
			t.workers = append(t.workers, n)
			continue
		}
		for len(t.tiers) < n.Tier {
			t.tiers = append(t.tiers, nil)
		}
		t.tiers[n.Tier-1] = append(t.tiers[n.Tier-1], n)
	}
	t.indexSites()
}

// WithNodes returns a topology with t's settings and other nodes, which it keeps. A node that differs must be a copy.
func (t *Topology) WithNodes(nodes []*Node) (*Topology, error) {
	next := *t
	next.Nodes = nodes
	if err := next.Validate(); err != nil {
		return nil, err
	}
	next.index()
	return &next, nil
}

// AllShards returns the number of every shard, in order.
func (t *Topology) AllShards() []int {
	shards := make([]int, t.Shards)
	for i := range shards {
		shards[i] = i
	}
	return shards
}

// FirstChoice returns the replica that leads a shard, unless its machine would then lead too many.
func FirstChoice(shard int) int { return shard % Replicas }

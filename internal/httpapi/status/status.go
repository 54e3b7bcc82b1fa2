// Package status shows operators the state of a cluster, and cancels queries.
// It gathers reports through the tree, and serves them as JSON, text and a page.
//
// No server talks to every node, and a silent node delays the answer only for a bounded time. For example, if a mid is
// frozen, [Service.Gather] asks that mid's leaves directly, and lists the mid as unreachable:
//
//	cluster := service.Gather(ctx)
//	err := cluster.WriteText(os.Stdout, false)
package status

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/lineage"
)

// A State is what a node can do now.
type State string

// The states of a node.
const (
	Ready      State = "ready"
	CatchingUp State = "catching up"
	// Blocked is a replica that has caught up, in a shard that saves nothing until a peer returns or takes its place.
	Blocked State = "blocked"
	// ReadOnly is a query server that refuses writes which another root would take.
	ReadOnly    State = "read-only"
	Draining    State = "draining"
	Unreachable State = "unreachable"
)

// A Node is the state of one process.
type Node struct {
	Name string        `json:"name"`
	Role topology.Role `json:"role"`
	Host string        `json:"host,omitempty"`
	// Parent is the server above this one in the default tree.
	Parent string `json:"parent,omitempty"`
	// Shard is set for a storage node that has a seat.
	Shard *int  `json:"shard,omitempty"`
	State State `json:"state"`
	// Reason says what the node waits for. A ready node may have one too.
	Reason string `json:"reason,omitempty"`
	// IsBlocked says that its wait needs a peer that is away, or an override.
	IsBlocked     bool   `json:"blocked,omitempty"`
	Version       string `json:"version,omitempty"`
	Streams       int    `json:"streams"`
	ReservedBytes int64  `json:"reserved_bytes"`
	BudgetBytes   int64  `json:"budget_bytes"`
	// Disk is set for a storage node that answered.
	Disk *Disk `json:"disk,omitempty"`

	hasToldSettings bool
}

// A Disk is what a storage node holds, and the file system that it lies on.
type Disk struct {
	// Series counts the written series, and not the generated ones.
	Series          int64      `json:"series"`
	OldestSample    *time.Time `json:"oldest_sample,omitempty"`
	RetentionCutoff *time.Time `json:"retention_cutoff,omitempty"`
	UsedBytes       int64      `json:"used_bytes"`
	FreeBytes       int64      `json:"free_bytes"`
	SizeBytes       int64      `json:"size_bytes"`
	// ExcerptBytes is used beside UsedBytes. ExcerptsDue have yet to be written.
	ExcerptBytes int64    `json:"excerpt_bytes,omitempty"`
	ExcerptsDue  int      `json:"excerpts_due,omitempty"`
	Archived     Archived `json:"archived,omitzero"`
	// Version is that of the shard's log and files. It rises once all three replicas run a newer release.
	Version uint64 `json:"version,omitempty"`
	// Lineage is when it last had `sluice init` or took an override, in milliseconds, if it knows.
	Lineage int64 `json:"lineage_ms,omitempty"`
	// Loss is a Loss's At, if the replica names one.
	Loss int64 `json:"loss_ms,omitempty"`
	// IsSplitting says that it holds series which a split takes, or has taken.
	IsSplitting bool `json:"splitting,omitempty"`
	// Log is set if the replica is ready.
	Log result.Log `json:"log,omitzero"`
	// AffectedSeries says in which series it has damage that no peer can mend, or differs from a peer.
	// The node's Reason cannot, since that is public.
	AffectedSeries []string `json:"affected_series,omitempty"`
	// SetAside lists the folders with stores that the replica no longer uses, and that no deletion reaches.
	SetAside []string `json:"set_aside,omitempty"`
	// Checked is when the scrub last read all of the store, if it has since the node started.
	Checked *time.Time `json:"checked,omitempty"`
}

// A Query is a client's running or queued request.
type Query struct {
	ID        string    `json:"id"`
	Server    string    `json:"server"`
	Client    string    `json:"client"`
	Token     string    `json:"token,omitempty"`
	Purpose   string    `json:"purpose"`
	Selectors string    `json:"selectors"`
	Started   time.Time `json:"started"`
	// The result so far, and the last series in it.
	Series   int64  `json:"series"`
	Samples  int64  `json:"samples"`
	Bytes    int64  `json:"bytes"`
	Position string `json:"position,omitempty"`
	// MemoryBytes is what the query holds on Server.
	MemoryBytes int64 `json:"memory_bytes"`
	// WaitsFor is "client", "budget", "turn", "priority", "archive", a node, a shard's quorum, or empty while data flows.
	WaitsFor string `json:"waits_for,omitempty"`
}

// A Suspect is a node that a query server routes around.
type Suspect struct {
	Node   string `json:"node"`
	By     string `json:"by"`
	Reason string `json:"reason"`
}

// A Report is what one node knows about itself.
type Report struct {
	Node     Node          `json:"node"`
	Queries  []Query       `json:"queries,omitempty"`
	Suspects []Suspect     `json:"suspects,omitempty"`
	Tokens   []token.Usage `json:"tokens,omitempty"`
	// Settings are those with which the node runs.
	Settings map[string]string `json:"settings,omitempty"`
	// MoreQueries counts the queries beyond maxQueries.
	MoreQueries int `json:"more_queries,omitempty"`
	// Cancelled says that the node ran the query that it was asked to cancel.
	Cancelled bool `json:"cancelled,omitempty"`
	// CancelledIDs lists the cancelled queries that the node remembers, if it was asked to.
	CancelledIDs []string `json:"cancelled_ids,omitempty"`
	// AddedRoots have a link to the node, and are not among those that the question names.
	AddedRoots []*topology.Node `json:"added_roots,omitempty"`
}

// A Shard is a shard that lacks at least one of its replicas.
type Shard struct {
	Shard  int  `json:"shard"`
	Quorum bool `json:"quorum"`
	// WaitsFor has a line for each replica that is not ready.
	WaitsFor []string `json:"waits_for"`
}

// A Loss is a shard's last override, which queries name until an operator acknowledges it.
type Loss struct {
	Shard int `json:"shard"`
	// At is in milliseconds, or lineage.Undated.
	At int64 `json:"at_ms"`
}

// When says at what time it was.
func (l Loss) When() string {
	if l.At == lineage.Undated {
		return "an unknown time"
	}
	return result.FormatTime(l.At)
}

// A Cluster is the state of all nodes, as one query server gathered it.
type Cluster struct {
	Cluster string    `json:"cluster"`
	Server  string    `json:"server"`
	Time    time.Time `json:"time"`
	Shards  int       `json:"shards"`
	ShardBy string    `json:"shard_by,omitempty"`
	// GrowsTo is set while shards are being split.
	GrowsTo int `json:"grows_to,omitempty"`
	// Skew is set once some shard has reported written series.
	Skew     *Skew   `json:"skew,omitempty"`
	Degraded []Shard `json:"degraded_shards"`
	// Map is nil if it cannot be read.
	Map *MapState `json:"map,omitempty"`
	// Archive is nil in a cluster without one.
	Archive  *Archive `json:"archive,omitempty"`
	Settings Settings `json:"settings,omitempty"`
	// Remedy says what frees the shards and the map, if they wait for nodes that do not answer.
	Remedy string `json:"remedy,omitempty"`
	Losses []Loss `json:"losses,omitempty"`
	// Sites is empty in a cluster without any. Misplaced lists the shards that lack a replica in one of them.
	Sites     []Site `json:"sites,omitempty"`
	Misplaced []int  `json:"misplaced_shards,omitempty"`
	// Moves lists the replicas that share a rack with a peer.
	Moves []topology.Move `json:"moves,omitempty"`
	// UnknownRacks lists the machines for which the topology states no rack, or several.
	UnknownRacks []string      `json:"unknown_racks,omitempty"`
	Machines     []Machine     `json:"machines"`
	Copies       []Copy        `json:"copies,omitempty"`
	DailyJobs    []DailyJob    `json:"daily_jobs,omitempty"`
	Tokens       []token.Usage `json:"tokens,omitempty"`
	Suspects     []Suspect     `json:"suspects"`
	Queries      []Query       `json:"queries"`
	MoreQueries  int           `json:"more_queries,omitempty"`
	Nodes        []Node        `json:"nodes"`
}

// summarise joins the reports, in the topology's order. The added roots come last.
func summarise(t *topology.Topology, added []*topology.Node, server *topology.Node, reports []Report) *Cluster {
	c := &Cluster{
		Cluster: t.Cluster, Server: server.Name, Time: time.Now(), Shards: t.Shards, ShardBy: t.ShardBy,
		Degraded: []Shard{}, Moves: t.Moves(), UnknownRacks: t.HostsOfUnknownRack(),
		DailyJobs: dailyJobs(t), Suspects: []Suspect{}, Queries: []Query{},
	}
	byName := make(map[string]Node, len(reports))
	for _, r := range reports {
		r.Node.hasToldSettings = r.Settings != nil
		byName[r.Node.Name] = r.Node
		c.Suspects = append(c.Suspects, r.Suspects...)
		c.Queries = append(c.Queries, r.Queries...)
		c.MoreQueries += r.MoreQueries
		c.Tokens = append(c.Tokens, r.Tokens...)
	}
	c.Tokens = token.Sum(c.Tokens)
	slices.SortStableFunc(c.Queries, oldestFirst)
	slices.SortStableFunc(c.Suspects, func(a, b Suspect) int { return cmp.Compare(a.Node, b.Node) })

	nodes := slices.Concat(t.Nodes, added)
	for _, n := range nodes {
		node := byName[n.Name]
		node.Name, node.Role, node.Host, node.BudgetBytes = n.Name, n.Role, n.Host(), n.Memory
		node.State = cmp.Or(node.State, Unreachable)
		if n.Role == topology.Storage && !n.IsSpare() && !t.IsHeir(n) && !n.Is(t.Learner(n.Shard)) {
			node.Shard = &n.Shard
		}
		byName[n.Name] = node
	}
	for _, n := range t.Nodes {
		for _, child := range children(t, n) {
			node := byName[child.Name]
			node.Parent = n.Name
			byName[child.Name] = node
		}
	}
	dropNeedlessAdvice(t, byName, c.Suspects)
	for _, n := range nodes {
		c.Nodes = append(c.Nodes, byName[n.Name])
	}

	c.Skew, c.Archive, c.Settings = skewOf(c.seriesByShard()), archiveOf(t, c.Nodes), settingsOf(reports)

	for shard := range t.Shards {
		var waits []string
		loss := Loss{Shard: shard}
		for _, replica := range t.Replicas(shard) {
			node := byName[replica.Name]
			if node.State != Ready {
				waits = append(waits, node.Name+" is "+node.Describe())
			}
			if node.Disk != nil {
				loss.At = max(loss.At, node.Disk.Loss)
			}
		}
		if loss.At > 0 {
			c.Losses = append(c.Losses, loss)
		}
		if len(waits) > 0 {
			c.Degraded = append(c.Degraded, Shard{Shard: shard, Quorum: len(waits) == 1, WaitsFor: waits})
		}
	}
	return c
}

// Check returns an error that names the shards without a quorum, if there are any.
func (c *Cluster) Check() error {
	var lost []int
	for _, s := range c.Degraded {
		if !s.Quorum {
			lost = append(lost, s.Shard)
		}
	}
	if len(lost) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d shards have no quorum: %s", len(lost), c.Shards, clip(fmt.Sprint(lost), maxTextRunes))
}

func oldestFirst(a, b Query) int { return a.Started.Compare(b.Started) }

// Describe returns the node's state and its reason.
func (n Node) Describe() string {
	if n.Reason == "" {
		return string(n.State)
	}
	return string(n.State) + ": " + n.Reason
}

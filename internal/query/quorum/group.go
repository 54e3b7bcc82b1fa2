package quorum

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
)

// Size is how many replicas confirm each record.
const Size = topology.Replicas/2 + 1

// ErrSplit ends a Reader whose residue no longer lies on one shard. The caller reads its Rest from both halves.
var ErrSplit = errors.New("the shard has been split")

// A Server is what all readers of one query server share. It is safe for concurrent use.
type Server struct {
	Topology *topology.Holder
	Health   *hedge.Health

	// standings maps each shard to its *stream.Standing as of the server's last read of it. A wrong one only costs a frame.
	standings sync.Map
	// outages maps a residue to the outage that the server has last found.
	outages sync.Map
	fetches atomic.Int64
}

// Fetches counts the series that were read from a witness because two replicas differed.
func (s *Server) Fetches() int64 { return s.fetches.Load() }

// A Group is the readers that feed one merge, on one goroutine. They share what they learn of stale replicas, and one
// allowance of time for third replicas, so that a fault does not cost each shard its own wait.
type Group struct {
	Server *Server
	Run    Run
	// QueryTopology is the snapshot by which the query numbers its shards.
	QueryTopology *topology.Topology
	// ShardWait is how long a shard may be without a quorum.
	ShardWait time.Duration
	Began     time.Time

	// excluded has the time until which each replica that seems stale gets no stream.
	excluded map[string]time.Time
	// waitedForThirds is how long third replicas have held up the readers.
	waitedForThirds time.Duration
}

// Excludes reports whether a node seems stale, and so must get no stream now.
func (g *Group) Excludes(node *topology.Node) bool {
	until, ok := g.excluded[node.Name]
	return ok && time.Now().Before(until)
}

// A Run is the stream of the query server on whose behalf a Group reads.
type Run interface {
	// Replicas returns a shard's replicas in t, in the order data, witness, spare.
	Replicas(t *topology.Topology, shard int) hedge.Route
	// OpenInput asks the best node of the route, ahead of the first read.
	OpenInput(InputSpec) Input
	// Pause waits for a replica to catch up, and reports whether the run goes on.
	Pause(time.Duration) bool
	// NewBuffer returns a buffer for so many bytes, which counts against the run's memory until Release.
	NewBuffer(bytes int) (*flow.Buffer, error)
	Release(*flow.Buffer)
}

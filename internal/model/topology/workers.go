package topology

import (
	"fmt"
	"slices"
)

// WorkerTier is the Tier of every worker, although workers have no place in the tree. A worker reads the storage nodes
// itself, as a leaf does.
const WorkerTier = 1

// NewWorker returns a worker with the usual name for its number.
func NewWorker(number int) *Node {
	return &Node{Name: fmt.Sprintf("%s-%d", Worker, number), Role: Worker, Tier: WorkerTier}
}

// Workers returns the workers that take tasks, in the file's order. The caller must not change the slice.
func (t *Topology) Workers() []*Node { return t.workers }

// RootOf returns the root that passes news of the layout to a worker.
func (t *Topology) RootOf(worker *Node) *Node {
	roots := t.Tier(t.Height())
	return roots[max(0, slices.IndexFunc(t.workers, worker.Is))%len(roots)]
}

// IsStandby reports whether a query server should do tasks only while no worker can. A task would delay the writes and
// small queries of such a server. But a machine without a worker has no other way to give its link and cores to a job.
func (t *Topology) IsStandby(server *Node) bool {
	if server.Role == Worker || len(t.workers) == 0 {
		return false
	}
	return server.Role == Root || slices.ContainsFunc(t.workers, func(w *Node) bool { return w.Host() == server.Host() })
}

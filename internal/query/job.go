package query

import (
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/link/inflight"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/query/admission"
	"kestrelgrid.example/sluice/internal/query/quorum"
)

// The sizes of an input's window.
const (
	windowFloor = 16 << 10
	digestFloor = 4 << 10
	// reconcileFloor covers a fetch's window, and a piece that unites two replicas.
	reconcileFloor = 2 * windowFloor
	// A tier's windows divide tierWindows by their shards, within these bounds.
	tierWindows          = 768 << 20
	windowMin, windowMax = 1 << 20, 8 << 20
	// secondShare divides the window of a shard's second replica. It applies whether that sends
	// digests or samples, so that a leaf's memory does not depend on how its replicas differ.
	secondShare = 4
	// Frames above frameMax would save no wake-ups, since credit is granted in bursts,
	// and each further size would keep a pool of idle buffers.
	frameMax = 128 << 10
	// A task is woken by each frame, since it waits for little else. With few shards its windows have room for larger ones.
	taskFrameMax = 512 << 10
	// windowHorizon is longer than it takes to replace a node, so the tiers above rarely notice that.
	windowHorizon = 500 * time.Millisecond
	// A window that reads ahead holds two large frames at least.
	readAheadMin, readAheadMax = 2 * inflight.LargeFrame, 4 * frameMax
	// A witness sends a few bytes for each series, so its frames stay too small to wait among the grants for data.
	// In another site it would count there as a large frame, for a long round trip.
	witnessAhead = inflight.LargeFrame
	// runBytes covers a run's stack, and the state of its inputs is inputBytes each.
	runBytes   = 16 << 10
	inputBytes = 1 << 10
	// confirmedBytes covers one shard of a request's Confirmed, in its map and in a child's request.
	confirmedBytes = 120
)

// A streamJob is what a run is to do, which settles the memory that it needs.
type streamJob struct {
	feed.OpenRequest
	// topology is the snapshot that the job works on, from its start to its end.
	topology *topology.Topology
	tree     topology.Tree         // this server's, in that topology
	plan     *promql.Plan          // set on the server that runs a client's PromQL
	guest    *admission.Guest      // set on every other server
	tables   *admission.TableClaim // set if the job queuesForTables
	// retention is the plan's, and like it outlasts a run.
	retention *retention
	// isLimited says that the job's output goes to a client for which only some series exist.
	isLimited bool
	// readAhead, if not zero, is the window that each input has from the start. A window that follows its
	// input's rate would stay tiny in a merge of hundreds, and each small frame would wake a cold process.
	readAhead int
	// taskBytes is what the task that this job belongs to holds on the same server, for as long as it runs.
	taskBytes int64
	// resamples says that the client computes its plan itself. The run reads the samples for that, within the plan's retention.
	resamples bool
	// isPruned says that the replicas' filters have chosen the shards.
	isPruned bool
	// isSweptByRoot says that the job's streams need no watch; see the function of that name.
	isSweptByRoot bool
	// ending is the client's Ending, if that applies.
	ending func()
}

// readingAhead returns j with the largest such windows whose floor is within free, if there are any.
func (e *Engine) readingAhead(j streamJob, free int64) streamJob {
	for j.readAhead = readAheadMax; j.readAhead >= readAheadMin; j.readAhead -= readAheadMin {
		if e.floor(j) <= free {
			return j
		}
	}
	j.readAhead = 0
	return j
}

// spareMemory is what reading ahead may take of a server that needs half of its Large memory for other things:
// for the subtrees of other tasks, or for the operators of a query that computes.
func (e *Engine) spareMemory() int64 {
	return (e.cfg.Ledger.Free(flow.Large) - e.cfg.Ledger.Limit(flow.Large)/2) / 2
}

// leastWindow returns the floor of a window for samples. A query with many selectors
// has many windows, so it starts them at two of its records.
func (j streamJob) leastWindow() int {
	const fewStreams, keyBytes = 4, 1 << 10
	if streamsOf(j.plan) <= fewStreams || j.Tier == 1 {
		return windowFloor
	}
	return min(windowFloor, 2*flow.BufferSize(keyBytes+j.plan.ColumnBytes()))
}

// windowLimits sizes the window of an input for req. In a wide tree each input
// carries a small part of the stream, and needs no more than that for its bursts.
func (r *streamRun) windowLimits(req stream.Request, role quorum.Role) flow.WindowLimits {
	limits := flow.WindowLimits{Floor: r.req.leastWindow(), MaxFrame: frameMax, Horizon: windowHorizon, Siblings: r.inputs + 1}
	limits.Max = min(max(tierWindows/r.req.topology.Shards*max(len(req.Shards), 1), windowMin), windowMax)
	if role != quorum.Data {
		limits.Max /= secondShare
	}
	switch {
	case r.req.readAhead > 0 && role == quorum.Data:
		limits.Floor, limits.ReadsAhead, limits.MaxFrame = r.req.readAhead, true, taskFrameMax
	case r.req.readAhead > 0 && role == quorum.Witness:
		limits.Floor, limits.ReadsAhead = witnessAhead, true
	case req.Content == stream.Digests:
		limits.Floor = digestFloor
	}
	return limits
}

// floor is the memory with which a run can always advance: every input's least
// window, and one more for a spare. One is enough, since a run waits for one
// input at a time.
func (e *Engine) floor(j streamJob) int64 {
	window, witness := j.leastWindow(), digestFloor
	if j.readAhead > 0 {
		window, witness = j.readAhead, witnessAhead
	}
	each := window
	if j.Tier == 1 {
		each += witness + reconcileFloor
	}
	inputs := streamsOf(j.plan) * j.children()
	return int64(e.overhead(j) + feed.PumpFloor + inputs*each + window)
}

// leafShare returns about what part of the leaves' Large memory the floors of a client's PromQL query take. It is 0 if
// this server reads the storage nodes itself.
func (e *Engine) leafShare(j streamJob) float64 {
	if j.Tier == 1 || j.plan == nil || len(j.Shards) == 0 {
		return 0
	}
	leaves := j.tree.Tier(1)
	asked := min(len(leaves), len(j.Shards))
	each := streamJob{topology: j.topology}
	each.Tier, each.Shards, each.Stage = 1, j.Shards[:(len(j.Shards)+asked-1)/asked], []byte{}
	floors := e.floor(each) * int64(asked*streamsOf(j.plan))
	large := flow.NewLedger(flow.Capacity(leaves[0].Memory)).Limit(flow.Large)
	return float64(floors) / float64(int64(len(leaves))*large)
}

// overhead is what a run holds beside its windows and frames.
func (e *Engine) overhead(j streamJob) int {
	// Each child is sent a copy of the request, and each input keeps a cursor.
	each := inputBytes + 2*len(j.After.Key) + len(j.Through) + len(j.Stage)
	for _, s := range j.Selectors {
		each += selectorBytes(s)
	}
	if j.Tally != nil {
		each += len(j.Tally.After.Key) + len(j.Tally.Through)
	}
	once := runBytes + len(j.Confirmed)*confirmedBytes
	if j.Tier == 1 {
		each, once = 2*each, once+quorum.ScratchBytes
	}
	if j.plan != nil || j.Stage != nil {
		once += operatorFloor
		if j.Tier == 1 {
			each += streamsOf(j.plan) * promql.ShardBytes
		}
	}
	if j.plan != nil {
		once += j.plan.Bytes()
		each += j.plan.StageBytes()
	} else if j.Stage != nil {
		once += promql.FoldBytes
	}
	return once + each*j.children()
}

func selectorBytes(s selector.Selector) (n int) {
	for _, m := range s {
		n += 8 + len(m.Name) + len(m.Value)
	}
	return n
}

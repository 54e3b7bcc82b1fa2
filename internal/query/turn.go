package query

import (
	"cmp"
	"context"
	"errors"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// turnWait is how long a query waits for its turn. The one that has it may have a slow reader.
const turnWait = time.Minute

// tablePoll is how often a stream that waits for memory looks again, and tells its parent that it lives.
const tablePoll = 5 * time.Millisecond

// mayGrow reports whether the run's operators may take more memory: if that leaves room for other queries, or if the run has the turn.
func (r *streamRun) mayGrow(leavesRoom bool) bool {
	return r.req.tables.Ask() || leavesRoom || r.takeTurn()
}

// awaitTable is promql.Env.AwaitTable. A stream below the root waits for its turn; see admission.Tables.
func (r *streamRun) awaitTable() (shouldRetry bool) {
	return r.req.tables.ShouldWait() && timing.Sleep(r.ctx, tablePoll)
}

// queuesForTables reports whether a stream below the root takes its place among admission.Tables.
// One without a place belongs to a query that has begun, or to a task, and holds too much elsewhere to wait.
func (j streamJob) queuesForTables() bool { return j.Stage != nil && j.Place != 0 && !j.Brief }

// working is promql.Env.Working.
func (r *streamRun) working() error {
	r.req.tables.Worked()
	return r.pump.Working()
}

// takeTurn reports whether the run's tables may take the room that all others must leave. One client's query at a time
// may, to its end. Otherwise several could each take all their passes, fail, and begin again, for ever.
func (r *streamRun) takeTurn() bool {
	r.hasTurn = r.hasTurn || r.req.plan != nil && r.tableTurn.TryAcquire(1)
	return r.hasTurn
}

func (r *streamRun) endTurn() {
	if r.hasTurn {
		r.tableTurn.Release(1)
	}
}

// An inTurn is a plan's result. If its tables are crowded out before it has begun, it frees
// all that it holds on any tier, waits for its turn, and begins again.
type inTurn struct {
	stream.Source
	run   *streamRun
	open  func() stream.Source
	begun bool
}

func (s *inTurn) Next() (stream.Record, error) {
	r := s.run
	record, err := s.Source.Next()
	if err == nil || s.begun || r.hasTurn || !errors.Is(err, r.crowdedOut) {
		s.begun = true
		return record, err
	}
	ctx, cancel := context.WithTimeout(r.ctx, turnWait)
	defer cancel()
	r.out.WaitsFor(WaitsForBudget)
	r.hasTurn = r.tableTurn.Acquire(ctx, 1) == nil
	r.out.WaitsFor("")
	if !r.hasTurn {
		return nil, cmp.Or(context.Cause(r.ctx), err)
	}
	s.Close()
	r.env.Restart()
	s.Source = s.open()
	return s.Source.Next()
}

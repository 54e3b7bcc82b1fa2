package query

import (
	"cmp"
	"context"
	"errors"
	"time"

	"kestrelgrid.example/sluice/internal/model/stream"
)

// turnWait is how long a query waits for its turn. The one that has it may have a slow reader.
const turnWait = time.Minute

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

package query

import (
	"context"
	"errors"
	"io"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// largeBytes into a result, it begins to yield to writes and small queries.
const largeBytes = 1 << 20

// tellBrake reports what Next is about to return.
func (r *Result) tellBrake(frame *flow.Buffer, err error) {
	switch {
	case frame != nil:
		if r.taken += len(frame.Bytes); r.taken > largeBytes {
			r.heldTo = r.engine.brake.Take(len(frame.Bytes))
			r.isYielding.Store(!r.heldTo.IsZero())
		}
	case errors.Is(err, io.EOF) && r.isSmallQuery():
		r.engine.brake.Served()
	}
}

// isSmallQuery is for a result that has ended. A range of keys is a part of a larger job, which must not yield to itself.
func (r *Result) isSmallQuery() bool {
	return r.taken <= smallBytes && r.req.After.IsZero() && len(r.req.Through) == 0
}

// awaitBrake waits until the result may take its next frame.
func (r *Result) awaitBrake(ctx context.Context) error {
	wait := time.Until(r.heldTo)
	if wait <= 0 {
		return nil
	}
	r.isHeld.Store(true)
	defer r.isHeld.Store(false)
	select {
	case <-time.After(wait):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-r.ctx.Done():
		return context.Cause(r.ctx)
	}
}

// isSmooth reports whether the run's reader wants small frames, as that of a yielding result does. The run
// then asks the same of its inputs, so no tier works in bursts. A computed result may be small for a large input.
func (r *run) isSmooth() bool {
	credit, _ := r.out.Credit().State()
	return r.env == nil && credit.Frame <= flow.SmoothFrame
}

// LargeResultRate returns the bytes a second that large results may take together, or zero while they need not yield.
func (e *Engine) LargeResultRate() float64 { return e.brake.Rate() }

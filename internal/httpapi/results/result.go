package results

import (
	"bytes"
	"context"
	"iter"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// A Result is the remembered steps of a query, if there are any, and the rest as it is computed.
type Result struct {
	question
	cache *Cache
	ctx   context.Context

	// At most one of these is set.
	replay *replay
	draft  *draft

	rest     backend.Source // nil if all steps are remembered
	restPlan *promql.Plan
	isWhole  bool // the draft has all records
}

// lookUp sets r.replay if the cache has a result that still holds, or else r.draft if it wants this one.
func (r *Result) lookUp() error {
	c := r.cache
	key, settled, isWorthIt := r.settled()
	if !isWorthIt {
		return nil
	}
	outcome, hasChanged := "miss", false
	defer func() { c.lookups.WithLabelValues(outcome).Inc() }()
	if known, found := c.entries.Get(key); found && known.first <= settled.first && settled.first <= known.last {
		now, _, err := r.inputOf(known.steps, known.input.isTallied)
		if err != nil {
			return err
		}
		if outcome, hasChanged = "stale", true; now == known.input {
			outcome, r.replay = "hit", newReplay(known, r.wantedOf(known.steps), c.ledger, r.who.Overhead)
			return nil
		}
	}
	before, reads, err := r.inputOf(settled, hasChanged)
	if err == nil {
		r.draft = &draft{key: key, entry: entry{steps: settled, input: before}, reads: reads, memory: c.ledger.Empty(flow.Elastic)}
		r.draft.notes = len(r.who.Plan.Notes())
	}
	return err
}

func (r *Result) inputOf(s steps, isTallied bool) (input, []stream.Request, error) {
	reads, err := r.reads(s)
	if err != nil {
		return input{}, nil, err
	}
	in, err := r.cache.inputOf(r.ctx, reads, isTallied, r.who)
	return in, reads, err
}

// openRest starts computing the steps that are not remembered, from the cutoff that was tallied.
func (r *Result) openRest() (err error) {
	rest := r.question
	switch {
	case r.draft != nil:
		rest.req.Cutoff = &r.draft.input.cutoff
	case r.replay == nil:
	case r.replay.wanted.last >= r.req.End:
		return nil
	default:
		if rest, err = r.during(steps{r.replay.wanted.last + 1, r.req.End}); err != nil {
			return err
		}
		rest.req.Cutoff = &r.replay.input.cutoff
	}
	r.restPlan = rest.who.Plan
	r.rest, err = r.cache.open(r.ctx, rest.req, rest.who)
	return err
}

// An ID is the same for results only if they have the same records and notes.
type ID struct {
	serial uint64
	steps
}

// ID identifies the result, if all its steps are remembered.
func (r *Result) ID() (_ ID, isRemembered bool) {
	if r.rest != nil {
		return ID{}, false
	}
	return ID{r.replay.serial, r.replay.wanted}, true
}

// Context ends when the query is cancelled.
func (r *Result) Context() context.Context {
	if r.rest == nil {
		return r.ctx
	}
	return r.rest.Context()
}

// Records yields the result, as backend.Records does. After that the question's plan has all the notes.
func (r *Result) Records() iter.Seq2[stream.Record, error] {
	if r.replay == nil {
		return r.computed
	}
	return r.joined
}

func (r *Result) computed(yield func(stream.Record, error) bool) {
	for record, err := range backend.Records(r.ctx, r.rest) {
		if !yield(record, err) || err != nil {
			return
		}
		if r.draft != nil && !r.draft.add(record, r.cache.ledger.Size()/resultShare) {
			r.dropDraft()
		}
	}
	r.isWhole = true
}

// keep offers the draft to the cache.
func (r *Result) keep() {
	d, plan := r.draft, r.who.Plan
	if d == nil || !r.isWhole || len(plan.Notes()) > d.notes { // a warning about the data would have to be repeated
		return
	}
	if d.input.isTallied { // a loss takes samples away without an edit, so one that has come meanwhile must be noticed now
		if after, err := r.cache.inputOf(r.ctx, d.reads, true, r.who); err != nil || after != d.input {
			return
		}
	}
	kept := d.entry
	kept.sparse, kept.serial = plan.SparseInterval(), r.cache.serials.Add(1)
	r.cache.entries.Put(d.key, &kept, int(kept.bytes)+len(d.key.query)+entryBytes)
}

// joined puts each series' remembered steps before its computed ones.
func (r *Result) joined(yield func(stream.Record, error) bool) {
	r.who.Plan.NoteSparse(r.replay.sparse)
	if r.rest != nil {
		defer r.who.Plan.TakeNotesOf(r.restPlan)
		for record, err := range backend.Records(r.ctx, r.rest) {
			if err != nil {
				yield(nil, err)
				return
			}
			isDue := func(old stream.Record) bool { return bytes.Compare(old.Key(), record.Key()) <= 0 }
			if !r.replay.yieldWhile(isDue, yield) || !yield(record, nil) {
				return
			}
		}
	}
	r.replay.yieldWhile(func(stream.Record) bool { return true }, yield)
}

func (r *Result) dropDraft() {
	if r.draft != nil {
		r.draft.memory.Release()
		r.draft = nil
	}
}

// Close cancels the query if it still runs, or else remembers its result, and frees its memory.
func (r *Result) Close() {
	if r.rest != nil {
		r.rest.Close()
	}
	if r.replay != nil {
		r.replay.memory.Release()
	}
	r.keep()
	r.dropDraft()
}

package results

import (
	"bytes"
	"context"
	"iter"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/query"
)

// A Result is the remembered steps of a query, if there are any, and the rest as it is computed.
type Result struct {
	question
	cache *Cache
	ctx   context.Context

	replay    *replay
	draft     *draft
	probation *probation

	rest      backend.Source // nil if all steps are remembered
	restPlan  *promql.Plan
	began     time.Time // computing the rest
	isWhole   bool      // all records have been yielded
	onSending func()
}

// lookUp sets r.replay if the cache has a result that still holds, or else r.draft if it wants this one.
func (r *Result) lookUp() error {
	c := r.cache
	key, settled, isWorthIt := r.settled()
	if !isWorthIt {
		return r.lookUpRecent()
	}
	if _, isKnown := c.histories.Get(key); !isKnown && query.MayPrune(c.topology.Snapshot(), r.req.Request) {
		r.probation = &probation{key: key}
		return nil
	}
	outcome, hasChanged := "miss", false
	defer func() { c.lookups.WithLabelValues(outcome).Inc() }()
	if known, found := c.entries.Get(key); found && known.covers(settled.first) {
		now, _, err := r.inputOf(known.steps, known.input.isTallied)
		if err != nil {
			return err
		}
		if outcome, hasChanged = "stale", true; now == known.input {
			outcome, r.replay = "hit", newReplay(known, r.wantedOf(known.steps), c.ledger, r.who.Overhead)
			return nil
		}
	}
	return r.beginDraft(key, settled, hasChanged)
}

// beginDraft takes the input of some steps, before they are computed.
func (r *Result) beginDraft(key key, settled steps, isTallied bool) error {
	began := time.Now()
	before, reads, err := r.inputOf(settled, isTallied)
	if err == nil {
		r.draft = &draft{key: key, entry: entry{steps: settled, input: before}, reads: reads, memory: r.cache.ledger.Empty(flow.Elastic)}
		r.draft.notes, r.draft.checkTime = len(r.who.Plan.Notes()), time.Since(began)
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
	case r.replay == nil && r.draft != nil:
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
	r.restPlan, r.began = rest.who.Plan, time.Now()
	r.rest, err = r.cache.engine(r.ctx, rest.req, rest.who)
	return err
}

// An ID is the same for results only if they have the same records and notes.
type ID struct {
	serial uint64
	steps
}

// ID implements Source.
func (r *Result) ID() (_ ID, isRemembered bool) {
	if r.rest != nil {
		return ID{}, false
	}
	return ID{r.replay.serial, r.replay.wanted}, true
}

// Sending implements Source.
func (r *Result) Sending() { r.onSending() }

// Context implements Source.
func (r *Result) Context() context.Context {
	if r.rest == nil {
		return r.ctx
	}
	return r.rest.Context()
}

// Records implements Source.
func (r *Result) Records() iter.Seq2[stream.Record, error] { return r.drafting }

// drafting yields the result, and adds it to the draft.
func (r *Result) drafting(yield func(stream.Record, error) bool) {
	records := r.joined
	if r.replay == nil {
		records = backend.Records(r.ctx, r.rest)
	}
	for record, err := range records {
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
	if !r.isWhole || !r.judge() || d == nil || len(plan.Notes()) > d.notes { // a warning about the data would have to be repeated
		return
	}
	if d.input.isTallied { // a loss takes samples away without an edit, so one that has come meanwhile must be noticed now
		if after, err := r.cache.inputOf(r.ctx, d.reads, true, r.who); err != nil || after != d.input {
			return
		}
	}
	kept := d.entry
	kept.sparse, kept.serial = plan.SparseInterval(), r.cache.serials.Add(1)
	kept.sparseFrom = r.sparseFrom()
	r.cache.entries.Put(d.key, &kept, int(kept.bytes)+len(d.key.query)+len(d.key.scope)+entryBytes)
}

// sparseFrom returns that of an entry for the whole result.
func (r *Result) sparseFrom() int64 {
	from, plan := series.MaxTime, r.who.Plan
	if plan.SparseInterval() > 0 { // every range that uses the entry gets the warning
		return from
	}
	if r.replay != nil {
		from = r.replay.sparseFrom
	}
	if tail := plan.SparseTail(); tail > 0 {
		from = min(from, r.req.End-tail.Milliseconds())
	}
	return from
}

// joined puts each series' remembered steps before its computed ones.
func (r *Result) joined(yield func(stream.Record, error) bool) {
	r.who.Plan.NoteSparse(r.replay.sparse)
	if r.rest != nil {
		defer r.who.Plan.TakeNotesOf(r.restPlan, r.req.PromQL)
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
	defer r.Sending() // also after a panic, or identical queries would wait for this one
	if r.rest != nil {
		r.rest.Close()
	}
	if r.replay != nil {
		r.replay.memory.Release()
		flow.KeepBuffers(r.ctx, r.replay.overhead)
	}
	r.keep()
	r.dropDraft()
}

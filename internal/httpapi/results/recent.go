package results

import (
	"errors"
	"time"
)

// A short range, such as "the last hour", has no days before today. But samples mostly arrive within a minute or two of
// their time, and replicas know which minutes have changed. So the steps before that horizon are remembered, and the
// entry moves along with the range. Checking it wakes every shard, so this is only for queries that cost far more.

const (
	// A query is remembered if it takes minCost, and checkShare times as long as a check of its input.
	minCost    = 100 * time.Millisecond
	checkShare = 4
	// The horizon begins at minHorizon, doubles whenever a sample has come later, and slowly falls back.
	minHorizon = 2 * time.Minute
	// A query that gains nothing is computed plainly for restTime.
	restTime = 10 * time.Minute
	// An entry moves when the range has slid by one part in maxMoves, and so has about so many pieces of each series.
	maxMoves = 16
)

// A history is what the cache has learned of a query that was costly when it first came.
type history struct {
	horizon   time.Duration
	restUntil time.Time
}

// recentKey returns the key of a range that may slide.
func (q question) recentKey() (_ key, maySlide bool) {
	req := q.req
	if !q.maySlide() || len(q.who.Plan.Reads(req)) > maxSelectors {
		return key{}, false
	}
	k := q.key(steps{first: req.Start % req.Step})
	k.span = req.End - req.Start + 1
	return k, true
}

// lookUpRecent is lookUp for a range that has too little before today. It may set both r.replay and r.draft.
func (r *Result) lookUpRecent() error {
	c := r.cache
	key, maySlide := r.recentKey()
	if !maySlide {
		return nil
	}
	h, isKnown := c.histories.Get(key)
	if !isKnown {
		r.probation = &probation{key: key, minCost: minCost}
		return nil
	}
	if time.Now().Before(h.restUntil) {
		return nil
	}
	settled := r.stepsBefore(time.Now().Add(-h.horizon).Truncate(time.Minute).UnixMilli())
	if settled.last-settled.first < key.span/2 {
		c.rest(key)
		return nil
	}
	known, found := c.entries.Get(key)
	if !found || !known.covers(settled.first) {
		c.lookups.WithLabelValues("miss").Inc()
		return r.beginDraft(key, settled, false)
	}
	// The input of a moved entry is taken first. If the old steps hold after that, they hold for as long as that input does.
	mustMove := settled.last-known.last >= max(r.req.Step, key.span/maxMoves)
	if mustMove {
		if err := r.beginDraft(key, settled, false); err != nil {
			return err
		}
	}
	now, _, err := r.inputOf(known.steps, false)
	switch {
	case err != nil && !errors.Is(err, errUnconfirmed):
		return err
	case err != nil || now != known.input:
		c.lookups.WithLabelValues("stale").Inc()
		c.learn(key, history{horizon: 2 * h.horizon})
		c.entries.Put(key, &entry{steps: steps{1, 0}}, entryBytes) // which covers no step
		r.dropDraft()
		return nil
	case mustMove:
		c.learn(key, history{horizon: max(h.horizon*7/8, minHorizon)})
		if known.sparse > 0 || now.cutoff != r.draft.input.cutoff { // a warning must not outlive its steps
			return nil
		}
	}
	c.lookups.WithLabelValues("hit").Inc()
	r.replay = newReplay(known, r.wantedOf(known.steps), c.ledger, r.who.Overhead)
	return nil
}

// A probation is a query's first computation, which shows whether checks of its input could pay.
type probation struct {
	key     key
	minCost time.Duration
}

// A pruned source may have read only the few shards that may have its series. A check would ask them all.
type pruned interface{ IsPruned() bool }

// judge learns from a computation that has ended well, and reports whether its draft is worth keeping.
func (r *Result) judge() (isWorthIt bool) {
	took := time.Since(r.began)
	source, canTell := r.rest.(pruned)
	if p := r.probation; p != nil && took >= p.minCost && (!canTell || !source.IsPruned()) {
		r.cache.learn(p.key, history{horizon: minHorizon})
	}
	if d := r.draft; d != nil && d.key.span > 0 && r.replay == nil && took < checkShare*d.checkTime {
		r.cache.rest(d.key)
		return false
	}
	return true
}

func (c *Cache) learn(k key, h history) { c.histories.Put(k, h, len(k.query)+len(k.scope)) }

func (c *Cache) rest(k key) { c.learn(k, history{minHorizon, time.Now().Add(restTime)}) }

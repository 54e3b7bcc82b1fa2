package record

import (
	"fmt"
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// An Audit judges one response as it streams past.
type Audit struct {
	tally *Tally
	name  string
	query wire.Query
	began Tick

	ahead    []*Series   // those that the response has not reached
	open     wire.Series // the last series, which may go on in the next line
	digest   wire.Digest
	coverage []coverage
}

// Whether a sample may be absent is known only from the trailer, so this much is kept of each series until then.
type coverage struct {
	series      *Series
	lastShown   int64
	firstMissed int64
	missed      int
}

// Audit starts to judge a response. Call it before the request is sent.
func (r *Record) Audit(name string, query wire.Query) *Audit {
	return &Audit{tally: r.tally, name: name, query: query, began: r.Now(), ahead: r.series}
}

// Began returns the tick before which all saved samples are due.
func (a *Audit) Began() Tick { return a.began }

// Position returns how far the response has come.
func (a *Audit) Position() wire.Position {
	if len(a.open.Samples) == 0 {
		return a.query.From
	}
	return wire.Position{After: a.open.Labels, AfterTime: new(a.open.Samples[len(a.open.Samples)-1].Time)}
}

func (a *Audit) broken(p Promise, labels wire.Labels, format string, args ...any) {
	a.tally.Broken(p, "%s, begun at tick %d: %.200s: %s", a.name, a.began, labels, fmt.Sprintf(format, args...))
}

// Add takes the next line of samples.
func (a *Audit) Add(line wire.Series) {
	a.tally.Checked(len(line.Samples), Once, Ordered, Genuine)
	switch order := line.Labels.Compare(a.open.Labels); {
	case order < 0:
		a.broken(Ordered, line.Labels, "comes after %.200s", a.open.Labels)
		return
	case order > 0:
		a.closeSeries(a.query.End)
		a.skipWhile(func(s *Series) bool { return s.Labels.Compare(line.Labels) < 0 })
		a.open = wire.Series{Labels: line.Labels, Samples: a.open.Samples[:0]}
	}
	for _, sample := range line.Samples {
		switch n := len(a.open.Samples); {
		case n == 0 || sample.Time > a.open.Samples[n-1].Time:
			a.open.Samples = append(a.open.Samples, sample)
		case sample.Time == a.open.Samples[n-1].Time:
			a.broken(Once, line.Labels, "has %d twice", sample.Time)
		default:
			a.broken(Ordered, line.Labels, "has %d after %d", sample.Time, a.open.Samples[n-1].Time)
		}
	}
}

// Cut ends a response that has no trailer. What it did show must be whole as far as it goes.
func (a *Audit) Cut() {
	if len(a.open.Samples) > 0 {
		a.closeSeries(*a.Position().AfterTime)
	}
	if !a.query.Partial { // the trailer might have named any gap
		a.judgeCoverage(nil)
	}
}

// Whole ends a response that claims to be complete, in a format without trailers.
func (a *Audit) Whole() {
	a.judgeRest()
	a.judgeCoverage(nil)
}

// End takes the trailer.
func (a *Audit) End(trailer wire.Trailer) {
	a.judgeRest()
	a.tally.Require(Trailed, trailer.Totals == a.digest.Totals(), "%s: the trailer says %+v, but the lines make %+v", a.name, trailer.Totals, a.digest.Totals())
	if trailer.Status != "complete" || len(trailer.Missing) > 0 {
		a.tally.Require(Gaps, a.query.Partial && trailer.Status == "partial" && len(trailer.Missing) > 0,
			"%s: with allow_partial=%t, the trailer is %+v", a.name, a.query.Partial, trailer)
	}
	if a.query.From.After != nil {
		a.tally.Checked(1, Resumed)
	}
	a.judgeCoverage(trailer.Missing)
}

func (a *Audit) judgeRest() {
	a.closeSeries(a.query.End)
	a.skipWhile(func(*Series) bool { return true })
}

// skipWhile judges the series that the response has left out.
func (a *Audit) skipWhile(passed func(*Series) bool) {
	for ; len(a.ahead) > 0 && passed(a.ahead[0]); a.ahead = a.ahead[1:] {
		if a.query.Selects(a.ahead[0].Labels) {
			a.judgeSeries(a.ahead[0], nil, a.query.End)
		}
	}
}

// closeSeries judges the open series, which is due up to a time.
func (a *Audit) closeSeries(until int64) {
	if len(a.open.Samples) == 0 {
		return
	}
	a.digest.Add(a.open)
	if len(a.ahead) == 0 || a.ahead[0].Labels.Compare(a.open.Labels) != 0 || !a.query.Selects(a.open.Labels) {
		a.broken(Genuine, a.open.Labels, "was never written, or not asked for")
		return
	}
	a.judgeSeries(a.ahead[0], a.open.Samples, until)
	a.ahead = a.ahead[1:]
}

func (a *Audit) judgeSeries(s *Series, shown []wire.Sample, until int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if only := a.query.Shard; only != nil {
		count := a.query.ShardCount
		if s.shardOf(count) == unknownShard && len(shown) > 0 {
			s.shards[count] = *only
		}
		if shard := s.shardOf(count); shard != *only {
			if len(shown) > 0 {
				a.broken(Once, s.Labels, "is in shard %d and in shard %d", shard, *only)
			}
			return
		}
	}
	passed := a.query.From.Passed(s.Labels)
	if len(shown) > 0 && shown[0].Time <= passed {
		a.broken(Resumed, s.Labels, "has %d, which is not after the requested position", shown[0].Time)
		return
	}
	if passed == math.MaxInt64 {
		return
	}
	c := coverage{series: s, lastShown: math.MinInt64}
	if len(shown) > 0 {
		c.lastShown = shown[len(shown)-1].Time
	}
	judge := a.judgeSamples
	if a.query.Step != 0 {
		judge = a.judgePoints
	}
	judge(&c, shown, max(a.query.Start, passed+1), until)
	a.coverage = append(a.coverage, c)
}

func (c *coverage) miss(time int64) {
	if c.missed++; c.missed == 1 {
		c.firstMissed = time
	}
}

// judgeSamples walks a series' slots from one time until another, beside the samples that were shown.
func (a *Audit) judgeSamples(c *coverage, shown []wire.Sample, from, until int64) {
	s, due, refusals := c.series, 0, 0
	for i := s.slotFrom(from); i < len(s.Times) && s.Times[i] <= until; i++ {
		if len(shown) > 0 && shown[0].Time < s.Times[i] {
			a.broken(Genuine, s.Labels, "has a sample at %d", shown[0].Time)
			return
		}
		claims, answered := s.slot(i), false
		for _, rival := range claims {
			answered = answered || rival.answered.before(a.began)
			if rival.refused.before(a.began) {
				refusals++
			}
		}
		if answered {
			due++
		}
		if len(shown) > 0 && shown[0].Time == s.Times[i] {
			if p := a.judgeValue(claims, shown[0].Bits); p != "" {
				a.broken(p, s.Labels, "has the bits %d at %d, where the record has %+v", shown[0].Bits, s.Times[i], claims)
			}
			shown = shown[1:]
		} else if answered {
			c.miss(s.Times[i])
		}
	}
	if len(shown) > 0 {
		a.broken(Genuine, s.Labels, "has a sample at %d", shown[0].Time)
	}
	a.tally.Checked(due, Kept, Unchanged)
	a.tally.Checked(refusals, Refused)
}

// judgeValue returns the promise that a shown value breaks, if any.
func (a *Audit) judgeValue(claims []sentValue, bits uint64) Promise {
	broken := Genuine
	for _, c := range claims {
		switch {
		case c.bits == bits && c.refused.before(a.began):
			return Refused
		case c.bits != bits && c.saved.before(a.began):
			return Unchanged
		case c.bits == bits && c.sent != 0:
			broken = ""
		}
	}
	return broken
}

// judgeCoverage requires that all absent samples lie in a named gap, and that no shown one does.
func (a *Audit) judgeCoverage(gaps []wire.Gap) {
	for _, c := range a.coverage {
		labels, excused := c.series.Labels, false
		for _, gap := range gaps {
			c.series.mu.Lock()
			shard := c.series.shardOf(gap.ShardCount)
			c.series.mu.Unlock()
			if shard != gap.Shard && shard != unknownShard {
				continue
			}
			whole := gap.Passed(labels)
			excused = excused || c.firstMissed > whole
			if shard == gap.Shard && c.lastShown > whole {
				a.broken(Gaps, labels, "has %d, inside the gap of shard %d, so fetching the gap would double it", c.lastShown, gap.Shard)
			}
		}
		if c.missed == 0 || excused {
			continue
		}
		broken := Kept
		if len(gaps) > 0 {
			broken = Gaps
		} else if a.query.Step != 0 {
			broken = Resampled
		}
		var claims []sentValue
		c.series.mu.Lock()
		if i, found := slices.BinarySearch(c.series.Times, c.firstMissed); found {
			claims = slices.Clone(c.series.slot(i))
		}
		c.series.mu.Unlock()
		a.broken(broken, labels, "lacks %d samples, the first at %d, where the record has %+v", c.missed, c.firstMissed, claims)
	}
}

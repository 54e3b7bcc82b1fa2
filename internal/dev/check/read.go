package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

const century = 100 * 365 * 24 * hour

// written returns a query for the run's series at all times.
func (c *checker) written(matchers ...wire.Matcher) wire.Query {
	return wire.Query{Match: []wire.Selector{append(matchers, wire.Is("run", c.run))}, Start: earliest, End: c.now + century}
}

// generates reports whether the cluster has generated series. One that is sharded by a label cannot.
func (c *checker) generates() bool { return c.cfg.ShardBy == "" }

// generated returns a query for the generated series that the record holds, or for their stand-ins.
func (c *checker) generated() wire.Query {
	selector := wire.Selector{wire.Is("source", "synthetic"), wire.Is("plan", "p07")}
	if !c.generates() {
		selector = wire.Selector{wire.Is("source", c.run)}
	}
	return wire.Query{Match: []wire.Selector{selector}, Start: c.now - 6*hour, End: c.now + 6*hour}
}

// endless returns a query that no reader of a run gets to the end of.
func (c *checker) endless() wire.Query {
	q := c.generated()
	q.Start -= 365 * 24 * hour
	return q
}

// largeQuery returns a query for a good part of the record.
func (c *checker) largeQuery(r *rand.Rand) wire.Query {
	q := c.written()
	if r.IntN(3) > 0 {
		both := c.generated()
		q.Match, q.Start, q.End = append(q.Match, both.Match...), both.Start+10*minute+r.Int64N(hour), both.End-r.Int64N(6*hour)
		if r.IntN(4) == 0 {
			resample(r, &q)
		}
		if q.End > both.End { // a whole last step has taken it beyond the generated samples that the record has
			q.End -= q.Step
		}
	}
	if r.IntN(6) == 0 {
		q.Through = pick(r, c.plan.plain).Labels
	}
	if q.Partial = r.IntN(2) == 0; !c.tolerable.Load() {
		q.ShardWait = pick(r, []time.Duration{100 * time.Millisecond, time.Second, 0})
	}
	return q
}

func resample(r *rand.Rand, q *wire.Query) {
	q.Step, q.Agg = pick(r, []int64{45_000, minute, 7 * minute, hour}), pick(r, []string{"", "", "min", "max", "count", "last", "sum", "avg"})
	if q.Agg == "" {
		q.LookBack = pick(r, []int64{0, 0, 1, minute, 10 * minute})
	}
	if r.IntN(2) == 0 { // on the samples' own grid, where the edges of windows matter
		q.Start = q.Start / minute * minute
		q.End = max(q.End, q.Start)
	}
	completeLastStep(q)
}

// completeLastStep moves the end of a sum or a count, which must have whole steps, to the end of its step.
func completeLastStep(q *wire.Query) {
	if q.Agg != "sum" && q.Agg != "count" {
		return
	}
	next := q.Start + ((q.End-q.Start)/q.Step+1)*q.Step
	if q.Zone != nil {
		next = q.Start
		for days := 0; next <= q.End; days += int(q.Step / (24 * hour)) {
			next = time.UnixMilli(q.Start).In(q.Zone).AddDate(0, 0, days).UnixMilli()
		}
	}
	q.End = next - 1
}

// exportWhole goes on after failures, on any server, and then fetches the gaps that the trailer names.
func (c *checker) exportWhole(ctx context.Context, r *rand.Rand, purpose string, q wire.Query, rate int) {
	for range 5 {
		o := c.export(ctx, purpose, pick(r, pick(r, [][]string{c.roots, c.servers})), q, rate)
		if ctx.Err() != nil {
			return
		}
		if o.trailer == nil {
			q.From = o.position
			continue
		}
		for _, gap := range o.trailer.Missing {
			c.countGap(gap)
			rest := q
			rest.Shard, rest.ShardCount = &gap.Shard, gap.ShardCount
			if rest.Partial, rest.ShardWait = false, 0; gap.After != nil {
				rest.From = gap.Position
			}
			c.exportWhole(ctx, r, "gap", rest, 0)
		}
		return
	}
}

func (c *checker) countGap(gap wire.Gap) {
	switch {
	case gap.AfterTime != nil:
		c.tally.Count("gaps from inside a series", 1)
	case gap.After != nil:
		c.tally.Count("gaps from between two series", 1)
	default:
		c.tally.Count("gaps from the start", 1)
	}
}

// partialExport gives up on a shard at once, so that even a short loss of its quorum makes a gap.
func (c *checker) partialExport(ctx context.Context, r *rand.Rand) {
	if !c.tolerable.Load() {
		q := c.largeQuery(r)
		q.Partial, q.ShardWait = true, 50*time.Millisecond
		c.exportWhole(ctx, r, "partial", q, 16<<20)
	}
}

func (c *checker) fastExport(ctx context.Context, r *rand.Rand) {
	c.exportWhole(ctx, r, "fast", c.largeQuery(r), 0)
}

func (c *checker) slowExport(ctx context.Context, r *rand.Rand) {
	c.exportWhole(ctx, r, "slow", c.largeQuery(r), pick(r, []int{64 << 10, 1 << 20, 4 << 20, 4 << 20, 8 << 20, 8 << 20}))
}

// cancelledExport hangs up at any stage, and sometimes goes on from there.
func (c *checker) cancelledExport(ctx context.Context, r *rand.Rand) {
	short, cancel := context.WithTimeout(ctx, time.Duration(r.ExpFloat64()*float64(100*time.Millisecond)))
	defer cancel()
	q := c.largeQuery(r)
	if o := c.export(short, "cancelled", pick(r, c.servers), q, 16<<20); o.trailer == nil && r.IntN(10) == 0 {
		q.From = o.position
		c.exportWhole(ctx, r, "resumed", q, 0)
	}
}

// smallQuery reads one or two groups of series, around a sample or from one.
func (c *checker) smallQuery(ctx context.Context, r *rand.Rand) {
	s := pick(r, c.plan.plain)
	q := c.written(wire.Is("group", []string{s.Labels.Get("group"), fmt.Sprint("g", r.IntN(groups))}[:1+r.IntN(2)]...))
	if r.IntN(4) == 0 { // a label that some series lack, and that may be the one which places them
		twin := wire.Matcher{Name: "twin", Values: pick(r, [][]string{{s.Labels.Get("twin")}, {"1", "a"}, {"a", ""}}), Not: r.IntN(3) == 0}
		q.Match = append(q.Match[:r.IntN(2)], c.written(twin).Match...)
	}
	q.Start = pick(r, s.Times) + r.Int64N(3) - 1
	q.End = q.Start + pick(r, []int64{0, 1, minute, 5 * minute, hour})
	if r.IntN(3) == 0 {
		resample(r, &q)
	}
	if r.IntN(4) == 0 {
		q.From = wire.Position{After: s.Labels, AfterTime: pick(r, []*int64{nil, new(q.Start + r.Int64N(q.End-q.Start+1))})}
	}
	c.export(ctx, "small", pick(r, c.servers), q, 0)
}

// calendarQuery asks for local days around a change of the clocks.
func (c *checker) calendarQuery(ctx context.Context, r *rand.Rand) {
	q := c.written()
	q.Zone, q.Step = c.zone, pick(r, []int64{1, 1, 2})*24*hour
	q.Start = time.UnixMilli(clocksGoBack).In(c.zone).AddDate(0, 0, -r.IntN(4)).UnixMilli() - pick(r, []int64{3 * hour, 9 * hour})
	q.End, q.Agg = clocksGoBack+r.Int64N(72*hour), pick(r, []string{"", "count", "sum", "last"})
	if q.Agg == "" {
		q.LookBack = 15 * minute
	}
	completeLastStep(&q)
	c.export(ctx, "calendar", pick(r, c.servers), q, 0)
}

// readBack reads slots that have just been answered, most likely through another server.
func (c *checker) readBack(ctx context.Context, r *rand.Rand, s *record.Series, first, last int) {
	q := c.written(wire.Is("id", s.Labels.Get("id")))
	q.Start, q.End = s.Times[first], s.Times[last]
	short, cancel := context.WithTimeout(ctx, time.Second) // so that writes go on while reads wait
	defer cancel()
	c.export(short, "read-back", pick(r, c.servers), q, 0)
}

// readAll requires that everything can be read, and learns the shards of new series.
func (c *checker) readAll(ctx context.Context, r *rand.Rand) error {
	counts, generated := c.written(), c.generated()
	counts.Step, counts.Agg, generated.End = century, "count", generated.Start
	completeLastStep(&counts)
	queries, err := c.eachShard(ctx, counts, generated)
	if err != nil {
		return err
	}
	for _, q := range slices.Insert(queries, 0, c.written()) {
		err := c.persist(ctx, "reading everything", func(ctx context.Context) outcome {
			return c.export(ctx, "final", pick(r, c.roots), q, 0)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

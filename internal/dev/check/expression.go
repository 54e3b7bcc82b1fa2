package check

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"kestrelgrid.example/sluice/internal/dev/check/oracle"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// A question is a PromQL query together with the expression that the oracle evaluates for it.
type question struct {
	wire.Query
	expr oracle.Expr
	kind string // for the report
}

// A subject is some series of the record, a time range in which they have samples, and labels to group them by.
type subject struct {
	name       string
	selector   wire.Selector
	start, end int64
	fine       string   // a label with about a value for each series
	coarse     []string // labels with fewer
	// metrics is set if series differ in their names alone. A function that drops names must then pick one.
	metrics []string
}

func (c *checker) newSubject(r *rand.Rand) subject {
	if r.IntN(2) == 0 {
		q := c.generated()
		// The record holds no earlier samples, so the range leaves room for windows and offsets.
		s := subject{"generated", q.Match[0], q.Start + 2*hour, q.End, "device", []string{"feeder", "region", "phase"}, nil}
		if c.generates() {
			s.metrics = []string{"grid_current_amperes", "grid_energy_watthours_total", "grid_voltage_volts"}
		}
		return s
	}
	s := pick(r, c.plan.plain)
	q := c.written(wire.Is("group", s.Labels.Get("group"), fmt.Sprint("g", r.IntN(groups))))
	start := pick(r, s.Times)
	end := start + pick(r, []int64{minute, hour, 12 * hour})
	return subject{"written", q.Match[0], start, end, "id", []string{"group", "twin", "id"}, nil}
}

// newQuestion returns a random query of up to so many steps.
func (c *checker) newQuestion(r *rand.Rand, maxSteps int64) question {
	s := c.newSubject(r)
	kind, expr := s.expression(r)
	q := wire.Query{PromQL: expr.String(), Start: s.start, End: s.end}
	q.Step = (s.end-s.start)/pick(r, []int64{3, maxSteps / 10, maxSteps}) + 1
	if r.IntN(3) == 0 { // on the samples' own grid, where the edges of windows matter
		q.Start, q.Step = q.Start/minute*minute, (q.Step/15_000+1)*15_000
	}
	return question{q, expr, kind + " of " + s.name + " series"}
}

func (s subject) expression(r *rand.Rand) (kind string, expr oracle.Expr) {
	coarse := pick(r, s.coarse)
	by := pick(r, [][]string{nil, {coarse}, {coarse}, {coarse, "vendor"}})
	named := s.read(r, "", "", "last")
	aggregate := func(by ...string) oracle.Expr {
		of := s.read(r, "", "", "last", "min", "max", "count", "sum", "avg")
		return oracle.Aggregate{Op: pick(r, []string{"sum", "sum", "avg", "min", "max", "count"}), By: by, Of: of}
	}
	ranking := func(by []string, of oracle.Expr) oracle.Expr {
		return oracle.Ranking{Op: pick(r, []string{"topk", "bottomk"}), K: pick(r, []int{1, 3, 20}), By: by, Of: of}
	}
	on := []string{coarse}
	switch r.IntN(8) {
	case 0:
		return "aggregates", aggregate(by...)
	case 1:
		return "aggregates", aggregate(s.fine, coarse)
	case 2:
		return "aggregates", oracle.Aggregate{Op: "sum", By: by, Of: ranking(on, named)}
	case 3:
		return "rankings", ranking(by, named)
	case 4:
		return "rankings", ranking(on, aggregate(s.fine, coarse))
	case 5:
		op := pick(r, []string{"-", "/"})
		return "joins", oracle.Join{Op: op, On: on, Left: aggregate(s.fine, coarse), Right: aggregate(coarse)}
	case 6:
		return "joins", oracle.Join{Op: ">", On: on, Left: named, Right: aggregate(coarse)}
	}
	op := pick(r, []string{"and", "unless"})
	return "joins", oracle.Join{Op: op, On: on, Left: named, Right: ranking(nil, aggregate(coarse))}
}

func (s subject) read(r *rand.Rand, aggs ...string) oracle.Read {
	read := oracle.Read{
		Selector: s.selector, Agg: pick(r, aggs),
		Range: pick(r, []int64{15_000, minute, 7 * minute}), Offset: pick(r, []int64{0, 0, 0, 1, hour}),
	}
	if dropsName := read.Agg != "" && read.Agg != "last"; dropsName && s.metrics != nil {
		read.Selector = append(slices.Clip(s.selector), wire.Is("__name__", pick(r, s.metrics)))
	}
	return read
}

// costlyQueries are formats for a selector of generated series. They reach what the oracle does not compute.
func costlyQueries() []string {
	return []string{
		"sum by (feeder) (rate(grid_energy_watthours_total%s[10m]))",
		"stddev by (region) (%s)",
		"quantile by (region) (0.9, %s)",
		"topk by (region) (3, %s)",
		"%[1]s > on (feeder) group_left avg by (feeder) (%[1]s)",
		"max_over_time(sum by (region) (%s)[1h:1m])",
		`sum by (a) (label_replace(%s, "a", "$1", "device", "(.*).."))`,
	}
}

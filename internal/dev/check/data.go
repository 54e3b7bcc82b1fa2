package check

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"

	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

const (
	minute = 60 * 1000
	hour   = 60 * minute

	groups = 40 // values of the label that small queries pick by

	zone         = "Europe/Oslo"
	clocksGoBack = 1761440400000 // there, on 2025-10-26
)

// A plan is the series that a run writes. The first half of each one's slots is the past, and the rest is to come.
type plan struct {
	plain []*record.Series
	raced []*record.Series // with three rival values a slot
}

// newPlan lays out about so many samples around a time, very unevenly.
func newPlan(r *rand.Rand, run string, now int64, samples int) plan {
	var p plan
	count := min(max(samples/1000, 100), 3000)
	for i := range count {
		slots := 2 + int(r.ExpFloat64()*float64(samples/count)*0.7)
		interval := []int64{1000, 15_000, minute, minute, minute, 10 * minute}[r.IntN(6)]
		middle := now
		switch {
		case i < 3: // longer than a line of ndjson, in all but the smallest runs
			slots, interval = samples/12, []int64{7, 1000, 15_000}[i]
		case i%50 == 0: // on both sides of 1970
			middle = 0
		case i%50 == 25:
			middle, interval = clocksGoBack, 10*minute
		case i%10 == 0:
			slots = 2 + r.IntN(4)
		}
		labels := oddLabels(r, run, i)
		if i%20 == 7 {
			labels["raced"] = "yes"
			p.raced = append(p.raced, record.NewSeries(wire.FromMap(labels), times(r, middle, interval, slots), 3, rivalValue))
		} else {
			p.plain = append(p.plain, record.NewSeries(wire.FromMap(labels), times(r, middle, interval, slots), 1, values(r)))
		}
	}
	return p
}

// standIns returns series like the generated ones that a query selects, for a cluster that has none.
func standIns(r *rand.Rand, q wire.Query, run string, count int) []*record.Series {
	series := make([]*record.Series, count)
	for i := range series {
		labels := wire.FromMap(map[string]string{
			"__name__": "stand_in", "source": run, "device": fmt.Sprint("d", i), "feeder": fmt.Sprint("f", i/5),
			"region": fmt.Sprint("r", i%7), "phase": fmt.Sprint(i % 3), "vendor": fmt.Sprint("v", i%2),
		})
		series[i] = record.NewSeries(labels, times(r, (q.Start+q.End)/2, minute, int((q.End-q.Start)/minute)), 1, values(r))
	}
	return series
}

// oddLabels returns labels that are unique to a series, with the traps of ordering, escaping and size.
func oddLabels(r *rand.Rand, run string, i int) map[string]string {
	labels := map[string]string{"__name__": fmt.Sprint("check_", i/2%7), "run": run, "group": fmt.Sprint("g", i/2%groups), "id": fmt.Sprint(i / 2)}
	if i%2 == 0 { // so the labels of its odd twin may have these as a prefix
		return labels
	}
	texts := []string{"1", "a", "a\x00", "a\x00b", "a\x01", `"quoted" \ {},=`, "line\nfeed\t\u2028", "blåbær", "\uffff", "\U0010ffff", "<b>&", "=1+1", " "}
	labels["twin"] = texts[r.IntN(len(texts))]
	switch r.IntN(12) {
	case 0:
		labels["Zone"] = texts[r.IntN(len(texts))] // sorts before __name__
	case 1:
		labels["größe.kW"] = "1"
	case 2:
		delete(labels, "__name__")
	case 3:
		labels["long"] = strings.Repeat("x", 2048)
	case 4:
		for n := range 59 {
			labels[fmt.Sprint("wide", n)] = strings.Repeat("w", 1+r.IntN(3)*r.IntN(100))
		}
	}
	return labels
}

func times(r *rand.Rand, middle, interval int64, slots int) []int64 {
	jitter := []int64{1, 1, 5, interval}[r.IntN(4)]
	times := make([]int64, slots)
	for i := range times {
		times[i] = middle + int64(i-slots/2)*interval + r.Int64N(jitter)
	}
	return times
}

// values returns a source of one kind of values: constant, counter, gauge, noise, or a gauge with special values.
func values(r *rand.Rand) func(slot, rival int) uint64 {
	special := []uint64{wire.NaN, wire.Stale, 0, 1 << 63, 1}
	for _, v := range []float64{math.Inf(1), math.Inf(-1), math.MaxFloat64, 1 << 53, -1 << 63, 1e21, 1e-7} {
		special = append(special, math.Float64bits(v))
	}
	kind, level := r.IntN(5), float64(r.IntN(50000))
	return func(int, int) uint64 {
		switch {
		case kind == 0:
			return math.Float64bits(level)
		case kind == 1:
			level += float64(r.IntN(1000))
			return math.Float64bits(level)
		case kind == 2:
			return math.Float64bits(r.NormFloat64() * math.Pow10(r.IntN(40)-20))
		case kind == 3 && r.IntN(8) == 0:
			return special[r.IntN(len(special))]
		}
		level += float64(r.IntN(21) - 10)
		return math.Float64bits(level / 100)
	}
}

// rivalValue gives values that differ, at times only in their bits.
func rivalValue(slot, rival int) uint64 {
	if slot%5 == 0 {
		return []uint64{0, 1 << 63, wire.NaN, wire.Stale}[(slot/5+rival)%4]
	}
	return math.Float64bits(float64(3*slot + (slot+rival)%3))
}

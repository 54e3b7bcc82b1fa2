package importer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const (
	// Zones lie whole quarters of an hour from UTC, and 14 hours at most. A whole day would find every daily profile.
	shiftStep, maxShift = 15 * 60 * 1000, 14 * 60 * 60 * 1000
	// A table is judged by so many of its series, and by so many changes of value in each.
	maxShiftSeries, maxChanges = 256, 64
	// summerShift lies between the two offsets of a zone with summer time.
	summerShift = 60 * 60 * 1000
	// minShifted changes must agree, since fewer may do so by chance.
	minShifted = 3
)

// A shiftCheck finds a correction that states another zone than the readings that it corrects.
//
// Most values of a corrected file are the saved ones. In the wrong zone they still meet saved times, and so would overwrite
// their neighbours. But they then agree with the cluster once they are all moved by the same time. Only changes of value
// count, since a steady series agrees with itself after any move:
//
//	time    10:00  11:00  12:00  13:00  14:00
//	saved     1      2      9      4      5
//	table            1      2      3      4      moved by -1h, the change from 1 to 2 agrees
type shiftCheck struct {
	tables []*tableShifts
}

// tableShifts are the findings for one table.
type tableShifts struct {
	table           *origin
	series, changes int
	// agreeing counts the changes that the cluster has, by how much later it has them.
	agreeing map[int64]int
}

// A valueChange is two samples in a row, wherever they lie in time. Its values are bits.
type valueChange struct {
	interval int64
	from, to uint64
}

func changeOf(interval int64, from, to float64) valueChange {
	return valueChange{interval, series.Bits(from), series.Bits(to)}
}

func (c *shiftCheck) of(table *origin) *tableShifts {
	at := slices.IndexFunc(c.tables, func(t *tableShifts) bool { return t.table == table })
	if at < 0 {
		at, c.tables = len(c.tables), append(c.tables, &tableShifts{table: table, agreeing: make(map[int64]int)})
	}
	return c.tables[at]
}

// err asks about the first table that agrees with the cluster mostly, and best, after a move.
// Where the table spans a change of the clocks, its other season agrees at the next hour.
func (c *shiftCheck) err() error {
	for _, t := range c.tables {
		var best int64
		for distance := int64(shiftStep); distance <= maxShift; distance += shiftStep {
			for _, shift := range []int64{-distance, distance} {
				if t.agreeing[shift] > t.agreeing[best] {
					best = shift
				}
			}
		}
		agreeing := t.agreeing[best] + max(t.agreeing[best-summerShift], t.agreeing[best+summerShift])
		if best != 0 && t.agreeing[best] >= minShifted && 2*agreeing >= t.changes {
			return askAboutShift(t.table, time.Duration(best)*time.Millisecond)
		}
	}
	return nil
}

func askAboutShift(table *origin, shift time.Duration) error {
	direction := "later"
	if shift < 0 {
		direction = "earlier"
	}
	return &mapping.Question{
		Reason: fmt.Sprintf("%s: the cluster has most of these values %v %s, so the table may be read in another zone "+
			"than the readings that it corrects, and --replace would overwrite their neighbours", table.name, shift.Abs(), direction),
		Choices: []mapping.Choice{{Meaning: "the table's times are right", Flags: []string{"--allow-shift"}}},
		Hint:    "To correct saved readings, give the table their --tz, and the other flags for times that they were imported with.",
	}
}

// A shiftProbe looks for some of a series' changes among its saved samples.
type shiftProbe struct {
	findings *tableShifts
	// starts has the times at which each change begins in the table.
	starts map[valueChange][]int64
	// These describe the latest saved sample so far.
	lastTime  int64
	lastValue float64
	hasLast   bool
}

// lookForShifts reads the saved samples around those that the batch would replace.
func (c *comparison) lookForShifts(ctx context.Context) error {
	var selected selection
	probes := make(map[string]*shiftProbe)
	query := fetch.Query{Written: true, Start: series.MaxTime, End: series.MinTime}
	for _, s := range c.batch {
		if !s.replacesSome || s.table == nil || c.AllowShift {
			continue
		}
		findings := c.shifts.of(s.table)
		if findings.series == maxShiftSeries {
			continue
		}
		if probe := newShiftProbe(findings, s.samples); len(probe.starts) > 0 {
			probes[string(s.key)] = probe
			findings.series++
			selected.add(s.key)
			query.Start, query.End = min(query.Start, s.samples.Times[0]), max(query.End, s.samples.Times[s.samples.Len()-1])
		}
	}
	if len(probes) == 0 {
		return nil
	}
	query.Match = selected.selectors()
	query.Start, query.End = max(query.Start-maxShift, series.MinTime), min(query.End+maxShift, series.MaxTime)
	return c.readSaved(ctx, query, func(key series.Key, saved chunk.Samples) error {
		if probe := probes[string(key)]; probe != nil {
			probe.match(saved)
		}
		return nil
	})
}

// newShiftProbe picks changes from all over the samples.
func newShiftProbe(findings *tableShifts, samples chunk.Samples) *shiftProbe {
	var changed []int
	for i := 1; i < samples.Len(); i++ {
		if series.Bits(samples.Values[i]) != series.Bits(samples.Values[i-1]) {
			changed = append(changed, i)
		}
	}
	p := &shiftProbe{findings: findings, starts: make(map[valueChange][]int64)}
	for n := range min(len(changed), maxChanges) {
		i := changed[n*len(changed)/min(len(changed), maxChanges)]
		change := changeOf(samples.Times[i]-samples.Times[i-1], samples.Values[i-1], samples.Values[i])
		p.starts[change] = append(p.starts[change], samples.Times[i-1])
		findings.changes++
	}
	return p
}

// match takes the next saved samples of the series.
func (p *shiftProbe) match(saved chunk.Samples) {
	for i, t := range saved.Times {
		if p.hasLast {
			for _, start := range p.starts[changeOf(t-p.lastTime, p.lastValue, saved.Values[i])] {
				if shift := p.lastTime - start; shift%shiftStep == 0 && max(shift, -shift) <= maxShift {
					p.findings.agreeing[shift]++
				}
			}
		}
		p.lastTime, p.lastValue, p.hasLast = t, saved.Values[i], true
	}
}

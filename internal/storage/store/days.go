package store

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
)

// dayCounts finds the days that hold a large share of some samples, in fixed memory. It is Misra
// and Gries's summary: a count is too low by at most a seventeenth of the total.
type dayCounts struct {
	counters [16]dayCount
	last     int // the counter used last
	total    int64
}

type dayCount struct{ start, samples int64 }

func (d *dayCounts) add(t, samples int64) {
	d.total += samples
	if c := &d.counters[d.last]; uint64(t-c.start) < uint64(chunk.Window) {
		c.samples += samples
		return
	}
	start := chunk.WindowStart(t)
	least := 0
	for i, c := range &d.counters {
		if c.start == start {
			d.counters[i].samples += samples
			d.last = i
			return
		}
		if c.samples < d.counters[least].samples {
			least = i
		}
	}
	taken := min(samples, d.counters[least].samples)
	for i := range d.counters {
		d.counters[i].samples -= taken
	}
	if samples > taken {
		d.counters[least], d.last = dayCount{start, samples - taken}, least
	}
}

// above returns the starts of the days with over one sample in share, in order.
func (d *dayCounts) above(share int64) (days []int64) {
	for _, c := range &d.counters {
		if c.samples*share > d.total {
			days = append(days, c.start)
		}
	}
	slices.Sort(days)
	return days
}

// addAll adds what another has counted.
func (d *dayCounts) addAll(other *dayCounts) {
	total := d.total + other.total
	for _, c := range &other.counters {
		d.add(c.start, c.samples)
	}
	d.total = total
}

// scattered reports whether over a quarter of the samples lie outside the days with many.
func (d *dayCounts) scattered() bool {
	rest := d.total
	for _, c := range &d.counters {
		if c.samples*busyShare > d.total {
			rest -= c.samples
		}
	}
	return rest*4 > d.total
}

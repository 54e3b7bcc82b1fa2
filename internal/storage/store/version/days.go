package version

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
)

// DayCounts finds the days that hold a large share of some samples, in fixed memory. It is Misra
// and Gries's summary: a count is too low by at most a seventeenth of the total.
type DayCounts struct {
	counters [16]dayCount
	last     int // the counter used last
	Total    int64
}

type dayCount struct{ start, samples int64 }

// Add counts samples of the day that holds t.
func (d *DayCounts) Add(t, samples int64) {
	d.Total += samples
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

// Above returns the starts of the days with over one sample in share, in order.
func (d *DayCounts) Above(share int64) (days []int64) {
	for _, c := range &d.counters {
		if c.samples*share > d.Total {
			days = append(days, c.start)
		}
	}
	slices.Sort(days)
	return days
}

// AddAll adds what another has counted.
func (d *DayCounts) AddAll(other *DayCounts) {
	total := d.Total + other.Total
	for _, c := range &other.counters {
		d.Add(c.start, c.samples)
	}
	d.Total = total
}

// Scattered reports whether over a quarter of the samples lie outside the days with many.
func (d *DayCounts) Scattered() bool {
	rest := d.Total
	for _, c := range &d.counters {
		if c.samples*BusyShare > d.Total {
			rest -= c.samples
		}
	}
	return rest*4 > d.Total
}

// BusyShare says which days are being written: those that take over one sample in so many.
const BusyShare = 16

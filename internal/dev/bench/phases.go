package bench

import (
	"slices"
	"time"
)

// A phase is a part of an export whose progress each machine's readings show. The phases overlap, since an export streams.
type phase struct {
	name string
	// work returns the bytes that a machine has done.
	work func(Reading) float64
}

var phases = []phase{
	{"scans", func(r Reading) float64 { return r.StorageSent }},
	{"uploads", func(r Reading) float64 { return r.Uploaded }},
}

// A machine has begun a phase once it has done this share of its work, and has finished once only this share is left.
// Heartbeats would otherwise make every phase last from the first reading to the last.
const negligibleShare = 0.01

// A share is one machine's part in a phase.
type share struct {
	readings     []Reading
	work         float64
	began, ended time.Duration
}

// until returns what the machine had used at its first reading from some time on.
func (s share) until(t time.Duration) Reading {
	first := s.readings[0]
	for _, r := range s.readings {
		if r.At.Sub(first.At) >= t {
			return r.since(first)
		}
	}
	return s.readings[len(s.readings)-1].since(first)
}

// shares returns those of the machines that took part.
func (p phase) shares(readings [][]Reading) (shares []share) {
	var most float64
	for _, machine := range readings {
		s := share{readings: machine, work: p.work(machine[len(machine)-1].since(machine[0]))}
		timeOf := func(done float64) time.Duration {
			i := slices.IndexFunc(machine, func(r Reading) bool { return p.work(r.since(machine[0])) >= done*s.work })
			return machine[i].At.Sub(machine[0].At)
		}
		s.began, s.ended = timeOf(negligibleShare), timeOf(1-negligibleShare)
		shares, most = append(shares, s), max(most, s.work)
	}
	return slices.DeleteFunc(shares, func(s share) bool { return s.work <= negligibleShare*most })
}

// figures says when the machines finished, how they had spent their cores until nine in ten had, and how the last differed.
func (p phase) figures(readings [][]Reading) (f Figures) {
	shares := p.shares(readings)
	if len(shares) == 0 {
		return nil
	}
	at := func(q float64, of func(share) float64) float64 {
		values := make([]float64, len(shares))
		for i, s := range shares {
			values[i] = of(s)
		}
		return quantile(values, q)
	}
	ended := func(s share) float64 { return s.ended.Seconds() }
	f.add("machines", float64(len(shares)))
	f.add("half_begun_seconds", at(0.5, func(s share) float64 { return s.began.Seconds() }))
	f.add("half_done_seconds", at(0.5, ended))
	f.add("nine_tenths_done_seconds", at(0.9, ended))
	f.add("all_done_seconds", at(1, ended))

	var used Reading
	nineTenths := time.Duration(at(0.9, ended) * float64(time.Second))
	for _, s := range shares {
		used = used.plus(s.until(nineTenths), 1)
	}
	percent := func(seconds float64) float64 { return 100 * seconds / (used.Busy + used.Idle) }
	f.add("cores_in_sluice_percent", percent(used.inSluice()))
	f.add("cores_outside_sluice_percent", percent(used.Busy-used.Stolen-used.inSluice()))
	f.add("cores_stolen_percent", percent(used.Stolen))
	f.add("cores_waiting_for_disk_percent", percent(used.DiskWait))
	f.add("cores_idle_percent", percent(used.Idle-used.DiskWait))

	last := shares[slices.IndexFunc(shares, func(s share) bool { return ended(s) == at(1, ended) })]
	compare := func(name string, of func(share) float64) {
		f.add("last_to_median_"+name+"_ratio", of(last)/at(0.5, of))
	}
	compare("work", func(s share) float64 { return s.work })
	compare("cpu_per_byte", func(s share) float64 { return s.until(s.ended).Busy / s.work })
	compare("idle_share", func(s share) float64 { u := s.until(s.ended); return u.Idle / (u.Idle + u.Busy) })
	return f
}

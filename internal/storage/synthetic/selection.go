package synthetic

import (
	"math/bits"

	"kestrelgrid.example/sluice/internal/model/selector"
)

// A pattern is one selector, in terms of the fleet's structure.
type pattern struct {
	// banned has a bit for each value of a listed label that the selector refuses.
	banned [Labels]uint64
	// devices holds a set of devices for each matcher on a device or feeder.
	devices []seeker
	// steps is what calling them all counts for, beyond one step of a scan.
	steps int
}

// compile leaves out the selectors that can be seen to match nothing.
func (f *Fleet) compile(filter selector.Filter) (patterns []pattern) {
	for _, matchers := range filter {
		var p pattern
		possible := f.size > 0
		for _, m := range matchers {
			possible = possible && f.narrow(&p, m)
		}
		if possible {
			patterns = append(patterns, p)
		}
	}
	return patterns
}

// labelNamed returns false if generated series have no such label.
func labelNamed(name string) (Label, bool) {
	for l := range Labels {
		if l.String() == name {
			return l, true
		}
	}
	return 0, false
}

// narrow adds a matcher to p, and reports whether p may still match anything.
func (f *Fleet) narrow(p *pattern, m *selector.Compiled) bool {
	l, ok := labelNamed(m.Name)
	if !ok {
		return m.Matches("")
	}
	d := &f.domains[l]
	if d.list == nil {
		values, steps := d.seeker(m)
		p.steps += steps
		p.devices = append(p.devices, func(device int64) int64 {
			return max(device, f.firstDevice(l, values(f.value(Series{device: device}, l))))
		})
		return values(0) != none
	}
	for i, value := range d.list {
		if !m.Matches(value) {
			p.banned[l] |= 1 << i
		}
	}
	return bits.OnesCount64(p.banned[l]) < len(d.list)
}

// seek returns s's number if p matches s. Otherwise it returns a later number,
// before which p matches nothing more.
func (p *pattern) seek(f *Fleet, s Series) int64 {
	if !p.admits(s.section) {
		return s.section.end
	}
	for _, seek := range p.devices {
		if device := seek(s.device); device != s.device {
			return s.section.firstOf(device)
		}
	}
	for l := phaseLabel; l < Labels; l++ {
		if p.banned[l] != 0 && p.banned[l]>>f.value(s, l)&1 == 1 {
			return s.number + 1
		}
	}
	return s.number
}

// admits reports whether p accepts the section's name, and any of its phases.
func (p *pattern) admits(s *section) bool {
	var phases uint64
	for i := range s.signals {
		phases |= 1 << s.signals[i].phase
	}
	return p.banned[nameLabel]>>s.index&1 == 0 && phases&^p.banned[phaseLabel] != 0
}

// A walk lists, in order, the series of a shard that match any of some patterns.
// The shard's share and the patterns take turns to skip what they lack, so the
// work follows whichever is sparser.
type walk struct {
	share    share
	patterns []pattern
	bounds   []int64 // for each pattern, a number before which it has no more
	weight   int     // how many steps of a scan one step counts for
	// Every series before number is dealt with.
	number, end int64
}

func newWalk(p *placement, patterns []pattern, from, end int64) walk {
	w := walk{
		share: share{placement: p}, patterns: patterns, bounds: make([]int64, len(patterns)), number: from, end: end,
	}
	byDevice := true
	for i := range patterns {
		w.share.planSet |= ^patterns[i].banned[planLabel] & (1<<plans - 1)
		w.weight += 1 + patterns[i].steps
		byDevice = byDevice && len(patterns[i].devices) > 0
	}
	if byDevice {
		w.share.patience = hand * bits.OnesCount64(w.share.planSet)
	}
	if len(patterns) == 0 {
		w.number = end
	}
	return w
}

func (w *walk) done() bool { return w.number >= w.end }

// step moves forward, by a bounded amount of work. It returns a series if it passed one that is wanted.
func (w *walk) step() (Series, bool) {
	// Without patterns by device, the shard's share is likely the sparser, and goes first.
	if w.share.patience == 0 && w.skipTo(w.share.seek(w.number)) {
		return Series{}, false
	}
	fleet := w.share.fleet
	s, next := fleet.Series(w.number), int64(none)
	for i := range w.patterns {
		if w.bounds[i] <= w.number {
			w.bounds[i] = w.patterns[i].seek(fleet, s)
		}
		next = min(next, w.bounds[i])
	}
	if w.skipTo(next) || w.skipTo(w.share.seek(w.number)) {
		return Series{}, false
	}
	w.number++
	return s, true
}

// skipTo moves to a number, and reports whether that was a move.
func (w *walk) skipTo(number int64) bool {
	moved := number > w.number
	w.number = min(number, w.end)
	return moved
}

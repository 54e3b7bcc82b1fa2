package synthetic

import (
	"bytes"
	"io"
	"slices"
	"sort"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A labelScan yields the label names, or the values of one label, of the
// selected series. It needs just one series as the evidence for each.
type labelScan struct {
	g        *Generator
	req      stream.Request
	patterns []pattern
	label    Label
	domain   *domain // what is being listed
	// Every place of the domain before this one is dealt with.
	place, end int64
	// lanes search for evidence. A listed domain has one, for the current place. A
	// numbered domain has one for each metric, in which the numbers rise.
	lanes []lane

	key    series.Key
	record stream.Record
}

type lane struct {
	walk
	found int64 // the place of its last evidence, or -1
}

func newLabelScan(g *Generator, req stream.Request, patterns []pattern) *labelScan {
	s := &labelScan{g: g, req: req, patterns: patterns, domain: new(domain)}
	if req.Content == stream.LabelNames {
		for l := range Labels {
			s.domain.list = append(s.domain.list, l.String())
		}
	} else if l, ok := labelNamed(req.Label); ok {
		s.label, s.domain = l, &g.fleet.domains[l]
	} else {
		return s
	}
	size := len(s.domain.list)
	if size == 0 {
		size = int(g.fleet.value(Series{device: g.fleet.size / seriesPerDevice}, s.label)) + 1
	}
	covered := func(cursor series.Cursor) int64 {
		return int64(sort.Search(size, func(i int) bool {
			return !cursor.Covers(series.Cursor{Key: s.keyAt(int64(i)), Time: series.EndOfSeries})
		}))
	}
	s.place, s.end = covered(req.After), int64(size)
	if len(req.Through) > 0 {
		s.end = covered(series.Cursor{Key: req.Through, Time: series.EndOfSeries})
	}
	if s.domain.list == nil {
		from, to := g.fleet.firstDevice(s.label, s.place), g.fleet.firstDevice(s.label, s.end)
		for i := range g.fleet.sections {
			section := &g.fleet.sections[i]
			s.lanes = append(s.lanes,
				lane{newWalk(g.placementFor(req), patterns, section.firstOf(from), section.firstOf(to)), -1})
		}
	}
	return s
}

func (s *labelScan) keyAt(place int64) series.Key {
	s.key = append(s.domain.append(s.key[:0], place), 0)
	return s.key
}

func (s *labelScan) Next() (stream.Record, error) {
	weight := 1
	for _, p := range s.patterns {
		weight += 1 + p.steps
	}
	for steps := 0; s.place < s.end; steps += weight {
		if steps >= stepsPerProgress {
			return s.progress(), nil
		}
		var found bool
		if s.domain.list != nil {
			found = s.stepListed()
		} else {
			found = s.stepNumbered()
		}
		if found {
			s.record = stream.AppendName(s.record[:0], s.keyAt(s.place-1))
			return s.record, nil
		}
	}
	return nil, io.EOF
}

// progress reports the last place dealt with, or else the empty text, which is below them all.
func (s *labelScan) progress() stream.Record {
	key := series.Key{0}
	if s.place > 0 {
		key = s.keyAt(s.place - 1)
	}
	if bytes.Compare(key, s.req.After.Key) < 0 {
		key = s.req.After.Key
	}
	s.record = stream.AppendProgress(s.record[:0], key)
	return s.record
}

// evidence takes a step along a lane, and returns the series found, if any.
func (s *labelScan) evidence(l *lane) (Series, bool) {
	found, ok := l.step()
	return found, ok && s.g.hasSample(found, s.req.Start, s.req.End)
}

// stepListed works on the current place, and reports whether it has just moved past a proven one.
func (s *labelScan) stepListed() bool {
	if len(s.lanes) == 0 {
		s.lanes = append(s.lanes, lane{walk: newWalk(s.g.placementFor(s.req), s.patternsAtPlace(), 0, s.g.fleet.size)})
	}
	l, found := &s.lanes[0], false
	if !l.done() {
		_, found = s.evidence(l)
		if !found {
			return false
		}
	}
	s.place, s.lanes = s.place+1, s.lanes[:0]
	return found
}

// patternsAtPlace narrows the patterns to the series that would prove the current place.
func (s *labelScan) patternsAtPlace() []pattern {
	if s.req.Content == stream.LabelNames {
		return s.patterns
	}
	patterns := slices.DeleteFunc(slices.Clone(s.patterns), func(p pattern) bool {
		return p.banned[s.label]>>s.place&1 == 1
	})
	for i := range patterns {
		patterns[i].banned[s.label] = ^(uint64(1) << s.place)
	}
	return patterns
}

// stepNumbered is stepListed for a numbered domain: it merges the lanes.
func (s *labelScan) stepNumbered() bool {
	least := s.end
	for i := range s.lanes {
		switch l := &s.lanes[i]; {
		case l.found >= s.place:
			least = min(least, l.found)
		case !l.done():
			if found, ok := s.evidence(l); ok {
				l.found = s.g.fleet.value(found, s.label)
			}
			return false
		}
	}
	s.place = least + 1
	return least < s.end
}

func (s *labelScan) Close() {}

package upload

import (
	"bytes"

	"kestrelgrid.example/sluice/internal/format/mapping"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A labelEffect is what some labels do to the series that there would be without them.
type labelEffect struct {
	// cut is the first series that they cut in parts, or nil.
	cut series.Key
	// samples counts those that have the labels, and sharing those whose time an earlier part has too.
	samples, sharing int64
	// moved counts the samples that are not in their series' largest part, and inStep those of them that are in step.
	moved, inStep int64
	// Of the series that are cut, so many samples are out of step in their parts, and so many in the whole.
	unevenParts, unevenWhole int64
	// turns counts the samples that follow one of another part.
	turns int64
}

// many is how many samples it takes to see a pattern.
const many = 20

// tellsApart reports whether more samples share their time than a repeated hour or a few corrections explain.
func (e labelEffect) tellsApart(isStatus bool) bool {
	if isStatus {
		return mapping.StatusShare*e.sharing >= e.samples
	}
	return many*e.sharing >= e.samples || e.sharing >= many && 2*e.sharing >= e.moved
}

// keepsRhythms recognises meters that report at their own moments: they take turns, each keeps
// a rhythm, and together they have none. With a status it is the other way round.
func (e labelEffect) keepsRhythms() bool {
	return 2*min(e.turns, e.inStep) >= e.moved && e.unevenWhole >= many && 2*e.unevenParts < e.unevenWhole
}

// A rhythm counts the times that follow the last after the same step as that did, to within a tenth, and those that don't.
type rhythm struct{ samples, last, step, even, uneven int64 }

func (r *rhythm) add(time int64) {
	step := time - r.last
	switch {
	case r.samples < 2:
	case 10*max(step-r.step, r.step-step) <= step:
		r.even++
	default:
		r.uneven++
	}
	r.samples, r.last, r.step = r.samples+1, time, step
}

// A partCounter adds up a labelEffect from sorted samples whose Line says which part of their series they are in.
type partCounter struct {
	labelEffect
	key   series.Key
	whole rhythm
	parts map[int64]rhythm
	last  int64 // the part
}

func (c *partCounter) add(key series.Key, samples []mapping.Sample) error {
	if !bytes.Equal(key, c.key) {
		c.endSeries()
		c.key = append(c.key[:0], key...)
	}
	for _, s := range samples {
		part := c.parts[s.Line]
		switch {
		case part.samples > 0 && s.Time == part.last:
			continue
		case c.whole.samples > 0 && s.Time == c.whole.last:
			c.sharing++
		default:
			c.whole.add(s.Time)
		}
		if len(c.parts) > 0 && s.Line != c.last {
			c.turns++
		}
		part.add(s.Time)
		c.parts[s.Line], c.last = part, s.Line
	}
	return nil
}

func (c *partCounter) endSeries() {
	var all, largest rhythm
	for _, part := range c.parts {
		all.samples, all.even, all.uneven = all.samples+part.samples, all.even+part.even, all.uneven+part.uneven
		if part.samples > largest.samples || part.samples == largest.samples && part.even > largest.even {
			largest = part
		}
	}
	if all.samples > c.parts[0].samples {
		c.samples += all.samples
	}
	if len(c.parts) > 1 {
		c.moved, c.inStep = c.moved+all.samples-largest.samples, c.inStep+all.even-largest.even
		c.unevenParts, c.unevenWhole = c.unevenParts+all.uneven, c.unevenWhole+c.whole.uneven
		if c.cut == nil {
			c.cut = bytes.Clone(c.key)
		}
	}
	// The map is not cleared, since one large one would slow every later series.
	c.whole, c.parts = rhythm{}, make(map[int64]rhythm)
}

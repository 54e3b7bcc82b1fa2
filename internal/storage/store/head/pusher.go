package head

import (
	"math"

	"kestrelgrid.example/sluice/internal/model/vector"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/value"
)

// A Sample is one of a series.
type Sample struct {
	Number uint64
	Time   int64
	Value  value.Scaled
}

// A Pusher adds samples to a head while other pushers do so for other series.
//
// It changes only what belongs to its series: their places in the index, their lines, and a stock of unused lines that it
// was given beforehand. It leaves to the head whatever all series share, and so refuses a sample that needs more.
//
//	pushers := h.Pushers(shares, len(samples))
//	... // on a goroutine for each share: rest[i] = pushers[i].Push(share[i], nil)
//	h.Collect()
//	... // h.AddSample for all of rest
type Pusher struct {
	head  *Head
	lines arena // the head's, but with the stock
	stock stock

	// These describe what it has added.
	times                   piece.Range
	series                  int
	firstNumber, lastNumber uint64
}

// A stock is the lines and halves that an arena may give out, and those that it has been given back.
type stock struct{ lines, halves, released []uint32 }

func pop(refs *[]uint32) uint32 {
	last := len(*refs) - 1
	ref := (*refs)[last]
	*refs = (*refs)[:last]
	return ref
}

// Pushers returns count pushers, which expect so many samples in all. Until Collect, nothing else may use the head.
func (h *Head) Pushers(count, samples int) []*Pusher {
	for len(h.pushers) < count {
		h.pushers = append(h.pushers, &Pusher{head: h})
	}
	each := samples/count + samples/count/8 + 1
	for _, p := range h.pushers[:count] {
		// An empty arena has no epoch yet. Every series begins its tail in the same minute, but they outgrow theirs at different times.
		for h.lines.last != 0 && len(p.stock.halves) < each {
			p.stock.halves = append(p.stock.halves, h.lines.allocateHalf())
		}
		for h.lines.last != 0 && len(p.stock.lines) < each/2+linesPerSample {
			p.stock.lines = append(p.stock.lines, h.lines.allocate())
		}
	}
	for _, p := range h.pushers {
		p.lines = arena{pages: h.lines.pages, last: h.lines.last, epoch: h.lines.epoch, stock: &p.stock}
		p.times, p.series, p.firstNumber, p.lastNumber = h.Times, 0, math.MaxUint64, 0
	}
	return h.pushers[:count]
}

// linesPerSample is the most that a sample takes, if it is the newest of its series: one for the half that it outgrows, and its own.
const linesPerSample = 2

// Push adds what it can of some samples, and appends the others to rest.
func (p *Pusher) Push(samples, rest []Sample) []Sample {
	for len(samples) > 0 {
		some := samples[:min(len(samples), WarmSeries)]
		var tails [WarmSeries]*uint32
		p.head.findTails(some, &tails)
		for i := range some {
			if !p.push(&some[i], tails[i]) {
				rest = append(rest, some[i])
			}
		}
		samples = samples[len(some):]
	}
	return rest
}

// findTails finds the places of some series in the index, and loads their last lines into the processor's cache.
func (h *Head) findTails(samples []Sample, tails *[WarmSeries]*uint32) {
	if h.lines.last == 0 {
		return
	}
	for i := range samples {
		h.tails.prefetch(samples[i].Number)
	}
	for i := range samples {
		if tails[i] = h.tails.find(samples[i].Number); tails[i] != nil {
			vector.PrefetchAt(h.lines.at(placeOf(*tails[i])))
		}
	}
}

func (p *Pusher) push(s *Sample, tail *uint32) bool {
	limit := foldLength(s.Number)
	switch {
	case tail == nil:
		return false
	case *tail != 0 && p.lines.extend(*tail, s.Time, s.Value, limit):
	case len(p.stock.halves) == 0 || len(p.stock.lines) < linesPerSample:
		return false
	case *tail == 0 && p.head.foldedOf(s.Number) == nil:
		p.lines.add(tail, s.Time, s.Value)
		p.series++
		p.firstNumber, p.lastNumber = min(p.firstNumber, s.Number), max(p.lastNumber, s.Number)
	case *tail != 0 && s.Time > p.lines.newest(*tail) && p.lines.length(*tail)+1 < limit:
		p.lines.add(tail, s.Time, s.Value)
	default:
		return false
	}
	p.times = p.times.Hull(piece.Range{Start: s.Time, End: s.Time})
	return true
}

// Collect follows the work of the pushers.
func (h *Head) Collect() {
	for _, p := range h.pushers {
		h.Times, h.series = h.Times.Hull(p.times), h.series+p.series
		h.FirstNumber, h.LastNumber = min(h.FirstNumber, p.firstNumber), max(h.LastNumber, p.lastNumber)
		for _, ref := range p.stock.released {
			h.lines.release(ref)
		}
		p.stock.released = p.stock.released[:0]
	}
}

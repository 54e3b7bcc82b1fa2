// Package record remembers what was sent to a cluster and what it answered, and judges exports by that.
//
// Every sample that a run may write is laid out beforehand, so memory is fixed. Events are ordered by ticks of one counter.
// A write is marked as sent before it leaves, and as answered after its answer has come; an export takes its tick before
// it leaves. So a sample that was saved at a lower tick than an export's must be in it, and one that is not marked as
// sent when it is read was invented. Neither conclusion depends on timing.
//
// For example, a write is answered at tick 40, and an export leaves at tick 41. If the export lacks the sample, the
// [Tally] counts a violation. Had the write been answered at tick 42, either result would be right.
package record

import (
	"slices"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// A Tick orders events. Zero means never.
type Tick uint32

func (t Tick) before(other Tick) bool { return t != 0 && t < other }

func (t *Tick) mark(now Tick) {
	if *t == 0 {
		*t = now
	}
}

// A sentValue is one value for a series and time, with the first tick of each thing that happened to it.
type sentValue struct {
	bits uint64
	// An answer says that the value is saved, or that a rival is, but not always which.
	sent, answered, saved, refused Tick
}

const unknownShard = -1

// A Series is the samples that may be written under some labels. Each slot has a time, and one or more rival values.
type Series struct {
	Labels wire.Labels
	Times  []int64 // ascending
	Rivals int

	mu     sync.Mutex
	claims []sentValue
	shards map[int]int // by the count of shards, as a wire.Gap states it; learnt from exports of single shards
}

// NewSeries lays out a series. The rivals of a slot must differ.
func NewSeries(labels wire.Labels, times []int64, rivals int, bits func(slot, rival int) uint64) *Series {
	s := &Series{Labels: labels, Times: times, Rivals: rivals, claims: make([]sentValue, len(times)*rivals), shards: map[int]int{}}
	for i := range s.claims {
		s.claims[i].bits = bits(i/rivals, i%rivals)
	}
	return s
}

// Given returns a series that the cluster has had from the start.
func Given(given wire.Series) *Series {
	s := &Series{Labels: given.Labels, Rivals: 1, shards: map[int]int{}}
	s.Times, s.claims = make([]int64, len(given.Samples)), make([]sentValue, len(given.Samples))
	for i, sample := range given.Samples {
		s.Times[i], s.claims[i] = sample.Time, sentValue{bits: sample.Bits, sent: 1, answered: 1, saved: 1}
	}
	return s
}

func (s *Series) shardOf(count int) int {
	if shard, isKnown := s.shards[count]; isKnown {
		return shard
	}
	return unknownShard
}

func (s *Series) slot(i int) []sentValue { return s.claims[i*s.Rivals : (i+1)*s.Rivals] }

// slotFrom returns the first slot at or after a time.
func (s *Series) slotFrom(time int64) int {
	i, _ := slices.BinarySearch(s.Times, time)
	return i
}

// A Record is all series of a run. It is safe for concurrent use.
type Record struct {
	tally  *Tally
	series []*Series // in label order
	ticks  atomic.Uint32
}

// New returns a record in which nothing is written yet.
func New(tally *Tally, series []*Series) *Record {
	r := &Record{tally: tally, series: slices.Clone(series)}
	slices.SortFunc(r.series, func(a, b *Series) int { return a.Labels.Compare(b.Labels) })
	r.ticks.Store(1)
	return r
}

// Now returns a tick later than all before.
func (r *Record) Now() Tick { return Tick(r.ticks.Add(1)) }

// A Part of a write has one rival's values for some slots of a series.
type Part struct {
	Series *Series
	Rival  int
	Slots  []int
}

// Send marks a write as sent, and returns its samples.
func (r *Record) Send(parts []Part) []wire.Series {
	now, batch := r.Now(), make([]wire.Series, len(parts))
	for i, p := range parts {
		batch[i].Labels = p.Series.Labels
		p.Series.mu.Lock()
		for _, slot := range p.Slots {
			c := &p.Series.slot(slot)[p.Rival]
			c.sent.mark(now)
			batch[i].Samples = append(batch[i].Samples, wire.Sample{Time: p.Series.Times[slot], Bits: c.bits})
		}
		p.Series.mu.Unlock()
	}
	return batch
}

// Answer notes a final answer to a write, which refused so many of its samples and saved the rest.
// Only samples that have rivals can be refused, and a write names each of those once.
func (r *Record) Answer(parts []Part, refused int) {
	contested := 0
	for _, p := range parts {
		if p.Series.Rivals > 1 {
			contested += len(p.Slots)
		}
	}
	r.tally.Require(Answered, 0 <= refused && refused <= contested, "%d samples were refused, but %d have rivals", refused, contested)
	now := r.Now()
	for _, p := range parts {
		s := p.Series
		s.mu.Lock()
		for _, slot := range p.Slots {
			c := &s.slot(slot)[p.Rival]
			c.answered.mark(now)
			if s.Rivals == 1 || refused == 0 {
				c.saved.mark(now)
			} else if refused == contested {
				c.refused.mark(now)
			}
			if s.Rivals > 1 {
				r.judgeAnswers(s, slot)
			}
		}
		s.mu.Unlock()
	}
}

// judgeAnswers requires that the answers about one slot fit a single saved value.
func (r *Record) judgeAnswers(s *Series, slot int) {
	saved, eligible, both := 0, 0, false
	for _, c := range s.slot(slot) {
		if c.saved != 0 {
			saved++
		}
		if c.sent != 0 && c.refused == 0 {
			eligible++
		}
		both = both || c.saved != 0 && c.refused != 0
	}
	r.tally.Require(Refused, saved <= 1 && eligible > 0 && !both,
		"the answers for %.200s at %d contradict each other: %+v", s.Labels, s.Times[slot], s.slot(slot))
}

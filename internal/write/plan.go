package write

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/quorum"
	"kestrelgrid.example/sluice/internal/model/series"
)

// What a plan holds for each series, for each sample that it must sort, and for each that repeats a time.
const (
	seriesBytes   = 256
	unsortedBytes = 32
	repeatBytes   = 48
)

func planBytes(batch []Series) int64 { return int64(len(batch)) * seriesBytes }

// An entry is a series that appears once in its plan, with samples in rising order.
type entry struct {
	Series
	shard int
}

type sample struct {
	time int64
	bits uint64
}

// repeats are the samples that a write holds for a time that it has already given.
// They share the fate of the first if their value is the one that is saved.
type repeats struct {
	key     series.Key
	samples []sample
}

type position struct {
	key  string
	time int64
}

// A plan is a write in the form that replicas take.
type plan struct {
	entries          []entry
	index            index
	repeats          []repeats
	minTime, maxTime int64

	total  int
	settle bool

	mu     sync.Mutex
	result Result
	// saved holds the winning value at each position that has repeats.
	saved map[position]quorum.Vote
}

// newPlan sorts batch and refuses what can never be saved. Series that are already
// in order, which is nearly all, share batch's memory.
func newPlan(batch []Series, shards int, memory *tab) (*plan, error) {
	p := &plan{entries: make([]entry, 0, len(batch)), minTime: math.MaxInt64, maxTime: math.MinInt64}
	p.saved = map[position]quorum.Vote{}
	p.index = newIndex(len(batch))
	later := map[int][]chunk.Samples{}
	for _, s := range batch {
		p.total += s.Len()
		if s.Key.Generated() {
			for i, t := range s.Times {
				p.refuse(s.Key, sample{t, math.Float64bits(s.Values[i])}, reasonReserved)
			}
			continue
		}
		hash := xxhash.Sum64(s.Key)
		i, slot := p.index.find(hash, func(i int) bool { return bytes.Equal(p.entries[i].Key, s.Key) })
		if i >= 0 {
			later[i] = append(later[i], s.Samples)
			continue
		}
		p.index.add(hash, slot)
		p.entries = append(p.entries, entry{s, s.Key.Shard(shards)})
	}
	for i := range p.entries {
		e := &p.entries[i]
		if len(later[i]) > 0 || !p.tidy(e.Samples) {
			if err := p.sort(e, later[i], memory); err != nil {
				return nil, err
			}
		}
		if e.Len() > 0 {
			p.minTime, p.maxTime = min(p.minTime, e.Times[0]), max(p.maxTime, e.Times[e.Len()-1])
		}
	}
	return p, nil
}

// tidy reports whether s can be sent as it is.
func (p *plan) tidy(s chunk.Samples) bool {
	previous := series.MinTime - 1
	for i, t := range s.Times {
		if t <= previous || math.Float64bits(s.Values[i]) == series.ContestedNaN {
			return false
		}
		previous = t
	}
	return previous <= series.MaxTime
}

// sort replaces e's samples by a tidy copy of them and of those that came later.
func (p *plan) sort(e *entry, later []chunk.Samples, memory *tab) error {
	count := e.Len()
	for _, run := range later {
		count += run.Len()
	}
	if err := memory.charge(int64(count) * unsortedBytes); err != nil {
		return err
	}
	all := p.screen(make([]sample, 0, count), e.Key, e.Samples)
	for _, run := range later {
		all = p.screen(all, e.Key, run)
	}
	slices.SortStableFunc(all, func(a, b sample) int { return cmp.Compare(a.time, b.time) })
	repeatCount := 0
	for i := 1; i < len(all); i++ {
		if all[i].time == all[i-1].time {
			repeatCount++
		}
	}
	if err := memory.charge(int64(repeatCount) * repeatBytes); err != nil {
		return err
	}

	e.Samples = chunk.Samples{Times: make([]int64, 0, len(all)), Values: make([]float64, 0, len(all))}
	repeated := all[:0]
	for _, s := range all {
		if n := e.Len(); n > 0 && e.Times[n-1] == s.time {
			repeated = append(repeated, s)
			p.saved[position{borrow(e.Key), s.time}] = quorum.For(math.Float64bits(e.Values[n-1]))
		} else {
			e.Append(s.time, math.Float64frombits(s.bits))
		}
	}
	if len(repeated) > 0 {
		p.repeats = append(p.repeats, repeats{e.Key, repeated})
	}
	return nil
}

const (
	reasonReserved  = `series with source="synthetic" are generated, and cannot be written`
	reasonTime      = "the time is outside the years 1 to 9999; it must be in milliseconds"
	reasonRetention = "the time is older than the cluster's retention"
	// The writer may hold no read token, so it is not told the saved value.
	reasonConflict  = "another value is already saved for this series and time"
	reasonContested = "this NaN is reserved for replicas' own use"
)

// screen appends the acceptable samples of run to dst, and refuses the others.
func (p *plan) screen(dst []sample, key series.Key, run chunk.Samples) []sample {
	for i, t := range run.Times {
		switch s := (sample{t, math.Float64bits(run.Values[i])}); {
		case t < series.MinTime || t > series.MaxTime:
			p.refuse(key, s, reasonTime)
		case s.bits == series.ContestedNaN:
			p.refuse(key, s, reasonContested)
		default:
			dst = append(dst, s)
		}
	}
	return dst
}

func (p *plan) refuse(key series.Key, s sample, reason string) {
	if p.result.Refused++; len(p.result.Refusals) < MaxRefusals {
		p.result.Refusals = append(p.result.Refusals, Refusal{slices.Clone(key), s.time, math.Float64frombits(s.bits), reason})
	}
}

// refuseUnlessSaved refuses s if another value is saved in its place. No value is saved at an expired time.
func (p *plan) refuseUnlessSaved(key series.Key, s sample, saved quorum.Vote) {
	switch {
	case !saved.Held:
		p.result.Expired++
		p.refuse(key, s, reasonRetention)
	case s.bits != saved.Bits:
		p.refuse(key, s, reasonConflict)
	}
}

// record notes the fate of a delivered part's samples that lie before the shard's cutoff or are disputed.
func (p *plan) record(from *part, cutoff int64, disputes []outcome) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := 0; i < len(from.spans) && p.minTime < cutoff; i++ {
		s := from.series(i)
		for j := 0; j < s.Len() && s.Times[j] < cutoff; j++ {
			if p.result.Expired == 0 || cutoff > p.result.Cutoff {
				p.result.Cutoff = cutoff
			}
			p.decide(s.Key, sample{s.Times[j], math.Float64bits(s.Values[j])}, quorum.Vote{})
		}
	}
	for _, o := range disputes {
		p.decide(from.series(o.series).Key, sample{o.time, o.own.Bits}, o.winner)
	}
}

// decide records what is saved in the place of s, for s itself and for its repeats.
func (p *plan) decide(key series.Key, s sample, saved quorum.Vote) {
	p.refuseUnlessSaved(key, s, saved)
	if at := (position{borrow(key), s.time}); p.saved[at].Held {
		p.saved[at] = saved
	}
}

// finish accounts for every sample, once all parts are delivered.
func (p *plan) finish() Result {
	for _, r := range p.repeats {
		for _, s := range r.samples {
			p.refuseUnlessSaved(r.key, s, p.saved[position{borrow(r.key), s.time}])
		}
	}
	p.result.Saved = p.total - p.result.Refused
	return p.result
}

// voteAt returns the value of s at time t, if any.
func voteAt(s chunk.Samples, t int64) quorum.Vote {
	i, found := slices.BinarySearch(s.Times, t)
	if !found {
		return quorum.Vote{}
	}
	return quorum.For(math.Float64bits(s.Values[i]))
}

// borrow returns key as a string without copying it, for maps that end with the write.
func borrow(key series.Key) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

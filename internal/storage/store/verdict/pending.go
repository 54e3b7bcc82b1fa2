package verdict

import (
	"errors"
	"math"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// ErrStale means that a write must be compared again, once the store has applied the entries so far.
var ErrStale = errors.New("the verdict is stale")

// Pending knows the last entries that a leader has appended: those that its store has yet to apply, and those after
// the base of any open verdict. It is safe for concurrent use, but only one goroutine may append.
type Pending struct {
	mu       sync.Mutex
	maxBytes int
	open     map[*Verdict]struct{}
	// stretches have all entries after the index from that matter to a verdict.
	from      uint64
	stretches []*stretch
}

// Lead begins a term, in which the log so far ends at the given index. All open verdicts become stale.
// Beyond maxBytes, p keeps only the times of entries for comparisons that have not ended.
func (p *Pending) Lead(last uint64, maxBytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	clear(p.open)
	p.from, p.stretches, p.maxBytes = last, nil, maxBytes
}

// Open begins a verdict, whose base is what its store has applied. It must be closed.
func (p *Pending) Open(applied func() uint64) *Verdict {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open == nil {
		p.open = make(map[*Verdict]struct{})
	}
	v := &Verdict{base: applied(), missed: noTimes}
	if v.base >= p.from {
		p.open[v] = struct{}{}
	}
	return v
}

// Close ends a verdict, appended or not. It forgets what no other needs of the entries that the store has applied.
func (p *Pending) Close(v *Verdict, applied uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.open, v)
	needless, bytes := applied, 0
	for _, s := range p.stretches {
		bytes += s.size()
	}
	for other := range p.open {
		if bytes <= p.maxBytes || other.isCompared.Load() {
			needless = min(needless, other.base)
		}
	}
	kept := p.after(needless)
	for _, s := range p.stretches[:len(p.stretches)-len(kept)] {
		p.forget(s)
	}
	if p.stretches = slices.Delete(p.stretches, 0, len(p.stretches)-len(kept)); len(p.stretches) > 0 {
		p.stretches[0].isEnded = true // or it might always have an entry that is needed
	}
}

// forget leaves what it knows of a stretch with the open verdicts that still need it.
func (p *Pending) forget(s *stretch) {
	for v := range p.open {
		if s.last > v.base {
			v.missed, v.missedNumbers = v.missed.Hull(s.times).Hull(s.edited), v.missedNumbers || len(s.numbered) > 0
		}
	}
	p.from = max(p.from, s.last)
	s.marks.release()
}

// after returns the stretches that end after an index.
func (p *Pending) after(index uint64) []*stretch {
	rest := p.stretches
	for len(rest) > 0 && rest[0].last <= index {
		rest = rest[1:]
	}
	return rest
}

// next returns the stretch for the entry at index.
func (p *Pending) next(index uint64) *stretch {
	if n := len(p.stretches); n == 0 || p.stretches[n-1].isEnded {
		p.stretches = append(p.stretches, &stretch{last: index - 1, times: noTimes, edited: noTimes})
	}
	return p.stretches[len(p.stretches)-1]
}

// Admit makes a verdict right for the entry at index, which the caller must then append. Or else it fails with ErrStale.
func (p *Pending) Admit(index uint64, v *Verdict) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	outdates := func(s *stretch) bool { return s.outdates(v) }
	if _, isOpen := p.open[v]; !isOpen || v.hasMissed() || slices.ContainsFunc(p.after(v.base), outdates) {
		return ErrStale
	}
	own := p.next(index)
	if err := p.takeOutClaimed(v, own); err != nil {
		return err
	}
	own.add(index, v)
	delete(p.open, v)
	return nil
}

// Note is Admit for a command that needs no verdict.
func (p *Pending) Note(index uint64, cmd []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if times := timesChangedBy(cmd); times != noTimes {
		p.next(index).endWithEdit(index, times)
	}
}

// timesChangedBy returns the times at which a command may change what becomes of a sample.
func timesChangedBy(cmd []byte) piece.Range {
	switch command.KindOf(cmd) {
	case command.None, command.Purge, command.Mark, command.Swept, command.Withdraw:
		return noTimes
	case command.Delete:
		if d, err := command.DecodeDeletion(cmd); err == nil {
			return piece.Range{Start: d.Start, End: d.End}
		}
	case command.Cutoff:
		if t, err := command.Integer(cmd); err == nil {
			return piece.Range{Start: math.MinInt64, End: max(t, series.MinTime)}
		}
	default:
	}
	return allTimes
}

// takeOutClaimed settles the samples of v at whose times an entry after its base has one, or an earlier
// item of its own. own is the stretch that v is to join.
func (p *Pending) takeOutClaimed(v *Verdict, own *stretch) error {
	if v.replaces() {
		return nil
	}
	r := recheck{own: own, others: slices.DeleteFunc(slices.Clone(p.after(v.base)), func(s *stretch) bool { return s == own })}
	if r.findSuspects(v.claims); len(r.suspects) == 0 {
		return nil
	}
	size, deferred := len(v.command), v.Deferred
	err := r.run(v)
	// The log has room only for the size that it was told.
	if err == nil && (len(v.command) > size || v.Deferred > deferred) && v.maxBytes < math.MaxInt {
		err = ErrStale
	}
	if own.indexed++; err != nil {
		own.samples = nil // it has those of v
	}
	return err
}

// A recheck compares a verdict with some stretches.
type recheck struct {
	own    *stretch
	others []*stretch
	// suspects are the items that overlap any marks.
	suspects []int
}

func (r *recheck) findSuspects(claims []itemRange) {
	r.own.marks.reserve(len(claims))
	for i := range claims {
		if i%GroupItems == 0 {
			group := claims[i:min(i+GroupItems, len(claims))]
			r.own.marks.warm(group)
			for _, s := range r.others {
				s.marks.warm(group)
			}
		}
		overlaps := r.own.marks.add(&claims[i])
		for _, s := range r.others {
			overlaps = overlaps || s.marks.overlap(&claims[i])
		}
		if overlaps {
			r.suspects = append(r.suspects, i)
		}
	}
}

func (r *recheck) run(v *Verdict) error {
	r.others = append(r.others, r.own)
	for _, s := range r.others {
		if err := s.index(); err != nil {
			return err
		}
	}
	return v.revise(r.compare)
}

// compare also indexes what it accepts of an item, for the later ones.
func (r *recheck) compare(sheet *Sheet, index int, item *command.Item) error {
	id := sheet.verdict.claims[index].id
	if len(r.suspects) == 0 || r.suspects[0] != index {
		return r.own.samples.addItem(id, item)
	}
	r.suspects = r.suspects[1:]
	c, err := sheet.Open(index, item)
	if err != nil {
		return err
	}
	for _, s := range r.others {
		if err := s.samples.compare(id, c); err != nil {
			return err
		}
	}
	sheet.Settle()
	return r.own.samples.add(id, c.samples, nil)
}

package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
)

// A sealedIndex spares comparisons most reads of segments. It decides only what is read, never a verdict.
//
// Each of its parts takes a pass over a segment's pages. So a segment gets
// one only when the reads that it would have spared have cost about as much.
type sealedIndex struct {
	// mu is never held across a read.
	mu       sync.RWMutex
	newest   newestTimes
	presence presence
	// isBuilding says that a comparison makes such a pass. The others do without meanwhile.
	isBuilding atomic.Bool
	// unbuiltBytes is set aside for the locator that it makes.
	unbuiltBytes atomic.Int64
}

// An indexed is what a sealedIndex knows of one segment.
type indexed struct {
	covered  atomic.Bool   // newest includes it
	listedIn atomic.Uint64 // the round of presence that includes it
	locator  atomic.Pointer[segment.Locator]
	isUsed   atomic.Bool // since locators were last dropped
	// These count the reads that each of the three would have spared, or made cheaper.
	uncovered, unlisted, unlocated atomic.Int64
}

// mayHold is false only if f has no sample of a series in span. It needs x.mu.
func (x *sealedIndex) mayHold(f *segmentFile, number uint64, span piece.Range) bool {
	return f.Times.Overlaps(span) && f.numbers().has(number) &&
		(!f.covered.Load() || !x.newest.before(number, span.Start)) && (!x.presence.lists(f) || !x.presence.isEmpty(number, span))
}

// cover adds the newest times of a memtable that is being sealed. Now and then it calls rest, and comparisons get a turn.
func (x *sealedIndex) cover(f *frozen, maxBytes int64, rest func() error) error {
	x.mu.Lock()
	x.newest.grow(f.end.NextNumber, maxBytes)
	count := 0
	for number, t := range f.samples.Newest {
		x.newest.raise(number, t)
		if count++; count%4096 == 0 {
			x.mu.Unlock()
			if err := rest(); err != nil {
				return err
			}
			x.mu.Lock()
		}
	}
	x.mu.Unlock()
	return nil
}

func (x *sealedIndex) forgetPresence() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.presence.reset()
}

// scan calls visit with the series' number and the end of each fragment of f, under x.mu.
func (x *sealedIndex) scan(f *segmentFile, onProgress func(), visit func(number uint64, t int64)) error {
	var (
		numbers []uint64
		ends    []int64
	)
	for pages := f.open().Pages(); ; onProgress() {
		numbers, ends = numbers[:0], ends[:0]
		more, err := pages.Next(func(number uint64, t int64) { numbers, ends = append(numbers, number), append(ends, t) })
		x.mu.Lock()
		for i, number := range numbers {
			visit(number, ends[i])
		}
		if x.mu.Unlock(); !more {
			return err
		}
	}
}

// buildAfter counts a read, and builds an index once there have been enough. If that fails, comparisons go on without it.
func (s *Store) buildAfter(reads *atomic.Int64, enough int64, build func() error) {
	if reads.Add(1) >= enough+8 && s.sealed.isBuilding.CompareAndSwap(false, true) {
		_ = s.notice(build())
		reads.Store(0)
		s.sealed.isBuilding.Store(false)
	}
}

// noteRead follows a comparison with a segment of v, and indexes that if it has become worthwhile.
func (s *Store) noteRead(v *view, f *segmentFile, number uint64, span piece.Range, inVain bool, onProgress func()) {
	if f.damaged.Load() {
		return
	}
	x := &s.sealed
	build := func(reads *atomic.Int64, fragmentsPerRead int64, index func(*view, *segmentFile, func()) error) {
		s.buildAfter(reads, f.Fragments/fragmentsPerRead, func() error { return index(v, f, onProgress) })
	}
	isNewest, isListed := false, true
	if inVain {
		x.mu.RLock()
		isNewest, isListed = !f.covered.Load() && x.newest.before(number, span.Start), x.presence.lists(f)
		x.mu.RUnlock()
	}
	switch {
	case isNewest: // as live samples are after a start
		build(&f.uncovered, 1024, s.coverSegment)
		return
	case !isListed:
		build(&f.unlisted, 64, s.listSegment)
	}
	if f.locator.Load() == nil && f.isLocal() {
		build(&f.unlocated, 256, s.locateSegment)
	}
}

func (s *Store) coverSegment(v *view, f *segmentFile, onProgress func()) error {
	x := &s.sealed
	x.mu.Lock()
	x.newest.grow(v.State.NextNumber, s.budget.newest())
	x.mu.Unlock()
	err := x.scan(f, onProgress, x.newest.raise)
	if err == nil {
		f.covered.Store(true)
	}
	return err
}

func (s *Store) listSegment(v *view, f *segmentFile, onProgress func()) error {
	x, p := &s.sealed, &s.sealed.presence
	x.mu.Lock()
	round, isListed, maxBytes := p.begin(), p.lists(f), p.bytes.Load()+s.budget.indexes()-s.indexBytes(v)
	if x.mu.Unlock(); isListed {
		return nil
	}
	fits := true
	err := x.scan(f, onProgress, func(number uint64, t int64) {
		fits = fits && p.round == round && p.add(number, t, f.LastNumber, maxBytes)
	})
	if err == nil && fits {
		f.listedIn.Store(round)
	}
	return err
}

// locateSegment gives f a locator, if there is room beside those that are in use.
func (s *Store) locateSegment(_ *view, f *segmentFile, onProgress func()) error {
	v := s.view.Load()
	fits := func() bool { return v.locatorBytes()+f.LocatorBytes() <= s.locatorRoom(v) }
	if !fits() && f.LocatorBytes() <= s.locatorRoom(v) {
		v.dropUnusedLocators()
	}
	if !fits() {
		return nil
	}
	s.sealed.unbuiltBytes.Store(f.LocatorBytes())
	defer s.sealed.unbuiltBytes.Store(0)
	locator, err := f.open().Locator(onProgress)
	if err == nil {
		f.isUsed.Store(true)
		f.locator.Store(locator)
	}
	return err
}

// useLocator returns nil if f has none. A damaged segment is read by its pages, which tell better what a chunk holds.
func (f *segmentFile) useLocator() *segment.Locator {
	l := f.locator.Load()
	if l == nil || f.damaged.Load() {
		return nil
	}
	if !f.isUsed.Load() {
		f.isUsed.Store(true)
	}
	return l
}

// dropUnusedLocators drops those that no comparison has used since the last call.
func (c *contents) dropUnusedLocators() {
	for _, f := range c.Segments {
		if !f.isUsed.Swap(false) {
			f.locator.Store(nil)
		}
	}
}

func (c *contents) locatorBytes() (bytes int64) {
	for _, f := range c.Segments {
		if l := f.locator.Load(); l != nil {
			bytes += l.Bytes()
		}
	}
	return bytes
}

// A sealedFilter asks a sealedIndex about all segments of a view. Its methods need the index's lock.
type sealedFilter struct {
	index    *sealedIndex
	segments []*segmentFile
	// times bounds those of all segments, and uncovered those that the newest times leave out.
	times, uncovered piece.Range
	near             []*segmentFile // those that overlap nearDays
	nearDays         piece.Range
}

func (s *sealedFilter) measure() {
	s.uncovered = noTimes
	for _, f := range s.segments {
		if !f.covered.Load() {
			s.uncovered = s.uncovered.Hull(f.Times)
		}
	}
}

// mayHold is false only if no segment has a sample of the series in span.
func (s *sealedFilter) mayHold(number uint64, span piece.Range) bool {
	if !s.times.Overlaps(span) || !s.uncovered.Overlaps(span) && s.index.newest.before(number, span.Start) {
		return false
	}
	return slices.ContainsFunc(s.segmentsNear(span), func(f *segmentFile) bool { return s.index.mayHold(f, number, span) })
}

// segmentsNear returns those that overlap the days of span. Most writes ask only for one day.
func (s *sealedFilter) segmentsNear(span piece.Range) []*segmentFile {
	if span.Start > span.End {
		return nil
	}
	if days := wholeDays(span); days != s.nearDays {
		s.near, s.nearDays = s.near[:0], days
		for _, f := range s.segments {
			if f.Times.Overlaps(days) {
				s.near = append(s.near, f)
			}
		}
	}
	return s.near
}

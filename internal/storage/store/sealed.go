package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/version"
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
	// unbuiltBytes is set aside for the locator or the gaps that it makes.
	unbuiltBytes atomic.Int64
	// gapSearch is that pass, if it is one for gaps.
	gapSearch atomic.Pointer[gapSearch]
}

// mayHold is false only if f has no sample of a series in span. It needs x.mu.
func (x *sealedIndex) mayHold(f *version.SegmentFile, number uint64, span piece.Range) bool {
	return f.Times.Overlaps(span) && f.NumberRange().Has(number) &&
		(!f.Covered.Load() || !x.newest.before(number, span.Start)) && (!x.presence.lists(f) || !x.presence.isEmpty(number, span)) &&
		!f.IsInGap(number, span)
}

// cover adds the newest times of a memtable that is being sealed. Now and then it calls rest, and comparisons get a turn.
func (x *sealedIndex) cover(f *version.Frozen, maxBytes int64, rest func() error) error {
	x.mu.Lock()
	x.newest.grow(f.End.NextNumber, maxBytes)
	count := 0
	for number, t := range f.Samples.Newest {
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
func (x *sealedIndex) scan(f *version.SegmentFile, onProgress func(), visit func(number uint64, t int64)) error {
	var (
		numbers []uint64
		ends    []int64
	)
	for pages := f.Open().Pages(); ; onProgress() {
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
		_ = s.versions.Notice(build())
		reads.Store(0)
		s.sealed.isBuilding.Store(false)
	}
}

// noteRead follows a comparison with a segment of v, and indexes that if it has become worthwhile.
func (s *Store) noteRead(v *version.View, f *version.SegmentFile, number uint64, span piece.Range, inVain bool, onProgress func()) {
	if f.Damaged.Load() {
		return
	}
	x := &s.sealed
	build := func(reads *atomic.Int64, fragmentsPerRead int64, index func(*version.View, *version.SegmentFile, func()) error) {
		s.buildAfter(reads, f.Fragments/fragmentsPerRead, func() error { return index(v, f, onProgress) })
	}
	isNewest, isListed := false, true
	if inVain {
		x.mu.RLock()
		isNewest, isListed = !f.Covered.Load() && x.newest.before(number, span.Start), x.presence.lists(f)
		x.mu.RUnlock()
	}
	switch {
	case isNewest: // as live samples are after a start
		build(&f.Uncovered, 1024, s.coverSegment)
		return
	case !isListed:
		build(&f.Unlisted, 64, s.listSegment)
	}
	switch {
	case !f.IsLocal():
	case inVain && f.Gaps.Load() == nil && version.IsOfOneDay(f) && f.GapsBytes() <= s.memory.locatorRoom(v):
		// The pass decodes every chunk, so it has to spare more reads in a segment of long ones.
		s.buildAfter(&f.WithoutGaps, (f.Fragments+f.Samples/64)/256, func() error { return s.findGaps(f, onProgress) })
	case f.Locator.Load() == nil:
		build(&f.Unlocated, 256, s.locateSegment)
	}
}

func (s *Store) coverSegment(v *version.View, f *version.SegmentFile, onProgress func()) error {
	x := &s.sealed
	x.mu.Lock()
	x.newest.grow(v.State.NextNumber, s.versions.Budget.Newest())
	x.mu.Unlock()
	err := x.scan(f, onProgress, x.newest.raise)
	if err == nil {
		f.Covered.Store(true)
	}
	return err
}

func (s *Store) listSegment(v *version.View, f *version.SegmentFile, onProgress func()) error {
	x, p := &s.sealed, &s.sealed.presence
	x.mu.Lock()
	round, isListed, maxBytes := p.begin(), p.lists(f), p.bytes.Load()+s.versions.Budget.Indexes()-s.memory.indexBytes(v)
	if x.mu.Unlock(); isListed {
		return nil
	}
	fits := true
	err := x.scan(f, onProgress, func(number uint64, t int64) {
		fits = fits && p.round == round && p.add(number, t, f.LastNumber, maxBytes)
	})
	if err == nil && fits {
		f.ListedIn.Store(round)
	}
	return err
}

func (s *Store) locateSegment(_ *version.View, f *version.SegmentFile, onProgress func()) error {
	return s.buildIfRoom(f, f.LocatorBytes(), func() error {
		locator, err := f.Open().Locator(onProgress)
		if err == nil {
			f.Locator.Store(locator)
		}
		return err
	})
}

// A gapSearch is a pass over a segment for its gaps.
type gapSearch struct {
	segment *version.Handle
	began   time.Time
	done    chan struct{}
}

// awaitGaps waits a little if another comparison has lately begun to search f for its gaps, and reports whether that has ended.
// The search is about to make most reads of f needless. If it takes long, as in a large segment, late writes go on without it.
func (x *sealedIndex) awaitGaps(f *version.SegmentFile) (hasEnded bool) {
	const perRead, inAll = 50 * time.Millisecond, 2 * time.Second
	search := x.gapSearch.Load()
	if search == nil || search.segment != f.Handle || time.Since(search.began) > inAll {
		return false
	}
	select {
	case <-search.done:
		return true
	case <-time.After(perRead):
		return false
	}
}

func (s *Store) findGaps(f *version.SegmentFile, onProgress func()) error {
	return s.buildIfRoom(f, f.GapsBytes(), func() error {
		search := &gapSearch{f.Handle, time.Now(), make(chan struct{})}
		s.sealed.gapSearch.Store(search)
		defer close(search.done)
		defer s.sealed.gapSearch.Store(nil)
		gaps, err := f.Open().Gaps(onProgress)
		f.Gaps.Store(gaps)
		return err
	})
}

// buildIfRoom gives f an index of so many bytes, if there is room beside those that are in use.
func (s *Store) buildIfRoom(f *version.SegmentFile, bytes int64, build func() error) error {
	v := s.versions.Current()
	room := s.memory.locatorRoom(v)
	if v.LocatorBytes()+bytes > room && bytes <= room {
		v.DropUnusedLocators()
	}
	if v.LocatorBytes()+bytes > room {
		return nil
	}
	s.sealed.unbuiltBytes.Store(bytes)
	defer s.sealed.unbuiltBytes.Store(0)
	defer f.IsUsed.Store(true)
	return build()
}

// A sealedFilter asks a sealedIndex about all segments of a view. Its methods need the index's lock.
type sealedFilter struct {
	index    *sealedIndex
	segments []*version.SegmentFile
	// times bounds those of all segments, and uncovered those that the newest times leave out.
	times, uncovered piece.Range
	near             []*version.SegmentFile // those that overlap nearDays
	nearDays         piece.Range
}

func (s *sealedFilter) measure() {
	s.uncovered = version.NoTimes
	for _, f := range s.segments {
		if !f.Covered.Load() {
			s.uncovered = s.uncovered.Hull(f.Times)
		}
	}
}

// mayHold is false only if no segment has a sample of the series in span.
func (s *sealedFilter) mayHold(number uint64, span piece.Range) bool {
	if !s.times.Overlaps(span) || !s.uncovered.Overlaps(span) && s.index.newest.before(number, span.Start) {
		return false
	}
	return slices.ContainsFunc(s.segmentsNear(span), func(f *version.SegmentFile) bool { return s.index.mayHold(f, number, span) })
}

// segmentsNear returns those that overlap the days of span. Most writes ask only for one day.
func (s *sealedFilter) segmentsNear(span piece.Range) []*version.SegmentFile {
	if span.Start > span.End {
		return nil
	}
	if days := version.WholeDays(span); days != s.nearDays {
		s.near, s.nearDays = s.near[:0], days
		for _, f := range s.segments {
			if f.Times.Overlaps(days) {
				s.near = append(s.near, f)
			}
		}
	}
	return s.near
}

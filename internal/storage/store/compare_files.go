package store

import (
	"errors"
	"slices"

	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// readingBytes is what a comparison holds to read files.
const readingBytes = 512 << 10

// ComparisonBytes returns about the most that Judge and its verdict hold, for a batch of a size.
func ComparisonBytes(batchBytes int64, readsFiles bool) int64 {
	const forVerdict, forDoubts = 5, 3 // times the 32 bytes of a live item
	if readsFiles {
		return (forVerdict+forDoubts)*batchBytes + readingBytes
	}
	return forVerdict * batchBytes
}

// A Reading lets a comparison read files. The items that need them, and are not compared, are deferred.
type Reading struct {
	// GoesOn is asked before each item but the first. It is also called between the reads of an index, which never ends early.
	GoesOn func() bool
	// Failure is the first error in reading. It has cost only the item with the index Failed.
	Failure error
	Failed  int

	// Archive, if set, collects the chunks of stubs that the items need. Judge then calls Fetch, if that is set, while it
	// holds nothing of the store, and compares once more. Without Archive, each such chunk is waited for in turn.
	Archive *remote.Batch
	Fetch   func() error
	// Unfetched has a batch.Archived for each item that still needs one.
	Unfetched []batch.Refusal
	// awaited is the first of them, for which Judge goes on fetching, and keeps extracts.
	awaited  int
	extracts extracts
	// givenUp is set for ApplyPastDamage, which reads nothing but what each sample needs.
	givenUp *incomparable
}

func (r *Reading) noteProgress() { r.GoesOn() }

// A fileComparison is the part of a comparison that may wait for a disk. It holds no lock meanwhile.
type fileComparison struct {
	*comparison
	reading *Reading

	keys       keyFinder
	tombstones *version.TombstoneFinder
	deleted    piece.Range // bounds their times
	pool       *segment.Pool
	cursors    map[*version.SegmentFile]*segment.Cursor
	located    segment.Located
	core       coreShare

	// These are of the open case.
	matched []*version.Tombstone
	hidden  []piece.Range

	candidates [warmItems][]*version.SegmentFile // of a group of items
}

// prefetchItems bounds what the page cache of the smallest node has to hold for a prefetch.
const prefetchItems = 256

func (c *fileComparison) run(of *comparison, reading *Reading) error {
	doubts := of.doubts
	c.begin(of, reading)
	defer c.end()
	isCold, prefetched, group := false, 0, -warmItems
	for i := range doubts {
		if i > 0 && !reading.GoesOn() {
			for _, d := range doubts[i:] {
				of.sheet.Defer(d.index)
			}
			return nil
		}
		if isCold = isCold || c.located.Cold() || c.pool.Cold(); isCold && i >= prefetched {
			prefetched = min(i+prefetchItems, len(doubts))
			c.prefetch(doubts[i:prefetched])
			group = i - warmItems // it has changed c.candidates
		}
		if i%prefetchItems == 0 || isCold {
			c.core.renew(c.store.spareCores, !isCold && len(doubts)-i > warmItems)
		}
		if i == group+warmItems {
			group = i
			c.findCandidates(doubts[i:min(i+warmItems, len(doubts))])
		}
		if err := c.settle(&doubts[i], c.candidates[i-group]); err != nil {
			return err
		}
	}
	return nil
}

func (c *fileComparison) begin(of *comparison, reading *Reading) {
	c.comparison, c.reading, c.keys = of, reading, keyFinder{view: of.view}
	c.tombstones, c.deleted = of.view.Deletions.PickAll(), of.view.Deletions.TimesAfter(0)
	c.pool, c.cursors = segment.NewPool(readingBytes/2), make(map[*version.SegmentFile]*segment.Cursor)
	if reading.Archive != nil {
		c.pool.Archive = reading.Archive
	}
}

func (c *fileComparison) end() {
	c.core.renew(c.store.spareCores, false)
	c.pool.Close()
	c.located.Release()
	*c = fileComparison{located: c.located}
}

// settle compares an item, or defers it if a file cannot be read.
func (c *fileComparison) settle(d *doubt, segments []*version.SegmentFile) error {
	open, err := c.sheet.Open(d.index, &d.item)
	if err != nil {
		return err
	}
	if givenUp := c.reading.givenUp; givenUp == nil {
		err = c.store.versions.Notice(c.compareCase(open, d.isSealed, segments))
	} else {
		open.CompareEach(func() bool {
			span := open.Span()
			failure := c.store.versions.Notice(c.compareCase(open, d.isSealed, c.narrow(segments, open)))
			if errors.Is(failure, ErrCorrupt) {
				givenUp.samples, givenUp.times = givenUp.samples+1, givenUp.times.Hull(span)
			} else if failure != nil {
				err = failure
			}
			return failure == nil
		})
	}
	if err == nil {
		c.sheet.Settle()
		return nil
	}
	if c.sheet.Defer(d.index); errors.Is(err, remote.ErrNotYet) {
		c.reading.Unfetched = append(c.reading.Unfetched, batch.Refusal{Item: d.index, Reason: batch.Archived})
	} else if c.reading.Failure == nil {
		c.reading.Failure, c.reading.Failed = err, d.index
	}
	return nil
}

// narrow returns those of an item's segments that may hold what is left of it. A time must meet the same damage in a run
// as by itself. Otherwise its first value could be given up, and a second, which was refused, be saved.
func (c *fileComparison) narrow(segments []*version.SegmentFile, open *verdict.Case) []*version.SegmentFile {
	c.sealed.index.mu.RLock()
	defer c.sealed.index.mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(segments), func(f *version.SegmentFile) bool { return !c.sealed.index.mayHold(f, open.Number, open.Span()) })
}

// compareCase goes through the memtables and the segments, the newest first, until no sample is left.
func (c *fileComparison) compareCase(open *verdict.Case, isSealed bool, segments []*version.SegmentFile) error {
	if err := c.matchTombstones(open); err != nil {
		return err
	}
	for _, m := range c.memtables {
		if isSealed {
			break
		}
		m.Mu.RLock()
		err := open.CompareHead(m.Samples, open.Number, c.deletedAfter(m.Began))
		if m.Mu.RUnlock(); err != nil {
			return err
		}
	}
	for _, f := range slices.Backward(segments) {
		span := open.Span()
		if !f.Times.Overlaps(span) || c.sealed.index.awaitGaps(f) && f.IsInGap(open.Number, span) {
			continue
		}
		if err := c.compareSegment(open, f); err != nil {
			return err
		}
		if c.reading.givenUp == nil {
			c.store.noteRead(c.view, f, open.Number, span, open.Span() == span, c.reading.noteProgress)
		}
	}
	return nil
}

// matchTombstones sets c.matched. That takes the series' key, unless an earlier comparison has found that none picks it.
func (c *fileComparison) matchTombstones(open *verdict.Case) error {
	c.matched = c.matched[:0]
	if !c.deleted.Overlaps(open.Span()) {
		return nil
	}
	spared := c.view.Deletions.SparedIn(c.view, c.store.versions.Budget.Spared())
	if spared.Has(open.Number) {
		return nil
	}
	if c.reading.givenUp == nil {
		c.store.buildAfter(&spared.Lookups, int64(len(spared.Words)), func() error {
			return c.store.surveySpared(c.view, c.reading.noteProgress)
		})
	}
	key, err := c.keys.keyOf(open.Number)
	if err != nil || key == nil {
		return err
	}
	if c.matched = c.tombstones.AppendMatches(c.matched, key); len(c.matched) == 0 {
		spared.Add(open.Number)
	}
	return nil
}

// deletedAfter returns the times that the deletions after an index have taken from the open case's series.
func (c *fileComparison) deletedAfter(index uint64) []piece.Range {
	c.hidden = c.hidden[:0]
	for _, t := range c.matched {
		if t.Index > index {
			c.hidden = append(c.hidden, t.Times)
		}
	}
	return c.hidden
}

func (c *fileComparison) compareSegment(open *verdict.Case, f *version.SegmentFile) error {
	deleted := c.deletedAfter(f.Deleted)
	if l := f.UseLocator(); l != nil {
		c.located.Focus(l, open.Number)
		return open.Compare(&c.located, deleted)
	}
	switch cursor, err := c.focusCursor(f, open.Number); {
	case cursor == nil:
		return err
	case f.IsStub() && c.reading.Fetch != nil:
		return c.reading.compareStub(open, cursor, deleted)
	default:
		return open.Compare(cursor, deleted)
	}
}

// focusCursor returns nil if the store has no key for the series.
func (c *fileComparison) focusCursor(f *version.SegmentFile, number uint64) (*segment.Cursor, error) {
	key, err := c.keys.keyOf(number)
	if err != nil || key == nil {
		return nil, err
	}
	cursor := c.cursors[f]
	if cursor == nil {
		cursor = c.pool.Cursor(f.Open(), 0)
		c.cursors[f] = cursor
	}
	cursor.Rewind()
	cursor.Focus(key, number)
	return cursor, nil
}

const warmItems = 16

// findCandidates sets c.candidates to the segments that may hold each of some items, the oldest first.
// Taking many at once overlaps their cache misses, and spares the cores a fight for the lock.
func (c *fileComparison) findCandidates(doubts []doubt) {
	numbers := c.numbers[:len(doubts)]
	for i := range doubts {
		numbers[i] = doubts[i].item.Number
	}
	c.sealed.index.mu.RLock()
	defer c.sealed.index.mu.RUnlock()
	c.sealed.index.newest.warm(numbers)
	for i, d := range doubts {
		c.candidates[i] = c.candidates[i][:0]
		for _, f := range c.sealed.segmentsNear(d.span) {
			if c.sealed.index.mayHold(f, d.item.Number, d.span) {
				c.candidates[i] = append(c.candidates[i], f)
			}
		}
	}
	for _, f := range c.candidates[0] {
		if l := f.Locator.Load(); l != nil {
			l.Warm(numbers)
		}
	}
}

// prefetch asks the disk for the first thing that each of some items will wait for. It leaves errors to their own reads.
func (c *fileComparison) prefetch(doubts []doubt) {
	for i, d := range doubts {
		if i%warmItems == 0 {
			c.findCandidates(doubts[i:min(i+warmItems, len(doubts))])
		}
		for _, f := range c.candidates[i%warmItems] {
			p := tree.Prefetcher{File: f.Disk}
			if l := f.UseLocator(); l != nil {
				l.Prefetch(&p, d.item.Number, d.span.Start)
			} else if !c.reading.GoesOn() {
				return
			} else if cursor, _ := c.focusCursor(f, d.item.Number); cursor != nil {
				_ = cursor.PrefetchPage(&p, d.span.Start)
			}
			p.Flush()
		}
	}
}

// A keyFinder finds the keys of a view's series by their numbers.
type keyFinder struct {
	view    *version.View
	finders []*table.Finder // made when they are needed
	number  uint64
	key     series.Key // of that number
}

// keyOf returns a series' key, which is valid until it is called for another.
func (k *keyFinder) keyOf(number uint64) (_ series.Key, err error) {
	if number != k.number {
		k.number = 0
		if k.key, err = k.find(number); err != nil {
			return nil, err
		}
		k.number = number
	}
	return k.key, nil
}

func (k *keyFinder) find(number uint64) (series.Key, error) {
	for m := range k.view.Memtables {
		if key := m.Series.Key(number); key != nil {
			return key, nil
		}
	}
	tables := k.view.Tables
	i := slices.IndexFunc(tables, func(f *version.TableFile) bool { return f.NumberRange().Has(number) })
	if i < 0 {
		return nil, nil
	}
	if k.finders == nil {
		k.finders = make([]*table.Finder, len(tables))
	}
	if k.finders[i] == nil {
		k.finders[i] = tables[i].Open().Finder()
	}
	return k.finders[i].Key(number)
}

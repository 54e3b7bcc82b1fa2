package store

import (
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A comparison finds out which samples of a write the store has already. Many may run at once, beside Apply.
// It goes through all items with what is in memory, and then reads files for those that are still in doubt.
type comparison struct {
	store *Store
	view  *version.View
	sheet *verdict.Sheet
	// replaces says that only the cutoff can refuse a sample.
	replaces   bool
	readsFiles bool
	// isScreenedOut marks the items to defer in any case. It may be nil.
	isScreenedOut []bool
	memtables     []*version.Memtable // the newest first
	sealed        sealedFilter
	// deletedUnsealed bounds the times of the deletions that hide samples of a memtable. It takes a key to apply one.
	deletedUnsealed piece.Range

	numbers [verdict.GroupItems]uint64
	near    []*head.Head // of the memtables that reach the times of the present group
	doubts  []doubt
	files   fileComparison
}

// A doubt is an item that memory cannot settle.
type doubt struct {
	index int
	item  command.Item
	span  piece.Range
	// isSealed says that the memtables have none of its samples.
	isSealed bool
}

var comparisons = sync.Pool{New: func() any { return new(comparison) }}

// compare makes v the verdict on a write. The view must have all entries through v's base.
func (s *Store) compare(view *version.View, v *verdict.Verdict, w verdict.Write, isScreenedOut []bool, reading *Reading) (err error) {
	c := comparisons.Get().(*comparison)
	defer c.recycle()
	c.store, c.view, c.replaces = s, view, command.KindOf(w.Command) == command.Replace
	c.isScreenedOut = isScreenedOut
	c.readsFiles, c.memtables = reading != nil, slices.AppendSeq(c.memtables, view.Memtables)
	c.deletedUnsealed = view.Deletions.TimesAfter(c.memtables[0].Began)
	slices.Reverse(c.memtables)
	c.sealed = sealedFilter{index: &s.sealed, segments: view.Segments, times: version.TimesOf(view.Segments), near: c.sealed.near}

	w.Cutoff = view.Latest.Cutoff
	if c.sheet, err = v.Begin(w); err != nil {
		return err
	}
	for more := true; more && err == nil; {
		more, err = c.compareInMemory()
	}
	if err == nil && len(c.doubts) > 0 {
		err = c.files.run(c, reading)
	}
	if err != nil {
		return err
	}
	return c.sheet.Finish()
}

func (c *comparison) recycle() {
	clear(c.memtables)
	clear(c.near[:cap(c.near)])
	clear(c.doubts)
	c.store, c.view, c.sheet, c.memtables, c.doubts, c.sealed = nil, nil, nil, c.memtables[:0], c.doubts[:0], sealedFilter{}
	comparisons.Put(c)
}

// lockedSamples is about how many are compared or added before the other side gets a turn. Handing a lock over costs as much as a few hundred.
const lockedSamples = 1024

// compareInMemory takes the next items, and reports whether more may follow.
func (c *comparison) compareInMemory() (more bool, _ error) {
	c.view.Active.Mu.RLock()
	defer c.view.Active.Mu.RUnlock()
	c.sealed.index.mu.RLock()
	defer c.sealed.index.mu.RUnlock()
	c.sealed.measure()
	for work := 0; work < lockedSamples; {
		items, first, err := c.sheet.Next()
		if err != nil || len(items) == 0 {
			return false, err
		}
		c.warm(items)
		for i := range items {
			item := &items[i]
			if work++; item.Value != nil && c.isFree(item) && !c.screensOut(first+i) {
				continue
			}
			work += len(item.Run.Data) / 16
			if err := c.compareItem(first+i, item); err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

// warm sets c.near for a group of items, and loads their series into the processor's cache.
func (c *comparison) warm(items []command.Item) {
	numbers, times := c.numbers[:len(items)], version.NoTimes
	for i := range items {
		numbers[i], times = items[i].Number, times.Hull(piece.Range{Start: items[i].Time, End: items[i].Time})
		if items[i].Value == nil {
			times = version.AllTimes
		}
	}
	if c.sealed.times.Overlaps(times) {
		c.sealed.index.newest.warm(numbers)
	}
	c.near = c.near[:0]
	for _, m := range c.memtables {
		if h := m.Samples; !c.replaces && h.Times.Overlaps(times) {
			// Late samples come in rows, so the first tells whether more than the newest times will be needed.
			h.Warm(numbers, items[0].Value != nil && h.MayHold(items[0].Number, items[0].Time))
			c.near = append(c.near, h)
		}
	}
}

// mayBeUnsealed is false only if no memtable has a sample of the series from start on, in the times of its group.
func (c *comparison) mayBeUnsealed(number uint64, start int64) bool {
	for _, h := range c.near {
		if h.MayHold(number, start) {
			return true
		}
	}
	return false
}

// isFree reports whether a single sample can be accepted without a closer look, as a live one can.
func (c *comparison) isFree(item *command.Item) bool {
	t := item.Time
	return !c.mayBeUnsealed(item.Number, t) && t >= c.view.Latest.Cutoff &&
		(c.replaces || t > c.sealed.times.End || !c.sealed.mayHold(item.Number, piece.Range{Start: t, End: t}))
}

func (c *comparison) screensOut(index int) bool {
	return c.isScreenedOut != nil && c.isScreenedOut[index]
}

// compareItem settles an item, or else notes a doubt.
func (c *comparison) compareItem(index int, item *command.Item) error {
	open, err := c.sheet.Open(index, item)
	if err != nil {
		return err
	}
	if c.screensOut(index) {
		c.sheet.Defer(index)
		return nil
	}
	span := open.Span()
	mayBeUnsealed := c.mayBeUnsealed(item.Number, span.Start)
	needsKey := mayBeUnsealed && c.deletedUnsealed.Overlaps(span)
	if mayBeUnsealed && !needsKey {
		for _, h := range c.near {
			if err := open.CompareHead(h, item.Number, nil); err != nil {
				return err
			}
		}
	}
	switch {
	case !needsKey && (c.replaces || !c.sealed.mayHold(item.Number, open.Span())):
		c.sheet.Settle()
	case c.readsFiles:
		c.doubts = append(c.doubts, doubt{index, *item, span, !mayBeUnsealed || !needsKey && item.Value != nil})
	default:
		c.sheet.Defer(index)
	}
	return nil
}

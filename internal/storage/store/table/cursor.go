package table

import (
	"kestrelgrid.example/sluice/internal/base/reuse"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

const (
	// directTests is how many keys a new cursor tests itself before it turns to the
	// postings. A scan for a slow reader is often closed before that would pay.
	directTests = 16
	// prefetchSeries is how many selected series a cursor asks the disk for at once.
	prefetchSeries = 512
	// maxPassed is how many series outside its subset a cursor passes over before it stops at one.
	maxPassed = 1 << 16
)

type fileCursor struct {
	selection  *Selection
	subset     *Subset    // nil for all series
	end        int64      // beyond the ordinals that it may move to
	through    series.Key // the last key that is wanted, until end reflects it
	tested     int
	group      group // none, until it turns to the postings
	keys       keysReader
	ordinal    int64
	row        Row
	prefetched int64 // the last ordinal that prefetch has dealt with
}

var idleCursors reuse.Pool[fileCursor]

// Cursor returns a cursor over the selected series, or all if selection is nil.
// It holds Info.CursorBytes, and readAhead bytes of keys.
func (f *File) Cursor(selection *Selection, readAhead int64) Cursor {
	c := idleCursors.Take()
	*c = fileCursor{selection: selection, group: group{last: -1}, keys: c.keys, row: Row{Key: c.row.Key[:0]}}
	c.keys.reset(f, readAhead)
	c.end = c.keys.end()
	return c
}

func (c *fileCursor) Close() {
	c.selection.release()
	c.keys.blocks.Release()
	const usualBytes = 32 << 10
	if c.keys.file.CursorBytes() <= usualBytes { // the next file's cursor may not hold what long keys took
		idleCursors.Put(c)
	}
}

func (c *fileCursor) Row() *Row { return &c.row }

func (c *fileCursor) Narrow(subset *Subset) {
	if c.subset = subset; !subset.mayMeet(c.keys.file.FirstNumber, c.keys.file.LastNumber) {
		c.end = 0
	}
}

func (c *fileCursor) Seek(from, through series.Key) error {
	c.through = through
	ordinal, err := c.keys.search(from, &c.row)
	if err != nil {
		return err
	}
	return c.advance(ordinal)
}

func (c *fileCursor) Next() error {
	next := c.keys.after(c.ordinal)
	if next > c.prefetched && c.keys.blocks.Cold() {
		if err := c.prefetch(next); err != nil {
			return err
		}
	}
	return c.advance(next)
}

// advance moves to the first selected series from ordinal on, or else to the last of its group.
func (c *fileCursor) advance(ordinal int64) (err error) {
	if c.selection == nil {
		return c.advanceInSubset(ordinal)
	}
	for ordinal < c.end {
		var stop bool
		if c.tested < directTests {
			err = c.test(ordinal)
		} else {
			stop, err = c.advanceInGroup(ordinal)
		}
		if err != nil || c.row.Selected {
			return err
		}
		switch span := c.selection.span; {
		case span.behind(c.row.Key):
			ordinal = c.end
		case span.ahead(c.row.Key):
			ordinal, err = c.keys.search(span.from, &c.row)
			if err == nil && ordinal <= c.ordinal {
				err = c.keys.malformed()
			}
			if err != nil {
				return err
			}
		case stop:
			return nil
		default:
			ordinal = c.keys.after(c.ordinal)
		}
	}
	c.row = Row{}
	return nil
}

func (c *fileCursor) advanceInSubset(ordinal int64) (err error) {
	for limit := ordinal + maxPassed; ordinal < c.end; {
		found := c.subset == nil
		if !found && ordinal < limit {
			if ordinal, found, err = c.keys.nextIn(c.subset, ordinal); err != nil {
				return err
			} else if !found {
				continue
			}
		}
		if _, err = c.enter(ordinal); err == nil {
			c.row.Selected = c.subset.mayHave(c.row.Number)
		}
		return err
	}
	c.row = Row{}
	return nil
}

// isInSubset reads only a series' number.
func (c *fileCursor) isInSubset(ordinal int64) (bool, error) {
	if c.subset == nil {
		return true, nil
	}
	number, err := c.keys.number(ordinal)
	return c.subset.mayHave(number), err
}

func (c *fileCursor) enter(ordinal int64) (exact bool, _ error) {
	c.ordinal = ordinal
	return c.keys.read(ordinal, &c.row)
}

func (c *fileCursor) test(ordinal int64) error {
	_, err := c.enter(ordinal)
	c.tested++
	c.row.Selected = err == nil && c.selection.filter.Matches(c.row.Key) && c.selection.listing.gains(c.row.Key)
	return err
}

// advanceInGroup moves to what the postings pick next, and reports whether that is the group's end.
func (c *fileCursor) advanceInGroup(ordinal int64) (atEnd bool, _ error) {
	g := &c.group
	if ordinal < g.first || ordinal > g.last || g.patience < 0 {
		if err := c.selection.evaluate(c.keys.file, ordinal, g); err != nil {
			return false, err
		}
	}
	for ordinal = g.next(ordinal); ordinal <= g.last; ordinal = g.next(ordinal + 1) {
		if in, err := c.isInSubset(ordinal); err != nil {
			return false, err
		} else if in {
			break
		}
	}
	// A matcher that excludes series also picks the ordinals that belong to none.
	exact, err := c.enter(min(ordinal, g.last))
	c.row.Selected = exact && ordinal <= g.last
	atEnd = ordinal >= g.last
	if c.row.Selected && !c.selection.listing.gains(c.row.Key) {
		c.row.Selected = false
		g.patience--
	}
	return atEnd, err
}

// prefetch asks for the pages of the selected series from ordinal on, as far as those are known.
func (c *fileCursor) prefetch(ordinal int64) error {
	g := &c.group
	if c.selection != nil && (g.last < 0 || ordinal < g.first || c.selection.listing.IsShort()) {
		return nil
	}
	if len(c.through) > 0 { // only a cursor that waits for the disk gains by this search
		beyond, err := c.keys.search(c.through, &c.row)
		if err != nil {
			return err
		}
		c.end, c.through = min(c.end, beyond+1), nil
	}
	prefetcher := tree.Prefetcher{File: c.keys.file.Disk}
	defer prefetcher.Flush()
	last := c.end - 1
	for range prefetchSeries {
		if c.selection != nil {
			ordinal, last = g.next(ordinal), min(last, g.last)
		}
		if ordinal > last {
			break
		}
		leaf, err := c.keys.blocks.Locate(ordinal / blockSeries)
		if err != nil {
			return err
		}
		prefetcher.Add(leaf)
		ordinal = (ordinal/blockSeries + 1) * blockSeries
		c.prefetched = ordinal - 1
	}
	return nil
}

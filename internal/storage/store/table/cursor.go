package table

import (
	"encoding/binary"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

const (
	// directTests is how many keys a new cursor tests itself before it turns to the
	// postings. A scan for a slow reader is often closed before that would pay.
	directTests = 128
	// prefetchSeries is how many selected series a cursor asks the disk for at once.
	prefetchSeries = 256
)

type fileCursor struct {
	file       *File
	selection  *Selection
	tested     int
	group      *group
	keys       tree.Cursor
	row        Row
	prefetched int64 // the last ordinal that prefetch has dealt with
}

// Cursor returns a cursor over the selected series, or all if selection is nil.
// It holds Info.CursorBytes, and readAhead bytes of keys.
func (f *File) Cursor(selection *Selection, readAhead int64) Cursor {
	c := &fileCursor{file: f, selection: selection}
	c.keys.Reset(f.Disk, f.Keys, readAhead)
	return c
}

func (c *fileCursor) Row() *Row { return &c.row }

func (c *fileCursor) Seek(key series.Key) error {
	if err := c.keys.Seek(key); err != nil {
		return err
	}
	return c.advance(c.keys.Ordinal())
}

func (c *fileCursor) Next() error {
	next := c.keys.Ordinal() + 1
	if next > c.prefetched && c.keys.Cold() {
		if err := c.prefetch(next); err != nil {
			return err
		}
	}
	return c.advance(next)
}

// advance moves to the first selected series from ordinal on, or else to the last of its group.
func (c *fileCursor) advance(ordinal int64) error {
	for ; ordinal < c.file.Len(); ordinal++ {
		if c.selection == nil {
			return c.enter(ordinal, true)
		}
		if c.tested >= directTests {
			return c.advanceInGroup(ordinal)
		}
		if err := c.enter(ordinal, true); err != nil {
			return err
		}
		c.tested++
		c.row.Selected = c.selection.filter.Matches(c.row.Key)
		if c.row.Selected {
			return nil
		}
		if left, err := c.keepToSpan(); left {
			return err
		}
	}
	c.row = Row{}
	return nil
}

func (c *fileCursor) advanceInGroup(ordinal int64) error {
	if c.group == nil {
		c.group = &group{last: -1}
	}
	g := c.group
	if ordinal < g.first || ordinal > g.last {
		if err := c.selection.evaluate(c.file, ordinal, g); err != nil {
			return err
		}
	}
	ordinal = g.next(ordinal)
	err := c.enter(min(ordinal, g.last), ordinal <= g.last)
	if err == nil && !c.row.Selected {
		_, err = c.keepToSpan()
	}
	return err
}

// keepToSpan leaves an unselected series for the selection's span, or for the end if that is behind.
func (c *fileCursor) keepToSpan() (left bool, err error) {
	span, ordinal := c.selection.span, c.keys.Ordinal()
	if span.behind(c.row.Key) {
		c.row = Row{}
		return true, nil
	}
	if !span.ahead(c.row.Key) {
		return false, nil
	}
	if err := c.keys.Seek(span.from); err != nil {
		return true, err
	}
	if c.keys.Ordinal() <= ordinal {
		return true, c.malformed()
	}
	return true, c.advance(c.keys.Ordinal())
}

func (c *fileCursor) enter(ordinal int64, selected bool) error {
	if err := c.keys.Goto(ordinal); err != nil {
		return err
	}
	if !c.keys.Valid() {
		return c.malformed()
	}
	c.row.Key, c.row.Selected = c.keys.AppendKey(c.row.Key[:0]), selected
	c.row.Number, _ = binary.Uvarint(c.keys.Value())
	if len(c.row.Key) == 0 || c.row.Number == 0 {
		return c.malformed()
	}
	return nil
}

// prefetch asks for the pages of the selected series from ordinal on, as far as those are known.
func (c *fileCursor) prefetch(ordinal int64) error {
	prefetcher := tree.Prefetcher{File: c.file.Disk}
	defer prefetcher.Flush()
	last := c.file.Len() - 1
	g := c.group
	if c.selection != nil && (g == nil || ordinal < g.first) {
		return nil
	}
	for range prefetchSeries {
		if g != nil {
			ordinal, last = g.next(ordinal), g.last
		}
		if ordinal > last {
			break
		}
		leaf, err := c.keys.Locate(ordinal)
		if err != nil {
			return err
		}
		prefetcher.Add(leaf)
		c.prefetched = ordinal
		ordinal++
	}
	return nil
}

func (c *fileCursor) malformed() error { return disk.Corrupt(c.file.Disk.Path, "malformed keys") }

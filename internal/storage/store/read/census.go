package read

import (
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// A Census finds out which series a reader may have samples of, so that its scan can pass over the
// others. A table that is a year old may hold many series that have ended, for each live one.
//
// That takes reading all pages of the reader's segments, which a scan of few series must not wait for.
// So the census advances only as the scan meets series without samples, a page for every few of them.
type Census struct {
	Reader *Reader
	vain   int // the series without samples that no page has been read for

	subset   *table.Subset
	segments []*SegmentReader // those that are left
	pages    *segment.Pages   // of the first of them
	ended    bool
}

const (
	// vainPerPage series without samples cost about a third of what a page does.
	vainPerPage = 4
	// vainPerStep is also the least that is worth a census.
	vainPerStep = segment.BatchPages * vainPerPage
	// memtablePage is how many of a memtable's series cost as much as a page.
	memtablePage = 512
)

// NoteVain counts a series without samples. It returns the effort that it has made, and
// once the series that may have some.
func (c *Census) NoteVain() (effort int, _ *table.Subset, _ error) {
	if c.vain++; c.ended || c.vain < vainPerStep {
		return 0, nil, nil
	}
	c.vain = 0
	r := c.Reader
	if c.subset == nil {
		c.begin()
		return 0, nil, nil
	}
	if len(c.segments) > 0 {
		err := c.readPages()
		c.ended = err != nil
		return StretchEffort, nil, err
	}
	for _, m := range r.Memtables {
		m.Mu.RLock()
		for number, newest := range m.Samples.Newest {
			if newest >= r.span.Start {
				c.subset.Add(number)
			}
		}
		m.Mu.RUnlock()
	}
	c.ended = true
	return MaxEffort, c.subset, nil // a large memtable takes milliseconds
}

// begin takes the memory that the reader's cursors leave unused.
func (c *Census) begin() {
	r := c.Reader
	free := CursorBytes - segment.PagesBytes
	for _, f := range r.Segments {
		free -= f.CursorBytes() + segment.IdleCursorBytes
	}
	for _, m := range r.Memtables {
		c.vain -= m.Extent().Series / memtablePage * vainPerPage
	}
	if c.ended = free < CursorBytes/8; !c.ended {
		c.subset, c.segments = table.NewSubset(r.Numbers.Last-r.Numbers.First+1, int64(free)), r.Segments
	}
}

func (c *Census) readPages() error {
	if c.pages == nil {
		c.pages = c.segments[0].Open().Pages()
	}
	start := c.Reader.span.Start
	more, err := c.pages.Next(func(number uint64, end int64) {
		if end >= start {
			c.subset.Add(number)
		}
	})
	if !more {
		c.segments, c.pages = c.segments[1:], nil
	}
	return err
}

// A scan returns a Progress record when it has made this much effort without a
// result. The unit is about a tenth of a microsecond.
const (
	MaxEffort     = 1 << 15
	EmptyEffort   = 4    // for each layer of a selected series with nothing in the range
	StretchEffort = 4096 // the series that a cursor passed over before it stopped at an unselected one
)

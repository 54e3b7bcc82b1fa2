package store

import (
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// A census finds out which series a reader may have samples of, so that its scan can pass over the
// others. A table that is a year old may hold many series that have ended, for each live one.
//
// That takes reading all pages of the reader's segments, which a scan of few series must not wait for.
// So the census advances only as the scan meets series without samples, a page for every few of them.
type census struct {
	reader *reader
	vain   int // the series without samples that no page has been read for

	subset   *table.Subset
	segments []*segmentReader // those that are left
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

// noteVain counts a series without samples. It returns the effort that it has made, and
// once the series that may have some.
func (c *census) noteVain() (effort int, _ *table.Subset, _ error) {
	if c.vain++; c.ended || c.vain < vainPerStep {
		return 0, nil, nil
	}
	c.vain = 0
	r := c.reader
	if c.subset == nil {
		c.begin()
		return 0, nil, nil
	}
	if len(c.segments) > 0 {
		err := c.readPages()
		c.ended = err != nil
		return stretchEffort, nil, err
	}
	for _, m := range r.memtables {
		m.mu.RLock()
		for number, newest := range m.samples.Newest {
			if newest >= r.span.Start {
				c.subset.Add(number)
			}
		}
		m.mu.RUnlock()
	}
	c.ended = true
	return maxEffort, c.subset, nil // a large memtable takes milliseconds
}

// begin takes the memory that the reader's cursors leave unused.
func (c *census) begin() {
	r := c.reader
	free := cursorBytes - segment.PagesBytes
	for _, f := range r.segments {
		free -= f.CursorBytes() + segment.IdleCursorBytes
	}
	for _, m := range r.memtables {
		c.vain -= m.extent().series / memtablePage * vainPerPage
	}
	if c.ended = free < cursorBytes/8; !c.ended {
		c.subset, c.segments = table.NewSubset(r.numbers.last-r.numbers.first+1, int64(free)), r.segments
	}
}

func (c *census) readPages() error {
	if c.pages == nil {
		c.pages = c.segments[0].open().Pages()
	}
	start := c.reader.span.Start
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

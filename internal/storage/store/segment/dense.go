package segment

import (
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// maxExpectedBytes bounds what one call of ExpectThrough asks the kernel for.
const maxExpectedBytes = 4 << 20

// DenseCursor returns a cursor for reading each series in turn. It reads so many bytes of pages and of chunks at once.
func (p *Pool) DenseCursor(f *File, pageBytes, chunkBytes int64) *Cursor {
	c := p.Cursor(f, 0)
	c.pages, c.chunks = tree.NewReader(f.Disk, nil, pageBytes), tree.NewReader(f.Disk, nil, chunkBytes)
	c.pages.Expect(0, f.Disk.Size)
	return c
}

// PrefetchAllPages asks the kernel for them, and does not wait.
func (f *File) PrefetchAllPages() error {
	return f.Cursor(0).prefetchPages(f.Moved.Pages, f.Directory.Entries)
}

// ExpectThrough says that all chunks will be read from c's series through a later one. It leaves c on no page.
func (c *Cursor) ExpectThrough(key series.Key, number uint64) error {
	defer c.Rewind()
	if err := c.reach(c.file.Times.Start); err != nil || c.past {
		return err
	}
	start := c.first.chunk // for a series without samples, that of an earlier one
	c.Focus(key, number)
	if err := c.reach(c.file.Times.Start); err != nil {
		return err
	}
	end := c.file.Disk.Size
	if at := c.picked; !c.past { // for such a series, at the page's end
		for at.row < c.page.rows && c.page.number(at) == number {
			at = c.page.next(at)
		}
		end = at.chunk
	}
	if c.chunks.Expect(start, end); start < end {
		_ = c.file.Disk.Prefetch(start, min(end-start, maxExpectedBytes)) // only advice; the read reports any failure
	}
	return nil
}

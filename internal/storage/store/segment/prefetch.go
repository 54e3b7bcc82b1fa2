package segment

import (
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// A disk serves many small reads at once almost as quickly as one. So a cursor
// that finds itself waiting for the disk has the kernel fetch the next series
// together: first their pages of the index, and then the chunks that those name.
// That takes no memory but the page cache, and a warm scan never does it.
const (
	prefetchSeries = 64
	prefetchBytes  = 4 << 20  // of chunks, after which fewer series will do
	joinBytes      = 24 << 10 // the gap that costs about as much to fetch as another request
)

// prefetch does that for the selected series from ordinal on. It moves the index.
func (c *Cursor) prefetch(ordinal int64) error {
	var room [prefetchSeries]int64
	upcoming := c.appendUpcoming(room[:0], ordinal)
	wish := wish{file: c.segment.file}
	for _, ordinal := range upcoming {
		leaf, err := c.index.Locate(ordinal)
		if err != nil {
			return err
		}
		wish.add(leaf)
		c.prefetched = ordinal
	}
	wish.flush()
	if c.readFrom > c.readTo {
		return nil // summaries have been enough so far
	}
	wish.bytes = 0
	for _, ordinal := range upcoming {
		if err := c.load(c.index.Goto(ordinal)); err != nil {
			return err
		}
		for i := c.entry.search(c.readFrom); i < c.entry.len() && c.entry.fragment(i).summary().MinTime <= c.readTo; i++ {
			wish.add(c.entry.fragment(i).block())
		}
		if c.prefetched = ordinal; wish.bytes > prefetchBytes {
			break
		}
	}
	wish.flush()
	return nil
}

// appendUpcoming fills dst with the selected ordinals from the given one on, as far as they are known.
func (c *Cursor) appendUpcoming(dst []int64, ordinal int64) []int64 {
	for ; len(dst) < cap(dst); ordinal++ {
		if g := c.group; c.selection != nil {
			if g == nil || ordinal < g.first {
				break
			}
			if ordinal = g.next(ordinal); ordinal > g.last {
				break
			}
		}
		if ordinal >= c.segment.Index.Entries {
			break
		}
		dst = append(dst, ordinal)
	}
	return dst
}

// A wish asks the kernel for blocks, with one call for those that lie close together.
type wish struct {
	file       *disk.File
	start, end int64 // of those not yet asked for
	bytes      int64
}

func (w *wish) add(b tree.Block) {
	if w.end == w.start || b.Offset < w.start || b.Offset > w.end+joinBytes {
		w.flush()
		w.start = b.Offset
	}
	w.end, w.bytes = b.Offset+int64(b.Size), w.bytes+int64(b.Size)
}

func (w *wish) flush() {
	if w.end > w.start {
		_ = w.file.Prefetch(w.start, w.end-w.start) // only advice; the read reports any failure
	}
	w.start = w.end
}

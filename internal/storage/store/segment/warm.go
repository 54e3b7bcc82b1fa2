package segment

import (
	"kestrelgrid.example/sluice/internal/model/vector"
)

// WarmCursors is how many Warm should be given at once.
const WarmCursors = 16

// Warm starts loading into the processor's cache what some cursors will need for their next series.
// One cursor finds each part only through the one before. Here all cursors wait for each such step together.
func Warm(cursors []*Cursor) {
	for _, c := range cursors {
		vector.PrefetchAll(c)
	}
	for _, c := range cursors {
		if c.buffers != nil {
			vector.PrefetchAt(&c.page)
			vector.PrefetchAt(&c.file.Times)
			vector.Prefetch(c.bound)
		}
	}
	for _, c := range cursors {
		if at := c.picked; c.buffers != nil && at.row < c.page.rows && at.details < len(c.page.data) {
			data := c.page.data
			vector.PrefetchAt(&data[0])
			vector.PrefetchAt(&data[headerBytes+at.row*wordBytes])
			vector.Prefetch(data[at.details:min(at.details+2*maxRowBytes, len(data))])
		}
	}
}

// WarmChunk is Warm for the chunk that follows the last one read.
func (c *Cursor) WarmChunk() { vector.Prefetch(c.chunks.Unread()) }

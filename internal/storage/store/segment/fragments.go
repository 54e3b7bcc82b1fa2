package segment

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// A Fragment is one row of a page. It stays valid when its cursor moves on.
type Fragment struct {
	chunk.Summary
	// Chunk has the size 0 if it lies in the archive, or in the file's Origin.
	Chunk tree.Block
}

// AppendFragments appends a series' fragments that overlap span, as far as they fit the capacity of dst.
// It is Focus and At for a caller that wants them all, and is quickest if the series follows that of the last call.
// It leaves c past the series, so only after Rewind can c turn to that again.
func (c *Cursor) AppendFragments(dst []Fragment, key series.Key, number uint64, span piece.Range) ([]Fragment, error) {
	c.Focus(key, number)
	for from, isThere := span.Start, c.isBeforeRowsOf(number); ; isThere = false {
		if !isThere {
			if err := c.reach(from); err != nil || c.past || !c.present {
				return dst, err
			}
		}
		p, at := &c.page, c.page.skip(number, c.first, from)
		for ; at.row < p.rows && p.number(at) == number; at = p.next(at) {
			if len(dst) == cap(dst) {
				return dst, nil
			}
			f := &dst[:len(dst)+1][len(dst)]
			if p.readSummary(at, &f.Summary); f.MinTime > span.End {
				return dst, nil
			}
			if f.MaxTime >= from {
				f.Chunk, from, dst = p.chunk(at), f.MaxTime+1, dst[:len(dst)+1]
			}
		}
		if at.row < p.rows {
			c.first, c.located = at, false
			return dst, nil
		}
		// The page ends with this series, whose later fragments may begin the next one.
		if from = max(from, c.bound.time()+1); from > min(span.End, c.file.Times.End) {
			return dst, nil
		}
	}
}

// isBeforeRowsOf reports whether the next row is the first of a series. That takes no comparison of keys.
// The first row of a page does not tell, since the page before may end with the same series.
func (c *Cursor) isBeforeRowsOf(number uint64) bool {
	return c.onPage && c.buffers != nil && 0 < c.first.row && c.first.row < c.page.rows && c.page.number(c.first) == number
}

// AppendChunk appends the chunk of one of c's fragments, which must be local.
func (c *Cursor) AppendChunk(dst []byte, block tree.Block) ([]byte, error) {
	dst = slices.Grow(dst, int(block.Size))
	data, err := c.chunks.Read(block, dst[len(dst):])
	return dst[:len(dst)+len(data)], err
}

package segment

import (
	"math/rand/v2"
	"slices"

	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/base/reuse"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// IdleCursorBytes is what a cursor holds while its pool has given its buffers to another.
const IdleCursorBytes = 512 + keptBoundBytes

// keptBoundBytes is the longest bound that such a cursor keeps. With it, the cursor
// goes on by reading one page again. Without, it searches the directory.
const keptBoundBytes = 256

// A Pool bounds the memory of the cursors of one goroutine, however many segments they read.
// Once it is used up, a cursor that moves takes its buffers from another.
type Pool struct {
	// Archive reads the chunks that are not local. By default, the first file that has one opens it.
	Archive remote.Reader
	// Shared, if set before any cursor moves, spares them the reading of pages.
	Shared *tree.SharedPages

	limit, bytes int
	cursors      []*Cursor
	holders      []*Cursor
	probe        bound
	rewinds      uint64
	slowPages    int
}

// buffers are the large part of a cursor.
type buffers struct {
	directory  tree.Cursor
	page       page
	pageBuffer []byte // holds page, unless that is shared
	bytes      int
}

var idleBuffers reuse.Pool[buffers]

// NewPool returns a pool whose cursors hold about so many bytes of buffers together.
func NewPool(bytes int) *Pool { return &Pool{limit: bytes} }

// Grow lets the cursors hold so many bytes more.
func (p *Pool) Grow(bytes int) { p.limit += bytes }

// Cursor returns a cursor that also holds readAhead bytes of pages and chunks.
func (p *Pool) Cursor(f *File, readAhead int64) *Cursor {
	c := &Cursor{
		file: f, pool: p,
		pages: tree.NewReader(f.Disk, nil, readAhead/4), chunks: tree.NewReader(f.Disk, f.Bulk, readAhead*3/4),
	}
	c.pages.CountWith(&p.slowPages)
	p.cursors = append(p.cursors, c)
	return c
}

// Close leaves the memory of all cursors to other pools. None may be used afterwards.
func (p *Pool) Close() {
	for _, c := range p.cursors {
		c.pages.Release()
		c.chunks.Release()
		if c.buffers != nil {
			idleBuffers.Put(c.buffers)
		}
		*c = Cursor{}
	}
	*p = Pool{}
}

// Rewind lets the next Focus of each cursor go anywhere.
func (p *Pool) Rewind() { p.rewinds++ }

// Cold reports whether reads are waiting for the disk.
func (p *Pool) Cold() bool { return slices.ContainsFunc(p.holders, (*Cursor).Cold) }

func (p *Pool) lend(c *Cursor) {
	need := c.file.CursorBytes()
	var b *buffers
	for p.bytes+need > p.limit && len(p.holders) > 0 {
		b = p.reclaim()
	}
	if b == nil {
		b = idleBuffers.Take()
	}
	if b.bytes > 2*need {
		b = new(buffers)
	}
	b.directory.Reset(c.file.Disk, c.file.Directory, 0)
	b.directory.Shared, b.directory.IsIndex = p.Shared, true
	b.page.rows, b.bytes = 0, max(b.bytes, need)
	c.buffers, p.holders, p.bytes = b, append(p.holders, c), p.bytes+b.bytes
}

// reclaim chooses at random. A scan visits its cursors in a circle, so the
// one that was used least recently is the one that is needed next.
func (p *Pool) reclaim() *buffers {
	i, last := rand.IntN(len(p.holders)), len(p.holders)-1
	c := p.holders[i]
	p.holders[i], p.holders = p.holders[last], p.holders[:last]
	b := c.buffers
	c.buffers, p.bytes = nil, p.bytes-b.bytes
	if cap(c.bound) > keptBoundBytes {
		c.bound, c.onPage, c.asked = nil, false, false
	}
	return b
}

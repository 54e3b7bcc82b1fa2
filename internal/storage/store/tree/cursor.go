package tree

import (
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// maxHeight is more than a tree can reach, since inner pages have two children or more.
const maxHeight = 64

// A Cursor is a position in a tree. After an error it must be moved before it is read.
type Cursor struct {
	// Shared may be set after each Reset, and so may IsIndex, which says that even the leaves only lead to other pages.
	Shared  *SharedPages
	IsIndex bool

	file          *disk.File
	root          Root
	path          []page // from the leaf up
	leaves        Reader
	ordinal       int64
	suffix, value []byte
}

// Reset points c at a tree, and keeps its pages' buffers. It will hold
// Root.CursorBytes, and readAhead bytes of leaves.
func (c *Cursor) Reset(file *disk.File, root Root, readAhead int64) {
	height := int(min(max(root.Height, 1), maxHeight))
	c.file, c.root, c.ordinal, c.Shared, c.IsIndex = file, root, root.Entries, nil, false
	c.leaves = NewReader(file, nil, readAhead)
	c.path = slices.Grow(c.path[:0], height)[:height]
	for i := range c.path {
		c.path[i] = page{buffer: c.path[i].buffer}
	}
}

// Release leaves what c has read ahead to other readers.
func (c *Cursor) Release() { c.leaves.Release() }

// Valid reports whether c is at an entry, and not past the last.
func (c *Cursor) Valid() bool { return c.ordinal < c.root.Entries }

// Cold reports whether reads of leaves are waiting for the disk.
func (c *Cursor) Cold() bool { return c.leaves.Cold() }

// Ordinal returns the number of entries before c.
func (c *Cursor) Ordinal() int64 { return c.ordinal }

// AppendKey appends the entry's key to dst.
func (c *Cursor) AppendKey(dst []byte) []byte {
	return append(append(dst, c.path[0].prefix...), c.suffix...)
}

// Value returns the entry's value, which is valid until c moves.
func (c *Cursor) Value() []byte { return c.value }

// Next moves to the next entry.
func (c *Cursor) Next() error { return c.Goto(c.ordinal + 1) }

// Goto moves to the entry with the given ordinal.
func (c *Cursor) Goto(ordinal int64) error {
	c.ordinal = ordinal
	if !c.Valid() {
		return nil
	}
	leaf := &c.path[0]
	if !leaf.holds(ordinal) {
		if err := c.reach(0, ordinal); err != nil {
			return err
		}
	}
	c.suffix, c.value = leaf.entry(int(ordinal - leaf.first))
	return nil
}

// Locate returns the leaf that holds an entry, without reading it or moving c.
func (c *Cursor) Locate(ordinal int64) (Block, error) {
	if len(c.path) == 1 {
		return c.root.Block, nil
	}
	if err := c.reach(1, ordinal); err != nil {
		return Block{}, err
	}
	return c.path[1].childBlock(c.path[1].childFor(ordinal)), nil
}

// PrefetchLeaves asks for the leaves with the entries from first up to end, but at most so many.
// It does not move c.
func (c *Cursor) PrefetchLeaves(p *Prefetcher, first, end int64, most int) error {
	for ; first < min(end, c.root.Entries) && most > 0 && len(c.path) > 1; most-- {
		leaf, err := c.Locate(first)
		if err != nil {
			return err
		}
		p.Add(leaf)
		first = c.path[1].childFirst(c.path[1].childFor(first) + 1)
	}
	return nil
}

// reach loads the page of the given level that holds ordinal.
func (c *Cursor) reach(target int, ordinal int64) error {
	level := target
	for level < len(c.path) && !c.path[level].holds(ordinal) {
		level++
	}
	if level == len(c.path) {
		level--
		if err := c.load(level, c.root.Block, 0, c.root.Entries); err != nil {
			return err
		}
	}
	for ; level > target; level-- {
		if err := c.descend(level, c.path[level].childFor(ordinal)); err != nil {
			return err
		}
	}
	if !c.path[target].holds(ordinal) {
		return disk.Corrupt(c.file.Path, "entry %d is missing", ordinal)
	}
	return nil
}

// Seek moves to the first entry whose key is key or greater.
func (c *Cursor) Seek(key []byte) error {
	if c.root.Entries <= 0 {
		return nil
	}
	top := len(c.path) - 1
	if err := c.load(top, c.root.Block, 0, c.root.Entries); err != nil {
		return err
	}
	for level := top; level > 0; level-- {
		if err := c.descend(level, max(c.path[level].rank(key, 1)-1, 0)); err != nil {
			return err
		}
	}
	return c.Goto(c.path[0].first + int64(c.path[0].rank(key, 0)))
}

func (c *Cursor) descend(level, child int) error {
	p := &c.path[level]
	return c.load(level-1, p.childBlock(child), p.childFirst(child), p.childFirst(child+1))
}

func (c *Cursor) load(level int, block Block, first, end int64) error {
	p := &c.path[level]
	if p.block == block && p.first < p.end {
		return nil
	}
	id, buffer, shared := PageID{c.file, block}, p.buffer, c.Shared
	if level == 0 && !c.IsIndex && len(c.path) > 1 {
		shared = shared.ForContents()
	}
	if cached, found := shared.Get(id).(*page); found {
		*p = *cached
		p.buffer = buffer
		return nil
	}
	data, err := c.read(level, block, buffer)
	if err != nil {
		*p = page{}
		return err
	}
	*p = page{block: block, data: data, buffer: data, first: first, end: end}
	if first < 0 || !p.parse(level > 0) {
		*p = page{}
		return disk.Corrupt(c.file.Path, "malformed page at %d", block.Offset)
	}
	if shared.Admits() {
		p.buffer = nil
		shared.Cache.Put(id, new(*p), cap(data))
	}
	return nil
}

func (c *Cursor) read(level int, block Block, buf []byte) ([]byte, error) {
	if level == 0 {
		return c.leaves.Read(block, buf)
	}
	return block.Read(c.file, buf)
}

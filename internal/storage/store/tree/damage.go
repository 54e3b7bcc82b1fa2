package tree

import (
	"errors"
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// PastDamage returns the first ordinal beyond the page at which the last Goto has failed.
func (c *Cursor) PastDamage() int64 {
	for level := 1; level < len(c.path); level++ {
		if p := &c.path[level]; p.holds(c.ordinal) {
			return p.childFirst(p.childFor(c.ordinal) + 1)
		}
	}
	return c.root.Entries
}

// KeyPastDamage follows a Seek that has failed. It returns the least greater key whose Seek takes another way, or nil.
func (c *Cursor) KeyPastDamage(key []byte) (next []byte, _ error) {
	top := len(c.path) - 1
	err := c.load(top, c.root.Block, 0, c.root.Entries)
	for level := top; level > 0 && err == nil; level-- {
		p := &c.path[level]
		child := max(p.rank(key, 1)-1, 0)
		if child+1 < p.len() {
			suffix, _ := p.entry(child + 1)
			next = slices.Concat(p.prefix, suffix)
		}
		err = c.descend(level, child)
	}
	if errors.Is(err, disk.ErrCorrupt) {
		return next, nil
	}
	return next, err
}

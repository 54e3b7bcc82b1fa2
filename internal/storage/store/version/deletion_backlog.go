package version

import (
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/storage/store/budget"
)

// A manifest may list more deletions than the store has the memory to compile: an earlier release took any number,
// and a node may be given less memory, or copy a larger one's store. Those that do not fit are the backlog.
// The store purges the others, and compiles more as that makes room. Until none is left it cannot tell
// what is deleted, so it applies no entry, and shows no samples to a scan or a peer.

// compileTombstones compiles as much of the backlog as there is room for.
func (c *Contents) compileTombstones(b budget.Budget) error {
	c.Backlog = 0
	var bytes int64
	for i, t := range c.Tombstones {
		if t.Filter == nil && !b.HoldsTombstone(i, bytes, t.Bytes) {
			c.Backlog = len(c.Tombstones) - i
			break
		}
		if t.Filter == nil {
			if err := t.Compile(); err != nil {
				return fmt.Errorf("the deletion at index %d: %w", t.Index, err)
			}
		}
		bytes += t.Bytes
	}
	return nil
}

// compiled returns the tombstones before the backlog.
func (c *Contents) compiled() []*Tombstone {
	return slices.Clip(c.Tombstones[:len(c.Tombstones)-c.Backlog])
}

// RefuseForBacklog returns why the store cannot be read yet, or nil.
func (c *Contents) RefuseForBacklog() error {
	if c.Backlog == 0 {
		return nil
	}
	return fault.New(fault.Unavailable, "it first purges %d deletions, which do not all fit its memory", len(c.Tombstones))
}

package store

import (
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// A manifest may list more deletions than the store has the memory to compile: an earlier release took any number,
// and a node may be given less memory, or copy a larger one's store. Those that do not fit are the backlog.
// The store purges the others, and compiles more as that makes room. Until none is left it cannot tell
// what is deleted, so it applies no entry, and shows no samples to a scan or a peer.

// compileTombstones compiles as much of the backlog as there is room for.
func (c *contents) compileTombstones(b budget) error {
	c.backlog = 0
	var bytes int64
	for i, t := range c.Tombstones {
		if t.filter == nil && !b.holdsTombstone(i, bytes, t.bytes) {
			c.backlog = len(c.Tombstones) - i
			break
		}
		if t.filter == nil {
			if err := t.compile(); err != nil {
				return fmt.Errorf("the deletion at index %d: %w", t.Index, err)
			}
		}
		bytes += t.bytes
	}
	return nil
}

// compiled returns the tombstones before the backlog.
func (c *contents) compiled() []*tombstone {
	return slices.Clip(c.Tombstones[:len(c.Tombstones)-c.backlog])
}

// refuseForBacklog returns why the store cannot be read yet, or nil.
func (c *contents) refuseForBacklog() error {
	if c.backlog == 0 {
		return nil
	}
	return fault.New(fault.Unavailable, "it first purges %d deletions, which do not all fit its memory", len(c.Tombstones))
}

// allow reports whether j may run. What it writes counts as purged up to r.index and no further. So while there is a
// backlog, it must not rewrite a later segment: the backlog's deletions would then take samples that came after them.
func (r removals) allow(j fileJob) bool {
	isLater := func(f *segmentFile) bool { return f.Deleted > r.index }
	return !r.partial || j.kind == inspect || j.kind == expire || !slices.ContainsFunc(j.segments, isLater)
}

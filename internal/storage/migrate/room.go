package migrate

import (
	"context"
	"errors"

	"github.com/dustin/go-humanize"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/storage/store"
)

func (m *Migration) sortMemory() int64 { return m.cfg.Memory / 4 }

// awaitRoom waits until the disk has room for the sorted logs and the new store, so that a conversion
// fills no disk that others may share. The peers wait meanwhile, since this node does not report.
func (m *Migration) awaitRoom(ctx context.Context) error {
	// An earlier start's files would count twice.
	if err := m.folder.fs.RemoveAll(m.folder.path(scratchDir)); err != nil {
		return err
	}
	if err := m.unstage(); err != nil {
		return err
	}
	m.describe("measures the space that it needs")
	sorted, err := m.old.SortedBytes(m.sortMemory())
	if errors.Is(err, store.ErrCorrupt) { // a peer's read will meet that too
		return nil
	} else if err != nil {
		return err
	}
	copied := m.old.StoredBytes()
	for {
		usage, err := m.folder.fs.GetDiskUsage(m.cfg.Self.DataDir)
		if err != nil || usage.AvailBytes >= uint64(sorted+copied) { // a file system that cannot tell gets a try
			return nil
		}
		m.describe("waits for free space: it needs %s for a second copy of its data, and %s to sort its logs, "+
			"or less of that if the node gets more memory", humanize.IBytes(uint64(copied)), humanize.IBytes(uint64(sorted)))
		if !timing.Sleep(ctx, failurePause) {
			return ctx.Err()
		}
	}
}

package repair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// maxFronts bounds the segments that the mend of one leaves.
const maxFronts = 256

// shrunk is what a mender knows about the rest of a segment whose front it has just moved.
type shrunk struct {
	from    int64           // the number of that segment
	whole   *version.Handle // its handle
	damaged int64           // the ordinal of its first page with damage
}

// mendSegment rewrites f. If the disk has no room for that, it moves a front as a split does, and
// leaves a rest that counts as damaged. Once the fronts have passed all damage, the rest stays as it is.
func (m *mender) mendSegment(f *version.SegmentFile) error {
	begun := f.Former != nil && f.Former == m.shrunk.whole
	whole := func() error {
		part, err := f.Open().Part(f.Size, m.stopped)
		if err != nil {
			return err
		}
		return m.mendPart(f, part)
	}
	if !begun && f.Size <= m.throttle.Room() {
		// The new segment may be larger, and writes take room meanwhile.
		if err := whole(); !errors.Is(err, disk.ErrFull) {
			return err
		}
	}
	// Only its size says where the segment lies in a file that may be a copy without the front.
	if !m.repairer.versions.UsesVersion3() || f.Sequential().Size != f.Size || f.Moved.Pages == 0 && m.frontBytes(f) == 0 {
		return m.ifRoom(f.Handle, f.Size, whole)
	}

	damaged := m.shrunk.damaged
	if !begun || damaged < f.Moved.Pages {
		var err error
		if damaged, err = m.findDamage(f); err != nil || damaged == f.Directory.Entries {
			return err
		}
	}
	if err := m.freeFront(f); err != nil {
		return err
	}
	size := m.frontBytes(f)
	if size == 0 {
		return m.ifRoom(f.Handle, f.Size, whole)
	}
	part, err := f.Open().Part(size, m.stopped)
	if err != nil {
		return err
	}
	size = f.Size // lost pages may reach far
	if part.Rest != nil {
		size -= part.Rest.Size
		m.shrunk = shrunk{f.Number, f.Handle, damaged}
	}
	return m.ifRoom(f.Handle, size, func() error { return m.mendPart(f, part) })
}

// frontBytes returns how much of f can move at a time, or 0.
func (m *mender) frontBytes(f *version.SegmentFile) int64 {
	size := m.throttle.Room() / 2
	if f.Front == version.FrontStays || size < max(compact.MinFrontBytes, f.Size/maxFronts) {
		return 0
	}
	return size
}

// findDamage returns the ordinal of f's first page with damage. If there is none, it records that f is sound.
func (m *mender) findDamage(f *version.SegmentFile) (page int64, err error) {
	file := f.Open()
	if page, err = file.SoundPages(m.stopped); err != nil || page < f.Directory.Entries {
		return page, err
	}
	sound := *f
	sound.Suspect = false
	if sound.Checksum, err = file.ReadChecksum(m.stopped); errors.Is(err, disk.ErrCorrupt) {
		return f.Moved.Pages, nil // in bytes that only the fronts have needed
	}
	if err == nil {
		page, err = file.SoundPages(m.stopped) // or the checksum might vouch for damage that has just come
	}
	if err != nil || page < f.Directory.Entries {
		return page, err
	}
	err = m.repairer.versions.Commit(nil, nil, func(c *version.Contents) { c.Segments[slices.Index(c.Segments, f)] = &sound })
	f.Damaged.Store(err != nil)
	return page, err
}

// FreeFront waits until the space of f's front is given back. A job or the scrub soon
// lets go of it, but a snapshot may take hours, and other files may need a mend by then.
func (m *mender) freeFront(f *version.SegmentFile) error {
	for deadline := time.Now().Add(compact.TickInterval); f.HoldsFront(); {
		switch err := m.stopped(); {
		case err != nil:
			return err
		case f.MayFreeFront():
			m.repairer.jobs.FreeFront(f)
		case time.Now().After(deadline):
			return fmt.Errorf("%w, and a peer's copy keeps the segment from shrinking", disk.ErrFull)
		default:
			timing.Sleep(m.ctx, compact.Turn)
		}
	}
	return nil
}

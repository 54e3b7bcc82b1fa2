package repair

import (
	"errors"
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A replacement leaves no tombstone: until a purge, only its own sample hides the old one. If that is given
// up, here or on the peer that a mend asks, the old value would show again. And no purge can read which it is.
// So in a shard that gives up samples, a mend first purges the segments that the damaged one shadows. It takes
// each of their fragments that a replacement may touch for lost, and asks this store for it before the peers.

// errMendAgain says that a file is still damaged, and that the next try will get further.
var errMendAgain = errors.New("the mend has to begin again")

// unpurged returns a segment that has to be purged before the mend may trust a peer, or nil.
func (m *segmentMend) unpurged() *version.SegmentFile {
	if !m.acceptLoss && (m.hasLost == nil || !m.hasLost()) {
		return nil
	}
	return m.oldestShadowed()
}

// oldestShadowed returns a segment that the file shadows and that shadows no other, or nil.
func (m *segmentMend) oldestShadowed() *version.SegmentFile {
	older := m.contents.ShadowedBy(m.file)
	if len(older) == 0 {
		return nil
	}
	return older[len(older)-1]
}

// purge rewrites a segment without the samples that are not known to be current, and mends it too. The claim includes it.
func (m *mender) purge(f *version.SegmentFile, lossy bool) error {
	return m.ifRoom(f.Handle, f.Size, func() error {
		part, err := f.Open().Part(f.Size, m.stopped)
		if err != nil {
			return err
		}
		mend := &segmentMend{mender: m, file: f, Part: part, replacers: m.contents.Replacers(f)}
		return mend.try(mend.trustingAttempt(lossy))
	})
}

// replaced returns the Replaced of the new segment.
func (m *segmentMend) replaced() uint64 {
	index := m.file.Replaced
	for _, later := range m.replacers {
		index = max(index, later.LastReplacement)
	}
	return index
}

// mayTouch reports whether the cursors' segments may have a sample of the current series in times.
func mayTouch(cursors read.Cursors, times piece.Range) bool {
	return slices.ContainsFunc(cursors, func(c *segment.Cursor) bool {
		s, err := c.At(times.Start)
		return err != nil || s.Count > 0 && s.MinTime <= times.End
	})
}

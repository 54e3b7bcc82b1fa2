package store

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// Residue returns the series that the store holds. Until its cut, a new shard's store has those of its parent.
func (s *Store) Residue() series.Residue {
	return s.versions.ID.ResidueAt(&s.versions.Current().Latest)
}

func (s *Store) holds(key series.Key) bool {
	return s.Residue().Holds(series.Placement{By: s.versions.ID.ShardBy}.Hash(key))
}

// CutCommand deletes all series but those that the store's shard has at a greater modulus.
func (s *Store) CutCommand(modulus int, note []byte) []byte {
	d := command.Division{Kept: series.Residue{Remainder: s.versions.ID.Shard, Modulus: modulus}, By: s.versions.ID.ShardBy, Note: note}
	return d.Encode()
}

// LastCut returns the index of the last cut that was applied, or 0.
func (s *Store) LastCut() uint64 { return s.versions.Current().Latest.Cut.Index }

// CutNote returns the note of the last cut that was applied. The caller must not change it.
func (s *Store) CutNote() []byte { return s.versions.Current().Latest.Cut.Note }

// IsShedding reports whether the samples or the keys that a cut has deleted have yet to be purged and swept.
// A stub does not count while its purge waits for the archive, since it takes little room.
func (s *Store) IsShedding() bool {
	v := s.versions.Current()
	if cut := v.Latest.Cut.Index; v.Latest.Swept < cut {
		return true
	} else if len(v.Deletions.All) == 0 || v.Deletions.All[0].Index > cut {
		return false
	}
	unpurged := version.Where(v.Segments, func(f *version.SegmentFile) bool { return f.Deleted < v.Latest.Cut.Index })
	return len(unpurged) == 0 || slices.ContainsFunc(unpurged, func(f *version.SegmentFile) bool { return !f.LacksArchive.Load() })
}

// KeepCopy leaves the store as it is now in another folder, by hard links where it can. It may be repeated.
func (s *Store) KeepCopy(ctx context.Context, dir string) error {
	if err := s.Flush(ctx); err != nil {
		return err
	}
	v, err := s.versions.Acquire()
	if err != nil {
		return err
	}
	defer v.Release()
	kept := version.Folder{FS: s.versions.FS, Dir: dir}
	return kept.Locked(func() error {
		err := kept.Wipe()
		for f := range v.Files {
			if err == nil && f.Sequential().Size > 0 { // else it is missing here too
				err = vfs.LinkOrCopy(s.versions.FS, f.Disk.Path, kept.Path(s.versions.FS.PathBase(f.Disk.Path)))
			}
		}
		if err != nil {
			return disk.WriteError(err)
		}
		copied := &version.Manifest{Identity: s.versions.ID, Contents: v.Contents}
		copied.Excerpts = nil
		return kept.WriteManifest(copied)
	})
}

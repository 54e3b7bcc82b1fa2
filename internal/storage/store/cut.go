package store

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A cut is the store's part in splitting a shard. It is a deletion of all time whose tombstone tests a series' hash in
// place of its labels. So scans, tallies, mends, excerpts, purges and sweeps need no rule of their own for it.

// A lastCut is what the state keeps of the latest cut.
type lastCut struct {
	Index   uint64
	Modulus int
	Note    []byte `json:",omitempty"`
}

// Residue returns the series that the store holds. Until its cut, a new shard's store has those of its parent.
func (s *Store) Residue() series.Residue { return s.id.residueAt(&s.view.Load().state) }

func (id Identity) residueAt(s *state) series.Residue {
	modulus := cmp.Or(s.Cut.Modulus, id.Shards)
	return series.Residue{Remainder: id.Shard % modulus, Modulus: modulus}
}

func (s *Store) holds(key series.Key) bool {
	return s.Residue().Holds(series.Placement{By: s.id.ShardBy}.Hash(key))
}

// CutCommand deletes all series but those that the store's shard has at a greater modulus.
func (s *Store) CutCommand(modulus int, note []byte) []byte {
	d := command.Division{Kept: series.Residue{Remainder: s.id.Shard, Modulus: modulus}, By: s.id.ShardBy, Note: note}
	return d.Encode()
}

// LastCut returns the index and the modulus of the last cut that was applied, or zeros.
func (s *Store) LastCut() (index uint64, modulus int) {
	cut := s.view.Load().state.Cut
	return cut.Index, cut.Modulus
}

// CutNote returns the note of the last cut that was applied. The caller must not change it.
func (s *Store) CutNote() []byte { return s.view.Load().state.Cut.Note }

// IsShedding reports whether the samples or the keys that a cut has deleted have yet to be purged and swept.
// A stub does not count while its purge waits for the archive, since it takes little room.
func (s *Store) IsShedding() bool {
	v := s.view.Load()
	if cut := v.state.Cut.Index; v.state.Swept < cut {
		return true
	} else if len(v.tombstones.all) == 0 || v.tombstones.all[0].Index > cut {
		return false
	}
	unpurged := where(v.Segments, func(f *segmentFile) bool { return f.Deleted < v.state.Cut.Index })
	return len(unpurged) == 0 || slices.ContainsFunc(unpurged, func(f *segmentFile) bool { return !f.lacksArchive.Load() })
}

// KeepCopy leaves the store as it is now in another folder, by hard links where it can. It may be repeated.
func (s *Store) KeepCopy(ctx context.Context, dir string) error {
	if err := s.Flush(ctx); err != nil {
		return err
	}
	v, err := s.acquire()
	if err != nil {
		return err
	}
	defer v.release()
	kept := folder{s.fs, dir}
	return kept.locked(func() error {
		err := kept.wipe()
		for f := range v.files {
			if err == nil && f.sequential().Size > 0 { // else it is missing here too
				err = vfs.LinkOrCopy(s.fs, f.disk.Path, kept.path(s.fs.PathBase(f.disk.Path)))
			}
		}
		if err != nil {
			return disk.WriteError(err)
		}
		copied := &manifest{s.id, v.contents}
		copied.Excerpts = nil
		return kept.writeManifest(copied)
	})
}

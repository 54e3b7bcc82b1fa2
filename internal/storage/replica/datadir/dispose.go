package datadir

import (
	"errors"
	"os"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A Proof says how much of a data folder other replicas have just been seen to hold. The values travel between nodes.
type Proof int

const (
	// Unproven means that they lack something, or that nobody can tell.
	Unproven Proof = iota
	// EntriesHeld means that they hold all that the store and the log do.
	EntriesHeld
	// AllHeld means that they also hold what is in DamagedDir: they continue what can be read of it, and have never given anything up.
	AllHeld
)

func (p Proof) covers(folder string) bool {
	return p == AllHeld || p == EntriesHeld && folder != DamagedDir
}

// MayHave reports whether a file or folder is not known to be absent.
func (d Dir) MayHave(name string) bool {
	_, err := d.FS.Stat(d.Path(name))
	return !errors.Is(err, os.ErrNotExist)
}

// Dispose deletes a folder that the proof covers, and moves any other to OverriddenDir.
func (d Dir) Dispose(folder string, proof Proof) error {
	switch {
	case !d.MayHave(folder):
		return nil
	case proof.covers(folder):
		return d.remove(folder)
	default:
		d.Log.Warn("a folder is set aside, since it may hold what its shard's voters lack", "folder", folder, "into", d.Path(OverriddenDir))
		return d.SetAside(OverriddenDir, folder)
	}
}

// Vacate disposes of all of a replica.
func (d Dir) Vacate(proof Proof) error {
	// After a crash, a log that is left shows again why its disk is kept, and a disk without one knows that it is lost.
	order := []string{DamagedDir, StoreDir, LogDir}
	if proof.covers(LogDir) {
		order = []string{DamagedDir, LogDir, StoreDir}
	}
	for _, folder := range order {
		if err := d.Dispose(folder, proof); err != nil {
			return err
		}
	}
	if err := d.remove(RefillDir); err != nil {
		return err
	}
	for _, name := range []string{DamageNote, ScrubNote, CompareNote} {
		if err := d.FS.RemoveAll(d.Path(name)); err != nil && !disk.IsUnreadable(err) {
			return err
		}
	}
	return disk.SyncDir(d.FS, d.Root)
}

// Dispose is that of Dir for the open store. It opens an empty one in its place. After a failure none is open.
func (s *Store) Dispose(proof Proof) error {
	if proof.covers(StoreDir) {
		return s.Replace("")
	}
	_ = s.Load().Close() // what it has on the disk is kept either way
	if err := s.Dir.Dispose(StoreDir, proof); err != nil {
		return err
	}
	return s.Open()
}

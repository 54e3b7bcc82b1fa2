package migrate

import (
	"encoding/json"
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// The names in a node's data folder.
const (
	storeDir   = "store"
	damagedDir = "damaged"    // a store that the old release had set aside
	recordName = "MIGRATED"   // describes the new store, once it is complete
	keptDir    = "overridden" // old stores that may hold the only copy of a write

	// These lie side by side, so that one sync of the data folder makes a rename durable.
	stagedDir    = "migration.new"
	stagedRecord = "migration.record"
	scratchDir   = "migration.scratch"
	// retiredDir is named otherwise, since an operator may delete all of those.
	retiredDir = "format1.retired"

	// Earlier releases had these in place of retiredDir.
	earlierRetiredDir = "migration.old"
	earlierDroppedDir = "migration.dropped"
)

// A folder is a node's data folder. The old store is untouched until one rename retires it.
// Every step after that is repeated by the next start, until the retired store is gone.
type folder struct {
	fs      vfs.FS
	dir     string
	replica int
}

func (f folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func (f folder) has(name string) (bool, error) {
	_, err := f.fs.Stat(f.path(name))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// readRecord returns nil for a record that is absent or damaged.
func (f folder) readRecord(name string) (*staged, error) {
	file, err := disk.Open(f.fs, f.path(name))
	if errors.Is(err, disk.ErrCorrupt) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	sealed, err := file.Fetch(nil, 0, int(file.Size))
	text, intact := disk.Unseal(sealed)
	if !intact {
		return nil, err
	}
	record := new(staged)
	return record, json.Unmarshal(text, record)
}

// stage declares the new store complete.
func (f folder) stage(record *staged) error {
	text, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return disk.Replace(f.fs, f.dir, stagedRecord, disk.Seal(text))
}

// unstage removes the new store, whether it is complete or not.
func (f folder) unstage() error {
	if err := f.remove(stagedRecord); err != nil {
		return err
	}
	return f.remove(stagedDir)
}

// retire gives up the old store. The staged one takes its place.
func (f folder) retire() error { return f.move(storeDir, retiredDir) }

// keep sets a folder aside for an operator, if it is there.
func (f folder) keep(name string) error {
	if present, err := f.has(name); !present {
		return err
	}
	return disk.SetAside(f.fs, f.path(name), f.path(keptDir))
}

// prepare readies the folder for a start. If the old store was retired, but what was to
// replace it is gone, it is put back: no replica was ever opened on the new one.
func (f folder) prepare() error {
	if early, _ := f.has(earlierRetiredDir); early { // a folder that cannot be read fails below
		if err := f.move(earlierRetiredDir, retiredDir); err != nil {
			return err
		}
	}
	if err := f.keep(earlierDroppedDir); err != nil {
		return err
	}
	if retired, err := f.has(retiredDir); !retired {
		return err
	}
	if switched, err := f.has(recordName); switched || err != nil {
		return err
	}
	if record, err := f.readRecord(stagedRecord); record != nil || err != nil {
		return err
	}
	if err := f.keep(storeDir); err != nil {
		return err
	}
	return f.move(retiredDir, storeDir)
}

// forgetSwitch clears what an earlier switch has left beside a store of format 1, which has come back since.
func (f folder) forgetSwitch() error {
	if err := f.keep(retiredDir); err != nil {
		return err
	}
	return f.remove(recordName)
}

// finish does what remains once the old store is retired, or has vanished.
// It calls startLog when a staged store is in place.
func (f folder) finish(startLog func(index uint64, fenced int) error) error {
	retired, err := f.has(retiredDir)
	if err != nil {
		return err
	}
	record, err := f.readRecord(stagedRecord)
	if err != nil {
		return err
	}
	if retired && record != nil {
		if err := f.move(stagedDir, storeDir); err != nil {
			return err
		}
		if err := startLog(record.Index, record.Fenced); err != nil {
			return err
		}
		if err := f.move(stagedRecord, recordName); err != nil {
			return err
		}
	}
	if retired {
		if err := f.releaseRetired(); err != nil {
			return err
		}
	}
	return errors.Join(f.unstage(), f.remove(scratchDir))
}

// releaseRetired deletes the old store if the new one has all of it, and otherwise keeps it.
func (f folder) releaseRetired() error {
	record, err := f.readRecord(recordName)
	if err != nil {
		return err
	}
	if err := f.keep(damagedDir); err != nil { // it was never read
		return err
	}
	if record == nil || !slices.Contains(record.Replaces, f.replica) {
		return f.keep(retiredDir)
	}
	return f.remove(retiredDir)
}

// move durably renames, unless that is done.
func (f folder) move(from, to string) error {
	present, err := f.has(from)
	if present {
		err = f.fs.Rename(f.path(from), f.path(to))
	}
	if err != nil {
		return err
	}
	return disk.SyncDir(f.fs, f.dir)
}

func (f folder) remove(name string) error {
	if present, err := f.has(name); !present {
		return err
	}
	if err := f.fs.RemoveAll(f.path(name)); err != nil {
		return err
	}
	return disk.SyncDir(f.fs, f.dir)
}

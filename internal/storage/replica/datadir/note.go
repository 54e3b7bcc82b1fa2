package datadir

import (
	"encoding/json"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A note is a small file of JSON with a checksum. A replica can do without any of them.

// The notes on a replica's store: its known damage, and how far the two parts of its scrub are.
const (
	DamageNote  = "damage"
	ScrubNote   = "scrub"
	CompareNote = "compare"
)

// ReadNote returns what a note holds, or the zero value if it is missing or damaged.
func ReadNote[T any](d Dir, name string) (value T) {
	f, err := d.FS.Open(d.Path(name))
	if err != nil {
		return value
	}
	sealed, err := io.ReadAll(f)
	text, intact := disk.Unseal(sealed)
	if errors.Join(err, f.Close()) != nil || !intact || json.Unmarshal(text, &value) != nil {
		return *new(T)
	}
	return value
}

// SaveNote replaces a note durably.
func (d Dir) SaveNote(name string, value any) error {
	text, _ := json.Marshal(value) // it is plain data
	return disk.Replace(d.FS, d.Root, name, disk.Seal(text))
}

// JotNote replaces a note without a sync. It reports no failure, since the disk's own are noticed elsewhere.
func (d Dir) JotNote(name string, value any) {
	text, _ := json.Marshal(value) // it is plain data
	path := d.Path(name)
	f, err := d.FS.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	_, err = f.Write(disk.Seal(text))
	if errors.Join(err, f.Close()) == nil {
		_ = d.FS.Rename(path+".new", path)
	}
}

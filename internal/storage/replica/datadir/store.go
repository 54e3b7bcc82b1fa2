package datadir

import (
	"errors"
	"os"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A disk that seems damaged is opened openAttempts times, openPause apart, since a read error may pass.
const (
	openAttempts = 3
	openPause    = 300 * time.Millisecond
)

// Persistently calls open until that does not find damage, or has done so every time.
func Persistently(open func() error) error {
	err := open()
	for attempt := 1; attempt < openAttempts && errors.Is(err, disk.ErrCorrupt); attempt++ {
		time.Sleep(openPause)
		err = open()
	}
	return err
}

// A Store holds the store that is open in a data folder. A refill replaces that, so users load it for each task.
type Store struct {
	Dir      Dir
	Identity store.Identity
	Options  store.Options
	// OnCorrupt is called for a store that cannot be opened.
	OnCorrupt func(error)

	current atomic.Pointer[store.Store]
	named   naming
	// setAsideAs is where Open has moved a store.
	setAsideAs string
}

// Load returns the store that was last opened. While it is being replaced, it fails with store.ErrClosed.
func (s *Store) Load() *store.Store { return s.current.Load() }

// Open opens the store. One that is blank or cannot be opened becomes an empty one, which the log or a peer fills.
func (s *Store) Open() error {
	path := s.Dir.Path(StoreDir)
	open := func() error {
		opened, err := store.Open(path, s.Identity, s.Options)
		if err == nil {
			s.current.Store(opened)
		}
		return err
	}
	switch err := Persistently(open); {
	case errors.Is(err, store.ErrCorrupt):
		s.OnCorrupt(err)
	case !errors.Is(err, store.ErrUnformatted):
		return err
	}
	err := store.Format(s.Dir.FS, path, s.Identity)
	if errors.Is(err, os.ErrExist) || errors.Is(err, store.ErrCorrupt) { // files without a manifest that can be read
		s.setAsideAs, _ = disk.FreePath(s.Dir.FS, s.Dir.Path(DamagedDir), StoreDir) // SetAside reports a failure
		if err = s.Dir.SetAside(DamagedDir, StoreDir); err == nil {
			err = store.Format(s.Dir.FS, path, s.Identity)
		}
	}
	if err != nil {
		return err
	}
	return open()
}

// Keep is Open for a folder whose store is still open.
func (s *Store) Keep(opened *store.Store) { s.current.Store(opened) }

// Replace deletes the store, and opens in its place the one at path, or an empty one if path is "".
// After a failure no store is open.
func (s *Store) Replace(path string) error {
	_ = s.Load().Close() // it is about to be deleted
	if err := s.Dir.ReplaceStore(path); err != nil {
		return err
	}
	return s.Open()
}

// ReplaceStore is Replace for a store that is not open.
func (d Dir) ReplaceStore(path string) error {
	fs, dir := d.FS, d.Path(StoreDir)
	if err := store.Wipe(fs, dir); err != nil && !disk.IsUnreadable(err) {
		return err
	}
	if err := d.remove(StoreDir); err != nil {
		return err
	}
	if path != "" {
		if err := fs.Rename(path, dir); err != nil {
			return err
		}
	}
	return disk.SyncDir(fs, d.Root)
}

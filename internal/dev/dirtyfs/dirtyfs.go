// Package dirtyfs is a disk in memory for tests, which counts the bytes that a kernel would hold as dirty pages.
//
// Dirty pages count against a node's memory cap. For example, a test writes a large file through an [FS], and requires
// that [FS.Peak] stays small.
package dirtyfs

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An FS counts what is written and not yet synced, also once its file is closed.
type FS struct {
	vfs.FS

	mu          sync.Mutex
	dirty, peak int
}

// New returns an empty disk.
func New() *FS { return &FS{FS: vfs.NewMem()} }

// Peak returns the most bytes that were dirty at one time.
func (fs *FS) Peak() int {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.peak
}

// Create implements vfs.FS.
func (fs *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.watch(fs.FS.Create(name, category))
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.watch(fs.FS.OpenReadWrite(name, category, opts...))
}

func (fs *FS) watch(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: f, fs: fs}, nil
}

type file struct {
	vfs.File
	fs    *FS
	dirty int // under fs.mu
}

func (f *file) Write(data []byte) (int, error) { return f.wrote(f.File.Write(data)) }

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	return f.wrote(f.File.WriteAt(data, offset))
}

func (f *file) Sync() error     { return f.synced(f.File.Sync()) }
func (f *file) SyncData() error { return f.synced(f.File.SyncData()) }

func (f *file) wrote(n int, err error) (int, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.dirty += n
	f.fs.dirty += n
	f.fs.peak = max(f.fs.peak, f.fs.dirty)
	return n, err
}

func (f *file) synced(err error) error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.fs.dirty -= f.dirty
	f.dirty = 0
	return err
}

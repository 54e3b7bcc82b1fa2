package store

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

const (
	reserveName  = "RESERVE"
	reserveBytes = 128 << 10
)

// A reserve is a file whose space is lent to a new manifest when the disk is full, so that deletions and retention
// can still free space. That space counts as free meanwhile, and a seal or a job that took it would never give it back.
// So they write through the reserve's outputs, which wait.
type reserve struct {
	folder
	lending sync.RWMutex
}

// lend runs write with the reserve's space, and then takes back what is left of that.
func (r *reserve) lend(write func() error) error {
	r.lending.Lock()
	defer r.lending.Unlock()
	_ = r.fs.Remove(r.path(reserveName)) // without one, the write fails again
	defer r.fill()
	return write()
}

// keep sets space aside if it can. An empty store has nothing to free.
func (r *reserve) keep(c *contents) {
	if len(c.Tables)+len(c.Segments) == 0 || r.held() == r.wanted() {
		return
	}
	r.lending.Lock()
	defer r.lending.Unlock()
	r.fill()
}

// wanted is enough for a manifest of twice the size.
func (r *reserve) wanted() int64 {
	return reserveBytes * (1 + 2*r.sizeOf(manifestName)/reserveBytes)
}

func (r *reserve) held() int64 { return r.sizeOf(reserveName) }

func (r *reserve) sizeOf(name string) int64 {
	if info, err := r.fs.Stat(r.path(name)); err == nil {
		return info.Size()
	}
	return 0
}

// fill takes as much as there is, a block at a time, since a write that does not fit may take nothing.
func (r *reserve) fill() {
	const blockBytes = 4 << 10
	file, err := r.fs.Create(r.path(reserveName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	for left := r.wanted(); left > 0 && err == nil; left -= blockBytes {
		_, err = file.Write(make([]byte, blockBytes))
	}
	_ = errors.Join(file.Sync(), file.Close(), disk.SyncDir(r.fs, r.dir))
}

// manifestRoom returns the space that a new manifest could use.
func (r *reserve) manifestRoom() (uint64, error) {
	r.lending.RLock()
	defer r.lending.RUnlock()
	usage, err := r.fs.GetDiskUsage(r.dir)
	return usage.AvailBytes + uint64(r.held()), err
}

// outputs returns the file system for new tables and segments.
func (r *reserve) outputs() vfs.FS { return outputFS{r.fs, &r.lending} }

type outputFS struct {
	vfs.FS
	lending *sync.RWMutex
}

func (fs outputFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return outputFile{file, fs.lending}, nil
}

type outputFile struct {
	vfs.File
	lending *sync.RWMutex
}

func (f outputFile) Write(data []byte) (int, error) {
	f.lending.RLock()
	defer f.lending.RUnlock()
	return f.File.Write(data)
}

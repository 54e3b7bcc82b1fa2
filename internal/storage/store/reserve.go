package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

const (
	reserveName  = "RESERVE"
	reserveBytes = 128 << 10
	// A file system that needs room to create a file gets that from so many extra files. They are lent one by one,
	// so that some are left if another program takes what was lent.
	extraFiles, extraBytes = 4, 512 << 10
)

// A reserve is a file whose space is lent to a new manifest when the disk is full, so that deletions and retention
// can still free space. That space counts as free meanwhile, and a seal or a job that took it would never give it back.
// So they write through the reserve's outputs, which wait.
type reserve struct {
	folder
	// lending is a lock for readers and writers that may be held across I/O, as a disk.Gate may.
	lending *semaphore.Weighted
	extras  []string // the names of the extra files
}

const shared, exclusive = 1, math.MaxInt32

func newReserve(f folder) reserve {
	r := reserve{folder: f, lending: semaphore.NewWeighted(exclusive)}
	if disk.NeedsRoomToCreate(f.fs, f.dir) {
		for i := range extraFiles {
			r.extras = append(r.extras, fmt.Sprintf("%s.%d", reserveName, i+1))
		}
	}
	return r
}

func (r *reserve) hold(weight int64) (release func()) {
	_ = r.lending.Acquire(context.Background(), weight) // only a context could fail it
	return func() { r.lending.Release(weight) }
}

// lend runs write with the reserve's space, and then takes back what is left of that.
func (r *reserve) lend(write func() error) (err error) {
	defer r.hold(exclusive)()
	defer r.fill()
	for _, name := range append([]string{reserveName}, r.extras...) {
		_ = r.fs.Remove(r.path(name)) // without one, the write fails again
		if err = write(); !mayRetryWithRoom(err) {
			break
		}
	}
	return err
}

// mayRetryWithRoom reports whether a write has changed nothing, for want of room.
func mayRetryWithRoom(err error) bool {
	return errors.Is(err, ErrFull) && !errors.Is(err, disk.ErrUnsure)
}

// keep sets space aside if it can. An empty store has nothing to free.
func (r *reserve) keep(c *contents) {
	if len(c.Tables)+len(c.Segments) == 0 || r.held() == r.wanted() && len(r.shortExtras()) == 0 {
		return
	}
	defer r.hold(exclusive)()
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

func (r *reserve) shortExtras() []string {
	return where(r.extras, func(name string) bool { return r.sizeOf(name) < extraBytes })
}

func (r *reserve) fill() {
	if wanted := r.wanted(); r.held() != wanted {
		r.take(reserveName, wanted)
	}
	for _, name := range r.shortExtras() {
		r.take(name, extraBytes)
	}
}

// take makes a file of up to so many bytes, a block at a time, since a write that does not fit may take nothing.
func (r *reserve) take(name string, bytes int64) {
	const blockBytes = 4 << 10
	file, err := r.fs.Create(r.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	for block := make([]byte, blockBytes); bytes > 0 && err == nil; bytes -= blockBytes {
		rand.Read(block) // a file system that compresses would keep no room for zeros
		_, err = file.Write(block)
	}
	_ = errors.Join(file.Sync(), file.Close(), disk.SyncDir(r.fs, r.dir))
}

// manifestRoom returns the space that a new manifest could use.
func (r *reserve) manifestRoom() (uint64, error) {
	defer r.hold(shared)()
	usage, err := r.fs.GetDiskUsage(r.dir)
	return usage.AvailBytes + uint64(r.held()), err
}

// outputs returns the file system for new tables and segments.
func (r *reserve) outputs() vfs.FS { return outputFS{r.fs, r} }

type outputFS struct {
	vfs.FS
	reserve *reserve
}

func (fs outputFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return outputFile{file, fs.reserve}, nil
}

type outputFile struct {
	vfs.File
	reserve *reserve
}

func (f outputFile) Write(data []byte) (int, error) {
	defer f.reserve.hold(shared)()
	return f.File.Write(data)
}

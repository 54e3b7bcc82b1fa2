package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

const (
	reserveName, secondReserveName = "RESERVE", "RESERVE.2"
	// reserveBytes is the least that both have together.
	reserveBytes = 128 << 10
)

// A reserve is two files that take a new manifest when the disk is full, so that deletions and retention can still
// free space. The manifest is written into one of them, which then becomes the manifest, and the former manifest
// becomes the other. So no file is created, and no space is ever free for another program to take.
//
// Where even a write in place needs room, their space is lent instead. It counts as free meanwhile, and a seal or
// a job that took it would never give it back. So they write through the reserve's outputs, which wait.
type reserve struct {
	folder
	// manifestBytes is the size of the manifest, without any padding.
	manifestBytes atomic.Int64
	// lending is a lock for readers and writers that may be held across I/O, as a disk.Gate may.
	lending *semaphore.Weighted
}

const shared, exclusive = 1, math.MaxInt32

func newReserve(f folder) *reserve {
	return &reserve{folder: f, lending: semaphore.NewWeighted(exclusive)}
}

func (r *reserve) hold(weight int64) (release func()) {
	_ = r.lending.Acquire(context.Background(), weight) // only a context could fail it
	return func() { r.lending.Release(weight) }
}

// replaceManifest is writeManifest, also on a full disk.
func (r *reserve) replaceManifest(m *manifest) error {
	data, err := m.encode()
	if err != nil {
		return err
	}
	write := func() error { return disk.Replace(r.fs, r.dir, manifestName, data) }
	if err = write(); mayRetryWithRoom(err) {
		err = r.swapIn(data)
	}
	if mayRetryWithRoom(err) {
		err = r.lend(write)
	}
	if err == nil {
		r.manifestBytes.Store(int64(len(data)))
	}
	return err
}

// mayRetryWithRoom reports whether a write has changed nothing, for want of room.
func mayRetryWithRoom(err error) bool {
	return errors.Is(err, ErrFull) && !errors.Is(err, disk.ErrUnsure)
}

// swapIn writes a manifest into the larger of the files, and renames that. It fails as disk.Replace does.
func (r *reserve) swapIn(data []byte) error {
	defer r.hold(exclusive)()
	next, other := r.bySize()
	if !r.mayOverwrite(next) {
		if next, other = other, next; !r.mayOverwrite(next) {
			return ErrFull
		}
	}
	// Unless the last swap is durable, a crash could make this file the manifest again.
	if err := disk.SyncDir(r.fs, r.dir); err != nil {
		return err
	}
	if err := disk.Overwrite(r.fs, r.path(next), padManifest(data, int(r.sizeOf(next)))); err != nil {
		return err
	}
	if r.sizeOf(other) < r.sizeOf(manifestName) {
		_ = r.fs.Remove(r.path(other))
		_ = r.fs.Link(r.path(manifestName), r.path(other)) // or else its space is freed, and keep takes that
	}
	return disk.Rename(r.fs, r.dir, next, manifestName)
}

func (r *reserve) bySize() (larger, smaller string) {
	if r.sizeOf(reserveName) < r.sizeOf(secondReserveName) {
		return secondReserveName, reserveName
	}
	return reserveName, secondReserveName
}

// mayOverwrite reports whether a file exists, and is surely no link to the manifest. A swap that was cut short leaves one.
func (r *reserve) mayOverwrite(name string) bool {
	own, err := r.read(name)
	current, manifestErr := r.readManifest()
	return err == nil && manifestErr == nil && !bytes.Equal(own, current)
}

// lend runs write with the reserve's space, and then takes back what is left of that.
func (r *reserve) lend(write func() error) error {
	defer r.hold(exclusive)()
	_ = errors.Join(r.fs.Remove(r.path(reserveName)), r.fs.Remove(r.path(secondReserveName))) // without them, the write fails again
	defer r.fill()
	return write()
}

// open is keep for a store that has just read its manifest.
func (r *reserve) open(m *manifest) {
	data, _ := m.encode() // it has been encoded before
	r.manifestBytes.Store(int64(len(data)))
	r.keep(&m.contents)
	disk.PrepareInPlace(r.fs, r.path(reserveName))
	disk.PrepareInPlace(r.fs, r.path(secondReserveName))
}

// keep sets space aside if it can. An empty store has nothing to free.
func (r *reserve) keep(c *contents) {
	if len(c.Tables)+len(c.Segments) == 0 || r.sizeOf(reserveName) == r.wanted() && r.sizeOf(secondReserveName) == r.wanted() {
		return
	}
	defer r.hold(exclusive)()
	r.fill()
}

// wanted is the size of each file. It is enough for a manifest of twice the size, and the deletions of a full disk.
func (r *reserve) wanted() int64 {
	const step = reserveBytes / 2
	return step * (1 + (2*r.manifestBytes.Load()+step*3/4)/step)
}

func (r *reserve) held() int64 { return r.sizeOf(reserveName) + r.sizeOf(secondReserveName) }

func (r *reserve) sizeOf(name string) int64 {
	if info, err := r.fs.Stat(r.path(name)); err == nil {
		return info.Size()
	}
	return 0
}

// fill makes both files anew, since one may be a former manifest, with the selectors of deletions.
func (r *reserve) fill() {
	larger, smaller := r.bySize()
	_ = r.renew(smaller) && r.renew(larger)
}

// renew replaces a file by one of the wanted size, or else by a larger one than it is, and reports whether there was room.
// It takes a block at a time, since a write that does not fit may take nothing.
func (r *reserve) renew(name string) (hadRoom bool) {
	const blockBytes, draft = 4 << 10, reserveName + ".new"
	file, err := disk.CreateInPlace(r.fs, r.path(draft))
	if err != nil {
		return false
	}
	block := make([]byte, blockBytes)
	for left := r.wanted(); left > 0 && err == nil; left -= blockBytes {
		rand.Read(block) // a file system that compresses would keep no room for zeros
		_, err = file.Write(block)
	}
	isBetter := errors.Join(file.Sync(), file.Close()) == nil && (err == nil || r.sizeOf(draft) > r.sizeOf(name))
	if !isBetter || disk.Rename(r.fs, r.dir, draft, name) != nil {
		_ = r.fs.Remove(r.path(draft)) // or else the next one replaces it
		return false
	}
	return err == nil
}

// manifestRoom returns how much two manifests could grow.
func (r *reserve) manifestRoom() (uint64, error) {
	defer r.hold(shared)()
	usage, err := r.fs.GetDiskUsage(r.dir)
	padding := max(r.sizeOf(manifestName)-r.manifestBytes.Load(), 0)
	return usage.AvailBytes + uint64(min(r.held()+padding, reserveBytes)), err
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

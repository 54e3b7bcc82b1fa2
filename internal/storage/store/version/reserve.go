package version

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
	// ReserveName is the name of the reserve's first file.
	ReserveName, secondReserveName = "RESERVE", "RESERVE.2"
	// ReserveBytes is the least that both have together.
	ReserveBytes = 128 << 10
)

// A Reserve is two files that take a new manifest when the disk is full, so that deletions and retention can still
// free space. The manifest is written into one of them, which then becomes the manifest, and the former manifest
// becomes the other. So no file is created, and no space is ever free for another program to take.
//
// Where even a write in place needs room, their space is lent instead. It counts as free meanwhile, and a seal or
// a job that took it would never give it back. So they write through the reserve's outputs, which wait.
type Reserve struct {
	Folder
	// manifestBytes is the size of the manifest, without any padding.
	manifestBytes atomic.Int64
	// lending is a lock for readers and writers that may be held across I/O, as a disk.Gate may.
	lending *semaphore.Weighted
}

const shared, exclusive = 1, math.MaxInt32

// NewReserve returns the reserve of a folder, without touching the disk.
func NewReserve(f Folder) *Reserve {
	return &Reserve{Folder: f, lending: semaphore.NewWeighted(exclusive)}
}

func (r *Reserve) hold(weight int64) (release func()) {
	_ = r.lending.Acquire(context.Background(), weight) // only a context could fail it
	return func() { r.lending.Release(weight) }
}

// replaceManifest is WriteManifest, also on a full disk.
func (r *Reserve) replaceManifest(m *Manifest) error {
	data, err := m.Encode()
	if err != nil {
		return err
	}
	write := func() error { return disk.Replace(r.FS, r.Dir, ManifestName, data) }
	if err = write(); mayRetryWithRoom(err) {
		err = r.SwapIn(data)
	}
	if mayRetryWithRoom(err) {
		err = r.Lend(write)
	}
	if err == nil {
		r.manifestBytes.Store(int64(len(data)))
	}
	return err
}

// mayRetryWithRoom reports whether a write has changed nothing, for want of room.
func mayRetryWithRoom(err error) bool {
	return errors.Is(err, disk.ErrFull) && !errors.Is(err, disk.ErrUnsure)
}

// SwapIn writes a manifest into the larger of the files, and renames that. It fails as disk.Replace does.
func (r *Reserve) SwapIn(data []byte) error {
	defer r.hold(exclusive)()
	next, other := r.bySize()
	if !r.mayOverwrite(next) {
		if next, other = other, next; !r.mayOverwrite(next) {
			return disk.ErrFull
		}
	}
	// Unless the last swap is durable, a crash could make this file the manifest again.
	if err := disk.SyncDir(r.FS, r.Dir); err != nil {
		return err
	}
	if err := disk.Overwrite(r.FS, r.Path(next), padManifest(data, int(r.sizeOf(next)))); err != nil {
		return err
	}
	if r.sizeOf(other) < r.sizeOf(ManifestName) {
		_ = r.FS.Remove(r.Path(other))
		_ = r.FS.Link(r.Path(ManifestName), r.Path(other)) // or else its space is freed, and keep takes that
	}
	return disk.Rename(r.FS, r.Dir, next, ManifestName)
}

func (r *Reserve) bySize() (larger, smaller string) {
	if r.sizeOf(ReserveName) < r.sizeOf(secondReserveName) {
		return secondReserveName, ReserveName
	}
	return ReserveName, secondReserveName
}

// mayOverwrite reports whether a file exists, and is surely no link to the manifest. A swap that was cut short leaves one.
func (r *Reserve) mayOverwrite(name string) bool {
	own, err := r.read(name)
	current, manifestErr := r.ReadManifest()
	return err == nil && manifestErr == nil && !bytes.Equal(own, current)
}

// Lend runs write with the reserve's space, and then takes back what is left of that.
func (r *Reserve) Lend(write func() error) error {
	defer r.hold(exclusive)()
	_ = errors.Join(r.FS.Remove(r.Path(ReserveName)), r.FS.Remove(r.Path(secondReserveName))) // without them, the write fails again
	defer r.Fill()
	return write()
}

// open is keep for a store that has just read its manifest.
func (r *Reserve) open(m *Manifest) {
	data, _ := m.Encode() // it has been encoded before
	r.manifestBytes.Store(int64(len(data)))
	r.keep(&m.Contents)
	disk.PrepareInPlace(r.FS, r.Path(ReserveName))
	disk.PrepareInPlace(r.FS, r.Path(secondReserveName))
}

// keep sets space aside if it can. An empty store has nothing to free.
func (r *Reserve) keep(c *Contents) {
	if len(c.Tables)+len(c.Segments) == 0 || r.sizeOf(ReserveName) == r.wanted() && r.sizeOf(secondReserveName) == r.wanted() {
		return
	}
	defer r.hold(exclusive)()
	r.Fill()
}

// wanted is the size of each file. It is enough for a manifest of twice the size, and the deletions of a full disk.
func (r *Reserve) wanted() int64 {
	const step = ReserveBytes / 2
	return step * (1 + (2*r.manifestBytes.Load()+step*3/4)/step)
}

// Held returns the size of both files.
func (r *Reserve) Held() int64 { return r.sizeOf(ReserveName) + r.sizeOf(secondReserveName) }

func (r *Reserve) sizeOf(name string) int64 {
	if info, err := r.FS.Stat(r.Path(name)); err == nil {
		return info.Size()
	}
	return 0
}

// Fill makes both files anew, since one may be a former manifest, with the selectors of deletions.
func (r *Reserve) Fill() {
	larger, smaller := r.bySize()
	_ = r.renew(smaller) && r.renew(larger)
}

// renew replaces a file by one of the wanted size, or else by a larger one than it is, and reports whether there was room.
// It takes a block at a time, since a write that does not fit may take nothing.
func (r *Reserve) renew(name string) (hadRoom bool) {
	const blockBytes, draft = 4 << 10, ReserveName + ".new"
	file, err := disk.CreateInPlace(r.FS, r.Path(draft))
	if err != nil {
		return false
	}
	block := make([]byte, blockBytes)
	for left := r.wanted(); left > 0 && err == nil; left -= blockBytes {
		rand.Read(block) // a file system that compresses would keep no room for zeros
		_, err = file.Write(block)
	}
	isBetter := errors.Join(file.Sync(), file.Close()) == nil && (err == nil || r.sizeOf(draft) > r.sizeOf(name))
	if !isBetter || disk.Rename(r.FS, r.Dir, draft, name) != nil {
		_ = r.FS.Remove(r.Path(draft)) // or else the next one replaces it
		return false
	}
	return err == nil
}

// ManifestRoom returns how much two manifests could grow.
func (r *Reserve) ManifestRoom() (uint64, error) {
	defer r.hold(shared)()
	usage, err := r.FS.GetDiskUsage(r.Dir)
	padding := max(r.sizeOf(ManifestName)-r.manifestBytes.Load(), 0)
	return usage.AvailBytes + uint64(min(r.Held()+padding, ReserveBytes)), err
}

// Outputs returns the file system for new tables and segments.
func (r *Reserve) Outputs() vfs.FS { return outputFS{r.FS, r} }

type outputFS struct {
	vfs.FS
	reserve *Reserve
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
	reserve *Reserve
}

func (f outputFile) Write(data []byte) (int, error) {
	defer f.reserve.hold(shared)()
	return f.File.Write(data)
}

package store

import (
	"math"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A sizedDisk is a disk in memory that can fill, and that counts what is done with it.
type sizedDisk struct {
	vfs.FS

	mu    sync.Mutex
	size  int64
	files map[string]int64
	diskTally
	// isGreedy has another program take all space as soon as it is free.
	isGreedy bool
}

// A diskTally is in bytes. Those that are named for samples count only segments, and so does read.
type diskTally struct {
	used, written                        int64
	samples, writtenSamples, peakSamples int64
	read                                 int64
	refused                              int // writes
}

func newSizedDisk() *sizedDisk {
	return &sizedDisk{FS: vfs.NewMem(), size: math.MaxInt64, files: make(map[string]int64)}
}

func (d *sizedDisk) locked(do func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	do()
}

func (d *sizedDisk) tally() (now diskTally) {
	d.locked(func() { now = d.diskTally })
	return now
}

func (d *sizedDisk) resetPeak()            { d.locked(func() { d.peakSamples = d.samples }) }
func (d *sizedDisk) leaveFree(bytes int64) { d.locked(func() { d.size = d.used + bytes }) }

// setGreedy leaves no byte free.
func (d *sizedDisk) setGreedy(is bool) { d.locked(func() { d.size, d.isGreedy = d.used, is }) }

// grow runs under d.mu.
func (d *sizedDisk) grow(name string, bytes int64) {
	d.files[name] += bytes
	d.used, d.written = d.used+bytes, d.written+max(bytes, 0)
	if d.isGreedy {
		d.size = d.used
	}
	if strings.HasSuffix(name, version.SegmentSuffix) {
		d.samples, d.writtenSamples = d.samples+bytes, d.writtenSamples+max(bytes, 0)
		d.peakSamples = max(d.peakSamples, d.samples)
	}
}

func (d *sizedDisk) GetDiskUsage(string) (usage vfs.DiskUsage, _ error) {
	d.locked(func() { usage.AvailBytes = uint64(max(d.size-d.used, 0)) })
	return usage, nil
}

func (d *sizedDisk) Remove(name string) error {
	d.locked(func() { d.grow(name, -d.files[name]) })
	return d.FS.Remove(name)
}

func (d *sizedDisk) Rename(from, to string) error {
	d.locked(func() {
		d.grow(to, -d.files[to])
		d.files[to], d.files[from] = d.files[from], 0
	})
	return d.FS.Rename(from, to)
}

// Link counts the manifest's space for its new name, since the old one is about to be replaced.
func (d *sizedDisk) Link(from, to string) error {
	if strings.HasSuffix(from, version.ManifestName) {
		d.locked(func() { d.files[to], d.files[from] = d.files[from], 0 })
	}
	return d.FS.Link(from, to)
}

func (d *sizedDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, opts...)
	return sizedFile{f, d, name}, err
}

func (d *sizedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.locked(func() { d.grow(name, -d.files[name]) })
	f, err := d.FS.Create(name, category)
	return sizedFile{f, d, name}, err
}

func (d *sizedDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, version.SegmentSuffix) {
		return f, err
	}
	return sizedFile{f, d, name}, nil
}

type sizedFile struct {
	vfs.File
	disk *sizedDisk
	name string
}

func (f sizedFile) take(bytes int64) (err error) {
	f.disk.locked(func() {
		if bytes > max(f.disk.size-f.disk.used, 0) {
			f.disk.refused, err = f.disk.refused+1, syscall.ENOSPC
		} else {
			f.disk.grow(f.name, bytes)
		}
	})
	return err
}

func (f sizedFile) Write(p []byte) (int, error) {
	if err := f.take(int64(len(p))); err != nil {
		return 0, err
	}
	return f.File.Write(p)
}

func (f sizedFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.take(max(offset+int64(len(p))-must(f.Stat()).Size(), 0)); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}

func (f sizedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.locked(func() { f.disk.read += int64(len(p)) })
	return f.File.ReadAt(p, offset)
}

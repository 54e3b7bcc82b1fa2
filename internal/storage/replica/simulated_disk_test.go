package replica

import (
	"maps"
	"path"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A sizedDisk gives a file system a size, for the life of one process. As on a real one, a file takes what has
// been written or allocated, and keeps that until it has no name and is closed.
type sizedDisk struct {
	vfs.FS

	mu sync.Mutex
	// size is 0 for a disk without limit.
	size, used int64
	names      map[string]*extent
}

// An extent is the space of one file. users counts its names and its open handles.
type extent struct {
	bytes int64
	users int
}

// newSizedDisk takes over the files of fs. before is the last process's view of them, if any.
func newSizedDisk(fs vfs.FS, size int64, before *sizedDisk) *sizedDisk {
	d := &sizedDisk{FS: fs, size: size, names: map[string]*extent{}}
	d.scan("/", before)
	return d
}

func (d *sizedDisk) scan(dir string, before *sizedDisk) {
	names, _ := d.List(dir) // a blank disk has none
	for _, name := range names {
		name = path.Join(dir, name)
		info, err := d.Stat(name)
		switch {
		case err != nil:
		case info.IsDir():
			d.scan(name, before)
		default:
			d.names[name] = &extent{bytes: max(info.Size(), before.allocated(name)), users: 1}
			d.used += d.names[name].bytes
		}
	}
}

func (d *sizedDisk) allocated(name string) int64 {
	if d == nil {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if e := d.names[name]; e != nil {
		return e.bytes
	}
	return 0
}

func (d *sizedDisk) resize(size int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.size = size
}

func (d *sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	size := d.size
	if size == 0 {
		size = 1 << 40
	}
	return vfs.DiskUsage{TotalBytes: uint64(size), UsedBytes: uint64(d.used), AvailBytes: uint64(max(size-d.used, 0))}, nil
}

// grow makes an extent at least so large.
func (d *sizedDisk) grow(e *extent, bytes int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	more := max(bytes-e.bytes, 0)
	if more > 0 && d.size > 0 && d.used+more > d.size {
		return syscall.ENOSPC
	}
	e.bytes += more
	d.used += more
	return nil
}

func (d *sizedDisk) release(e *extent) {
	if e.users--; e.users == 0 {
		d.used -= e.bytes
	}
}

// unlink takes away a name and all names below it, and returns their extents by what follows the name.
func (d *sizedDisk) unlink(name string) map[string]*extent {
	gone := map[string]*extent{}
	maps.DeleteFunc(d.names, func(other string, e *extent) bool {
		rest, ok := strings.CutPrefix(other, name)
		if ok = ok && (rest == "" || rest[0] == '/'); ok {
			gone[rest] = e
		}
		return ok
	})
	return gone
}

func (d *sizedDisk) remove(name string) {
	for _, e := range d.unlink(name) {
		d.release(e)
	}
}

// after runs account if an operation has succeeded.
func (d *sizedDisk) after(err error, account func()) error {
	if err == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		account()
	}
	return err
}

func (d *sizedDisk) Remove(name string) error {
	return d.after(d.FS.Remove(name), func() { d.remove(name) })
}

func (d *sizedDisk) RemoveAll(name string) error {
	return d.after(d.FS.RemoveAll(name), func() { d.remove(name) })
}

func (d *sizedDisk) Rename(from, to string) error {
	return d.after(d.FS.Rename(from, to), func() {
		d.remove(to)
		for rest, e := range d.unlink(from) {
			d.names[to+rest] = e
		}
	})
}

func (d *sizedDisk) Link(from, to string) error {
	return d.after(d.FS.Link(from, to), func() {
		d.names[to] = d.names[from]
		d.names[to].users++
	})
}

func (d *sizedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	return d.track(name, f, d.after(err, func() { d.remove(name) }))
}

func (d *sizedDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, opts...)
	return d.track(name, f, err)
}

func (d *sizedDisk) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, c, opts...)
	return d.track(name, f, err)
}

func (d *sizedDisk) track(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.names[name] == nil {
		d.names[name] = &extent{users: 1}
	}
	d.names[name].users++
	return &sizedFile{File: f, disk: d, extent: d.names[name]}, nil
}

type sizedFile struct {
	vfs.File
	disk   *sizedDisk
	extent *extent
	// offset is where Write goes on.
	offset int64
}

func (f *sizedFile) Write(data []byte) (int, error) {
	if err := f.disk.grow(f.extent, f.offset+int64(len(data))); err != nil {
		return 0, err
	}
	f.offset += int64(len(data))
	return f.File.Write(data)
}

func (f *sizedFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.disk.grow(f.extent, offset+int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *sizedFile) Preallocate(offset, length int64) error {
	return f.disk.grow(f.extent, offset+length)
}

func (f *sizedFile) Close() error {
	return f.disk.after(f.File.Close(), func() { f.disk.release(f.extent) })
}

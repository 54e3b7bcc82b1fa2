package bench

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"kestrelgrid.example/sluice/internal/base/direct"
)

// diskReaders keep the disk's queue full.
const diskReaders = 32

// Disk measures what a scan of a cold day needs from a disk: many small reads, or from excerpts a few large ones.
type Disk struct {
	Dir   string
	Bytes int64
}

// Run writes a file, and reads it in both ways past the page cache.
func (d Disk) Run() (f Figures, err error) {
	file, err := os.CreateTemp(d.Dir, "sluice-bench-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	if _, err := io.CopyN(file, rand.Reader, d.Bytes); err != nil {
		return nil, err
	}
	if err := file.Sync(); err != nil {
		return nil, err
	}
	direct.BypassCache(file)
	const page, stride, run = 4 << 10, 64 << 10, 1 << 20
	scattered, err := d.read(file, page, stride)
	if err != nil {
		return nil, err
	}
	whole, err := d.read(file, run, run)
	f.add("scattered_reads_per_second", float64(d.Bytes/stride)/scattered.Seconds())
	f.add("sequential_mb_per_second", float64(d.Bytes)/1e6/whole.Seconds())
	return f, err
}

// read times reading size bytes of each stride.
func (d Disk) read(file *os.File, size, stride int64) (time.Duration, error) {
	var readers errgroup.Group
	began := time.Now()
	for reader := range int64(diskReaders) {
		readers.Go(func() error {
			buffer, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE) // aligned
			if err != nil {
				return err
			}
			for at := reader * stride; at+stride <= d.Bytes && err == nil; at += diskReaders * stride {
				_, err = file.ReadAt(buffer, at)
			}
			return errors.Join(err, unix.Munmap(buffer))
		})
	}
	err := readers.Wait()
	return time.Since(began), err
}

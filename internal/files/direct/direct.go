// Package direct writes large files past the page cache, where the system allows it.
//
// Writing is the one step of an export that can't be spread over cores. Through
// the cache it costs the writer more time than the disk needs, most of all on a
// virtual machine, where the first touch of each page is slow.
package direct

import (
	"errors"
	"os"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// bufferBytes is a multiple of every block size, and of a huge page.
const bufferBytes = 8 << 20

// A File fills one buffer while another goes to the disk. So a failed write is
// reported by a later call. One goroutine uses a File at a time.
type File struct {
	file           *os.File
	memory         []byte // mapped, which aligns it
	filling, spare []byte
	writing        errgroup.Group // of spare
}

// Create creates or empties a file.
func Create(path string) (*File, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(-1, 0, 2*bufferBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	preferHugePages(memory)
	bypassCache(file, true)
	return &File{file: file, memory: memory, filling: memory[:0:bufferBytes], spare: memory[bufferBytes:]}, nil
}

// Name returns the path given to Create.
func (f *File) Name() string { return f.file.Name() }

// Append adds data to the file.
func (f *File) Append(data []byte) error {
	for len(data) > 0 {
		n := min(len(data), bufferBytes-len(f.filling))
		if f.filling, data = append(f.filling, data[:n]...), data[n:]; len(f.filling) < bufferBytes {
			break
		}
		if err := f.writing.Wait(); err != nil {
			return err
		}
		f.filling, f.spare = f.spare[:0], f.filling
		f.writing.Go(func() error {
			_, err := f.file.Write(f.spare)
			return err
		})
	}
	return nil
}

// Commit makes all that was appended durable, and closes f.
func (f *File) Commit() error {
	err := f.writing.Wait()
	if err == nil {
		bypassCache(f.file, false) // the rest is no whole number of blocks
		_, err = f.file.Write(f.filling)
	}
	if err == nil {
		err = f.file.Sync()
	}
	return errors.Join(err, f.close())
}

// Discard closes f and removes its file.
func (f *File) Discard() error {
	_ = f.writing.Wait() // what it failed to write is not wanted
	return errors.Join(f.close(), os.Remove(f.Name()))
}

func (f *File) close() error {
	memory := f.memory
	f.memory, f.filling, f.spare = nil, nil, nil
	return errors.Join(f.file.Close(), unix.Munmap(memory))
}

// Package direct writes and reads large files past the page cache, where the system allows it.
//
// Writing is the one step of an export that can't be spread over cores. Through
// the cache it costs the writer more time than the disk needs, most of all on a
// virtual machine, where the first touch of each page is slow.
//
// Writes go on in the background, so a failure is reported by a later call, and nothing is durable before Commit:
//
//	file, err := queue.Create(path)
//	_, err = file.Write(block)
//	err = file.Commit()
package direct

import (
	"context"
	"errors"
	"hash/crc32"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// bufferBytes is a multiple of blockBytes, and of a huge page.
	bufferBytes = 8 << 20
	// buffers keep the disk busy while the writer waits for a core.
	buffers = 4
	// blockBytes is a multiple of every disk's block.
	blockBytes = 64 << 10
)

// A Queue is the buffers through which files, one after another, go to the disk.
// While some are on their way, another is filled.
type Queue struct {
	memory []byte // mapped, which aligns it
	free   chan []byte
}

// NewQueue returns a Queue, whose buffers cost nothing until they are used.
func NewQueue() (*Queue, error) {
	memory, err := unix.Mmap(-1, 0, buffers*bufferBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	preferHugePages(memory)
	q := &Queue{memory, make(chan []byte, buffers)}
	for buffer := range slices.Chunk(memory, bufferBytes) {
		q.free <- buffer[:0]
	}
	return q, nil
}

// Close frees q, once all its files are committed or discarded.
func (q *Queue) Close() { _ = unix.Munmap(q.memory) } // fails only if called twice

// A File is written in the background, so a failed write is reported by a later
// call. One goroutine uses a File at a time.
type File struct {
	file    *os.File
	queue   *Queue
	filling []byte
	sent    int64 // the bytes before filling
	// sum yields the CRC-32C of those bytes, once their writes have passed it along.
	sum     chan uint32
	writing *errgroup.Group
	failure context.Context
}

// Create creates or empties a file.
func (q *Queue) Create(path string) (*File, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	BypassCache(file)
	f := &File{file: file, queue: q, sum: make(chan uint32, 1)}
	f.sum <- 0
	f.writing, f.failure = errgroup.WithContext(context.Background())
	return f, nil
}

// Name returns the path given to Create.
func (f *File) Name() string { return f.file.Name() }

// Write appends p to the file.
func (f *File) Write(p []byte) (int, error) {
	for data := p; len(data) > 0; {
		if f.filling == nil {
			f.filling = <-f.queue.free
		}
		n := min(len(data), bufferBytes-len(f.filling))
		f.filling, data = append(f.filling, data[:n]...), data[n:]
		if len(f.filling) == bufferBytes {
			f.send()
		}
	}
	return len(p), context.Cause(f.failure)
}

// send starts writing the buffer that is being filled, in whole blocks.
func (f *File) send() {
	buffer, at := f.filling, f.sent
	f.filling, f.sent = nil, at+int64(len(buffer))
	before, after := f.sum, make(chan uint32, 1)
	f.sum = after
	f.writing.Go(func() error {
		defer func() { f.queue.free <- buffer[:0] }()
		after <- crc32.Update(<-before, crc32.MakeTable(crc32.Castagnoli), buffer)
		_, err := f.file.WriteAt(buffer[:(len(buffer)+blockBytes-1)/blockBytes*blockBytes], at)
		return err
	})
}

// Commit makes all that was appended durable, and closes f.
func (f *File) Commit() error {
	if f.filling != nil {
		f.send()
	}
	err := f.writing.Wait()
	if err == nil {
		err = f.file.Truncate(f.sent)
	}
	if err == nil {
		err = f.file.Sync()
	}
	return errors.Join(err, f.file.Close())
}

// Checksum returns the file's CRC-32C. It is called once, after Commit.
func (f *File) Checksum() uint32 { return <-f.sum }

// Discard closes f and removes its file.
func (f *File) Discard() error {
	_ = f.writing.Wait() // what it failed to write is not wanted
	if f.filling != nil {
		f.queue.free <- f.filling[:0]
	}
	return errors.Join(f.file.Close(), os.Remove(f.Name()))
}

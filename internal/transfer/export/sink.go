package export

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/pagecache"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/table"
)

// A sink takes one lane's blocks, in order.
type sink interface {
	write(block []byte) error
	// due reports whether it is time for a mark, given whether the last is still being persisted.
	due(busy bool) bool
	// mark notes how much has been written. persist makes that much durable, and
	// may run beside later writes, but not beside another persist.
	mark() (persist func() (stored, error))
	close()
}

// stored describes what a sink has made durable.
type stored struct {
	Bytes int64        `json:"bytes,omitempty"`
	CRC   uint32       `json:"crc,omitempty"`
	Parts []table.File `json:"parts,omitempty"`

	// In a bucket, Uploads has one for each of Parts, or the one of a single file.
	Uploads []s3.Upload `json:"uploads,omitempty"`
	// A single file goes on with the part NextPart. That begins with Tail, the bytes that were too few for a part.
	NextPart int32  `json:"next_part,omitempty"`
	Tail     []byte `json:"tail,omitempty"`
	// Stride is the most parts that its run sends before it marks again, once that has had to grow.
	Stride int32 `json:"stride,omitempty"`
}

// A streamSink writes to an output, so it has nothing to make durable.
type streamSink struct{ out io.Writer }

func (s streamSink) write(block []byte) error {
	_, err := s.out.Write(block)
	return err
}

func (streamSink) due(bool) bool { return false }
func (streamSink) close()        {}

func (streamSink) mark() func() (stored, error) {
	return func() (stored, error) { return stored{}, nil }
}

// checkpointInterval is about the most work that a crash loses, on a disk that keeps up.
const checkpointInterval = 250 * time.Millisecond

// A fileSink appends to a file.
type fileSink struct {
	file    *os.File
	written stored
	marked  time.Time
}

// openFileSink goes on after what was stored, and drops the rest.
func openFileSink(path string, was stored) (*fileSink, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return nil, err
	}
	if err := file.Truncate(was.Bytes); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &fileSink{file, was, time.Now()}, nil
}

// copyStored copies what a fileSink stored at path, and fails if it has changed.
func copyStored(dst io.Writer, path string, was stored) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	crc := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	size, err := io.CopyBuffer(io.MultiWriter(dst, crc), io.LimitReader(file, was.Bytes), make([]byte, 1<<20))
	if err == nil && (size != was.Bytes || crc.Sum32() != was.CRC) {
		err = fmt.Errorf("%s has changed since it was written", path)
	}
	return err
}

// Write lets a fileSink be copied to.
func (s *fileSink) Write(block []byte) (int, error) {
	n, err := s.file.Write(block)
	s.written.Bytes += int64(n)
	s.written.CRC = updateCRC(s.written.CRC, block[:n])
	return n, err
}

func updateCRC(crc uint32, more []byte) uint32 {
	return crc32.Update(crc, crc32.MakeTable(crc32.Castagnoli), more)
}

func (s *fileSink) write(block []byte) error {
	_, err := s.Write(block)
	return err
}

func (s *fileSink) due(busy bool) bool { return !busy && time.Since(s.marked) >= checkpointInterval }

func (s *fileSink) mark() func() (stored, error) {
	s.marked = time.Now()
	now := s.written
	return func() (stored, error) {
		defer pagecache.Release(s.file)
		return now, s.file.Sync()
	}
}

func (s *fileSink) close() { _ = s.file.Close() } // what counts has been synced

// defaultPartInterval ends a part early in a slow export, which would else lose much work in a crash.
const defaultPartInterval = 30 * time.Second

// A folderSink writes Parquet parts. A job can resume only after a closed part.
type folderSink struct {
	folder   *parquet.Folder
	parts    []table.File
	interval time.Duration
	marked   time.Time
}

func (s *folderSink) write(block []byte) error { return s.folder.Write(block) }
func (s *folderSink) close()                   { s.folder.Close() }

func (s *folderSink) due(bool) bool { return s.folder.Full() || time.Since(s.marked) >= s.interval }

func (s *folderSink) mark() func() (stored, error) {
	s.marked = time.Now()
	if s.folder.Empty() {
		return func() (stored, error) { return stored{Parts: s.parts}, nil }
	}
	finish := s.folder.Cut()
	return func() (stored, error) {
		part, err := finish()
		s.parts = append(slices.Clip(s.parts), part)
		return stored{Parts: s.parts}, err
	}
}

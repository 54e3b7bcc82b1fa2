package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

const segmentSuffix = ".log"

// pageBytes is the least that the kernel fails to read.
const pageBytes = 4 << 10

// A segment is one file of records.
type segment struct {
	number uint32
	path   string
	file   vfs.File
	// The records end at end, the file at size, and the space allocated for it at allocated.
	end, size, allocated int64

	// These are for its index. landmarks are the offsets of the records that begin a term, or are no commands.
	landmarks []uint32
	lastTerm  uint64
	isIndexed bool
}

func (s *segment) place() place { return place{s.number, uint32(s.end)} }

func (s *segment) append(records []byte, padBytes int64) error {
	end := s.end + int64(len(records))
	if end > s.size && int64(len(records)) < padBytes/4 && end+padBytes <= s.allocated {
		records = append(records, make([]byte, padBytes)...)
	}
	size := s.end + int64(len(records))
	if _, err := s.file.WriteAt(records, s.end); err != nil {
		return disk.WriteError(err)
	}
	if err := s.file.SyncData(); err != nil {
		return disk.WriteError(err)
	}
	s.end, s.size = end, max(s.size, size)
	return nil
}

// read returns the bytes from start to end. With disk.ErrCorrupt it returns those that could be read.
func (s *segment) read(start, end int64) ([]byte, error) {
	data := make([]byte, end-start)
	n, err := s.file.ReadAt(data, start)
	if n == len(data) {
		return data, nil
	}
	return data[:n], disk.ReadError(s.path, cmp.Or(err, io.ErrUnexpectedEOF))
}

// readRest returns what follows the records that are known, with zeros for the blocks that cannot be read.
// The last of those begins before unreadEnd, which is 0 if there is none.
func (s *segment) readRest() (data []byte, unreadEnd int64) {
	data = make([]byte, max(0, s.size-s.end))
	for at := s.end; at < s.size; at += pageBytes - at%pageBytes {
		rest := data[at-s.end:]
		n, _ := s.file.ReadAt(rest, at)
		clear(rest[n:])
		if at += int64(n); n < len(rest) {
			unreadEnd = at + 1
		}
	}
	return data, unreadEnd
}

// allocate makes sure of space for bytes more, and reports whether there was any.
func (s *segment) allocate(bytes int64) bool {
	if s.end+bytes <= s.allocated {
		return true
	}
	// A file system that cannot allocate ahead shows that it is full when it is written to.
	if errors.Is(disk.WriteError(s.file.Preallocate(s.end, bytes)), disk.ErrFull) {
		return false
	}
	s.allocated = s.end + bytes
	return true
}

// Reserve makes room for records of the given size, and reports whether they fit. If that took
// space which was held back, Full is true until a later call finds room for as much.
func (l *Log) Reserve(bytes int) (fits bool) {
	if l.tail().end >= l.opts.segmentBytes() {
		_ = l.Roll() // without room for a new file, the old one grows on
	}
	tail := l.tail()
	needed := max(int64(bytes)+l.opts.heldBackBytes(), l.lacking)
	ample := needed + min(4*int64(bytes)+l.opts.padBytes(), l.opts.segmentBytes()/4)
	l.lacking = 0
	if tail.end+needed > tail.allocated && !tail.allocate(ample) && !tail.allocate(needed) {
		l.lacking = needed
		tail.allocate(int64(bytes) + l.opts.heldBackBytes())
	}
	return bytes <= l.Room()
}

// Full reports whether the disk lacks room that Reserve has asked for.
func (l *Log) Full() bool { return l.lacking > 0 }

// Room returns how many bytes of commands are sure to fit.
func (l *Log) Room() int { return int(max(0, l.tail().allocated-l.tail().end-l.opts.lastBytes())) }

// Fits reports whether so many bytes of other entries are sure to fit.
func (l *Log) Fits(bytes int) bool { return l.tail().end+int64(bytes) <= l.tail().allocated }

// DeletionBytes is the half of what is held back that is for deletions alone.
func (l *Log) DeletionBytes() int { return int(l.opts.heldBackBytes() / 2) }

// LeavesRoomForDeletions reports whether so many bytes fit beside DeletionBytes.
func (l *Log) LeavesRoomForDeletions(bytes int) bool { return l.Fits(bytes + l.DeletionBytes()) }

// Roll begins a new file, so that all entries so far can leave the disk by trimming.
func (l *Log) Roll() error {
	if l.tail().end == 0 {
		return nil
	}
	s, err := createSegment(l.opts, l.tail().number+1)
	if err != nil {
		return err
	}
	l.segments = append(l.segments, s)
	return nil
}

func segmentPath(opts Options, number uint32) string {
	return opts.FS.PathJoin(opts.Dir, fmt.Sprintf("%08d%s", number, segmentSuffix))
}

func createSegment(opts Options, number uint32) (*segment, error) {
	s := &segment{number: number, path: segmentPath(opts, number)}
	var err error
	if s.file, err = disk.OpenInPlace(opts.FS, s.path); err != nil {
		return nil, err
	}
	err = disk.ErrFull
	if s.allocate(opts.heldBackBytes()) {
		err = disk.SyncDir(opts.FS, opts.Dir)
	}
	if err != nil {
		return nil, errors.Join(err, s.file.Close(), opts.FS.Remove(s.path))
	}
	return s, nil
}

// dropTrimmed deletes the files before the log's start.
func (l *Log) dropTrimmed() error {
	for l.segments[0].number < l.state.Start.Segment {
		s := l.segments[0]
		l.segments = l.segments[1:]
		if s.isIndexed {
			_ = l.opts.FS.Remove(s.indexPath()) // or else the next Open does
		}
		if err := errors.Join(s.file.Close(), l.opts.FS.Remove(s.path)); err != nil {
			return err
		}
	}
	return nil
}

// CheckNames fails with disk.ErrCorrupt if a file has been removed. It would still take writes, until it is closed.
func (l *Log) CheckNames() error {
	paths := []string{l.opts.FS.PathJoin(l.opts.Dir, stateName)}
	for _, s := range l.segments {
		paths = append(paths, s.path)
	}
	for _, path := range paths {
		if _, err := l.opts.FS.Stat(path); errors.Is(err, os.ErrNotExist) {
			return disk.ReadError(path, err)
		}
	}
	return l.restoreLeaps()
}

// Package wal is the log that makes fresh samples durable.
//
// A log starts with a mark: the uint64 length that is known to be durable, and
// its checksum. Records follow, each a uint32 size, the record's checksum and
// the record. The mark moves after each sync and before any writer hears of it.
// So a bad record before the mark is damage, and one after it is the torn end
// of a write that a crash cut short.
package wal

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

const (
	markBytes  = 8 + disk.ChecksumBytes
	frameBytes = 4 + disk.ChecksumBytes
)

var le = binary.LittleEndian

// A Log is safe for concurrent use.
type Log struct {
	flushing disk.Gate
	file     vfs.File // under flushing; nil when closed
	spare    []byte   // under flushing

	mu          sync.Mutex
	pending     []byte        // appended, and not being written
	taken       chan struct{} // closed when pending is taken to be written
	synced, end int64
	failed      bool
}

// Create makes an empty log. The caller makes its name durable.
func Create(fs vfs.FS, path string) (*Log, error) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, disk.WriteError(err)
	}
	return resume(file, extent{markBytes, markBytes, markBytes})
}

// Open passes each record to replay, in order, and returns the log, ready for more.
// What it replayed is durable by then. A record is valid only during the call.
func Open(fs vfs.FS, path string, replay func(record []byte) error) (*Log, error) {
	in, err := disk.Open(fs, path)
	if err != nil {
		return nil, err
	}
	found, err := read(in, replay)
	if err = errors.Join(err, in.Close()); err != nil {
		return nil, err
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return resume(file, found)
}

// An extent is a log's mark, the end of its last good record, and its file's size.
type extent struct{ durable, end, size int64 }

func read(in *disk.File, replay func(record []byte) error) (extent, error) {
	r := bufio.NewReaderSize(in, int(min(in.Size, 256<<10)))
	buf := make([]byte, markBytes)
	if _, err := io.ReadFull(r, buf); err != nil {
		return extent{}, disk.ReadError(in.Path, err)
	}
	mark, ok := disk.Unseal(buf)
	if !ok {
		return extent{}, disk.Corrupt(in.Path, "wrong checksum in the header")
	}
	durable, at := int64(le.Uint64(mark)), int64(markBytes)
	for in.Size-at > frameBytes {
		var frame [frameBytes]byte
		if _, err := io.ReadFull(r, frame[:]); err != nil {
			return extent{}, disk.ReadError(in.Path, err)
		}
		size := int64(le.Uint32(frame[:]))
		if size == 0 || size > min(in.Size-at-frameBytes, MaxRecordBytes) {
			break
		}
		buf = slices.Grow(buf[:0], int(size))[:size]
		if _, err := io.ReadFull(r, buf); err != nil {
			return extent{}, disk.ReadError(in.Path, err)
		}
		if checksum(at, buf) != le.Uint32(frame[4:]) {
			break
		}
		if err := replay(buf); err != nil {
			return extent{}, disk.Corrupt(in.Path, "the record at %d: %v", at, err)
		}
		at += frameBytes + size
	}
	if at < durable {
		return extent{}, disk.Corrupt(in.Path, "only %d of its %d bytes are intact", at, durable)
	}
	return extent{max(durable, markBytes), at, in.Size}, nil
}

// checksum binds a record to its place, so that it cannot pass for another.
func checksum(at int64, record []byte) uint32 { return disk.Checksum(record) ^ uint32(at) }

// resume erases a torn end, in which later records might otherwise come to life again.
// It also writes the records beyond the mark anew: if the last process's sync failed,
// the kernel may still show them, and yet never write them.
func resume(file vfs.File, e extent) (*Log, error) {
	end := e.end
	tail := io.MultiReader(io.NewSectionReader(file, e.durable, end-e.durable), zeros{})
	_, err := io.CopyN(io.NewOffsetWriter(file, e.durable), tail, e.size-e.durable)
	if err == nil && end > markBytes {
		err = file.SyncData()
	}
	if err == nil {
		err = writeMark(file, end)
	}
	if err == nil {
		err = file.SyncData()
	}
	if err != nil {
		return nil, disk.WriteError(errors.Join(err, file.Close()))
	}
	return &Log{flushing: disk.NewGate(), file: file, taken: make(chan struct{}), synced: end, end: end}, nil
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}

func writeMark(file vfs.File, durable int64) error {
	_, err := file.WriteAt(disk.Seal(le.AppendUint64(make([]byte, 0, markBytes), uint64(durable))), 0)
	return err
}

// MaxRecordBytes is the size of the largest record.
const MaxRecordBytes = 16 << 20

// Append adds a record that is not empty. It does no I/O.
func (l *Log) Append(record []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pending = append(le.AppendUint32(le.AppendUint32(l.pending, uint32(len(record))), checksum(l.end, record)), record...)
	l.end += frameBytes + int64(len(record))
}

// A Status says how far a log has come.
type Status struct {
	Size, Unsynced int64
	// Failed says that the last Sync failed.
	Failed bool
}

// Status returns the log's status.
func (l *Log) Status() Status {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Status{l.end, l.end - l.synced, l.failed}
}

// Sync makes the first size bytes durable. Callers that wait together share one write.
//
// After a failure, the next call writes the same bytes again before it syncs,
// since the kernel may have dropped them.
func (l *Log) Sync(ctx context.Context, size int64) error {
	if s := l.Status(); s.Size-s.Unsynced >= size {
		return nil
	}
	if err := l.flushing.Enter(ctx); err != nil {
		return err
	}
	return l.flush(size)
}

// Drain returns when at most limit bytes wait in memory, apart from those being written.
func (l *Log) Drain(ctx context.Context, limit int64) error {
	l.mu.Lock()
	waiting, size, taken := int64(len(l.pending)), l.end, l.taken
	l.mu.Unlock()
	if waiting <= limit {
		return nil
	}
	select {
	case l.flushing <- struct{}{}:
		return l.flush(size)
	case <-taken:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// flush is Sync for a caller that holds l.flushing, which it gives back.
func (l *Log) flush(size int64) error {
	defer l.flushing.Unlock()
	l.mu.Lock()
	data, at := l.pending, l.synced
	if at >= size {
		l.mu.Unlock()
		return nil
	}
	close(l.taken)
	l.pending, l.taken = l.spare[:0], make(chan struct{})
	l.mu.Unlock()

	err := l.write(data, at)

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failed = err != nil; l.failed {
		l.pending, l.spare = append(data, l.pending...), nil
		return disk.WriteError(err)
	}
	l.synced, l.spare = at+int64(len(data)), data
	return nil
}

func (l *Log) write(data []byte, at int64) error {
	if l.file == nil {
		return os.ErrClosed
	}
	if _, err := l.file.WriteAt(data, at); err != nil {
		return err
	}
	if err := l.file.SyncData(); err != nil {
		return err
	}
	return writeMark(l.file, at+int64(len(data)))
}

// Close closes the file, without a sync.
func (l *Log) Close() error {
	l.flushing.Lock()
	defer l.flushing.Unlock()
	file := l.file
	if l.file, l.spare = nil, nil; file == nil {
		return nil
	}
	return file.Close()
}

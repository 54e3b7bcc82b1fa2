// Package store keeps one replica's samples on disk.
package store

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/selector"
	"kestrelgrid.example/sluice/internal/series"
	"kestrelgrid.example/sluice/internal/store/digest"
	"kestrelgrid.example/sluice/internal/store/disk"
	"kestrelgrid.example/sluice/internal/stream"
)

// ScanBytes is the most that one open scan holds.
const ScanBytes = 2 << 20

// The failures that a caller can tell apart, with errors.Is.
var (
	ErrCorrupt     = disk.ErrCorrupt
	ErrFull        = disk.ErrFull
	ErrUnformatted = errors.New("the disk is blank")
	ErrWrongDisk   = errors.New("the disk belongs to another node")
	ErrNewerFormat = errors.New("the disk was written by a newer version of Sluice")
	ErrLocked      = errors.New("the disk is in use by another process")
	ErrClosed      = errors.New("the store is closed")
)

// An Identity says whose disk a store is.
type Identity struct {
	Cluster                string
	Shards, Shard, Replica int
}

// Options configure a store.
type Options struct {
	FS        vfs.FS
	Memory    int64
	Retention time.Duration
	OnCorrupt func(error)
	Log       *slog.Logger
}

// A Conflict is a sample for which the store already held another value.
type Conflict struct {
	Key  series.Key
	Time int64
	Held uint64
}

// A Result says what became of a batch.
type Result struct {
	Added, Repeated, Expired, Conflicting int
	Conflicts                             []Conflict
}

// Stats describe a store.
type Stats struct {
	Segments, HeadSeries   int
	DiskBytes, MemoryBytes int64
}

// A Store is an open disk.
type Store struct{}

func Format(fs vfs.FS, dir string, id Identity, meta []byte) error { return errors.ErrUnsupported }
func Wipe(fs vfs.FS, dir string) error                             { return errors.ErrUnsupported }
func Open(dir string, id Identity, opts Options) (*Store, error)   { return nil, errors.ErrUnsupported }
func (s *Store) Close() error                                      { return errors.ErrUnsupported }
func (s *Store) Meta() []byte                                      { return nil }
func (s *Store) SetMeta(meta []byte) error                         { return errors.ErrUnsupported }
func (s *Store) Sync(ctx context.Context) error                    { return errors.ErrUnsupported }
func (s *Store) Horizon() int64                                    { return series.MinTime }
func (s *Store) Expire(before int64) error                         { return errors.ErrUnsupported }
func (s *Store) Stats() Stats                                      { return Stats{} }
func (s *Store) Write(ctx context.Context, batch []byte) (Result, error) {
	return Result{}, errors.ErrUnsupported
}
func (s *Store) Overwrite(ctx context.Context, batch []byte) (Result, error) {
	return Result{}, errors.ErrUnsupported
}
func (s *Store) Import(ctx context.Context, records []byte) (Result, error) {
	return Result{}, errors.ErrUnsupported
}
func (s *Store) Digests(start, end, width int64) ([]digest.Cell, error) {
	return nil, errors.ErrUnsupported
}
func (s *Store) Scan(req stream.Request, filter selector.Filter) (stream.Source, error) {
	return nil, errors.ErrUnsupported
}

// Package store keeps one replica's samples on disk, as the state machine of its shard's log.
//
// This file holds the signatures only, until the implementation replaces it.
package store

import (
	"context"
	"errors"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// FormatVersion is the version of everything in a store's folder.
const FormatVersion = 2

// ScanBytes is the most that one open scan holds.
const ScanBytes = 2 << 20

// MaxCommandBytes is the size of the largest command.
const MaxCommandBytes = batch.MaxBytes + 64

// The failures that a caller can tell apart, with errors.Is.
var (
	// ErrCorrupt fails only what touches the damage. From Open it means that the manifest is lost.
	ErrCorrupt = disk.ErrCorrupt
	// ErrFull passes when there is room again. Reads go on meanwhile.
	ErrFull        = disk.ErrFull
	ErrUnformatted = errors.New("the disk is blank")
	ErrWrongDisk   = errors.New("the disk belongs to another node")
	ErrOlderFormat = errors.New("the disk was written by an older version of Sluice")
	ErrNewerFormat = errors.New("the disk was written by a newer version of Sluice")
	ErrLocked      = errors.New("the disk is in use by another process")
	ErrClosed      = errors.New("the store is closed")
	// ErrBusy refuses a deletion while too many earlier ones wait to be purged.
	ErrBusy = errors.New("too many deletions wait to be purged")
	// ErrOutOfStep means that a peer cannot supply a damaged range now. It passes as both apply their logs.
	ErrOutOfStep = errors.New("the two replicas have not applied the same edits")
)

// An Identity says whose disk a store is.
type Identity struct {
	Cluster string `json:"cluster"`
	Shards  int    `json:"shards"`
	Shard   int    `json:"shard"`
	Replica int    `json:"replica"`
}

// Options configure a store. The zero value is usable.
type Options struct {
	// FS is the file system. The default is the operating system's.
	FS vfs.FS
	// Memory bounds what the store holds, apart from open scans, batches and commands. The default is 256 MiB.
	Memory int64
	// OnDurable is called when Durable has risen, and OnDamage when a damaged file is found. Neither may block.
	OnDurable func()
	OnDamage  func(error)
	Log       *slog.Logger
}

// A Store is an open disk. It is safe for concurrent use, but only one goroutine may call Apply.
type Store struct{}

// Format makes an empty store, at index 0. It refuses a folder that holds one.
// The store's files are MANIFEST, LOCK, RESERVE and NNNNNNNN.{table,samples,scratch}; it leaves others alone.
func Format(fs vfs.FS, dir string, id Identity) error { panic("not yet") }

// Wipe removes a store that is not open, and no other file in its folder.
func Wipe(fs vfs.FS, dir string) error { panic("not yet") }

// Open opens a store at its Durable index. It reads only the manifest. A file that is
// missing or cut short counts as damage, and does not fail Open.
func Open(dir string, id Identity, opts Options) (*Store, error) { panic("not yet") }

// Close stops all work, and does not Flush. Open scans fail with ErrClosed.
func (s *Store) Close() error { panic("not yet") }

// Prepare turns a batch into a command, or else lists the items whose keys it needs.
// A bad batch fails with fault.BadRequest. The command does not share the batch's memory.
func (s *Store) Prepare(items []byte, replace bool) (command []byte, unknown []int, err error) {
	panic("not yet")
}

// PrepareDeletion returns the command that deletes the selected series' samples from start to end, inclusive.
func (s *Store) PrepareDeletion(selectors []selector.Selector, start, end int64) ([]byte, error) {
	panic("not yet")
}

// CutoffCommand hides and refuses the samples before t. It may move the cutoff back, as far as Purged.
func CutoffCommand(t int64) []byte { panic("not yet") }

// PurgeCommand removes the samples before t for good, or those before the cutoff if that is earlier.
func PurgeCommand(t int64) []byte { panic("not yet") }

// IsEdit reports whether a command deletes or replaces samples.
func IsEdit(command []byte) bool { panic("not yet") }

// A Result is the outcome of a command. It is the same on every replica.
type Result struct {
	Refusals []batch.Refusal // in order of item
	// Stale says that the command had no effect, because a Sweep dropped series after it
	// was prepared. Prepare the batch again. A stale replacement still counts as an edit.
	Stale bool
}

// Apply carries out the command of the log's entry with the given index. Indexes must rise, and
// may skip. An empty command only moves Applied. Apply keeps none of command's memory, and waits
// while the heads are full. After an error, the same entry must be applied again before any other.
func (s *Store) Apply(ctx context.Context, index uint64, command []byte) (Result, error) {
	panic("not yet")
}

// Applied returns the index of the last entry applied.
func (s *Store) Applied() uint64 { panic("not yet") }

// Durable returns the index at which Open would find the store after a crash. It rises by itself: when a
// head is full or would take seconds to replay, within minutes of an edit, and within an hour of any command.
func (s *Store) Durable() uint64 { panic("not yet") }

// Flush makes Durable reach what Applied was at the call.
func (s *Store) Flush(ctx context.Context) error { panic("not yet") }

// LastEdit returns the index of the last deletion or replacement applied, or 0.
func (s *Store) LastEdit() uint64 { panic("not yet") }

// Cutoff returns the time before which samples are hidden and refused, or series.MinTime.
func (s *Store) Cutoff() int64 { panic("not yet") }

// Purged returns the time before which samples are gone for good, or series.MinTime.
func (s *Store) Purged() int64 { panic("not yet") }

// Stats describe a store.
type Stats struct {
	Series int64
	// MinTime is no later than the oldest sample from Purged on. It is math.MaxInt64 in an empty store.
	MinTime                int64
	Files, DamagedFiles    int
	DiskBytes, MemoryBytes int64
}

// Stats returns the store's present size, without reading the disk.
func (s *Store) Stats() Stats { panic("not yet") }

// A Scan is a stream.Source that also says which edits its records reflect.
type Scan interface {
	stream.Source
	// Edit returns the index of the last edit that the last record reflects; it reflects no later one.
	// After Progress or io.EOF, it is at least that of every series passed over. It never falls.
	Edit() uint64
}

// Scan streams the series that filter picks. It shows every entry applied before the call, and may show later ones.
func (s *Store) Scan(req stream.Request, filter selector.Filter) (Scan, error) { panic("not yet") }

// SweepDue reports whether deletions or retention may have left series without samples. It is cheap.
func (s *Store) SweepDue() bool { panic("not yet") }

// Sweep drops such series from the table. The leader runs it, in the background, when SweepDue says so.
// propose appends a command to the log, and returns once this store has applied it. Sweep may be cut off anywhere.
func (s *Store) Sweep(ctx context.Context, propose func(context.Context, []byte) error) error {
	panic("not yet")
}

// A Snapshot is the store at Index, as Size bytes for Restore. It keeps its files open until Close.
// Damage travels with it, and is mended on the copy: scrub after a Restore.
type Snapshot struct {
	Index uint64
	Size  int64
}

// Snapshot returns the store as it is at Durable. Flush first for a recent one.
func (s *Store) Snapshot() (*Snapshot, error) { panic("not yet") }

// ReadAt implements io.ReaderAt.
func (s *Snapshot) ReadAt(p []byte, offset int64) (int, error) { panic("not yet") }

// Close releases the snapshot's files.
func (s *Snapshot) Close() { panic("not yet") }

// Restore wipes dir, and durably fills it from any replica's snapshot. The store must not be open.
// If it is interrupted, Open finds the old store or fails with ErrUnformatted.
func Restore(fs vfs.FS, dir string, id Identity, snapshot io.Reader) error { panic("not yet") }

// Load adds the Piece records of src, contested samples too, to a store at index 0, and makes them durable.
// Equal samples give equal stores, however they are cut into pieces. If it is interrupted, Wipe and start again.
func (s *Store) Load(ctx context.Context, src stream.Source) error { panic("not yet") }

// Scrub checks about so many more bytes against their checksums. It reports whether it has finished a
// pass over all files; the next call then starts another. What it finds goes to OnDamage and Damage.
func (s *Store) Scrub(ctx context.Context, bytes int64) (finished bool, err error) { panic("not yet") }

// A Damage names what a damaged file has lost. It travels to a peer as it is.
type Damage struct {
	File int64
	// A sample file has lost the series from From to Through (empty is no bound), from Start to End.
	From, Through series.Key
	Start, End    int64
	// A table has lost the series with these numbers. They are 0 for a sample file.
	FirstNumber, LastNumber uint64
	// The peer must have applied as much, and the same edits and sweeps.
	Durable, LastEdit, Generation uint64
}

// Damage describes each file that is known to be damaged. It may read those files whole.
func (s *Store) Damage(ctx context.Context) ([]Damage, error) { panic("not yet") }

// Supply streams what a peer's Damage names, after a position if that is not zero, or fails with ErrOutOfStep.
// If it fails midway, the other peer can go on after the last record's Position.
func (s *Store) Supply(d Damage, after series.Cursor) (stream.Source, error) { panic("not yet") }

// Mend rewrites the damaged file from what is left of it and from the records that a peer supplies.
func (s *Store) Mend(ctx context.Context, d Damage, supplied stream.Source) error { panic("not yet") }

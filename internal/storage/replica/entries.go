package replica

import (
	"errors"

	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
)

// An entry counts as damaged once it could not be read so many times, since a read error may pass.
const readAttempts = 3

// A logReader reads the log's entries, and remembers damage among them. It belongs to the loop.
type logReader struct {
	loop       *eventloop.Loop
	log        *wal.Log
	node       *raft.Node
	batchBytes int
	onDamage   func(error)
	// damaged is a committed entry that cannot be read, or 0. The log must be trimmed past it.
	damaged uint64
}

func (r *logReader) Base() uint64    { return r.node.Base() }
func (r *logReader) Commit() uint64  { return r.node.Status().Commit.Index }
func (r *logReader) Needed() uint64  { return r.node.Needed() }
func (r *logReader) Damaged() uint64 { return r.damaged }

// Read returns a batch of the entries from first to last, or none if the first cannot be read.
func (r *logReader) Read(first, last uint64) []raft.Entry {
	return r.readUpTo(first, last, r.batchBytes)
}

// Retry reads the damaged entry again, and reports whether there was one.
func (r *logReader) Retry() bool {
	if r.damaged <= r.Base() {
		return false
	}
	if len(r.Read(r.damaged, r.damaged)) > 0 { // it was a read error that has passed
		r.damaged = 0
	}
	return true
}

func (r *logReader) readUpTo(first, last uint64, bytes int) []raft.Entry {
	entries, err := r.log.Entries(first, last, bytes)
	for attempt := 1; attempt < readAttempts && err != nil; attempt++ {
		entries, err = r.log.Entries(first, last, bytes)
	}
	damage, damaged := errors.AsType[*wal.DamageError](err)
	switch {
	case damaged && damage.Index <= r.Commit():
		if damage.Index != r.damaged {
			r.onDamage(err)
			r.loop.Wake()
		}
		r.damaged = damage.Index
	case err != nil:
		r.loop.End(err)
	}
	return entries
}

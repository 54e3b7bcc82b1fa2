package scrub

import (
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

const (
	// The log is read again a batch at a time, one every logStep. An idle replica wakes that often anyway.
	logStep = 10 * time.Second
	// After a pass the scrub rests logRestPerBatch for each batch, up to maxLogRest.
	logRestPerBatch, maxLogRest = time.Minute, time.Hour
)

// Entries are those of a log after Base. They remember the last committed one that could not be read.
type Entries interface {
	Base() uint64
	Commit() uint64
	// Read returns a batch from first to last, or none if first cannot be read.
	Read(first, last uint64) []raft.Entry
	// Retry reads that entry again, and reports whether there was one.
	Retry() bool
}

// Log is the search for damage in a log. Trimming removes what it finds. The zero value begins a pass.
type Log struct {
	// checked is the last index that this pass has read, in so many batches.
	checked   uint64
	batches   int
	notBefore time.Time
}

// Step reads the next committed entries, if it is time.
func (l *Log) Step(now time.Time, entries Entries) {
	if now.Before(l.notBefore) {
		return
	}
	l.checked, l.notBefore = max(l.checked, entries.Base()), now.Add(logStep)
	if entries.Retry() {
		return
	}
	commit := entries.Commit()
	if l.checked >= commit {
		*l = Log{notBefore: now.Add(min(time.Duration(l.batches)*logRestPerBatch, maxLogRest))}
		return
	}
	l.checked += uint64(len(entries.Read(l.checked+1, commit)))
	l.batches++
}

package repair

import (
	"context"
	"errors"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A Host is what a Repairer needs of its store.
type Host struct {
	// Applied returns the index of the last entry applied, LastEdit that of the last deletion or replacement,
	// and Begun that of the last entry of which a part may show.
	Applied, LastEdit, Begun func() uint64
	// Flush makes all applied entries durable.
	Flush func(context.Context) error
	// PauseApply waits until no entry is being applied, and keeps the next from starting until ResumeApply.
	PauseApply  func(context.Context) error
	ResumeApply func()
	// OnMend says that samples may have changed outside the log.
	OnMend func()
	// OnLostKeys says that some series may no longer have their numbers. Applying is paused meanwhile.
	OnLostKeys func(version.NumberSet)
}

// A Repairer finds and mends the damage in one store, and supplies what the store's peers have lost.
// It is safe for concurrent use.
type Repairer struct {
	versions *version.Set
	jobs     *compact.Scheduler
	host     Host
	dangling atomic.Pointer[Dangling]

	scrubbing disk.Gate
	scrub     scrub // under scrubbing
}

// New returns the repairer of a store. It starts nothing by itself.
func New(versions *version.Set, jobs *compact.Scheduler, host Host) *Repairer {
	return &Repairer{versions: versions, jobs: jobs, host: host, scrubbing: disk.NewGate()}
}

var (
	// ErrLostEverywhere means that a mend needs samples which each peer has said that it cannot read either.
	ErrLostEverywhere = errors.New("no replica can read the samples")
	// ErrOutOfStep means that the store has yet to apply entries which a request needs, or has applied other edits.
	ErrOutOfStep = errors.New("it is at another place in the log")
)

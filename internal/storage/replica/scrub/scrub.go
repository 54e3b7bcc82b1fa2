// Package scrub looks for damage while the peers can still mend it. A Files checks the store's checksums,
// a Comparer compares its samples with the peers', and a Log reads the log again.
//
// They only read and report, at a pace that leaves the disk to other work. For example, when [Files] meets a flipped
// bit, the store marks that file as damaged, and package mend repairs it. A difference that the [Comparer] finds in
// sound files is only shown to the operator.
package scrub

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

// Every Step, the scrub checks stepBytes of the files. It begins or resumes a pass at each
// start, and then rests restPerPass times as long as the pass took, within the bounds below.
const (
	Step             = time.Second
	stepBytes        = 8 << 20
	restPerPass      = 60
	MinRest, maxRest = time.Minute, 24 * time.Hour
)

// These notes keep a filePass and a comparison. They are not synced: without one, a pass begins again.
const filesNote, compareNote = datadir.ScrubNote, datadir.CompareNote

// A filePass checks all files against their checksums.
type filePass struct {
	Steps int
	Files repair.ScrubProgress
}

// Files goes over the files of a store again and again. The store reports the damage that it meets.
type Files struct {
	store   *datadir.Store
	log     *slog.Logger
	onPass  func()
	watch   func() (done func())
	hurried chan struct{}
}

// NewFiles returns a scrub that calls onPass whenever it has checked the whole store, and watch around each step.
func NewFiles(held *datadir.Store, log *slog.Logger, watch func() (done func()), onPass func()) *Files {
	return &Files{store: held, log: log, onPass: onPass, watch: watch, hurried: make(chan struct{}, 1)}
}

// Hurry ends the scrub's rest. Any goroutine may call it.
func (f *Files) Hurry() { flow.Signal(f.hurried) }

// Run scrubs until ctx ends.
func (f *Files) Run(ctx context.Context) {
	source := f.store.Load()
	pass := datadir.ReadNote[filePass](f.store.Dir, filesNote)
	source.Repair.ResumeScrub(pass.Files)
	pass.Files.Damaged = nil
	for pause := Step; f.rest(ctx, pause); {
		if current := f.store.Load(); current != source { // after a refill
			source, pass = current, filePass{}
		}
		done := f.watch()
		finished, err := source.Repair.Scrub(ctx, stepBytes)
		done()
		began := pass.Steps > 0
		pause, pass.Steps = Step, pass.Steps+1
		switch {
		case errors.Is(err, store.ErrClosed), ctx.Err() != nil:
			continue
		case err != nil:
			f.log.Warn("the scrub has failed, and will go on", "error", err)
			pause = MinRest
		case finished:
			f.onPass()
			pause = min(max(time.Duration(pass.Steps)*restPerPass*Step, MinRest), maxRest)
			pass = filePass{}
		}
		if began || !finished { // a small store is done in one step, and has nothing to remember
			pass.Files.Position = source.Repair.ScrubProgress().Position // package mend records the damage
			f.store.Dir.JotNote(filesNote, &pass)
		}
	}
}

// rest reports false once ctx has ended. It peeks at the store every MinRest, since nothing else may notice if that hangs.
func (f *Files) rest(ctx context.Context, pause time.Duration) bool {
	for {
		select {
		case <-time.After(min(pause, MinRest)):
		case <-f.hurried:
			return true
		case <-ctx.Done():
			return false
		}
		if pause -= MinRest; pause <= 0 {
			return true
		}
		done := f.watch()
		f.store.Load().Repair.Peek()
		done()
	}
}

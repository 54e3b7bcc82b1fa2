package heal

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
)

const (
	probeEvery = 2 * time.Second
	// diskPatience is how long a disk may go without passing a probe. One that is merely slow passes now and then.
	diskPatience = 10 * time.Second
)

var errHangs = errors.New("a write has not finished")

// A DiskWatch finds out whether a storage node's disk works. It probes only while somebody asks.
type DiskWatch struct {
	ctx   context.Context
	probe func() error
	// lacksRoom says that a spare has found no room for the notes of a seat.
	lacksRoom atomic.Bool

	mu sync.Mutex
	// doubt is why no probe has passed since began, or nil once one has.
	doubt error
	began time.Time
}

// WatchDisk returns one that probes until ctx ends. The replica, if there is one, must find no fault either.
func WatchDisk(ctx context.Context, probe func() error, r Replica) *DiskWatch {
	return &DiskWatch{ctx: ctx, probe: func() error {
		if err := probe(); err != nil || r == nil {
			return err
		}
		return r.DiskFailure()
	}}
}

// Check fails if the disk has passed no probe for diskPatience. It never waits for the disk.
func (w *DiskWatch) Check() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch waited := time.Since(w.began); {
	case w.doubt == nil && waited >= probeEvery:
		w.doubt, w.began = errHangs, time.Now()
		go w.probeUntilItPasses()
	case w.doubt != nil && waited >= diskPatience:
		return fmt.Errorf("its disk fails: %w", w.doubt)
	}
	return nil
}

func (w *DiskWatch) probeUntilItPasses() {
	for {
		err := w.probe()
		w.mu.Lock()
		w.doubt = err
		w.mu.Unlock()
		if err == nil || !timing.Sleep(w.ctx, probeEvery) {
			return
		}
	}
}

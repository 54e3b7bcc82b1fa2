package confirmed

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
)

const (
	// maxSaveTime is how long one save can hold up requests. Beyond that the disk counts as hung.
	maxSaveTime = 3 * time.Second
	// restPerByte spaces the saves out, so that a busy server writes at most 2 MB a second to its disk. With 800 shards saves
	// begin about 10 ms apart, where a request takes over 500 ms anyway. With a few shards the rest is shorter than any sync.
	restPerByte = 500 * time.Nanosecond
)

var errHung = errors.New("a write to its disk has not finished")

// A recorder makes versions of the floors durable, by group commit.
//
// One save runs at a time, and writes the newest version that there is when it begins. A caller whose version is newer waits
// for that save to end, and then starts the next one, or joins it. So a caller waits for at most two syncs, however many shards
// its request has touched, and all callers that arrive during one sync share the next.
type recorder struct {
	snapshot func() (content []byte, version uint64)
	// write returns once the content is durable.
	write func(content []byte) error
	log   *slog.Logger

	mu sync.Mutex
	// Callers have waited for the versions up to wanted. Saves have ended for those up to tried, and succeeded up to durable.
	wanted, tried, durable uint64
	// running is done once the save that runs has ended or is overdue. It is nil between saves.
	running context.Context
	// lastError is that of the last save that has ended.
	lastError error

	// restUntil belongs to the save that runs.
	restUntil time.Time
}

// await returns nil once a version is durable. It gives up if a save of that version fails, or any save is overdue.
func (r *recorder) await(ctx context.Context, version uint64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wanted = max(r.wanted, version)
	for r.tried < version {
		running := r.start()
		if running.Err() != nil {
			return errHung
		}
		r.mu.Unlock()
		select {
		case <-running.Done():
		case <-ctx.Done():
		}
		if r.mu.Lock(); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if r.durable < version {
		return r.lastError
	}
	return nil
}

// failure returns why the floors cannot be saved at present, or nil.
func (r *recorder) failure() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.running != nil && r.running.Err() != nil {
		return errHung
	}
	return r.lastError
}

// retry starts a save if callers have given up on a version that is still not durable.
func (r *recorder) retry() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.durable < r.wanted {
		r.start()
	}
}

// settle returns once the save that runs, if any, has ended or is overdue.
func (r *recorder) settle() {
	r.mu.Lock()
	running := r.running
	r.mu.Unlock()
	if running != nil {
		<-running.Done()
	}
}

// start begins a save unless one runs, and returns r.running. The caller holds r.mu.
func (r *recorder) start() context.Context {
	if r.running == nil {
		var end context.CancelFunc
		r.running, end = context.WithCancel(context.Background())
		go r.save(r.running, end)
	}
	return r.running
}

func (r *recorder) save(running context.Context, end context.CancelFunc) {
	defer end()
	time.Sleep(time.Until(r.restUntil))
	content, version := r.snapshot()
	r.restUntil = time.Now().Add(time.Duration(len(content)) * restPerByte)
	go func() {
		// It waits in two halves, so that a pause of the whole process does not pass for a hung disk.
		for range 2 {
			if !timing.Sleep(running, maxSaveTime/2) {
				return
			}
		}
		r.log.Warn("the server cannot record writes, because a disk hangs")
		end()
	}()
	err := r.write(content)
	r.mu.Lock()
	wasFailing := r.lastError != nil
	if r.running, r.tried, r.lastError = nil, version, err; err == nil {
		r.durable = version
	}
	r.mu.Unlock()

	if err != nil && !wasFailing {
		r.log.Warn("the server cannot record writes on a disk; give it a folder that it can write with --state-dir", "error", err)
	} else if err == nil && wasFailing {
		r.log.Info("the server can record writes again")
	}
}

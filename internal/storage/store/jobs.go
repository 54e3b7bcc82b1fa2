package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// maxMerges lets small merges go on beside a long one.
const maxMerges = 2

// jobs is the state of the work in the background: one seal at a time, and the merges and purges that plan finds.
type jobs struct {
	running sync.WaitGroup
	changed chan struct{} // closed and replaced when a job ends

	sealing  bool
	sealErr  error // of the last seal; it is tried again at the next tick, or when someone waits for it
	diskFull bool  // since the last seal that succeeded
	merges   int
	failed   []string // the names of the jobs that wait for the next tick

	timer     *time.Timer // nil in an idle store
	idleTicks int
	busyDays  []int64 // those that took many of the latest samples
	finished  []int64 // the days that no longer do
}

// A job replaces or changes some files.
type job struct {
	verb   string
	inputs []*handle
	run    func() error
}

func (j job) name() string {
	name := j.verb
	for _, h := range j.inputs {
		name = fmt.Sprint(name, " ", h.disk.Path)
	}
	return name
}

func (s *Store) startJobsLocked() {
	if s.err() != nil {
		return
	}
	v := s.view.Load()
	for j := range s.plan(v) {
		if s.jobs.merges == maxMerges {
			break
		}
		busy := slices.ContainsFunc(j.inputs, func(h *handle) bool { return h.busy })
		if !busy && !slices.Contains(s.jobs.failed, j.name()) {
			s.startMerge(v.checkpoint, j)
		}
	}
	// Holding back the seal holds back the writers, until scans fit their memory again.
	crowded := s.jobs.merges > 0 && exceeds(v.Segments, hardLimit)
	if len(v.frozen) > 0 && !s.jobs.sealing && s.jobs.sealErr == nil && !crowded {
		s.startSeal(v.checkpoint, v.frozen[0])
	}
}

func (s *Store) startMerge(c *checkpoint, j job) {
	mark := func(busy bool, count int) {
		for _, h := range j.inputs {
			h.busy = busy
		}
		s.jobs.merges += count
	}
	mark(true, 1)
	s.start(c, j, func(err error) {
		mark(false, -1)
		if err != nil {
			s.jobs.failed = append(s.jobs.failed, j.name())
		} else if s.jobs.diskFull {
			s.jobs.sealErr = nil // there may be room now
		}
	})
}

func (s *Store) startSeal(c *checkpoint, f *frozen) {
	s.jobs.sealing = true
	seal := job{verb: "seal", run: func() error { return s.seal(&c.contents, f) }}
	s.start(c, seal, func(err error) {
		s.jobs.sealing, s.jobs.sealErr, s.jobs.diskFull = false, err, errors.Is(err, ErrFull)
	})
}

// start runs a job in the background, with c's files open. Then it calls done under s.mu.
func (s *Store) start(c *checkpoint, j job, done func(error)) {
	c.users.Add(1)
	s.jobs.running.Go(func() {
		err := s.notice(j.run())
		c.release()
		if err != nil && s.err() == nil {
			s.opts.Log.Warn("a job of the store failed, and will be tried again", "job", j.name(), "error", err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		done(err)
		if err != nil {
			s.armTimerLocked()
		}
		s.announceLocked()
	})
}

// announceLocked follows the end of a job.
func (s *Store) announceLocked() {
	s.startJobsLocked()
	close(s.jobs.changed)
	s.jobs.changed = make(chan struct{})
}

// awaitFrozen waits for seals until ready accepts the view. It fails if a seal fails meanwhile.
func (s *Store) awaitFrozen(ctx context.Context, ready func(*view) bool) error {
	if ready(s.view.Load()) {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.jobs.sealErr = nil
	s.startJobsLocked()
	for !ready(s.view.Load()) {
		if s.jobs.sealErr != nil {
			return s.jobs.sealErr
		}
		if err := s.awaitJobLocked(ctx); err != nil {
			return err
		}
	}
	return nil
}

// awaitJobLocked gives up s.mu until a job ends.
func (s *Store) awaitJobLocked(ctx context.Context) error {
	changed := s.jobs.changed
	s.mu.Unlock()
	defer s.mu.Lock()
	select {
	case <-changed:
		return s.err()
	case <-s.life.Done():
		return s.err()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

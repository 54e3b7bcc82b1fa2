package store

import (
	"context"
	"sync"
)

// maxMerges lets small merges go on beside a long one.
const maxMerges = 2

// jobs is the state of sealing and merging. A job that fails is tried again
// when another succeeds or a writer needs it, so no timer is involved.
type jobs struct {
	running sync.WaitGroup
	sealing bool
	merges  int
	failure error         // of the last job to end
	changed chan struct{} // closed and replaced when a job ends
}

func (s *Store) startJobs() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.startJobsLocked()
}

func (s *Store) startJobsLocked() {
	if s.err() != nil {
		return
	}
	v := s.view.Load()
	for s.jobs.merges < maxMerges {
		inputs := planMerge(v.segments, v.horizon)
		if len(inputs) == 0 {
			break
		}
		mark := func(merging bool, count int) {
			for _, layer := range inputs {
				layer.merging = merging
			}
			s.jobs.merges += count
		}
		mark(true, 1)
		s.start(layers{segments: inputs}, func() { mark(false, -1) })
	}
	// Holding back the seal holds back the writers, until scans fit their memory again.
	if len(v.heads) > 1 && !s.jobs.sealing && (s.jobs.merges == 0 || !exceeds(v.segments, hardLimit)) {
		s.jobs.sealing = true
		s.start(layers{heads: []*fresh{v.heads[0]}}, func() { s.jobs.sealing = false })
	}
}

// start replaces inputs by new segments, in the background. Then it calls done under s.mu.
func (s *Store) start(inputs layers, done func()) {
	s.jobs.running.Go(func() {
		err := s.notice(s.replace(inputs))
		s.mu.Lock()
		defer s.mu.Unlock()
		done()
		if s.jobs.failure = err; err == nil {
			s.startJobsLocked()
		} else if s.err() == nil {
			s.opts.Log.Warn("cannot write a segment", "error", err)
		}
		close(s.jobs.changed)
		s.jobs.changed = make(chan struct{})
	})
}

// awaitJob waits for the end of a job, unless the view has changed from seen. It returns the job's failure.
func (s *Store) awaitJob(ctx context.Context, seen *view) error {
	s.mu.Lock()
	s.startJobsLocked()
	changed, stale := s.jobs.changed, s.view.Load() != seen
	s.mu.Unlock()
	if stale {
		return nil
	}
	select {
	case <-changed:
	case <-s.life.Done():
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.jobs.failure
}

package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// maxJobs run at a time, beside one seal. Only one of them is a rewrite, so upkeep never waits for those.
// A seal waits for no job at all, and so neither does a write.
const maxJobs = 2

// A scheduler runs a store's work in the background: the seals, and the jobs that the layout finds due.
type scheduler struct {
	store   *Store
	running sync.WaitGroup

	mu      sync.Mutex    // comes before Store.mu, and also guards the handles' marks
	changed chan struct{} // closed and replaced at each update

	sealing   bool
	sealErr   error     // of the last seal; it is tried again at the next tick, or when someone waits for it
	fullSince time.Time // of the last seal, if it found the disk full
	jobs      int
	rewriting bool
	failed    map[string]bool // the jobs that wait for the next tick

	timer    *time.Timer // nil in an idle store
	calendar calendar
}

func (q *scheduler) init(s *Store) {
	q.store, q.changed, q.failed = s, make(chan struct{}), make(map[string]bool)
	q.calendar.delay = lastMergeDelay(s.id)
}

// update calls change under q.mu, and then starts what is due.
func (q *scheduler) update(change func()) {
	room, version3 := q.store.spareRoom(), q.store.usesVersion3()
	q.mu.Lock()
	if change != nil {
		change()
	}
	v, err := q.store.acquire()
	if err == nil {
		defer v.release()
		q.startSeal(v)
		q.startJobs(v, room, version3)
	}
	close(q.changed)
	q.changed = make(chan struct{})
	q.mu.Unlock()
}

// stop follows the end of the store's life, and waits for all work.
func (q *scheduler) stop() {
	q.update(func() {
		if q.timer != nil {
			q.timer.Stop()
		}
	})
	q.running.Wait()
}

func (q *scheduler) startSeal(v *view) {
	if len(v.frozen) == 0 || q.sealing || q.sealErr != nil {
		return
	}
	q.sealing = true
	c, batch := v.checkpoint, nextSeal(v.frozen)
	q.start(c, "seal", func() error { return q.store.seal(&c.contents, batch) }, func(err error) {
		q.sealing, q.sealErr, q.fullSince = false, err, time.Time{}
		if errors.Is(err, ErrFull) {
			q.fullSince = time.Now()
		}
	})
}

func (q *scheduler) startJobs(v *view, room int64, version3 bool) {
	for q.jobs < maxJobs {
		now := conditions{
			removals: v.removals(!q.fullSince.IsZero()), colocation: v.colocation, room: room,
			scattered: q.calendar.scattered, mayDivide: version3,
		}
		// A day's last samples may be in a memtable that is being sealed. It is merged once, with them.
		if len(v.frozen) == 0 {
			now.finished = q.calendar.due
		}
		l := newLayout(&v.contents, now)
		started := !q.rewriting && q.startFirst(v.checkpoint, l, l.rewrites, true) ||
			q.startFirst(v.checkpoint, l, l.upkeep, false)
		if !started {
			return
		}
	}
}

// startFirst starts the first of some jobs that has not just failed, if there is one.
func (q *scheduler) startFirst(c *checkpoint, l *layout, jobs func(func(job) bool), rewrite bool) bool {
	for j := range jobs {
		name := j.String()
		if q.failed[name] {
			continue
		}
		mark := func(busy bool, count int) {
			for _, f := range j.files() {
				f.busy = busy
			}
			q.jobs += count
			if rewrite {
				q.rewriting = busy
			}
		}
		mark(true, 1)
		q.start(c, name, func() error { return q.store.run(l, j) }, func(err error) {
			mark(false, -1)
			switch {
			case err == nil && !q.fullSince.IsZero():
				q.sealErr = nil // there may be room now
			case errors.Is(err, ErrFull) && j.kind == purge && j.segments[0].Size > l.room:
				j.segments[0].lackedRoom = l.removals.last
			case err != nil:
				q.failed[name] = true
			}
		})
		return true
	}
	return false
}

// start runs work in the background, with c's files open. Then it calls done under q.mu.
func (q *scheduler) start(c *checkpoint, name string, work func() error, done func(error)) {
	s := q.store
	c.users.Add(1)
	q.running.Go(func() {
		err := s.notice(work())
		c.release()
		if err != nil && s.err() == nil {
			s.opts.Log.Warn("a job of the store failed, and will be tried again", "job", name, "error", err)
		}
		q.update(func() {
			done(err)
			q.armTimerLocked()
		})
	})
}

// retryLocked lets everything that has failed be tried again.
func (q *scheduler) retryLocked() {
	q.sealErr = nil
	clear(q.failed)
}

// retryFullSeal reports whether the last seal found the disk full. If that was a while ago, it is tried again.
func (q *scheduler) retryFullSeal() bool {
	q.mu.Lock()
	full := !q.fullSince.IsZero()
	retry := full && !q.sealing && time.Since(q.fullSince) >= time.Second
	q.mu.Unlock()
	if retry {
		q.update(q.retryLocked)
	}
	return full
}

// await waits until ready, which runs under q.mu, reports true or fails.
func (q *scheduler) await(ctx context.Context, ready func() (bool, error)) error {
	for {
		q.mu.Lock()
		changed := q.changed
		done, err := ready()
		q.mu.Unlock()
		if done || err != nil {
			return err
		}
		select {
		case <-changed:
		case <-q.store.life.Done():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := q.store.err(); err != nil {
			return err
		}
	}
}

// awaitSeals waits until ready accepts the view. It fails if a seal fails meanwhile.
func (q *scheduler) awaitSeals(ctx context.Context, ready func(*view) bool) error {
	if ready(q.store.view.Load()) {
		return nil
	}
	q.update(func() { q.sealErr = nil })
	return q.await(ctx, func() (bool, error) {
		if ready(q.store.view.Load()) {
			return true, nil
		}
		return false, q.sealErr
	})
}

// claim waits until no job uses a file, and keeps jobs from it. The handle is nil if there is no such file.
func (q *scheduler) claim(ctx context.Context, number int64) (c *checkpoint, h *handle, _ error) {
	err := q.await(ctx, func() (bool, error) {
		v, err := q.store.acquire()
		if err != nil {
			return false, err
		}
		files := slices.Collect(v.files)
		i := slices.IndexFunc(files, func(f file) bool { return f.Number == number })
		if i < 0 || files[i].busy {
			v.release()
			return i < 0, nil
		}
		c, h = v.checkpoint, files[i].handle
		h.busy = true
		return true, nil
	})
	return c, h, err
}

func (q *scheduler) unclaim(c *checkpoint, h *handle) {
	c.release()
	q.update(func() {
		h.busy = false
		q.retryLocked() // the damage may have been the cause
	})
}

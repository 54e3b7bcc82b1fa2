package store

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/storage/store/budget"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A scheduler runs a store's work in the background: the seals, and the jobs that the layout finds due.
type scheduler struct {
	store   *Store
	running sync.WaitGroup
	// Throttles read these.
	waiting     atomic.Int32 // the calls of await
	leisureEnds atomic.Pointer[time.Time]

	failedSeal atomic.Pointer[failedSeal]

	mu      sync.Mutex    // comes before Store.mu, and also guards the handles' marks
	changed chan struct{} // closed and replaced at each update

	sealing   bool
	sealErr   error     // of the last seal; it is tried again at the next tick, or when someone waits for it
	fullSince time.Time // of the last seal, if it found the disk full
	jobs      int
	finished  int // jobs so far, any of which may have made room
	// Only one job of each of these two kinds runs at a time.
	rewriting, excerpting bool
	draining              int             // the claims that wait for all jobs to end
	turns                 []queue         // the one that has waited longest comes first
	failed                map[string]bool // the jobs that wait for the next tick

	timer    *time.Timer // nil in an idle store
	calendar calendar
}

func (q *scheduler) init(s *Store) {
	q.store, q.changed, q.failed = s, make(chan struct{}), make(map[string]bool)
	q.turns = []queue{segmentPurges, tablePurges, rearrangements}
	q.calendar.delay = lastMergeDelay(s.versions.ID)
}

// update calls change under q.mu, and then starts what is due.
func (q *scheduler) update(change func()) {
	room, version3 := q.store.versions.JobRoom(), q.store.versions.UsesVersion3()
	q.mu.Lock()
	if change != nil {
		change()
	}
	v, err := q.store.versions.Acquire()
	if err == nil {
		defer v.Release()
		q.startSeal(v)
		q.startJobs(v, room, version3)
	}
	close(q.changed)
	q.changed = make(chan struct{})
	q.mu.Unlock()
}

// nextUpdate returns a channel that the next update closes.
func (q *scheduler) nextUpdate() <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.changed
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

func (q *scheduler) startSeal(v *version.View) {
	if len(v.Frozen) == 0 || q.sealing || q.sealErr != nil {
		return
	}
	q.sealing = true
	c, batch, finished := v.Checkpoint, nextSeal(v.Frozen), q.finished
	q.start(c, "seal", func() error { return q.store.seal(&c.Contents, batch) }, func(err error) {
		q.sealing, q.sealErr, q.fullSince = false, err, time.Time{}
		q.failedSeal.Store(failureOfSeal(err))
		if errors.Is(err, ErrFull) {
			q.fullSince = time.Now()
			if q.finished > finished { // what a job has freed meanwhile came too late, or was still open for this seal
				q.sealErr = nil
			}
		}
	})
}

func (q *scheduler) startJobs(v *version.View, room int64, version3 bool) {
	for q.jobs < budget.MaxJobs && q.draining == 0 {
		now := conditions{
			removals: v.Removals(!q.fullSince.IsZero()), room: room,
			scattered: q.calendar.scattered, mayDivide: version3,
		}
		// A day's last samples may be in a memtable that is being sealed. It is merged once, with them.
		if len(v.Frozen) == 0 {
			now.finished = q.calendar.due
		}
		l := newLayout(&v.Contents, now)
		started := !q.rewriting && q.startRewrite(v.Checkpoint, l) || q.startFirst(v.Checkpoint, l, l.upkeep, new(bool)) ||
			!q.excerpting && q.startExcerpt(v, l)
		if !started {
			return
		}
	}
}

// startRewrite starts a job of the first queue that has one, and sends that queue to the back.
func (q *scheduler) startRewrite(c *version.Checkpoint, l *layout) bool {
	for i, next := range q.turns {
		if q.startFirst(c, l, l.rewrites(next), &q.rewriting) {
			q.turns = append(slices.Delete(q.turns, i, i+1), next)
			return true
		}
	}
	return false
}

func (q *scheduler) startExcerpt(v *version.View, l *layout) bool {
	plan := planExcerpts(&v.Contents, v.Subjects, time.Now())
	if plan.followsClock() {
		q.armTimerLocked()
	}
	return q.startFirst(v.Checkpoint, l, l.excerptJobs(plan, q.store.versions.Budget.DiskMargin()), &q.excerpting)
}

// startFirst starts the first of some jobs that has not just failed, if there is one. It sets isRunning until that ends.
func (q *scheduler) startFirst(c *version.Checkpoint, l *layout, jobs iter.Seq[fileJob], isRunning *bool) bool {
	for j := range jobs {
		name := j.String()
		if q.failed[name] || !backlogAllows(l.removals, j) || l.mayUncover(j) {
			continue
		}
		mark := func(busy bool, count int) {
			for _, f := range j.files() {
				f.Busy = busy
			}
			q.jobs += count
			*isRunning = busy
		}
		mark(true, 1)
		q.start(c, name, func() error { return q.store.run(l, j) }, func(err error) {
			mark(false, -1)
			for _, f := range j.segments {
				f.LacksArchive.Store(fault.ReasonOf(err) == fault.ArchiveUnreadable)
			}
			switch {
			case err == nil:
				if q.finished++; !q.fullSince.IsZero() {
					q.sealErr = nil // there may be room now
				}
			case errors.Is(err, ErrFull) && j.kind == purge && j.segments[0].Size > l.room:
				j.segments[0].LackedRoom = l.removals.Last
			default:
				q.failed[name] = true
			}
		})
		return true
	}
	return false
}

// start runs work in the background, with c's files open. Then it calls done under q.mu.
func (q *scheduler) start(c *version.Checkpoint, name string, work func() error, done func(error)) {
	s := q.store
	c.Users.Add(1)
	q.running.Go(func() {
		err := s.versions.Notice(work())
		c.Release()
		if err != nil && s.versions.Err() == nil {
			s.versions.Log.Warn("a job of the store failed, and will be tried again", "job", name, "error", err)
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
	q.waiting.Add(1)
	defer q.waiting.Add(-1)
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
		case <-q.store.versions.Life.Done():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := q.store.versions.Err(); err != nil {
			return err
		}
	}
}

// awaitSeals waits until ready accepts the view. It fails if a seal fails meanwhile.
func (q *scheduler) awaitSeals(ctx context.Context, ready func(*version.View) bool) error {
	if ready(q.store.versions.Current()) {
		return nil
	}
	q.update(func() { q.sealErr = nil })
	return q.await(ctx, func() (bool, error) {
		if ready(q.store.versions.Current()) {
			return true, nil
		}
		return false, q.sealErr
	})
}

// A claim keeps jobs from a file that is being mended.
type claim struct {
	*version.Checkpoint
	removals version.Removals  // the durable ones
	handles  []*version.Handle // the file's is the first
}

// claim waits until no job uses a file. The claim is nil if there is no such file.
//
// It includes the segments that the file shadows. A mend leaves out the samples that those
// have too, and a job would take just these out of them.
func (q *scheduler) claim(ctx context.Context, number int64) (*claim, error) {
	return q.claimFiles(ctx, func(v *version.View) (handles []*version.Handle) {
		for f := range v.Files {
			if f.Number == number {
				handles = append(handles, f.Handle)
			}
		}
		if i := slices.IndexFunc(v.Segments, func(f *version.SegmentFile) bool { return f.Number == number }); i >= 0 {
			for _, older := range v.ShadowedBy(v.Segments[i]) {
				handles = append(handles, older.Handle)
			}
		}
		return handles
	})
}

// claimAll waits until no job or mend runs, and keeps them from all files.
func (q *scheduler) claimAll(ctx context.Context) (*claim, error) {
	q.update(func() { q.draining++ })
	defer q.update(func() { q.draining-- })
	return q.claimFiles(ctx, func(v *version.View) []*version.Handle {
		handles := []*version.Handle{new(version.Handle)} // so that a store without files has a claim too
		for f := range v.Files {
			handles = append(handles, f.Handle)
		}
		return handles
	})
}

func (q *scheduler) claimFiles(ctx context.Context, pick func(*version.View) []*version.Handle) (c *claim, _ error) {
	err := q.await(ctx, func() (bool, error) {
		v, err := q.store.versions.Acquire()
		if err != nil {
			return false, err
		}
		handles := pick(v)
		if len(handles) == 0 || slices.ContainsFunc(handles, func(h *version.Handle) bool { return h.Busy }) {
			v.Release()
			return len(handles) == 0, nil
		}
		c = &claim{v.Checkpoint, v.Removals(false), handles}
		c.mark(true)
		return true, nil
	})
	return c, err
}

func (c *claim) mark(busy bool) {
	for _, h := range c.handles {
		h.Busy = busy
	}
}

// unclaim ends a claim. If the file was mended, jobs that have failed are tried again, since it may have been the cause.
func (q *scheduler) unclaim(c *claim, mended bool) {
	c.Release()
	q.update(func() {
		if c.mark(false); mended {
			q.retryLocked()
		}
	})
}

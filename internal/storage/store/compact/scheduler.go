package compact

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
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/excerpt"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A Host is what a scheduler needs of its store.
type Host struct {
	// Applied returns the index of the last entry applied.
	Applied func() uint64
	// IsScanned reports whether a scan is open.
	IsScanned func() bool
	// HasSpareMemory reports whether the memtables of a view are far from their limit.
	HasSpareMemory func(*version.View) bool
	// IndexSealed is called with each memtable while it is being sealed, and returns before the seal shows. It calls rest now and then.
	IndexSealed func(f *version.Frozen, rest func() error) error
	// OnDurable, if set, follows each seal.
	OnDurable func()
	// Tick is called by the timer. It must call EndTick, unless the store is closed.
	Tick func()
}

// A Scheduler runs a store's work in the background: the seals, and the jobs that the layout finds due.
type Scheduler struct {
	versions *version.Set
	host     Host
	running  sync.WaitGroup
	// Throttles read these.
	waiting     atomic.Int32 // the calls of await
	leisureEnds atomic.Pointer[time.Time]

	progress     atomic.Pointer[sealProgress] // of the running seal
	progressedAt atomic.Pointer[time.Time]
	// seriesPerWorker is the constant, unless a test has lowered it.
	seriesPerWorker int
	failedSeal      atomic.Pointer[failedSeal]

	mu         sync.Mutex    // comes before Store.mu, and also guards the handles' marks
	changed    chan struct{} // closed and replaced at each update
	progressed chan struct{} // and this one at each step of a seal

	sealing   bool
	sealErr   error     // of the last seal; it is tried again at the next tick, or when someone waits for it
	fullSince time.Time // of the last seal, if it found the disk full
	jobs      int
	finished  int // jobs so far, any of which may have made room
	// Only one job of each of these two kinds runs at a time.
	rewriting, excerpting bool
	draining              int             // the claims that wait for all jobs to end
	isHeld                bool            // see Hold
	turns                 []Queue         // the one that has waited longest comes first
	failed                map[string]bool // the jobs that wait for the next tick

	timer    *time.Timer // nil in an idle store
	calendar Calendar
}

// New returns a scheduler that has started nothing yet.
func New(versions *version.Set, host Host) *Scheduler {
	return &Scheduler{
		versions: versions, host: host, changed: make(chan struct{}), progressed: make(chan struct{}), seriesPerWorker: seriesPerWorker,
		failed: make(map[string]bool),
		turns:  []Queue{SegmentPurges, tablePurges, Rearrangements}, calendar: Calendar{delay: lastMergeDelay(versions.ID)},
	}
}

// Review starts the work that is due.
func (q *Scheduler) Review() { q.Update(nil) }

// NoteScattered says that the writes are spread over many days, without waiting for a tick to find that out.
func (q *Scheduler) NoteScattered() { q.Update(func() { q.calendar.scattered = true }) }

// HasFailedSeal reports whether the last seal has failed, and waits to be tried again.
func (q *Scheduler) HasFailedSeal() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.sealErr != nil
}

// AwaitOrIdle waits until ready accepts the view, or no seal and no job runs. It tries a failed seal again.
func (q *Scheduler) AwaitOrIdle(ctx context.Context, ready func(*version.View) bool) error {
	q.Update(func() { q.sealErr = nil })
	return q.await(ctx, func() (bool, error) { return ready(q.versions.Current()) || !q.sealing && q.jobs == 0, nil })
}

// Update calls change under q.mu, and then starts what is due.
func (q *Scheduler) Update(change func()) {
	room, version3 := q.versions.JobRoom(), q.versions.UsesVersion3()
	q.mu.Lock()
	if change != nil {
		change()
	}
	v, err := q.versions.Acquire()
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
func (q *Scheduler) nextUpdate() <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.changed
}

// Stop follows the end of the store's life, and waits for all work.
func (q *Scheduler) Stop() {
	q.Update(func() {
		if q.timer != nil {
			q.timer.Stop()
		}
	})
	q.running.Wait()
}

func (q *Scheduler) startSeal(v *version.View) {
	if len(v.Frozen) == 0 || q.sealing || q.sealErr != nil {
		return
	}
	q.sealing = true
	c, batch, finished := v.Checkpoint, nextSeal(v.Frozen), q.finished
	q.start(c, "seal", func() error { return q.seal(&c.Contents, batch) }, func(err error) {
		q.sealing, q.sealErr, q.fullSince = false, err, time.Time{}
		q.failedSeal.Store(failureOfSeal(err))
		if errors.Is(err, disk.ErrFull) {
			q.fullSince = time.Now()
			if q.finished > finished { // what a job has freed meanwhile came too late, or was still open for this seal
				q.sealErr = nil
			}
		}
	})
}

func (q *Scheduler) startJobs(v *version.View, room int64, version3 bool) {
	for q.jobs < budget.MaxJobs && q.draining == 0 && !q.isHeld {
		now := Conditions{
			Removals: v.Removals(!q.fullSince.IsZero()), Room: room,
			scattered: q.calendar.scattered, MayDivide: version3,
		}
		// A day's last samples may be in a memtable that is being sealed. It is merged once, with them.
		if len(v.Frozen) == 0 {
			now.finished = q.calendar.due
		}
		l := NewLayout(&v.Contents, now)
		started := !q.rewriting && q.startRewrite(v.Checkpoint, l) || q.startFirst(v.Checkpoint, l, l.upkeep, new(bool)) ||
			!q.excerpting && q.startExcerpt(v, l)
		if !started {
			return
		}
	}
}

// startRewrite starts a job of the first queue that has one, and sends that queue to the back.
func (q *Scheduler) startRewrite(c *version.Checkpoint, l *Layout) bool {
	for i, next := range q.turns {
		if q.startFirst(c, l, l.Rewrites(next), &q.rewriting) {
			q.turns = append(slices.Delete(q.turns, i, i+1), next)
			return true
		}
	}
	return false
}

func (q *Scheduler) startExcerpt(v *version.View, l *Layout) bool {
	plan := excerpt.NewPlan(&v.Contents, v.Subjects, time.Now())
	if plan.FollowsClock() {
		q.armTimerLocked()
	}
	return q.startFirst(v.Checkpoint, l, l.excerptJobs(plan, q.versions.Budget.DiskMargin()), &q.excerpting)
}

// startFirst starts the first of some jobs that has not just failed, if there is one. It sets isRunning until that ends.
func (q *Scheduler) startFirst(c *version.Checkpoint, l *Layout, jobs iter.Seq[Job], isRunning *bool) bool {
	for j := range jobs {
		name := j.String()
		if q.failed[name] || !backlogAllows(l.Removals, j) || l.mayUncover(j) {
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
		q.start(c, name, func() error { return q.Run(l, j) }, func(err error) {
			mark(false, -1)
			for _, f := range j.Segments {
				f.LacksArchive.Store(fault.ReasonOf(err) == fault.ArchiveUnreadable)
			}
			switch {
			case err == nil:
				if q.finished++; !q.fullSince.IsZero() {
					q.sealErr = nil // there may be room now
				}
			case errors.Is(err, disk.ErrFull) && j.Kind == Purge && j.Segments[0].Size > l.Room:
				j.Segments[0].LackedRoom = l.Removals.Last
			default:
				q.failed[name] = true
			}
		})
		return true
	}
	return false
}

// start runs work in the background, with c's files open. Then it calls done under q.mu.
func (q *Scheduler) start(c *version.Checkpoint, name string, work func() error, done func(error)) {
	c.Users.Add(1)
	q.running.Go(func() {
		err := q.versions.Notice(work())
		c.Release()
		if err != nil && q.versions.Err() == nil {
			q.versions.Log.Warn("a job of the store failed, and will be tried again", "job", name, "error", err)
		}
		q.Update(func() {
			done(err)
			q.armTimerLocked()
		})
	})
}

// retryLocked lets everything that has failed be tried again.
func (q *Scheduler) retryLocked() {
	q.sealErr = nil
	clear(q.failed)
}

// RetryFullSeal reports whether the last seal found the disk full. If that was a while ago, it is tried again.
func (q *Scheduler) RetryFullSeal() bool {
	q.mu.Lock()
	full := !q.fullSince.IsZero()
	retry := full && !q.sealing && time.Since(q.fullSince) >= time.Second
	q.mu.Unlock()
	if retry {
		q.Update(q.retryLocked)
	}
	return full
}

// await waits until ready, which runs under q.mu, reports true or fails.
func (q *Scheduler) await(ctx context.Context, ready func() (bool, error)) error {
	q.waiting.Add(1)
	defer q.waiting.Add(-1)
	for {
		q.mu.Lock()
		changed, progressed := q.changed, q.progressed
		done, err := ready()
		q.mu.Unlock()
		if done || err != nil {
			return err
		}
		select {
		case <-changed:
		case <-progressed:
		case <-q.versions.Life.Done():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := q.versions.Err(); err != nil {
			return err
		}
	}
}

// AwaitSeals waits until ready accepts the view. It fails if a seal fails meanwhile.
func (q *Scheduler) AwaitSeals(ctx context.Context, ready func(*version.View) bool) error {
	if ready(q.versions.Current()) {
		return nil
	}
	q.Update(func() { q.sealErr = nil })
	return q.await(ctx, func() (bool, error) {
		if ready(q.versions.Current()) {
			return true, nil
		}
		return false, q.sealErr
	})
}

// A Claim keeps jobs from a file that is being mended.
type Claim struct {
	*version.Checkpoint
	Removals version.Removals  // the durable ones
	handles  []*version.Handle // the file's is the first
}

// ClaimFile waits until no job uses a file. The claim is nil if there is no such file.
//
// It includes the segments that the file shadows. A mend leaves out the samples that those
// have too, and a job would take just these out of them.
func (q *Scheduler) ClaimFile(ctx context.Context, number int64) (*Claim, error) {
	return q.ClaimFiles(ctx, func(v *version.View) (handles []*version.Handle) {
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

// ClaimAll waits until no job or mend runs, and keeps them from all files.
func (q *Scheduler) ClaimAll(ctx context.Context) (*Claim, error) {
	q.Update(func() { q.draining++ })
	defer q.Update(func() { q.draining-- })
	return q.ClaimFiles(ctx, func(v *version.View) []*version.Handle {
		handles := []*version.Handle{new(version.Handle)} // so that a store without files has a claim too
		for f := range v.Files {
			handles = append(handles, f.Handle)
		}
		return handles
	})
}

// ClaimFiles waits until no job uses the files that pick returns, and claims them. The claim is nil if there are none.
func (q *Scheduler) ClaimFiles(ctx context.Context, pick func(*version.View) []*version.Handle) (c *Claim, _ error) {
	err := q.await(ctx, func() (bool, error) {
		v, err := q.versions.Acquire()
		if err != nil {
			return false, err
		}
		handles := pick(v)
		if len(handles) == 0 || slices.ContainsFunc(handles, func(h *version.Handle) bool { return h.Busy }) {
			v.Release()
			return len(handles) == 0, nil
		}
		c = &Claim{v.Checkpoint, v.Removals(false), handles}
		c.mark(true)
		return true, nil
	})
	return c, err
}

func (c *Claim) mark(busy bool) {
	for _, h := range c.handles {
		h.Busy = busy
	}
}

// Release ends a claim. If the file was mended, jobs that have failed are tried again, since it may have been the cause.
func (q *Scheduler) Release(c *Claim, mended bool) {
	c.Release()
	q.Update(func() {
		if c.mark(false); mended {
			q.retryLocked()
		}
	})
}

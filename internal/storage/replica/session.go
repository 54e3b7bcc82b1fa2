package replica

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/storage/replica/leadership"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// A session is one incarnation of a replica. It lasts from opening the disk until the replica closes or the disk fails.
//
// One goroutine, the loop, owns the Raft node and the log. It takes one event at a time, and makes its
// outcome durable before anything else sees it. Work gathers while the loop syncs, which is the group commit.
// A loop whose disk hangs answers nobody, so its peers treat it as dead. A second goroutine applies entries.
type session struct {
	*Replica
	ctx     context.Context
	end     context.CancelCauseFunc
	workers sync.WaitGroup

	// Any goroutine may use these.
	events     chan func()
	wake       chan struct{}
	view       atomic.Pointer[view]
	store      atomic.Pointer[store.Store]   // replaced by a refill
	changed    broadcast                     // by a new view, or an applied entry
	busySince  atomic.Pointer[time.Time]     // when the loop began the step that it is in
	fencedAt   atomic.Pointer[raft.Position] // the last Commit of a fenceReply with Fenced
	pinger     pinger
	stuckReads atomic.Int32 // of the store, for a write
	suspected  [raft.Size]atomic.Bool
	// incarnations holds the one that last answered at each peer's address.
	incarnations [raft.Size]atomic.Uint64
	queue        queue
	applier      applier
	snapshots    snapshots
	mending      mending
	firstEpoch   firstEpoch

	// The rest belongs to the loop.
	node     *raft.Node
	log      *wal.Log
	now      time.Time // when the step began, or its last sync ended
	wakeAt   time.Time
	syncTime time.Duration // of the last entries written
	// reply, if set, answers the event once its outcome is durable.
	reply      func()
	contacts   [raft.Size]contact
	leadership *leadership.Machine
	// decided is what that has said in this step.
	decided     leadership.Actions
	storeIsFull bool
	rounds      rounds
	trimming    trimming
	marked      markedStore
	logScrub    logScrub
	retention   retention
	readiness   readiness
}

func newSession(ctx context.Context, r *Replica) *session {
	s := &session{Replica: r, events: make(chan func()), wake: make(chan struct{}, 1)}
	s.mending.hurry = make(chan struct{}, 1)
	s.ctx, s.end = context.WithCancelCause(ctx)
	return s
}

func (s *session) begin(opened *store.Store, eras storeEras, log *wal.Log, contents wal.Contents) {
	s.recallDamage(opened)
	s.recallLoss()
	s.store.Store(opened)
	s.log, s.now = log, time.Now()
	s.node = raft.New(raft.Config{
		Self: s.self, Incarnation: s.newIncarnation(), Knows: s.cfg.knows,
		State: contents.State, Log: contents.Log, Commit: contents.Commit, Stored: opened.Durable(), Mended: opened.Mended(),
		StoreEra: eras.latest, StoreTerms: eras.terms,
	})
	s.applier.tasks = make(chan task, maxTasks)
	s.trimming.purged = opened.Purged()
	s.retention.holds.steps = []wal.Hold{log.Hold()}
	s.leadership = leadership.New(leadership.Config{Self: s.self, Preferred: *s.cfg.preferred, Random: s.cfg.random})
	s.checkRoom()
	for i := range s.contacts {
		s.contacts[i].notes.Absent = raft.None
	}
	s.readiness.probed = s.now
	s.publish()
}

// run is the loop. It returns why the session has ended.
func (s *session) run() error {
	s.workers.Go(s.applyTasks)
	s.workers.Go(s.scrub)
	s.workers.Go(s.askWitnesses)
	s.wakeLoop()
	timer := time.NewTimer(greetEvery)
	defer timer.Stop()
	var armed time.Time
	for s.ctx.Err() == nil {
		var event func()
		select {
		case event = <-s.events:
		case <-s.wake:
		case <-timer.C:
			armed = time.Time{}
		case <-s.ctx.Done():
			continue
		}
		s.step(event)
		if armed.IsZero() || s.wakeAt.Before(armed) {
			armed = s.wakeAt
			timer.Reset(max(time.Until(armed), 1))
		}
	}
	return context.Cause(s.ctx)
}

func (s *session) step(event func()) {
	began := time.Now()
	s.busySince.Store(&began)
	defer s.busySince.Store(nil)
	defer func() { s.leadership.WasBusy(time.Since(s.now)) }()
	s.now, s.wakeAt = began, began.Add(greetEvery)

	s.noteStore()
	s.node.SetRoom(s.hasRoomToLead())
	if event != nil {
		event()
	}
	if !s.persistAndPublish() {
		return
	}
	s.scrubLog()
	s.repeatOverride()
	s.greet()
	s.lead()
	s.checkGate()
	s.expire()
	s.logLoss()
	s.sweep()
	s.mend()
	s.recordDamage()
	s.startRound()
	if !s.persistAndPublish() {
		return
	}
	// Trimming comes apart from new entries, since it asks the log where they are.
	if s.trim() {
		s.persistAndPublish()
	}
}

// persistAndPublish makes the node's changes durable, and then lets others see them. It returns false if the session has ended.
func (s *session) persistAndPublish() bool {
	s.checkConflict()
	if s.ctx.Err() != nil {
		return false
	}
	update, began := s.node.Update(), time.Now()
	if err := s.log.Save(update); err != nil {
		s.end(err)
		return false
	}
	if len(update.Entries) > 0 {
		s.synced(began)
		s.noteWrites(update.Entries)
	}
	s.reportProgress()
	// Readers must know of a commit before the leader does, and so before any writer.
	s.publish()
	if s.reply != nil {
		s.reply()
		s.reply = nil
	}
	s.markEra()
	s.feedApplier()
	s.callPeers()
	return s.ctx.Err() == nil
}

// synced notes a sync of the log that has just ended.
func (s *session) synced(began time.Time) {
	s.now = time.Now()
	s.syncTime, s.readiness.synced = s.now.Sub(began), s.now
	s.leadership.Synced(s.now, s.syncTime)
}

// due reports whether t has come. If not, the loop wakes then.
func (s *session) due(t time.Time) bool {
	if !t.After(s.now) {
		return true
	}
	if t.Before(s.wakeAt) {
		s.wakeAt = t
	}
	return false
}

func (s *session) wakeLoop() { flow.Signal(s.wake) }

// post has the loop run event. It returns once the loop has taken it.
func (s *session) post(ctx context.Context, event func()) error {
	select {
	case s.events <- event:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
		return s.ended()
	}
}

// tell has the loop run event, unless the session ends first.
func (s *session) tell(event func()) { _ = s.post(s.ctx, event) }

// ask has the loop run event, and returns the result of the function that event returns, which runs once the
// event's outcome is durable.
func ask[Answer any](ctx context.Context, s *session, event func() (answer func() Answer)) (Answer, error) {
	answered := make(chan Answer, 1)
	err := s.post(ctx, func() {
		answer := event()
		s.reply = func() { answered <- answer() }
	})
	if err != nil {
		return *new(Answer), err
	}
	return receive(ctx, s, answered)
}

// receive waits for a value, unless ctx or the session ends first.
func receive[T any](ctx context.Context, s *session, from <-chan T) (value T, _ error) {
	select {
	case value = <-from:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	case <-s.ctx.Done():
		return value, s.ended()
	}
}

// await waits until done is true. It looks again after each new view, and each entry applied.
func (s *session) await(ctx context.Context, done func() bool) error {
	for {
		changed := s.changed.next()
		if done() {
			return nil
		}
		if _, err := receive(ctx, s, changed); err != nil {
			return err
		}
	}
}

// ended returns the error for a caller of a session that has ended.
func (s *session) ended() error {
	cause := context.Cause(s.ctx)
	switch {
	case errors.Is(cause, context.Canceled):
		return fault.New(fault.Unavailable, "the replica is stopping")
	case s.isHalted():
		return fault.New(fault.Unavailable, "the replica has halted: %v", cause)
	default:
		return fault.New(fault.Unavailable, "the replica starts again from its disk: %v", cause)
	}
}

// A job is background work of which one instance runs at a time.
type job struct {
	running   bool
	notBefore time.Time
	pause     time.Duration
}

// The pause before a job that has failed is tried again doubles between these.
const minJobPause, maxJobPause = 200 * time.Millisecond, 20 * time.Second

// start runs work on its own goroutine, unless the job is running or has just failed.
func (s *session) start(j *job, what string, work func() error) {
	if j.running || !s.due(j.notBefore) {
		return
	}
	j.running = true
	s.workers.Go(func() {
		err := work()
		s.tell(func() {
			j.running = false
			if err == nil {
				j.pause = 0
				return
			}
			s.cfg.Log.Info(what+" will be tried again", "error", err)
			j.pause = min(max(2*j.pause, minJobPause), maxJobPause)
			j.notBefore = s.now.Add(j.pause)
		})
	})
}

func (s *session) close() error {
	s.workers.Wait()
	s.snapshots.close()
	s.changed.fire()
	return errors.Join(s.log.Close(), s.store.Load().Close())
}

// A broadcast wakes all who wait for the next change.
type broadcast struct {
	mu      sync.Mutex
	waiting chan struct{}
}

func (b *broadcast) next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting == nil {
		b.waiting = make(chan struct{})
	}
	return b.waiting
}

func (b *broadcast) fire() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting != nil {
		close(b.waiting)
		b.waiting = nil
	}
}

package query

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/shed"
	"kestrelgrid.example/sluice/internal/base/stack"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/query/admission"
)

// The window between the root's merge and its client's handler. No network lies
// inside it, so it needs to cover little time.
const (
	clientFloor   = flow.SteadyWindow
	clientMax     = 8 << 20
	clientHorizon = 100 * time.Millisecond
	// clientReview is how often the root checks that its client still reads enough to keep the tree below open.
	clientReview = 5 * time.Second
)

// A delivery is the root's run, and the feed.Outlet that holds its frames for the client.
type delivery struct {
	cancel    context.CancelFunc
	finished  chan struct{}
	ready     chan struct{}
	credit    *flow.Credit
	plan      *promql.Plan        // nil if the request asks for what is stored
	overrides *stream.OverrideSet // the client's, if it has one

	runAccount *flow.Account // belongs to the run's goroutine
	started    func()        // frees the start slot
	place      *admission.Place
	sentBytes  int // belongs to Send
	sent       int // frames; belongs to Send

	mu       sync.Mutex
	account  *flow.Account     // the window's
	overhead *flow.Reservation // the handler's
	window   *flow.Window
	frames   []*flow.Buffer
	need     int   // the size of a next frame that is larger than the window wants
	outcome  error // io.EOF if the run ended whole
	waitsFor string
	progress progress
	// isUnconfirmed has the shards that are read from one replica, and unannounced those that the client has yet to hear of.
	isUnconfirmed map[int]bool
	unannounced   []int
}

// deliver starts a run of req. Its memory covers the run's floor, the window and the handler's overhead.
func (r *Result) deliver(req streamJob, memory *flow.Reservation, window int) *delivery {
	d := &delivery{finished: make(chan struct{}), ready: make(chan struct{}, 1), plan: req.plan, waitsFor: WaitsForTurn}
	d.overrides, d.place = r.who.Overrides, r.place
	d.overhead, d.account = memory.Split(r.who.Overhead), flow.NewAccount(memory.Split(int64(window)))
	d.runAccount = flow.NewAccount(memory)
	limits := flow.WindowLimits{
		Floor: window, Max: clientMax, MaxFrame: flow.MaxBuffer, Horizon: clientHorizon, Siblings: 8,
	}
	var grant flow.Grant
	d.window, grant, _ = flow.NewWindow(d.account, limits, time.Now())
	d.credit = flow.NewCredit(grant)
	d.window.Grant = d.credit.Add

	ctx, cancel := context.WithCancel(r.ctx)
	d.cancel = cancel
	go func() {
		stack.Grow()
		defer close(d.finished)
		err := fault.Contain(func() error { return d.run(ctx, r, req) })
		d.mu.Lock()
		defer d.mu.Unlock()
		d.outcome = cmp.Or(err, io.EOF)
		flow.Signal(d.ready)
	}()
	return d
}

func (d *delivery) run(ctx context.Context, r *Result, req streamJob) (err error) {
	defer d.runAccount.Close()
	r.engine.own.Store(d, req.Ancestors[0])
	defer r.engine.own.Delete(d)
	slotShards := len(req.Shards)
	if req.isPruned { // many such queries together wake as many nodes as one of all shards
		slotShards = req.topology.Shards
	}
	if d.started, err = r.engine.queue.AwaitStart(ctx, len(req.Shards), slotShards, r.isInteractive); err != nil {
		return context.Cause(ctx)
	}
	defer d.started()
	d.WaitsFor("")
	floor := d.runAccount.Bytes() + r.who.Overhead
	defer r.engine.cfg.Guard.Register(shed.Work{End: func(err error) { r.cancel(err) }, Bytes: func() int64 { return floor + d.runAccount.Growth() }})()
	review := clientReview
	if req.readAhead > 0 { // its windows are in its floor, so parking would free nothing
		review = 0
	}
	return r.engine.run(ctx, req, d, d.runAccount, review)
}

// endsUnread waits, without taking a frame, until the run has ended or has filled its window.
func (d *delivery) endsUnread(ctx context.Context) bool {
	for {
		select {
		case <-d.ready:
		case <-ctx.Done():
			return false
		}
		d.mu.Lock()
		ended, full := d.outcome != nil, d.isFull()
		d.mu.Unlock()
		if ended || full {
			return ended
		}
	}
}

func (d *delivery) isFull() bool {
	credit, _ := d.credit.State()
	return d.need > 0 || credit.Bytes < credit.Frame
}

func (d *delivery) poll() (*flow.Buffer, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.unannounced) > 0 {
		return d.announce(), nil
	}
	if len(d.frames) > 0 {
		frame := d.frames[0]
		d.frames = slices.Delete(d.frames, 0, 1)
		return frame, nil
	}
	if d.outcome == nil {
		return nil, d.window.Fit(d.need)
	}
	return nil, d.outcome
}

func (d *delivery) done(frame *flow.Buffer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.outcome == nil && !isAnnouncement(frame) {
		d.window.Consume(cap(frame.Bytes), false, time.Now())
	}
	if d.need > 0 { // that frame may need the whole window, so poll must grant this part too
		flow.Signal(d.ready)
	}
	frame.Release()
}

// close ends the run, and frees all memory. It accepts nil.
func (d *delivery) close() { d.closeButOverhead().Release() }

// closeButOverhead is close, but leaves the handler's memory to the caller.
func (d *delivery) closeButOverhead() (overhead *flow.Reservation) {
	if d == nil {
		return nil
	}
	d.cancel()
	<-d.finished
	d.mu.Lock()
	defer d.mu.Unlock()
	d.frames, d.overhead, overhead = nil, nil, d.overhead
	d.account.Close()
	return overhead
}

func (d *delivery) Credit() *flow.Credit { return d.credit }

func (d *delivery) Worked() {}

func (d *delivery) Sparse(interval time.Duration) { d.plan.NoteSparse(interval) }

func (d *delivery) SparseTail(tail time.Duration) { d.plan.NoteSparseTail(tail) }

func (d *delivery) Overridden(more stream.Overrides) { d.overrides.Add(more) }

func (d *delivery) Send(frame *flow.Buffer, _ time.Duration) {
	d.sent++
	if d.sent == 2 { // by now every node below has begun
		d.started()
	}
	d.sentBytes += len(frame.Bytes)
	d.place.Sent(d.sentBytes)
	d.credit.Sent(frame)
	// Credit has paid for what the frame holds, not for what it could have held.
	if flow.BufferSize(len(frame.Bytes)) < cap(frame.Bytes) {
		fitted := flow.NewBuffer(len(frame.Bytes))
		fitted.Bytes = append(fitted.Bytes, frame.Bytes...)
		frame.Release()
		frame = fitted
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.progress.add(frame.Bytes)
	d.frames, d.need = append(d.frames, frame), 0
	flow.Signal(d.ready)
}

func (d *delivery) Need(bytes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.need = bytes
	flow.Signal(d.ready)
}

func (d *delivery) WaitsFor(node string) {
	if node == feed.WaitsForArchive {
		d.place.StepAside()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waitsFor = node
}

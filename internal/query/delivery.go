package query

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
)

// The window between the root's merge and its client's handler. No network lies
// inside it, so it needs to cover little time.
const (
	clientFloor   = flow.SteadyWindow
	clientMax     = 8 << 20
	clientHorizon = 100 * time.Millisecond
	// clientParking is how long a client may stall before the tree below is released.
	clientParking = 10 * time.Second
)

// A delivery is the root's run, and the outlet that holds its frames for the client.
type delivery struct {
	cancel   context.CancelFunc
	finished chan struct{}
	ready    chan struct{}
	credit   *flow.Credit

	mu      sync.Mutex
	account *flow.Account // the window's and the handler's; the run has its own
	window  *flow.Window
	frames  []*flow.Buffer
	need    int   // the size of a next frame that is larger than the window wants
	outcome error // io.EOF if the run ended whole
	// replayed says that frames is a whole small result, outside the window.
	replayed bool

	waitsFor string
	runBytes int64
	progress progress
}

// newDelivery starts a run. floor covers it, clientFloor, and the handler's overhead.
func newDelivery(ctx context.Context, e *Engine, order feed.OpenRequest, floor *flow.Reservation, overhead int64) *delivery {
	d := &delivery{finished: make(chan struct{}), ready: make(chan struct{}, 1), account: flow.NewAccount(floor.Split(clientFloor + overhead))}
	ctx, d.cancel = context.WithCancel(ctx)
	// The account was made to cover both of these.
	_ = d.account.Require(int(overhead))
	limits := flow.WindowLimits{Floor: clientFloor, Max: clientMax, MaxFrame: flow.MaxBuffer, Horizon: clientHorizon, Siblings: 8}
	window, grant, _ := flow.NewWindow(d.account, limits, time.Now())
	d.window, d.credit = window, flow.NewCredit(grant)

	account := flow.NewAccount(floor)
	d.runBytes = account.Bytes()
	go func() {
		defer close(d.finished)
		err := fault.Contain(func() error { return d.run(ctx, e, order, account) })
		if err == nil {
			err = io.EOF
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		d.outcome, d.runBytes = err, 0
		flow.Signal(d.ready)
	}()
	return d
}

func (d *delivery) run(ctx context.Context, e *Engine, order feed.OpenRequest, account *flow.Account) (err error) {
	out := &rootOutlet{delivery: d, runAccount: account}
	out.WaitsFor(WaitsForTurn)
	if out.turn, err = e.starts.await(ctx); err != nil {
		account.Close()
		return err
	}
	defer out.turn.end(false)
	out.WaitsFor("")
	return e.run(ctx, order, out, account, feed.Parking{After: clientParking})
}

func (d *delivery) next(ctx context.Context) (*flow.Buffer, error) {
	for {
		if frame, err := d.poll(); frame != nil || err != nil {
			return frame, err
		}
		select {
		case <-d.ready:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (d *delivery) poll() (*flow.Buffer, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.frames) > 0 {
		frame := d.frames[0]
		d.frames = slices.Delete(d.frames, 0, 1)
		return frame, nil
	}
	if d.need > 0 {
		grant, err := d.window.Fit(d.need)
		if err != nil {
			return nil, err
		}
		d.credit.Add(grant)
	}
	return nil, d.outcome
}

func (d *delivery) done(frame *flow.Buffer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.replayed {
		return
	}
	if d.window != nil {
		if grant, due := d.window.Consume(cap(frame.Bytes), false, time.Now()); due {
			d.credit.Add(grant)
		}
	}
	if d.need > 0 { // that frame may need the whole window, so poll must grant this part too
		flow.Signal(d.ready)
	}
	frame.Release()
}

// replay makes a delivery that has ended whole deliver frames.
func (d *delivery) replay(frames []*flow.Buffer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.frames, d.replayed = frames, true
}

func (d *delivery) close() {
	d.cancel()
	<-d.finished
	d.mu.Lock()
	defer d.mu.Unlock()
	d.frames, d.window, d.need = nil, nil, 0
	d.account.Close()
}

// A rootOutlet is the side of a delivery that its run sees.
type rootOutlet struct {
	*delivery
	runAccount *flow.Account
	turn       *turn
	sent       int // frames
}

func (o *rootOutlet) Credit() *flow.Credit { return o.credit }

func (o *rootOutlet) Send(frame *flow.Buffer, _ time.Duration) {
	if o.sent++; o.sent == 2 {
		o.turn.end(true)
	}
	// Credit pays for what the frame holds, not for what it could have held.
	if flow.BufferSize(len(frame.Bytes)) < cap(frame.Bytes) {
		fitted := flow.NewBuffer(len(frame.Bytes))
		fitted.Bytes = append(fitted.Bytes, frame.Bytes...)
		frame.Release()
		frame = fitted
	}
	o.credit.Spend(frame)
	o.credit.Sent(frame)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.progress.add(frame.Bytes)
	o.frames, o.need, o.runBytes = append(o.frames, frame), 0, o.runAccount.Bytes()
	flow.Signal(o.ready)
}

func (o *rootOutlet) Need(bytes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.need = bytes
	flow.Signal(o.ready)
}

func (o *rootOutlet) WaitsFor(node string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.waitsFor = node
}

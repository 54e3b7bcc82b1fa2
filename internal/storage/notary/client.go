package notary

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

const (
	callTimeout = time.Second
	// A promise goes to the notary that has last been the quicker, and to the other only after hedgeAfter.
	// Sending every promise to both would double their syncs.
	hedgeAfter = 10 * time.Millisecond
	// retryEvery is the pause after a call to a notary, or to the map, has failed.
	retryEvery = 250 * time.Millisecond
	// refreshEvery is how often each notary is sent the promise anyway, so that one on an old or empty disk has it again.
	refreshEvery = 10 * time.Second
	// replaceAfter is how long one notary may fail while the other answers. A restart takes less.
	replaceAfter = 3 * time.Second
	// noteTimeout is how long a replica waits for a notary or the map, before it starts again and says that it waits.
	noteTimeout = 10 * time.Second
)

// ErrSuperseded means that another process of this node has taken over the appointment, or that the map has gone back.
// The replica must recover again before it promises anything.
var ErrSuperseded = errors.New("the map has given the replica's notaries to another process")

// Config is what a Client needs.
type Config struct {
	Nodes   *topology.Holder
	Self    *topology.Node
	Network wire.Network
	AskMap  func(context.Context, placer.Request) (placer.Reply, error)
	Log     *slog.Logger
	Random  func() uint64
	// IsSpared reports whether both peers answer, so that the shard can go on without the replica.
	IsSpared func(context.Context) bool
	// OnAppointed is called when IsAppointed has become true.
	OnAppointed func()
	// OnSuperseded must end the context of any call of Note, and keep the replica from more promises until IsAppointed.
	OnSuperseded func()
}

// A Client is a replica's side of its notaries, for the life of its process. Any goroutine may use it.
type Client struct {
	cfg Config
	// process tells this process from others of the node.
	process uint64
	// troubled wakes Run.
	troubled chan struct{}
	workers  sync.WaitGroup
	// standsAside is set while the replica has no notary, and waits for one because its shard can spare it.
	standsAside atomic.Bool

	mu sync.Mutex
	// panel is nil until the map has answered.
	panel *panel
	// wasSuperseded says that the replica must not go on without a panel.
	wasSuperseded bool
	// wanted covers all that Note has been given. It is zero until the replica has recovered.
	wanted raft.Promise
	// progress is signalled for Note when the panel changes, or has noted more.
	progress chan struct{}
}

// A panel is the notaries of one appointment. Its fields belong to the client's lock.
type panel struct {
	clustermap.Appointment
	// noted is what at least one of them has synced.
	noted raft.Promise
	// quicker is the one that was the first to sync it.
	quicker int
	// For each, due wakes its sender, and failingSince is when its calls began to fail, or zero.
	due          []chan struct{}
	failingSince []time.Time
	// isInDoubt says that the map may have another appointment, or none.
	isInDoubt bool
	dismiss   context.CancelFunc
}

// NewClient returns a Client, which does nothing until Run is called.
func NewClient(cfg Config) *Client {
	return &Client{cfg: cfg, troubled: make(chan struct{}, 1), progress: make(chan struct{}, 1)}
}

// IsAppointed reports whether the process knows who its notaries are. In a cluster that has notaries, a replica must not
// end its recovery before that.
func (c *Client) IsAppointed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.panel != nil
}

// Names returns the notaries that have the replica's promises.
func (c *Client) Names() (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.panel == nil {
		return nil
	}
	for i, name := range c.panel.Notaries {
		if c.panel.failingSince[i].IsZero() {
			names = append(names, name)
		}
	}
	return names
}

// StandsAside reports whether Note waits for notaries that are all down, while the shard goes on without the replica.
func (c *Client) StandsAside() bool { return c.standsAside.Load() }

// Note returns nil once the replica may act on a promise: a notary has synced it, or the replica has no notaries.
// Only one goroutine may be in it at a time.
func (c *Client) Note(ctx context.Context, p raft.Promise) error {
	if c.want(p) {
		return ctx.Err()
	}
	timeout, isHedged := time.NewTimer(hedgeAfter), false
	defer timeout.Stop()
	for !c.want(p) {
		select {
		case <-c.progress:
		case <-ctx.Done():
			return ctx.Err()
		case <-timeout.C:
			if isHedged && !c.StandsAside() {
				return errors.New("neither its notaries nor the map answer")
			}
			c.hedge()
			isHedged = true
			timeout.Reset(noteTimeout)
		}
	}
	return ctx.Err()
}

// want has a promise sent to the notaries, and reports whether the replica may act on it.
func (c *Client) want(p raft.Promise) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.wanted.Covers(p) {
		if c.wanted = c.wanted.With(p); c.panel != nil {
			c.panel.wake(c.panel.noted == raft.Promise{}) // a proof needs a record at each
		}
	}
	if c.panel == nil {
		return !c.wasSuperseded || p == raft.Promise{}
	}
	return len(c.panel.Notaries) == 0 || c.panel.noted.Covers(p)
}

func (c *Client) hedge() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.panel != nil {
		c.panel.wake(true)
	}
}

// wake has the promise sent to the quicker notary, or to all.
func (p *panel) wake(all bool) {
	for i, due := range p.due {
		if all || i == p.quicker {
			flow.Signal(due)
		}
	}
}

// Recall returns a promise that covers all that any process of the replica has acted on. No earlier process can
// promise more afterwards. It needs an answer from every notary.
func (c *Client) Recall(ctx context.Context) (raft.Promise, error) {
	c.mu.Lock()
	p := c.panel
	c.mu.Unlock()
	if p == nil || len(p.Notaries) == 0 {
		return raft.Promise{}, errors.New("it had no notaries when it stopped")
	}
	records, calls := make([]Record, len(p.Notaries)), errgroup.Group{}
	for i, name := range p.Notaries {
		calls.Go(func() error {
			encoded, err := c.call(ctx, name, sealCall, request{Appointment: p.ID, Epoch: p.Epoch})
			if err != nil {
				return fmt.Errorf("its notary %s: %s", name, fault.From(err).Message)
			}
			reply, err := parseRequest(encoded)
			records[i] = Record{Epoch: reply.Epoch, Promise: reply.promise()}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return raft.Promise{}, err
	}
	return Latest(records), nil
}

// Suspect repeats the promise to a node whose link has broken, if that is a notary. It may come back on an old disk.
func (c *Client) Suspect(node *topology.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.panel != nil {
		if i := slices.Index(c.panel.Notaries, node.Name); i >= 0 {
			flow.Signal(c.panel.due[i])
		}
	}
}

// Hear takes the shard's row, as the map has given it for any reason. A map that was rebuilt has no appointments.
func (c *Client) Hear(row clustermap.Row) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.panel != nil && row.AppointmentOf(c.panel.Node).ID != c.panel.ID {
		c.panel.isInDoubt = true
	}
}

// Run keeps the replica supplied with notaries until ctx ends.
func (c *Client) Run(ctx context.Context) {
	defer c.workers.Wait()
	for ctx.Err() == nil {
		changed, pause := c.cfg.Nodes.Changed(), c.tend(ctx)
		select {
		case <-time.After(pause):
		case <-c.troubled:
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// tend makes the next change of the appointment, if one is due, and returns when to look again.
func (c *Client) tend(ctx context.Context) time.Duration {
	t := c.cfg.Nodes.Snapshot()
	c.mu.Lock()
	p, hasPromised := c.panel, c.wanted != raft.Promise{}
	var failing, overdue int
	if p != nil {
		failing, overdue = p.failures(0), p.failures(replaceAfter)
	}
	isInDoubt := p != nil && (p.isInDoubt || p.ID == 0)
	c.mu.Unlock()

	// A machine whose neighbours have all failed is likely to lose its power next. If it went on without notaries,
	// it could prove nothing afterwards. So it rather lets its peers fence it, unless the shard needs it.
	isAlone := failing > 0 && failing == len(p.Notaries)
	isAside := isAlone && len(candidates(t, c.cfg.Self)) >= count && c.cfg.IsSpared(ctx)
	c.standsAside.Store(isAside)

	var names []string
	switch {
	case p == nil && !IsUsedIn(t):
		return time.Hour
	case p == nil:
		names = choose(candidates(t, c.cfg.Self), func(*topology.Node) bool { return true })
	case !hasPromised: // only the present notaries can vouch for the earlier processes
		return time.Second
	case isAside:
		if names = c.findWilling(ctx, t); len(names) == 0 || slices.Equal(names, p.Notaries) {
			return time.Second
		}
	case isAlone: // writes wait, so there is no time to look for others
	case overdue == 0 && len(p.Notaries) == count && !isInDoubt:
		if failing > 0 {
			return retryEvery
		}
		return refreshEvery
	default:
		names = c.findWilling(ctx, t)
		if len(names) == 0 && failing > 0 { // the other notary has just failed too, which its sender is about to find
			c.hedge()
			return retryEvery
		}
		if slices.Equal(names, p.Notaries) && !isInDoubt {
			return refreshEvery
		}
	}
	if err := c.appoint(ctx, p, names); err != nil {
		timing.Sleep(ctx, retryEvery)
		return 0
	}
	return time.Second
}

// failures counts the notaries whose calls have failed for at least so long.
func (p *panel) failures(d time.Duration) (n int) {
	for _, since := range p.failingSince {
		if !since.IsZero() && time.Since(since) >= d {
			n++
		}
	}
	return n
}

// findWilling returns the best candidates whose disks work now.
func (c *Client) findWilling(ctx context.Context, t *topology.Topology) []string {
	machines := candidates(t, c.cfg.Self)
	var (
		calls   sync.WaitGroup
		willing sync.Map
	)
	for _, node := range slices.Concat(machines...) {
		calls.Go(func() {
			if _, err := c.call(ctx, node.Name, probeCall, request{}); err == nil {
				willing.Store(node, true)
			}
		})
	}
	calls.Wait()
	return choose(machines, func(n *topology.Node) bool { _, ok := willing.Load(n); return ok })
}

// appoint asks the map to put some notaries in the place of a panel. Without a panel it claims the appointment that
// the map has, and the names count only if there is none.
func (c *Client) appoint(ctx context.Context, old *panel, names []string) error {
	if c.process == 0 {
		c.process = max(c.cfg.Random(), 1)
	}
	self := c.cfg.Self
	change := clustermap.Appointing{Node: raft.NodeID(self.ID()), Process: c.process, ID: max(c.cfg.Random(), 1), Notaries: names}
	if change.Claims = old == nil; old != nil && !slices.Equal(names, old.Notaries) {
		change.Replaces = old.ID
	}
	reply, err := c.cfg.AskMap(ctx, placer.Request{Shard: self.Shard, Appoints: &change, InCrowd: old == nil})
	if err != nil {
		c.Hear(clustermap.Row{}) // the change may yet take effect
		return err
	}
	// A placer of release 94bc2de8 drops all appointments. No notary can then vouch for the replica, so it needs none.
	next := reply.Row.AppointmentOf(change.Node)
	if next.ID != 0 && next.Process != c.process {
		c.cfg.OnSuperseded()
		c.process = 0
		c.seat(nil)
		return ErrSuperseded
	}
	c.seat(c.newPanel(ctx, next))
	if old == nil {
		c.cfg.OnAppointed()
	} else if old.ID != next.ID {
		c.cfg.Log.Info("the replica has other notaries", "notaries", next.Notaries, "before", old.Notaries)
		c.retire(ctx, old)
	}
	return nil
}

// retire seals the records of a former appointment for good, in case the map ever goes back to it.
func (c *Client) retire(ctx context.Context, old *panel) {
	for _, name := range old.Notaries {
		c.workers.Go(func() {
			_, _ = c.call(ctx, name, sealCall, request{Appointment: old.ID, Epoch: math.MaxUint64}) // either of them suffices
		})
	}
}

func (c *Client) seat(next *panel) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.panel != nil {
		c.panel.dismiss()
	}
	if c.panel = next; next == nil {
		c.wanted, c.wasSuperseded = raft.Promise{}, true
	}
	flow.Signal(c.progress)
}

func (c *Client) newPanel(ctx context.Context, a clustermap.Appointment) *panel {
	p := &panel{Appointment: a, failingSince: make([]time.Time, len(a.Notaries))}
	ctx, p.dismiss = context.WithCancel(ctx)
	for range a.Notaries {
		p.due = append(p.due, make(chan struct{}, 1))
	}
	for i := range a.Notaries {
		c.workers.Go(func() { c.send(ctx, p, i) })
	}
	return p
}

// send keeps one notary of a panel up to date, with one call at a time.
func (c *Client) send(ctx context.Context, p *panel, i int) {
	refresh := time.NewTicker(refreshEvery)
	defer refresh.Stop()
	for ctx.Err() == nil {
		if !c.sendOnce(ctx, p, i) {
			flow.Signal(c.troubled)
			timing.Sleep(ctx, retryEvery)
			continue
		}
		select {
		case <-p.due[i]:
		case <-refresh.C:
		case <-ctx.Done():
		}
	}
}

func (c *Client) sendOnce(ctx context.Context, p *panel, i int) (ok bool) {
	c.mu.Lock()
	promise := c.wanted
	c.mu.Unlock()
	if promise == (raft.Promise{}) {
		return true
	}
	began := time.Now()
	_, err := c.call(ctx, p.Notaries[i], noteCall, newRequest(p.ID, p.Epoch, promise))
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err == nil:
		if !p.noted.Covers(promise) {
			p.quicker = i
		}
		p.noted, p.failingSince[i] = p.noted.With(promise), time.Time{}
		flow.Signal(c.progress)
	case p.failingSince[i].IsZero():
		p.failingSince[i] = began
	}
	return err == nil
}

func (c *Client) call(ctx context.Context, name, method string, req request) ([]byte, error) {
	node := c.cfg.Nodes.Snapshot().Node(name)
	if node == nil {
		return nil, errors.New("it is not in the topology")
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return c.cfg.Network.Call(ctx, node, method, req.encode())
}

func newRequest(appointment, epoch uint64, p raft.Promise) request {
	return request{appointment, epoch, p.Term, p.Last.Term, p.Last.Index}
}

func (r request) promise() raft.Promise {
	return raft.Promise{Term: r.Term, Last: raft.Position{Term: r.LastTerm, Index: r.LastIndex}}
}

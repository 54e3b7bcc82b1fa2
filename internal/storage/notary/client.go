package notary

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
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
	// IsSpared reports whether both peers say that they can save the shard's writes without the replica.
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
	// isAwaited is set while Note waits.
	isAwaited atomic.Bool
	// search belongs to Run.
	search search

	mu sync.Mutex
	// panel is nil until the map has answered.
	panel *panel
	// wasSuperseded says that the replica must not go on without a panel.
	wasSuperseded bool
	// wanted covers all that Note has been given. It is zero until the replica has recovered.
	wanted raft.Promise
	// answered is when a notary last took a promise of this process.
	answered time.Time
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
	// rebuild is the layout's Rebuild from before the map named the appointment.
	rebuild uint64
	dismiss context.CancelFunc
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

// IsStranded reports whether the replica has notaries, and all of them fail. It can then promise nothing more.
func (c *Client) IsStranded() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.panel.isStranded()
}

// Waiting says for what Note waits, or returns "" if it does not.
func (c *Client) Waiting() string {
	switch {
	case !c.isAwaited.Load():
		return ""
	case c.standsAside.Load():
		return "no other machine of its site answers as its notary, so for up to a minute it leaves the writes to its peers"
	default:
		return "no notary of its own answers, and it takes no writes until one does, or the map has recorded that it goes on without them"
	}
}

// Warning says why the notaries could not vouch for the replica if it restarted now, or returns "".
// It is also empty in a cluster that has not asked for notaries.
func (c *Client) Warning() string {
	t := c.cfg.Nodes.Snapshot()
	c.mu.Lock()
	defer c.mu.Unlock()
	switch p := c.panel; {
	case !t.Notaries:
		return ""
	case (p == nil || len(p.Notaries) == 0) && !IsUsedIn(t):
		return "it has no notaries, since they need storage nodes on two machines in every site"
	case p == nil: // it waits for the map, and says so
		return ""
	case len(p.Notaries) == 0:
		return "it has no notaries, since no storage node on another machine of its site can take its records"
	case p.failures(0) > 0:
		failed := slices.IndexFunc(p.failingSince, func(since time.Time) bool { return !since.IsZero() })
		return fmt.Sprintf("its notary %s fails, and has yet to be replaced", p.Notaries[failed])
	case p.mayBeForgotten(t):
		return "it has no notaries until the map has recorded them again"
	default:
		return ""
	}
}

// Note returns nil once the replica may act on a promise: a notary has synced it, or the replica has no notaries.
// It waits for as long as that takes, since a replica that gave up would stop its reads too.
// Only one goroutine may be in it at a time.
func (c *Client) Note(ctx context.Context, p raft.Promise) error {
	if c.want(p) {
		return ctx.Err()
	}
	c.isAwaited.Store(true)
	defer c.isAwaited.Store(false)
	hedge := time.NewTimer(hedgeAfter)
	defer hedge.Stop()
	for !c.want(p) {
		select {
		case <-c.progress:
		case <-ctx.Done():
			return ctx.Err()
		case <-hedge.C:
			c.hedge()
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

// failures counts the notaries whose calls have failed for at least so long.
func (p *panel) failures(d time.Duration) (n int) {
	for _, since := range p.failingSince {
		if !since.IsZero() && time.Since(since) >= d {
			n++
		}
	}
	return n
}

// isStranded reports whether a panel, which may be nil, has notaries and all of them fail.
func (p *panel) isStranded() bool {
	return p != nil && len(p.Notaries) > 0 && p.failures(0) == len(p.Notaries)
}

// mayBeForgotten reports whether the map may lack the appointment of a panel, which may be nil.
func (p *panel) mayBeForgotten(t *topology.Topology) bool {
	return p != nil && (p.isInDoubt || p.ID == 0 || p.rebuild != t.Layout().Rebuild)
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

func (c *Client) newPanel(ctx context.Context, a clustermap.Appointment, rebuild uint64) *panel {
	p := &panel{Appointment: a, rebuild: rebuild, failingSince: make([]time.Time, len(a.Notaries))}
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
		p.noted, p.failingSince[i], c.answered = p.noted.With(promise), time.Time{}, time.Now()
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

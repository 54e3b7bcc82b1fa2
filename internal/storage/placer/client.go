package placer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// A node that has a request is pinged every pingEvery, and joined by the next only if it is silent,
	// since rivals slow each other.
	pingEvery = 500 * time.Millisecond
	// A request InCrowd is first pinged after crowdWait for each shard. Otherwise a cold start of thousands of nodes
	// buries the first placer in pings, and then makes rivals of all the others. See journal/what-version-5-costs.md.
	crowdWait, maxCrowdWait = 9 * time.Millisecond, requestTimeout / 3
	// requestTimeout bounds a request, however many nodes it asks.
	requestTimeout = 30 * time.Second
)

// A Client asks the placers. Any goroutine may use it.
type Client struct {
	Topology *topology.Holder
	Network  wire.Network
	// Self, if set, lets the client choose a placer in its own site.
	Self *topology.Node
	// OnMove, if set, is called when the placers have changed, so that the next start can be given them by Remember.
	OnMove func(placers []string)
	// Tokens is nil on a node without credentials.
	Tokens *token.Registry

	isShutOut atomic.Bool
	overrides atomic.Pointer[overrideTimes]

	mu sync.Mutex
	// placers are those that the map itself has last named, and hints those that another node has named since.
	placers, hints []string
	// standIn is the node that last answered, if that was not the first one asked, and since is when.
	standIn string
	since   time.Time
	// local is this node's Placer, once that is open.
	local *Placer
}

// Remember tells the client whom to ask first.
func (c *Client) Remember(placers []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.placers, c.hints = placers, nil
}

// Placers returns those that the node has last heard of.
func (c *Client) Placers() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hints != nil {
		return c.hints
	}
	return c.placers
}

// localPlacer returns this node's Placer, if that is open.
func (c *Client) localPlacer() *Placer {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.local
}

// localNamed returns this node's Placer, if that is open and has the name.
func (c *Client) localNamed(name string) *Placer {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.local == nil || c.local.cfg.Self.Name != name {
		return nil
	}
	return c.local
}

func (c *Client) ask(ctx context.Context, name string, req Request) (Reply, error) {
	if local := c.localNamed(name); local != nil {
		return local.serve(req)
	}
	return call[Reply](ctx, c.Network, c.Topology, name, requestCall, req)
}

// order returns whom to ask. Any node can serve that has ever kept the map, or knows who has.
// All clients prefer the same, so that they share its rounds.
func (c *Client) order() []string {
	names := c.usualOrder()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.standIn == "" || time.Since(c.since) >= retryAfter {
		return names
	}
	return append([]string{c.standIn}, slices.DeleteFunc(names, func(name string) bool { return name == c.standIn })...)
}

// usualOrder is order, but forgets that a placer has lately stood in for the first.
func (c *Client) usualOrder() (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.Topology.Snapshot()
	candidates := slices.Concat(c.placers, c.hints, founders(t))
	for _, root := range t.Tier(t.Height()) {
		candidates = append(candidates, root.Name)
	}
	for _, name := range candidates {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// Known returns the nodes that keep the map or may know who does, the likeliest first.
func (c *Client) Known() (nodes []*topology.Node) {
	t := c.Topology.Snapshot()
	for _, name := range c.order() {
		if node := t.Node(name); node != nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ErrUnfounded is part of a request's failure if a founder of the map has no copy of it, and has heard from most
// storage nodes that they have none either.
var ErrUnfounded = errors.New("there may be no map yet")

// Do makes a request. After an error it may have had its effect, or have it later.
func (c *Client) Do(ctx context.Context, req Request) (Reply, error) {
	req.Tokens = c.offerTokens()
	reply, err := c.do(ctx, req)
	if err == nil {
		_ = c.restoreTokens(ctx, reply.Tokens) // the next request tries again
	}
	return reply, err
}

// send takes a request to the first placer that serves it. known is the node's layout.
func (c *Client) send(ctx context.Context, req Request, known topology.Layout) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	names := c.order()
	first := names[0]
	req.Layout, req.Epoch, req.AddedSum = known.Revision, known.Epoch, known.AddedSum
	t := c.Topology.Snapshot()
	if len(t.Sites) > 0 && req.Absent != nil { // the placer that has stood in may have done so for a site that is back
		names = c.usualOrder()
	}
	req.MayForward = c.spread(t, names)
	names = req.inOrder(t, names)
	answers, silent := make(chan answer, len(names)), make(chan string, len(names))
	var failure error = fault.New(fault.Unavailable, "no placer answers")
	isUnfounded := false
	for pending := 0; (len(names) > 0 || pending > 0) && ctx.Err() == nil; {
		if len(names) > 0 {
			go c.watch(ctx, names[0], req, answers, silent)
			names, pending = names[1:], pending+1
		}
		select {
		case a := <-answers:
			if pending--; a.err == nil && c.Topology.Snapshot().Layout().Disowns(a.Origin) {
				a.err = errSecondMap
			}
			if a.err == nil && a.Refusal != nil {
				return a.Reply, nil
			}
			if a.err == nil {
				if layout, ok := a.Layout.CompletedBy(known); ok {
					c.Adopt(layout)
				}
				c.learn(a.from, a.from != first && !req.MayForward, a.Placers)
				if local := c.localPlacer(); local != nil {
					local.tender.hearOf(a.Placers)
				}
				return a.Reply, nil
			}
			switch fault.ReasonOf(a.err) {
			case fault.MapWaits:
				failure = a.err
			case fault.FirstPlacerWaits:
				failure, names = fault.New(fault.Unavailable, "%v", a.err).Because(fault.MapWaits), nil
			case fault.NoMap:
				failure, isUnfounded = fault.New(fault.Unavailable, "%v", a.err).Because(fault.MapWaits), true
			}
		case name := <-silent:
			if len(t.Sites) > 0 && !req.MayForward { // it is that site which is dark, and the other may be back
				req.Absent = t.Node(name)
				names = req.inOrder(t, slices.DeleteFunc(c.usualOrder(), func(name string) bool { return !slices.Contains(names, name) }))
			}
		case <-ctx.Done():
		}
	}
	if c.miss(); isUnfounded {
		failure = fmt.Errorf("%w; %w", failure, ErrUnfounded)
	}
	return Reply{}, failure
}

// inOrder sorts nodes by the doubt about them.
func (req Request) inOrder(t *topology.Topology, names []string) []string {
	slices.SortStableFunc(names, func(a, b string) int { return req.doubt(t, t.Node(a)) - req.doubt(t, t.Node(b)) })
	return names
}

// doubt says how likely a node is to be slow or absent.
//
// Without sites, it is 2 for a replica of a shard in trouble, and 1 for another node on the machine of one. With sites,
// all shards are in trouble at once. They must then agree on a placer, since rounds at several overtake each other.
// So each avoids only the site that it misses.
func (req Request) doubt(t *topology.Topology, node *topology.Node) int {
	switch {
	case node == nil:
		return 0
	case len(t.Sites) > 0 && req.Absent != nil && node.Rack == req.Absent.Rack:
		return 1
	case len(t.Sites) > 0, !req.Detours, req.Shard >= t.Shards:
		return 0
	}
	switch replicas := t.Replicas(req.Shard); {
	case slices.ContainsFunc(replicas[:], node.Is):
		return 2
	case slices.ContainsFunc(replicas[:], func(r *topology.Node) bool { return r.Host() == node.Host() }):
		return 1
	default:
		return 0
	}
}

type answer struct {
	Reply
	from string
	err  error
}

// watch asks one node, and tells once if that falls silent before it has answered.
func (c *Client) watch(ctx context.Context, name string, req Request, answers chan<- answer, silent chan<- string) {
	pending, answered := context.WithCancel(ctx)
	defer answered()
	go func() {
		if c.localNamed(name) == nil && c.awaitSilence(pending, name, c.firstPingAfter(req)) {
			silent <- name
		}
	}()
	reply, err := c.ask(ctx, name, req)
	answers <- answer{reply, name, err}
}

// awaitSilence pings a node, first after a wait. It returns true once a ping fails, and false once ctx ends.
func (c *Client) awaitSilence(ctx context.Context, name string, wait time.Duration) bool {
	for ; timing.Sleep(ctx, wait); wait = pingEvery {
		pinging, cancel := context.WithTimeout(ctx, callTimeout)
		_, err := call[struct{}](pinging, c.Network, c.Topology, name, pingCall, struct{}{})
		if cancel(); err != nil && ctx.Err() == nil {
			return true
		}
	}
	return false
}

func (c *Client) firstPingAfter(req Request) time.Duration {
	if !req.InCrowd {
		return pingEvery
	}
	return min(max(pingEvery, time.Duration(c.Topology.Snapshot().Shards)*crowdWait), maxCrowdWait)
}

func (c *Client) learn(served string, stoodIn bool, placers []string) {
	c.mu.Lock()
	hasMoved := !slices.Equal(placers, c.placers)
	if c.placers, c.hints = placers, nil; stoodIn {
		c.standIn, c.since = served, time.Now()
	}
	c.mu.Unlock()
	if hasMoved && c.OnMove != nil {
		c.OnMove(placers)
	}
}

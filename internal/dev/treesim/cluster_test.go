package treesim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
	"kestrelgrid.example/sluice/internal/storage"
)

// A setup is everything that makes a simulated cluster.
type setup struct {
	shape   topology.Shape
	data    *dataset
	latency time.Duration
	rate    float64
	// machines, if not zero, is how many the nodes are spread over. link, if not zero, is the rate of each.
	machines int
	link     float64
	// sites, if set, has the round trips between three sites: 0-1, 0-2 and 1-2. The nodes take turns among those.
	sites []time.Duration
	// rootApart leaves the root on its machine's link, but gives it no replica on its own host, so that a task's data crosses that link.
	rootApart bool
	// task makes each query a range of an export. A server then reads up to children shards or leaves itself.
	task     bool
	children int
	// heavy is how many of a schedule's series have large keys.
	heavy int
	// hasWrites makes every replica say that it takes writes.
	hasWrites bool
	// ledger is each node's capacity, unless ledgers names another.
	ledger  int64
	ledgers map[string]int64
	// oddCuts makes the replicas cut their pieces at different places.
	oddCuts bool
	// work, if set, is how long a replica takes to read a record.
	work func(node string) time.Duration
	// warmUp is how long each scan works before it has a record, or a position.
	warmUp time.Duration
	// unreadable makes every scan fail at its first sample.
	unreadable bool
	// unwatched is as in transport.Config.
	unwatched bool
	seed      uint64
}

type cluster struct {
	setup
	t        *testing.T
	topology *topology.Topology
	fabric   *fabric
	growth   *growth
	// editRecords counts those that replicas have sent.
	editRecords atomic.Int64
	// matchCalls counts the calls of wire.CanMatch, and scanned is the set of the shards that have opened a scan.
	matchCalls atomic.Int64
	scanned    sync.Map
	// home is the index of the root that clients ask first.
	home int

	mu        sync.Mutex
	running   map[string]*process
	processes []*process // the dead too
}

// A process is one life of a node.
type process struct {
	node        *topology.Node
	incarnation uint64
	holder      *topology.Holder
	end         context.CancelFunc
	ledger      *flow.Ledger
	network     *transport.Network
	engine      *query.Engine
	storage     *storage.Server
}

func (p *process) streams() int {
	if p.engine != nil {
		return p.engine.Streams()
	}
	return p.storage.Streams()
}

// startCluster must run inside a synctest bubble.
func startCluster(t *testing.T, s setup) *cluster {
	c := &cluster{setup: s, t: t, topology: topology.New(s.shape), fabric: newFabric(s.latency, s.rate), running: map[string]*process{}}
	c.place()
	c.placeInSites()
	c.growth = newGrowth(c.topology)
	for _, node := range c.topology.Nodes {
		c.start(node.Name)
	}
	t.Cleanup(func() {
		for _, node := range c.topology.Nodes {
			c.kill(node.Name)
		}
		time.Sleep(time.Minute) // for timers and handshakes to run out
		for _, p := range c.processes {
			if reserved, streams := p.ledger.Reserved(), p.streams(); reserved != 0 || streams != 0 {
				t.Errorf("%s leaked %d bytes and %d streams", p.node.Name, reserved, streams)
			}
		}
	})
	return c
}

// place deals the nodes out. The first root is on the first machine, and a shard's replicas follow each other.
func (c *cluster) place() {
	links := make([]machineLink, c.machines)
	if c.link > 0 {
		c.fabric.links = map[string]*machineLink{}
	}
	for i, node := range c.topology.Nodes {
		node.Memory = int64(c.children) << 20
		if c.machines == 0 {
			continue
		}
		machine := i % c.machines
		node.Address = fmt.Sprintf("machine-%d:%d", machine, i)
		if c.rootApart && node.Role == topology.Root {
			node.Address = fmt.Sprintf("apart:%d", i)
		}
		if c.link > 0 {
			links[machine] = machineLink{queue{rate: c.link}, queue{rate: c.link}}
			c.fabric.links[node.Name] = &links[machine]
		}
	}
}

func (c *cluster) start(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running[name] != nil {
		return
	}
	node, capacity := new(*c.growth.last.Node(name)), c.ledger // a copy, as after a change of the topology
	if special, ok := c.ledgers[name]; ok {
		capacity = special
	}
	log := slog.New(slog.DiscardHandler)
	if *replay != 0 {
		log = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", name)
	}
	p := &process{node: node, incarnation: uint64(len(c.processes) + 1), ledger: flow.NewLedger(capacity)}
	if node.Role == topology.Storage {
		p.ledger = flow.NewStorageLedger(capacity)
	}
	holder := topology.Hold(c.topology)
	life, end := context.WithCancel(context.Background())
	p.holder, p.end = holder, end
	go c.growth.answerDoubts(life, holder, 2*c.latency)
	p.network = transport.NewNetwork(transport.Config{
		Topology: holder, Self: node, Ledger: p.ledger, Log: log, Unwatched: c.unwatched,
		Dial: func(_ context.Context, to *topology.Node) (net.Conn, error) { return c.dial(name, to.Name) },
	})
	if node.Role == topology.Storage {
		cut := chunk.MaxSamples
		if c.oddCuts {
			cut = []int{chunk.MaxSamples, 500, 333}[node.Replica]
		}
		p.storage = storage.NewServer(storage.Config{
			Network: p.network, Ledger: p.ledger, Log: log, CanMatch: c.canMatch(node),
			Shard: node.Shard, Overridden: func() int64 { return c.data.overridden[node.Shard] },
			Watch: func(int64, int64) func() bool { return func() bool { return true } },
			Scan: c.growth.guard(node, func(residue series.Residue, req stream.Request, filter selector.Filter) (stream.Source, error) {
				c.fabric.awaitDisk(name)
				c.scanned.Store(node.Shard, nil)
				if cutoff, isSet := c.data.cutoffs[node.Shard]; isSet && req.Start < cutoff && req.Content != stream.Keys {
					return nil, fault.Expired(cutoff)
				}
				held, edit := c.data.open(node.Shard%c.shape.Shards, node.Replica, req.MinEdit)
				if caughtUp := c.data.caughtUp[node.Replica]; caughtUp != nil && req.KnownEdit == stream.NoEditKnown {
					held = caughtUp()
				}
				s := newScan(c.growth.within(residue, held), req, filter, cut)
				if req.KnownEdit == stream.NoEditKnown {
					s.late = c.data.whole
				}
				if standing := c.standingOf(node, edit, req.Confirmed); standing.Token() != req.KnownEdit {
					s.edit = stream.AppendStanding(nil, standing)
					c.editRecords.Add(1)
				}
				if c.unreadable {
					return damagedScan{s}, nil
				}
				if c.warmUp > 0 {
					return coldScan{s, time.Now().Add(c.warmUp)}, nil
				}
				if c.work != nil {
					return labour{s, func() time.Duration { return c.work(name) }}, nil
				}
				return s, nil
			}),
		})
		if c.hasWrites {
			p.network.Foreground().Extend(time.Now().Add(24 * time.Hour))
		}
	} else {
		p.engine = query.NewEngine(query.Config{
			Topology: holder, Self: node, Network: p.network, Ledger: p.ledger, Log: log,
			Seed:      c.seed<<16 + uint64(len(c.processes)) + 1,
			Confirmed: func(series.Placement, []int) stream.Floors { return c.data.confirmed },
		})
	}
	c.running[name], c.processes = p, append(c.processes, p)
}

// standingOf returns what a replica says of itself to a server that has confirmed those entries.
func (c *cluster) standingOf(node *topology.Node, edit uint64, confirmed stream.Floors) stream.Standing {
	standing := stream.Standing{Edit: edit, Joined: c.data.joined[node.Replica], Applied: edit + 1}
	if c.data.applied != nil {
		standing.Applied = c.data.applied(node.Replica)
	}
	if c.data.knows != nil {
		c.addMembership(node.Shard, &standing)
		c.data.knows(node.Replica, &standing)
	}
	standing.IsBehind = confirmed.Of(node.Shard) != stream.Entry{}
	return standing
}

// addMembership names a shard's voters. The first replica that is down is none.
func (c *cluster) addMembership(shard int, s *stream.Standing) {
	s.Shard, s.History = shard, uint64(100+shard)
	isPair := false
	for seat, node := range c.growth.last.Replicas(shard) {
		if p := c.process(node.Name); p != nil {
			s.Incarnations[seat] = p.incarnation
		} else if !isPair {
			isPair = true
			continue
		}
		s.Voters[seat] = node.ID()
	}
}

// A damagedScan names its edit, and then fails.
type damagedScan struct{ *scan }

func (s damagedScan) Next() (stream.Record, error) {
	if s.edit != nil {
		return s.scan.Next()
	}
	time.Sleep(time.Millisecond)
	return nil, fault.New(fault.Unavailable, "the store is damaged")
}

// A labour is a scan that takes time.
type labour struct {
	stream.Source
	each func() time.Duration
}

func (l labour) Next() (stream.Record, error) {
	time.Sleep(l.each())
	return l.Source.Next()
}

// A coldScan has only Progress records without a position, until it is ready.
type coldScan struct {
	stream.Source
	ready time.Time
}

func (s coldScan) Next() (stream.Record, error) {
	if time.Now().Before(s.ready) {
		time.Sleep(5 * time.Millisecond)
		return stream.AppendProgress(nil, nil), nil
	}
	return s.Source.Next()
}

func (c *cluster) dial(from, to string) (net.Conn, error) {
	time.Sleep(2*c.latency + 3*c.fabric.farTrip(from, to)) // as for TCP, TLS and the upgrade
	p := c.process(to)
	if p == nil || !c.fabric.mayDial(from) {
		return nil, errors.New("connection refused")
	}
	dialler, listener := c.fabric.connect(from, to)
	go p.network.Accept(listener)
	return dialler, nil
}

// process returns nil for a node that is down.
func (c *cluster) process(name string) *process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.running[name]
}

func (c *cluster) kill(name string) {
	c.mu.Lock()
	p := c.running[name]
	delete(c.running, name)
	c.mu.Unlock()
	if p != nil {
		p.end()
		p.network.Close()
		if p.engine != nil {
			p.engine.Close()
		}
	}
}

// A mishap begins on a node, and returns what ends it.
type mishap func(c *cluster, name string) (end func())

func kill(c *cluster, name string) func() {
	c.kill(name)
	return func() { c.start(name) }
}

func drain(c *cluster, name string) func() {
	if p := c.process(name); p != nil && p.engine != nil {
		p.engine.Drain()
	} else if p != nil {
		p.storage.Drain()
	}
	return func() { kill(c, name)() }
}

func (c *cluster) hold(name string, counts ...map[string]int) func() {
	add := func(n int) {
		c.fabric.change(func() {
			for _, count := range counts {
				count[name] += n
			}
		})
	}
	add(1)
	return func() { add(-1) }
}

func freeze(c *cluster, name string) func() { return c.hold(name, c.fabric.frozen) }
func deafen(c *cluster, name string) func() { return c.hold(name, c.fabric.deaf) }
func mute(c *cluster, name string) func()   { return c.hold(name, c.fabric.mute) }
func cutOff(c *cluster, name string) func() { return c.hold(name, c.fabric.deaf, c.fabric.mute) }

// vanish is a machine's loss: the process is gone, and nobody is told.
func vanish(c *cluster, name string) func() {
	reconnect, restart := cutOff(c, name), kill(c, name)
	return func() { reconnect(); restart() }
}

func slowBy(factor float64) mishap {
	return func(c *cluster, name string) func() {
		c.fabric.change(func() { c.fabric.slow[name] = factor })
		return func() { c.fabric.change(func() { delete(c.fabric.slow, name) }) }
	}
}

func corrupt(c *cluster, name string) func() {
	c.fabric.change(func() { c.fabric.corrupt[name] = true })
	return func() { c.fabric.change(func() { delete(c.fabric.corrupt, name) }) }
}

// busy returns the running nodes that have an open stream, by role.
func (c *cluster) busy(role topology.Role) (names []string) {
	for _, node := range c.topology.Nodes {
		if p := c.process(node.Name); p != nil && node.Role == role && p.streams() > 0 {
			names = append(names, node.Name)
		}
	}
	return names
}

// requireIdle checks that every running node, but for the excused, holds nothing.
func (c *cluster) requireIdle(excused ...string) {
	c.t.Helper()
nodes:
	for _, node := range c.topology.Nodes {
		for _, name := range excused {
			if name == node.Name {
				continue nodes
			}
		}
		if p := c.process(node.Name); p != nil && (p.streams() > 0 || p.ledger.Reserved() > 0) {
			c.t.Errorf("%s still has %d streams and %d bytes", node.Name, p.streams(), p.ledger.Reserved())
		}
	}
}

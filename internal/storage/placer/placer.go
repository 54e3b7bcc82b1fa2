package placer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

// The calls.
const (
	prepareCall  = "map.prepare"  // prepareRequest → register.Promise
	acceptCall   = "map.accept"   // register.Value → nothing
	pingCall     = "map.ping"     // nothing → nothing
	nudgeCall    = "map.nudge"    // nothing → nothing, from a placer that wants to be sure
	identifyCall = "map.identify" // nothing → the incarnation
	quorumCall   = "map.quorum"   // nothing → whether the node reaches one
	requestCall  = "map.request"  // Request → Reply
)

type prepareRequest struct {
	Ballot, Have register.Ballot `json:",omitzero"`
}

// Config is what a Placer needs.
type Config struct {
	*Client
	Self *topology.Node
	Log  *slog.Logger
	// IsUnused reports whether a storage node's disk is sound, and from before its shard had a map.
	// Any other disk without a map has lost it.
	IsUnused func() bool

	// A simulation sets these. By default they are the real disk and randomness, and tendEvery.
	TendEvery time.Duration
	FS        vfs.FS
	Random    func() uint64
}

// A Placer is one node's part in keeping the map. Most never keep it.
type Placer struct {
	*Client
	cfg    Config
	member *register.Member
	files  *files // nil on a query server
	coder  coder
	// ownedOrigin is that of the member's copy, once a layout has been found to own it.
	ownedOrigin atomic.Uint64
	// Requests wait in rounds for this node's next round, or in forwarding for its next call to the first placer.
	rounds, forwarding batcher
	// turn is held during a round. It is a channel, so that a wait for it can end.
	turn     chan struct{}
	proposer register.Proposer
	// endAttempt ends the latest attempt at a round.
	endAttempt atomic.Pointer[context.CancelCauseFunc]
	tender     tender
	witness    witness
	// missed wakes searchWhenMissed, and doubted askWhenInDoubt.
	missed, doubted chan struct{}

	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
}

// Open reads the node's copy of the map, if it has a disk, and starts answering.
func Open(cfg Config) (*Placer, error) {
	cfg.FS, cfg.TendEvery = cmp.Or(cfg.FS, vfs.Default), cmp.Or(cfg.TendEvery, tendEvery)
	if cfg.Random == nil {
		cfg.Random = rand.Uint64
	}
	p := &Placer{Client: cfg.Client, cfg: cfg, turn: make(chan struct{}, 1), missed: make(chan struct{}, 1), doubted: make(chan struct{}, 1)}
	if err := p.openMember(); err != nil {
		return nil, err
	}
	p.proposer = register.Proposer{Network: members{p}, Founders: founders(cfg.Topology.Snapshot()), Random: cfg.Random, FindRivals: p.findRivals}
	p.rounds = batcher{turn: p.turn, run: p.runRound}
	p.forwarding = batcher{turn: make(chan struct{}, 1), run: forwarder{p, map[string]time.Time{}}.forward}
	p.tender = newTender(p)
	p.witness.begin(p)
	p.ctx, p.stop = context.WithCancel(context.Background())
	wire.HandleJSON(cfg.Network, prepareCall, func(_ *topology.Node, req prepareRequest) (register.Promise, error) {
		return members{p}.prepareHere(req.Ballot, req.Have)
	})
	wire.HandleJSON(cfg.Network, acceptCall, func(from *topology.Node, v register.Value) (struct{}, error) {
		before, _ := p.member.Accepted()
		if named, isMember := v.Incarnations[from.Name]; isMember && named != before.Incarnations[from.Name] {
			if err := p.recognise(from.Name, named); err != nil {
				return struct{}{}, err
			}
		}
		err := members{p}.acceptHere(v)
		if err == nil && !slices.Equal(before.Everyone(), v.Everyone()) {
			p.interrupt(register.ErrOvertaken)
		}
		return struct{}{}, err
	})
	wire.HandleJSON(cfg.Network, identifyCall, func(*topology.Node, struct{}) (uint64, error) { return p.member.Incarnation(), nil })
	wire.HandleJSON(cfg.Network, canvassCall, p.testify)
	wire.HandleJSON(cfg.Network, forwardCall, p.answerForward)
	wire.HandleJSON(cfg.Network, newsCall, p.takeNews)
	wire.HandleJSON(cfg.Network, tokensCall, p.answerTokens)
	wire.HandleJSON(cfg.Network, changesCall, p.answerChanges)
	wire.HandleJSON(cfg.Network, pingCall, func(*topology.Node, struct{}) (struct{}, error) {
		return struct{}{}, p.checkDisk(callTimeout)
	})
	wire.HandleJSON(cfg.Network, nudgeCall, func(*topology.Node, struct{}) (struct{}, error) {
		flow.Signal(p.tender.wake)
		return struct{}{}, nil
	})
	wire.HandleJSON(cfg.Network, quorumCall, func(*topology.Node, struct{}) (bool, error) {
		_, err := p.look(p.ctx, rollCallTimeout)
		return err == nil, nil
	})
	wire.HandleJSON(cfg.Network, requestCall, func(from *topology.Node, req Request) (Reply, error) {
		p.tender.hear(from.Name)
		if err := p.checkDisk(moveAfter); err != nil { // a round may be waiting for it, and requests would pile up
			return Reply{}, err
		}
		return p.serve(req)
	})
	p.mu.Lock()
	p.local = p
	p.mu.Unlock()
	p.workers.Go(p.tender.run)
	p.workers.Go(p.witness.run)
	p.workers.Go(p.patrol)
	p.workers.Go(p.searchWhenMissed)
	p.workers.Go(p.askWhenInDoubt)
	p.workers.Go(p.scrubFiles)
	return p, nil
}

func (p *Placer) scrubFiles() {
	for p.files != nil && timing.Sleep(p.ctx, scrubEvery) {
		p.member.BetweenSaves(func() {
			if wereDamaged, err := p.files.scrub(); wereDamaged {
				p.cfg.Log.Error("a file of the map is damaged or missing, and is written again", "failure", err)
			}
		})
	}
}

func (p *Placer) openMember() error {
	cfg := &p.cfg
	name, incarnation := cfg.Self.Name, max(cfg.Random(), 1)
	if cfg.Self.Role != topology.Storage {
		p.member = register.NewMember(name, incarnation, register.State{}, nil)
		return nil
	}
	p.files = openFiles(cfg.FS, cfg.Self.DataDir, cfg.Topology.Snapshot().Cluster)
	state, found, err := p.files.load()
	state.Lost = state.Lost || !found && !cfg.IsUnused()
	p.member = register.NewMember(name, incarnation, state, p.files.save)
	return err
}

// founders are the placers of a cluster that has no map yet. Every release's topology file names them.
func founders(t *topology.Topology) (names []string) {
	for _, node := range t.File().Replicas(0) {
		names = append(names, node.Name)
	}
	return names
}

// Close stops the placer. Call Leave first, so that the map can do without this node if another is absent too.
func (p *Placer) Close() {
	p.stop()
	p.workers.Wait()
}

// checkDisk fails if the node's disk has owed a save for so long. A node that is asked then counts as silent.
func (p *Placer) checkDisk(patience time.Duration) error {
	if p.files != nil && p.files.isFailing(patience) {
		return fault.New(fault.Unavailable, "its disk fails")
	}
	return nil
}

// recognise fails unless an incarnation answers at its node's address. A proposer counts its own member without a call,
// so a replaced machine that boots would otherwise bring a second disk of that name into quorums.
func (p *Placer) recognise(name string, incarnation uint64) error {
	if p.Topology.Snapshot().Node(name) == nil { // it has only just been added
		return nil
	}
	ctx, cancel := context.WithTimeout(p.ctx, moveAfter)
	defer cancel()
	answering, err := call[uint64](ctx, p.Network, p.Topology, name, identifyCall, struct{}{})
	if err == nil && answering != incarnation {
		return wire.ErrTwin
	}
	return err
}

// members is the register's network.
type members struct{ *Placer }

func (m members) Prepare(ctx context.Context, name string, ballot, have register.Ballot) (register.Promise, error) {
	if name == m.cfg.Self.Name {
		return m.prepareHere(ballot, have)
	}
	ctx, done := m.whileAlive(ctx, name)
	defer done()
	return call[register.Promise](ctx, m.cfg.Network, m.cfg.Topology, name, prepareCall, prepareRequest{ballot, have})
}

func (m members) Accept(ctx context.Context, name string, v register.Value) error {
	var err error
	if name == m.cfg.Self.Name {
		err = m.acceptHere(v)
	} else {
		ctx, done := m.whileAlive(ctx, name)
		defer done()
		_, err = call[struct{}](ctx, m.cfg.Network, m.cfg.Topology, name, acceptCall, v)
	}
	if fault.ReasonOf(err) == fault.Overtaken {
		return register.ErrOvertaken
	}
	return err
}

// whileAlive returns a context that ends if a member falls silent. A step of a round waits long for slow disks. With sites,
// a third of the members may lose power in the middle of one, and every shard would wait as long.
func (m members) whileAlive(ctx context.Context, name string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if len(m.Topology.Snapshot().Sites) > 0 {
		go func() {
			defer cancel()
			m.awaitSilence(ctx, name, pingEvery)
		}()
	}
	return ctx, cancel
}

// prepareHere also fails a mere question while the disk does, so that the node is replaced like a silent one.
func (m members) prepareHere(ballot, have register.Ballot) (register.Promise, error) {
	if err := m.checkDisk(callTimeout); err != nil && ballot == (register.Ballot{}) {
		return register.Promise{}, err
	}
	if err := m.dropDisowned(); err != nil {
		return register.Promise{}, err
	}
	p, err := m.member.Prepare(ballot, have)
	p.Rivals = m.tender.knownRivals()
	if p.Memory == register.Lost && p.Accepted.Ballot == (register.Ballot{}) && m.cfg.IsUnused() { // it was refilled in an upgrade
		p.Memory = register.Kept
	}
	return p, err
}

func (m members) acceptHere(v register.Value) error {
	switch err := m.member.Accept(v); {
	case errors.Is(err, register.ErrOvertaken):
		return fault.New(fault.Unavailable, "%v", err).Because(fault.Overtaken)
	case err != nil:
		return fault.New(fault.Unavailable, "%v", err)
	}
	m.tender.noteMembers(v.Everyone())
	return nil
}

func call[Reply any](
	ctx context.Context, network wire.Network, t *topology.Holder, name, method string, request any,
) (reply Reply, _ error) {
	node := t.Snapshot().Node(name)
	if node == nil {
		return reply, fault.New(fault.Unavailable, "%s is not in the topology", name)
	}
	return wire.CallJSON[Reply](ctx, network, node, method, request)
}

// attempts is how often a change is tried while other rounds overtake it.
const attempts = 6

// change takes edit, which may be nil, through a round.
func (p *Placer) change(ctx context.Context, c register.Change, edit func(*clustermap.Map)) (outcome, error) {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return outcome{}, ctx.Err()
	}
	return p.changeInTurn(ctx, c, edit)
}

// errBehind has a round canvass first. A later layout than the map's own may be that of another line,
// whose nodes would follow any change that this one made to it.
var errBehind = errors.New("the map is behind the node's layout")

func (p *Placer) changeInTurn(ctx context.Context, c register.Change, edit func(*clustermap.Map)) (o outcome, _ error) {
	var (
		hasCanvassed, isCold = c.Force, false
		round                register.Ballot
		known                *topology.Topology
	)
	c.Begins = func(b register.Ballot, restsOnDisks bool) { round, isCold = b, restsOnDisks }
	c.Data = func(current []byte) (_ []byte, err error) {
		known = p.Topology.Snapshot()
		if o.Map, err = p.decode(current, known.Layout(), c.Force); err != nil {
			return nil, err
		}
		if o.IsBehind(known.Layout()) && !hasCanvassed {
			return nil, errBehind
		}
		if o.CatchUp(known.Layout()); isCold || o.Layout.Epoch == 0 {
			o.BeginEpoch(max(round.Nonce, 1))
		}
		unmerged := o.Layout.Continues
		o.Merge(known.Layout(), known)
		heard, _ := p.Tokens.Known()
		o.Tokens = o.Tokens.Union(heard)
		if edit != nil {
			edit(&o.Map)
		}
		if !maps.Equal(o.Layout.Continues, unmerged) && !hasCanvassed {
			return nil, errBehind
		}
		o.FollowMarks(known)
		return p.coder.encode(o.Map)
	}
	for attempt := 0; ; attempt++ {
		accepted, isSure := p.member.Accepted()
		if c.Consult = nil; !isSure || !slices.Contains(accepted.Everyone(), p.cfg.Self.Name) { // its members may all be retired, or on old disks
			c.Consult = p.order()
		}
		if isSure && !slices.Equal(accepted.Members, c.From) { // the move is void, and waiting for its members would hold up all rounds
			c.Members = nil
		}
		p.proposer.Hint(accepted)
		began := time.Now()
		v, err := p.attempt(ctx, c)
		if errors.Is(err, errBehind) {
			latest, _ := p.look(ctx, lookTimeout) // the round meets the same error
			c.Ask, hasCanvassed = slices.Concat(c.Ask, p.canvassAll(ctx).rivalsOf(latest)), true
			v, err = p.attempt(ctx, c)
		}
		if err == nil {
			if p.Adopt(o.Layout); o.Layout.Excludes(known.Layout().Stamp()) {
				refusal := Refusal{o.Layout, o.Contested(known.Layout(), known)}
				_ = p.giveUp(known.Layout(), refusal, v.Members) // the node's own requests say why not
			}
			p.Tokens.Unite(o.Tokens)
			o.data, o.tokenDigest = v.Data, o.Tokens.Digest()
		} else if errors.As(err, new(*register.QuorumError)) {
			p.miss()
		}
		if o.placers, o.former, o.round = v.Members, v.Former, v.Ballot; !errors.Is(err, register.ErrOvertaken) || attempt == attempts {
			return o, err
		}
		if !p.yield(ctx, accepted.Ballot, pauseAfter(attempt, time.Since(began), p.cfg.Random())) {
			return o, ctx.Err()
		}
	}
}

// warmRound is about the time of a round among placers that are sure, in sites that are far apart.
const warmRound = 150 * time.Millisecond

// yield pauses for a rival's round, and reports whether ctx is still live. A long pause follows a round that has waited
// for a dark site. It ends early once the rival has replaced the value from before, since the rounds after that are quick.
func (p *Placer) yield(ctx context.Context, before register.Ballot, pause time.Duration) bool {
	hasSites := len(p.Topology.Snapshot().Sites) > 0
	for ; hasSites && pause > 2*warmRound && timing.Sleep(ctx, warmRound); pause -= warmRound {
		if now, _ := p.member.Accepted(); now.Ballot != before {
			return timing.Sleep(ctx, time.Duration(p.cfg.Random()%uint64(warmRound)))
		}
	}
	return timing.Sleep(ctx, pause)
}

// pauseAfter returns how long to wait after an attempt that was overtaken. The first failure usually only shows the
// latest ballot. After that, a rival needs time for all of its round, and the rest is random so that the two fall out of step.
func pauseAfter(attempt int, took time.Duration, random uint64) time.Duration {
	if attempt == 0 {
		return 0
	}
	spread := min(max(took, time.Microsecond)*(1<<attempt-1)*3, max(2*time.Second, 2*took))
	return took + time.Duration(random%uint64(spread))
}

func (p *Placer) attempt(ctx context.Context, c register.Change) (register.Value, error) {
	running, end := context.WithCancelCause(ctx)
	defer end(nil)
	p.endAttempt.Store(&end)
	v, err := p.proposer.Run(running, c)
	if err != nil && ctx.Err() == nil {
		err = cmp.Or(context.Cause(running), err)
	}
	return v, err
}

// interrupt fails the attempt that is under way. It may be waiting for placers that no longer matter.
func (p *Placer) interrupt(cause error) {
	if end := p.endAttempt.Load(); end != nil {
		(*end)(cause)
	}
}

var errSecondMap = fault.New(fault.Unavailable, "nodes that were formatted again have founded a second map").Because(fault.MapWaits)

// decode returns the map that a round begins with. One that the node's layout disowns is good only for being rebuilt.
func (p *Placer) decode(data []byte, known topology.Layout, isRebuilt bool) (m clustermap.Map, _ error) {
	if len(data) > 0 {
		shared, err := p.coder.decode(data)
		if err != nil {
			return m, err
		}
		m = shared.Clone()
	}
	switch isDisowned := known.Disowns(m.Origin); {
	case m.Version > clustermap.Version:
		return m, errors.New("the map was written by a newer version of Sluice")
	case len(data) == 0, isDisowned && isRebuilt:
		m = clustermap.Map{Version: clustermap.Version, Origin: cmp.Or(known.Origin, p.cfg.Random())}
	case isDisowned:
		return m, errSecondMap
	}
	return m, nil
}

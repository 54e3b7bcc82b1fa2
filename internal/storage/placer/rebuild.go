package placer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

// rollCallTimeout is how long placers get to answer, before the map is rebuilt without them.
const rollCallTimeout = 2500 * time.Millisecond

// Rebuild makes the placers that answer the only ones, if the map has no quorum, and then returns what it waited for.
// They keep the latest map that any of them or this node has, with the reports. The others must be gone.
// If the map has forked, it keeps the line of the node keep.
func (p *Placer) Rebuild(ctx context.Context, keep string, reports func() ([]Request, error)) (waited string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var gathering sync.WaitGroup // the placers that are left may have missed a revocation
	gathering.Go(func() { p.ShareTokens(ctx, p.Topology.Snapshot().Nodes) })
	isServed := make(chan bool, 1)
	go func() { isServed <- p.isServedByAnother(ctx) }()
	canvassed := make(chan copies, 1)
	go func() { canvassed <- p.canvassAll(ctx) }()
	latest, err := p.look(ctx, rollCallTimeout)
	found, force := <-canvassed, register.Change{Force: true}
	if err != nil && p.hasMovedFrom(latest, found) {
		latest, err = p.look(ctx, rollCallTimeout)
	}
	if err == nil {
		_, err = p.change(ctx, register.Change{}, nil)
	}
	err = cmp.Or(found.fork(), err)
	switch lack, lacksQuorum := errors.AsType[*register.QuorumError](err); {
	case errors.Is(err, register.ErrForked):
		kept, refusal := p.copyToKeep(ctx, keep)
		if refusal != nil {
			return "", fmt.Errorf("%w; %w", err, refusal)
		}
		latest, force.Keep = *kept, kept
	case errors.Is(err, errSecondMap):
		if _, err := p.Do(ctx, Request{}); err == nil { // the true one is alive
			return "", nil
		}
	case err == nil || <-isServed:
		return "", nil
	case !lacksQuorum:
		return "", err
	default:
		if err := p.requireGone(ctx, lack.Absent); err != nil {
			return "", err
		}
	}
	waited, force.Ask = err.Error(), append(p.order(), found.rivalsOf(latest)...)
	requests, err := reports()
	if err != nil {
		return "", err
	}
	var rebuild uint64
	if p.Topology.Snapshot().Notaries {
		rebuild = max(p.cfg.Random(), 1)
	}
	gathering.Wait()
	p.seizeTurn(err)
	defer func() { <-p.turn }()
	o, err := p.changeInTurn(ctx, force, func(m *clustermap.Map) {
		m.ForgetAppointments(rebuild)
		if force.Keep != nil { // the reports may be from the replicas of the other line
			m.PreferMarks()
			return
		}
		for _, req := range requests {
			req.applyTo(m)
		}
	})
	if err != nil {
		return "", fmt.Errorf("rebuilding the map: %w", err)
	}
	p.Remember(o.placers)
	if rebuild != 0 { // the patrol would take minutes to tell a large cluster
		go func() {
			p.inform(p.ctx, p.canvass(p.ctx, namesOf(p.Topology.Snapshot(), topology.Storage), nil), o.placers)
		}()
	}
	p.cfg.Log.Warn("an operator has rebuilt the map", "placers", o.placers)
	return waited, nil
}

// requireGone fails if one of some absent placers is running.
func (p *Placer) requireGone(ctx context.Context, absent []string) (running error) {
	p.tender.each(ctx, absent, noValue, func(name string, _ time.Time, _ register.Promise, err error) {
		if wire.IsRunning(err) && err != nil {
			running = fmt.Errorf("the map waits for %s, which is running: %w", name, err)
		}
	})
	return running
}

// seizeTurn fails the rounds that are ahead, each of which would wait for the same silent placers.
func (p *Placer) seizeTurn(cause error) {
	for {
		select {
		case p.turn <- struct{}{}:
			return
		case <-time.After(settleEvery):
			p.interrupt(cause)
		}
	}
}

// isServedByAnother reports whether any other node reaches a quorum. It asks all at once, since each takes long to say no.
func (p *Placer) isServedByAnother(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, rollCallTimeout+callTimeout)
	defer cancel()
	names := slices.DeleteFunc(p.order(), func(name string) bool { return name == p.cfg.Self.Name })
	answers := make(chan bool, len(names))
	for _, name := range names {
		go func() {
			hasQuorum, _ := call[bool](ctx, p.Network, p.Topology, name, quorumCall, struct{}{}) // false, if it fails
			answers <- hasQuorum
		}()
	}
	for range names {
		if <-answers {
			return true
		}
	}
	return false
}

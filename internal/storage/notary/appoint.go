package notary

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// This file has how a Client gets its notaries, replaces those that fail, and does without any.

const (
	// replaceAfter is how long one notary may fail while the other answers. A restart takes less.
	replaceAfter = 3 * time.Second
	// asideFor is how long after its last notary's answer a replica may stand aside.
	asideFor = time.Minute
	// sealEvery is how often it tries to seal the records of notaries that it has dismissed.
	sealEvery = 5 * time.Second
)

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
	p, hasPromised, sinceAnswer := c.panel, c.wanted != raft.Promise{}, time.Since(c.answered)
	var failing, overdue int
	if p != nil {
		failing, overdue = p.failures(0), p.failures(replaceAfter)
	}
	isStranded, isInDoubt := p.isStranded(), p.mayBeForgotten(t)
	c.mu.Unlock()

	// A machine whose neighbours have all just failed is likely to lose its power next. If it went on without notaries,
	// it could prove nothing afterwards. So for a while it rather lets its peers fence it, if they can do without it.
	isAside := isStranded && sinceAnswer < asideFor && len(otherMachines(t, c.cfg.Self)) >= count && c.cfg.IsSpared(ctx)
	c.standsAside.Store(isAside)

	var names []string
	switch {
	case p == nil && !IsUsedIn(t):
		return time.Hour
	case p == nil:
		names = choose(otherMachines(t, c.cfg.Self), count, func(*topology.Node) bool { return true })
	case !hasPromised: // only the present notaries can vouch for the earlier processes
		return time.Second
	case isStranded && !isAside: // writes wait, so there is no time to look for others
	case overdue == 0 && len(p.Notaries) == count && !isInDoubt && !isStranded:
		if failing > 0 {
			return retryEvery
		}
		return refreshEvery
	default:
		names = c.findNotaries(ctx, t, p)
		if len(names) == 0 && len(p.Notaries) > 0 { // the next turn decides whether to go on without
			return retryEvery
		}
		if slices.Equal(names, p.Notaries) && !isInDoubt {
			return c.searchPause()
		}
	}
	if err := c.appoint(ctx, t, p, names); err != nil {
		timing.Sleep(ctx, retryEvery)
		return 0
	}
	return time.Second
}

func (c *Client) searchPause() time.Duration {
	if c.search.hasSwept {
		return refreshEvery
	}
	return time.Second
}

// findNotaries returns those of a panel that work, and in place of the others the best that one turn of the search finds.
func (c *Client) findNotaries(ctx context.Context, t *topology.Topology, p *panel) []string {
	machines := otherMachines(t, c.cfg.Self)
	var (
		calls   sync.WaitGroup
		willing sync.Map
	)
	working := c.Names()
	for i, name := range p.Notaries {
		if slices.Contains(working, name) { // in an idle shard, it may have failed unnoticed
			calls.Go(func() { c.sendOnce(ctx, p, i) })
		}
	}
	machines = slices.DeleteFunc(machines, func(nodes []*topology.Node) bool {
		return slices.ContainsFunc(nodes, func(n *topology.Node) bool { return slices.Contains(working, n.Name) })
	})
	for _, node := range c.search.nextTurn(machines) {
		calls.Go(func() {
			if !slices.Contains(p.Notaries, node.Name) && c.probe(ctx, node) {
				willing.Store(node, true)
			}
		})
	}
	calls.Wait()
	names := c.Names()
	names = append(names, choose(machines, count-len(names), func(n *topology.Node) bool {
		_, isWilling := willing.Load(n)
		return isWilling
	})...)
	if len(names) == count {
		c.search = search{}
	}
	return names
}

// probe reports whether a node can save a record. It notes nothing under the appointment 0, which no replica has.
func (c *Client) probe(ctx context.Context, node *topology.Node) bool {
	_, err := c.call(ctx, node.Name, noteCall, request{})
	return err == nil
}

// appoint asks the map to put some notaries in the place of a panel. Without a panel it claims the appointment that
// the map has, and the names count only if there is none.
func (c *Client) appoint(ctx context.Context, t *topology.Topology, old *panel, names []string) error {
	if c.process == 0 {
		c.process = max(c.cfg.Random(), 1)
	}
	self := c.cfg.Self
	change := clustermap.Appointing{Node: raft.NodeID(self.ID()), Process: c.process, ID: max(c.cfg.Random(), 1), Notaries: names}
	if change.Claims = old == nil; old != nil && !slices.Equal(names, old.Notaries) {
		change.Replaces = old.ID
	}
	reply, err := c.cfg.AskMap(ctx, placer.Request{Shard: self.Shard, Appoints: &change, InCrowd: change.Replaces == 0})
	if err != nil {
		c.Hear(clustermap.Row{}) // the change may yet take effect
		return err
	}
	// The map may have dropped the appointment within the same round. No notary can then vouch for the replica.
	next := reply.Row.AppointmentOf(change.Node)
	if next.ID != 0 && next.Process != c.process {
		c.cfg.OnSuperseded()
		c.process = 0
		c.seat(nil)
		return ErrSuperseded
	}
	c.seat(c.newPanel(ctx, next, t.Layout().Rebuild))
	if old == nil {
		c.cfg.OnAppointed()
	} else if old.ID != next.ID {
		c.cfg.Log.Info("the replica has other notaries", "notaries", next.Notaries, "before", old.Notaries)
		c.retire(ctx, old)
	}
	return nil
}

// retire seals the records of a former appointment for good, in case the map ever goes back to it. Its notaries were
// usually dismissed because they are down, so it goes on until one of them can no longer vouch. A proof needs them all.
func (c *Client) retire(ctx context.Context, old *panel) {
	var isVoid atomic.Bool
	for _, name := range old.Notaries {
		c.workers.Go(func() {
			for ctx.Err() == nil && c.cfg.Nodes.Snapshot().Node(name) != nil {
				_, err := c.call(ctx, name, sealCall, request{Appointment: old.ID, Epoch: math.MaxUint64})
				if err == nil || fault.From(err).Message == errNoRecord.Message {
					isVoid.Store(true)
				}
				if isVoid.Load() {
					return
				}
				timing.Sleep(ctx, sealEvery)
			}
		})
	}
}

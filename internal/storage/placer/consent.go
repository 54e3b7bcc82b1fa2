package placer

import (
	"context"
	"maps"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A shard's step to version 5 cannot be undone, and shuts out the query servers of release fd531f7c.
// So every query server must answer as upgraded between the shard's request and its step.

// refusalLasts is how long a roll call that has failed answers all shards.
const refusalLasts = time.Second

// A consent is the outcome of a node's last roll call of the query servers.
type consent struct {
	// turn is held during a roll call, and guards the rest.
	turn         chan struct{}
	began, ended time.Time
	// holdouts have not answered as upgraded.
	holdouts []string
}

// areServersUpgraded reports whether every query server has answered as upgraded since a time.
func (p *Placer) areServersUpgraded(since time.Time) bool {
	c := &p.consent
	c.turn <- struct{}{}
	defer func() { <-c.turn }()
	if isRefused := len(c.holdouts) > 0 && since.Sub(c.ended) < refusalLasts; isRefused || c.began.After(since) {
		return !isRefused
	}
	c.began = time.Now()
	holdouts := slices.Sorted(maps.Keys(p.Holdouts()))
	if len(holdouts) > 0 && !slices.Equal(holdouts, c.holdouts) {
		p.cfg.Log.Info("shards stay at version 4 until every query server answers as upgraded", "old_or_silent", holdouts)
	}
	c.holdouts, c.ended = holdouts, time.Now()
	return len(holdouts) == 0
}

// Holdouts returns the failures of the query servers that do not answer as upgraded, by name.
// It excuses only the silence of a server that has yet to be started, or whose machine an operator has removed.
func (p *Placer) Holdouts() map[string]error {
	t := p.Topology.Snapshot()
	removed := removedHosts(t, t.Layout())
	servers := slices.DeleteFunc(slices.Clone(t.Nodes), func(n *topology.Node) bool { return n.Role == topology.Storage || n.Is(p.cfg.Self) })
	if p.cfg.LinkedRoots != nil {
		for _, root := range p.cfg.LinkedRoots() {
			if !slices.ContainsFunc(servers, root.Is) {
				servers = append(servers, root)
			}
		}
	}
	return p.callEach(servers, func(n *topology.Node) error {
		ctx, cancel := context.WithTimeout(p.ctx, callTimeout)
		defer cancel()
		_, err := wire.CallJSON[struct{}](ctx, p.Network, n, pingCall, struct{}{})
		if mayBeOff := removed[n.Host()] || slices.Contains(t.Layout().Pending, n.Name); mayBeOff && fault.ReasonOf(err) != fault.Unserved {
			return nil
		}
		return err
	})
}

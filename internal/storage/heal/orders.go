package heal

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize/english"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

// An Order is an operator's change of the map. t has the map's layout. Giving one twice changes nothing more.
type Order func(t *topology.Topology, m *clustermap.Map) error

// Give carries out an order on a query server, and returns the map that it has left.
func (s Spreader) Give(ctx context.Context, p *placer.Placer, order Order) (clustermap.Map, error) {
	var refusal error
	m, err := p.Change(ctx, func(m *clustermap.Map) {
		changed := *m
		changed.Drained, changed.Holds = slices.Clone(m.Drained), maps.Clone(m.Holds)
		if refusal = order(p.Topology.Snapshot().With(m.Layout), &changed); refusal == nil {
			*m = changed
		}
	})
	if err != nil {
		return m, fault.New(fault.Unavailable, "%v", err).Because(fault.MapWaits)
	}
	s.ExchangeAll(ctx, p.Known())
	return m, refusal
}

// Vacate has the map move off a machine that holds no seat, and keeps it from getting one.
func Vacate(host string) Order {
	return func(t *topology.Topology, m *clustermap.Map) error {
		if len(t.Flattened().StorageOn(host)) == 0 && !slices.ContainsFunc(m.Layout.Added, func(n *topology.Node) bool { return n.Host() == host }) {
			return fault.New(fault.BadRequest, "no storage node runs on %q, nor a query server that was added", host)
		}
		isElsewhere := func(n *topology.Node) bool { return n.Host() != host }
		for _, n := range removable(t, host) {
			switch {
			case n.Role == topology.Storage && !n.IsSpare():
				return fault.New(fault.BadRequest, "%s still holds a replica of shard %d; run `sluice drain %s` first", n.Name, n.Shard, host)
			case n.Role == topology.Worker: // the other query servers stand in
			case n.Role != topology.Storage && !slices.ContainsFunc(t.Tier(n.Tier), isElsewhere):
				return fault.New(fault.BadRequest, "no other machine runs a %s; add one first", n.Role)
			case n.Role == topology.Root && t.Sites.Of(n) != "" && !slices.ContainsFunc(topology.InSite(n.Rack, t.Tier(n.Tier)), isElsewhere):
				return fault.New(fault.BadRequest, "no other machine of site %q runs a root; add one first", n.Rack)
			}
			if !slices.Contains(m.Drained, n.Name) {
				m.Drained = append(m.Drained, n.Name)
			}
		}
		return nil
	}
}

// removable returns a machine's nodes, but for the roots, mids and leaves of the first topology file.
func removable(t *topology.Topology, host string) []*topology.Node {
	return slices.DeleteFunc(t.NodesOn(host), func(n *topology.Node) bool {
		return n.Role != topology.Storage && n.Role != topology.Worker && !slices.ContainsFunc(t.Layout().Added, n.Is)
	})
}

// Remove takes a machine that has been vacated out of the cluster.
func Remove(host string) Order {
	return func(t *topology.Topology, m *clustermap.Map) error {
		if err := Vacate(host)(t, m); err != nil {
			return err
		}
		for _, n := range removable(t, host) {
			m.Relayout(func(l *topology.Layout) { l.Removed = append(l.Removed, n.Name) })
			m.Drained = slices.DeleteFunc(m.Drained, func(name string) bool { return name == n.Name })
		}
		delete(m.Holds, host)
		return nil
	}
}

// Hold keeps the replicas of some machines from being replaced until a time.
func Hold(hosts []string, now, until time.Time) Order {
	return func(t *topology.Topology, m *clustermap.Map) error {
		if m.Holds == nil {
			m.Holds = map[string]int64{}
		}
		for _, host := range hosts {
			if len(t.StorageOn(host)) == 0 {
				return fault.New(fault.BadRequest, "no storage node runs on %q", host)
			}
			m.Holds[host] = until.UnixMilli()
		}
		maps.DeleteFunc(m.Holds, func(_ string, end int64) bool { return end <= now.UnixMilli() })
		return nil
	}
}

// Named returns the storage nodes that have one of the names, or run on a host that has.
func Named(t *topology.Topology, names []string) (nodes []*topology.Node, _ error) {
	for _, name := range names {
		found := t.StorageOn(name)
		if n := t.Node(name); n != nil && n.Role == topology.Storage {
			found = append(found, n)
		}
		if len(found) == 0 {
			return nil, fault.New(fault.BadRequest, "%q is neither a storage node nor the host of one", name)
		}
		nodes = append(nodes, found...)
	}
	return nodes, nil
}

// Drain moves all replicas off some nodes, and gives them no others. It refuses unless the spares that remain will do.
// A drain that has begun is never refused.
func Drain(names []string) Order { return DrainDespite(nil, names) }

// DrainDespite is Drain without counting on some silent spares. A dead machine's nodes are such, once they are replaced.
func DrainDespite(silent []*topology.Node, names []string) Order {
	return func(t *topology.Topology, m *clustermap.Map) error {
		nodes, err := Named(t, names)
		isDrained := func(n *topology.Node) bool { return slices.Contains(m.Drained, n.Name) }
		left := func() ([]*topology.Node, *topology.Node) {
			isUnusable := func(n *topology.Node) bool { return isDrained(n) || slices.ContainsFunc(silent, n.Is) }
			return replaceHeirs(t, isDrained, slices.DeleteFunc(t.Spares(), isUnusable))
		}
		before, _ := left()
		wasStarved := starvesGrowth(t, m, before)
		isNew := err == nil && slices.ContainsFunc(nodes, func(n *topology.Node) bool { return !isDrained(n) })
		for _, n := range nodes {
			if !isDrained(n) {
				m.Drained = append(m.Drained, n.Name)
			}
		}
		if !isNew {
			return err
		}
		spares, stuck := left()
		if stuck = cmp.Or(stuck, Irreplaceable(t, awaitingSpares(t, m), spares)); stuck != nil {
			return fault.New(fault.BadRequest, "too few spares answer: none is left for %s, %s; add or start some first",
				stuck.Name, placeFor(t, stuck))
		}
		if !wasStarved && starvesGrowth(t, m, spares) {
			return fault.New(fault.BadRequest, "too few spares answer for both this drain and the growth to %d shards; "+
				"add or start some first", m.Layout.Goal)
		}
		return nil
	}
}

// placeFor says where a spare must be, to succeed a replica or an heir.
func placeFor(t *topology.Topology, n *topology.Node) string {
	switch {
	case len(t.Sites) == 0:
		return fmt.Sprintf("on a machine without another replica of shard %d", n.Shard)
	case t.IsHeir(n):
		return fmt.Sprintf("in site %q", n.Rack)
	default:
		return "in site " + english.WordSeries(quoted(t.Sites.Without(peersOf(t, n))), "or")
	}
}

func quoted(names []string) (all []string) {
	for _, name := range names {
		all = append(all, strconv.Quote(name))
	}
	return all
}

// starvesGrowth reports whether a growth has splits to begin, and some spares will not do for both those and the drains.
func starvesGrowth(t *topology.Topology, m *clustermap.Map, spares []*topology.Node) bool {
	free, needed := newStock(t, spares), unappointed(t, m.Layout.Goal)
	return needed > 0 && (free.takeShards(needed) < needed || Irreplaceable(t, awaitingSpares(t, m), free.spares()) != nil)
}

// awaitingSpares returns the drained voters that have no successor yet.
func awaitingSpares(t *topology.Topology, m *clustermap.Map) (leavers []*topology.Node) {
	for shard := range t.Shards {
		learner := t.Learner(shard)
		for seat, n := range t.Replicas(shard) {
			hasSuccessor := learner != nil && learner.Replica == seat && !slices.Contains(m.Drained, learner.Name)
			if slices.Contains(m.Drained, n.Name) && !hasSuccessor {
				leavers = append(leavers, n)
			}
		}
	}
	return leavers
}

// replaceHeirs returns the spares that are left once each drained heir has a successor, or an heir that has none.
func replaceHeirs(t *topology.Topology, isDrained func(*topology.Node) bool, spares []*topology.Node) (left []*topology.Node, stuck *topology.Node) {
	free := newStock(t, spares)
	for _, child := range slices.Sorted(maps.Keys(t.Layout().Heirs)) {
		heirs := t.Heirs(child)
		drained := slices.IndexFunc(heirs, isDrained)
		if drained < 0 {
			continue
		}
		if next := free.complete(slices.DeleteFunc(slices.Clone(heirs), isDrained)); len(next) < topology.Replicas {
			return nil, heirs[drained]
		}
	}
	return free.spares(), nil
}

// Undrain lets some nodes hold replicas again.
func Undrain(names []string) Order {
	return func(t *topology.Topology, m *clustermap.Map) error {
		nodes, err := Named(t, names)
		m.Drained = slices.DeleteFunc(m.Drained, func(name string) bool { return slices.ContainsFunc(nodes, t.Node(name).Is) })
		return err
	}
}

// Irreplaceable returns the first of some replicas for which no spare would be left, or nil.
func Irreplaceable(t *topology.Topology, leavers, spares []*topology.Node) *topology.Node {
	spares, incoming := slices.Clone(spares), map[string]int{}
	successors, isLocal := map[int][]*topology.Node{}, t.IsLocal() // by shard
	for _, leaver := range leavers {
		isTaken := func(n *topology.Node) bool { return !mayJoin(t.Sites, isLocal, n, successors[leaver.Shard]) }
		spare := Successor(t, leaver, slices.DeleteFunc(slices.Clone(spares), isTaken), incoming)
		if spare == nil {
			return leaver
		}
		spares = slices.DeleteFunc(spares, spare.Is)
		successors[leaver.Shard] = append(successors[leaver.Shard], spare)
		incoming[spare.Host()]++
	}
	return nil
}

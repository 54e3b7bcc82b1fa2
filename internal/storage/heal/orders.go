package heal

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

// An Order is an operator's change of the map. t has the map's layout. Giving one twice changes nothing more.
type Order func(t *topology.Topology, m *placer.Map) error

// Give carries out an order on a query server, and returns the map that it has left.
func (s Spreader) Give(ctx context.Context, p *placer.Placer, order Order) (placer.Map, error) {
	var refusal error
	m, err := p.Change(ctx, func(m *placer.Map) {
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

// A Machine is one that is to run spares.
type Machine struct {
	Host  string `json:"host"`
	Rack  string `json:"rack,omitempty"`
	Nodes int    `json:"nodes"`
	// These default to what the cluster's first storage node has.
	BasePort int    `json:"base_port,omitempty"`
	DataDir  string `json:"data_dir,omitempty"`
	Memory   int64  `json:"memory,omitempty"`
}

// Add gives a machine spares, until it has as many storage nodes as asked.
// One that was removed gets its former nodes back, since every topology file still lists them there.
func Add(machine Machine) Order {
	return func(t *topology.Topology, m *placer.Map) error {
		first := t.File().Replicas(0)[0]
		switch _, _, err := net.SplitHostPort(machine.Host); {
		case err == nil || machine.Host == "":
			return fault.New(fault.BadRequest, "machine %q must be a host name or an IP address, without a port", machine.Host)
		case machine.Nodes < 1 || machine.Nodes > math.MaxUint8:
			return fault.New(fault.BadRequest, "a machine has from 1 to %d storage nodes", math.MaxUint8)
		case machine.Rack == "" && first.Rack != "":
			return fault.New(fault.BadRequest, "this cluster's machines have racks, such as %q; name this one's", first.Rack)
		}
		grown, port := t.Flattened(), cmp.Or(machine.BasePort, lowestPort(t))
		present := grown.StorageOn(machine.Host)
		if i := slices.IndexFunc(present, func(n *topology.Node) bool { return n.Rack != machine.Rack }); i >= 0 {
			return fault.New(fault.BadRequest, "the cluster has %s in rack %q", machine.Host, present[i].Rack)
		}
		isHere := func(name string) bool { return slices.ContainsFunc(present, grown.Node(name).Is) }
		if slices.ContainsFunc(m.Layout.Removed, isHere) {
			m.Relayout(func(l *topology.Layout) { l.Removed = slices.DeleteFunc(l.Removed, isHere) })
		}
		for range machine.Nodes - len(present) {
			spare := grown.NextSpare(m.Layout.Removed)
			for ; spare.Address == "" || slices.ContainsFunc(grown.Nodes, func(n *topology.Node) bool { return n.Address == spare.Address }); port++ {
				spare.Address = net.JoinHostPort(machine.Host, strconv.Itoa(port))
			}
			spare.Rack, spare.Memory = machine.Rack, cmp.Or(machine.Memory, first.Memory)
			spare.DataDir = filepath.Join(cmp.Or(machine.DataDir, filepath.Dir(first.DataDir)), spare.Name)
			var err error
			if grown, err = grown.WithNodes(append(grown.Nodes, spare)); err != nil {
				return fault.New(fault.BadRequest, "%v", err)
			}
			m.Relayout(func(l *topology.Layout) { l.Added = append(l.Added, spare) })
		}
		return nil
	}
}

func lowestPort(t *topology.Topology) int {
	lowest := math.MaxUint16
	for _, n := range t.Nodes {
		_, text, _ := net.SplitHostPort(n.Address) // the topology is valid
		if port, err := strconv.Atoi(text); err == nil {
			lowest = min(lowest, port)
		}
	}
	return lowest
}

// Vacate has the map move off a machine that holds no seat, and keeps it from getting one.
func Vacate(host string) Order {
	return func(t *topology.Topology, m *placer.Map) error {
		if len(t.Flattened().StorageOn(host)) == 0 {
			return fault.New(fault.BadRequest, "no storage node runs on %q", host)
		}
		for _, n := range t.StorageOn(host) {
			if !n.IsSpare() {
				return fault.New(fault.BadRequest, "%s still holds a replica of shard %d; run `sluice drain %s` first", n.Name, n.Shard, host)
			}
			if !slices.Contains(m.Drained, n.Name) {
				m.Drained = append(m.Drained, n.Name)
			}
		}
		return nil
	}
}

// Remove takes the storage nodes of a machine that has been vacated out of the cluster.
func Remove(host string) Order {
	return func(t *topology.Topology, m *placer.Map) error {
		if err := Vacate(host)(t, m); err != nil {
			return err
		}
		for _, n := range t.StorageOn(host) {
			m.Relayout(func(l *topology.Layout) { l.Removed = append(l.Removed, n.Name) })
			m.Drained = slices.DeleteFunc(m.Drained, func(name string) bool { return name == n.Name })
		}
		delete(m.Holds, host)
		return nil
	}
}

// Hold keeps the replicas of some machines from being replaced until a time.
func Hold(hosts []string, now, until time.Time) Order {
	return func(t *topology.Topology, m *placer.Map) error {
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
	return func(t *topology.Topology, m *placer.Map) error {
		nodes, err := Named(t, names)
		isDrained := func(n *topology.Node) bool { return slices.Contains(m.Drained, n.Name) }
		isNew := err == nil && slices.ContainsFunc(nodes, func(n *topology.Node) bool { return !isDrained(n) })
		for _, n := range nodes {
			if !isDrained(n) {
				m.Drained = append(m.Drained, n.Name)
			}
		}
		if !isNew {
			return err
		}
		var leavers []*topology.Node
		for shard := range t.Shards {
			for seat, n := range t.Replicas(shard) {
				learner := t.Learner(shard)
				if isDrained(n) && (learner == nil || learner.Replica != seat || isDrained(learner)) {
					leavers = append(leavers, n)
				}
			}
		}
		spares := slices.DeleteFunc(t.Spares(), func(n *topology.Node) bool { return isDrained(n) || slices.ContainsFunc(silent, n.Is) })
		if stuck := Irreplaceable(t, leavers, spares); stuck != nil {
			return fault.New(fault.BadRequest, "too few spares answer: none is left for %s, on a machine "+
				"without another replica of shard %d; add or start some first", stuck.Name, stuck.Shard)
		}
		return nil
	}
}

// Undrain lets some nodes hold replicas again.
func Undrain(names []string) Order {
	return func(t *topology.Topology, m *placer.Map) error {
		nodes, err := Named(t, names)
		m.Drained = slices.DeleteFunc(m.Drained, func(name string) bool { return slices.ContainsFunc(nodes, t.Node(name).Is) })
		return err
	}
}

// Irreplaceable returns the first of some replicas for which no spare would be left, or nil.
func Irreplaceable(t *topology.Topology, leavers, spares []*topology.Node) *topology.Node {
	spares, incoming := slices.Clone(spares), map[string]int{}
	newHosts, isLocal := map[int][]string{}, t.IsLocal() // by shard
	for _, leaver := range leavers {
		isTaken := func(n *topology.Node) bool { return !isLocal && slices.Contains(newHosts[leaver.Shard], n.Host()) }
		spare := Successor(t, leaver, slices.DeleteFunc(slices.Clone(spares), isTaken), incoming)
		if spare == nil {
			return leaver
		}
		spares = slices.DeleteFunc(spares, spare.Is)
		newHosts[leaver.Shard] = append(newHosts[leaver.Shard], spare.Host())
		incoming[spare.Host()]++
	}
	return nil
}

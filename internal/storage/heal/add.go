package heal

import (
	"cmp"
	"context"
	"math"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

// A Machine is one that is to run spares, or query servers.
type Machine struct {
	Host string `json:"host"`
	Rack string `json:"rack,omitempty"`
	topology.Counts
	// These default to what the cluster's first storage node has. Memory is for storage nodes alone.
	BasePort int    `json:"base_port,omitempty"`
	DataDir  string `json:"data_dir,omitempty"`
	Memory   int64  `json:"memory,omitempty"`
}

// The map repeats a machine's texts for each of its nodes, so they are bounded.
const maxNameBytes, maxPathBytes = 255, 1024

var hostName = regexp.MustCompile(`^\w[\w.-]*$`)

func (machine Machine) check(t *topology.Topology) error {
	switch _, err := netip.ParseAddr(machine.Host); {
	case len(machine.Host) > maxNameBytes || len(machine.Rack) > maxNameBytes || len(machine.DataDir) > maxPathBytes:
		return fault.New(fault.BadRequest, "a machine's name and its rack's may have %d bytes, and its folder's path %d", maxNameBytes, maxPathBytes)
	case err != nil && !hostName.MatchString(machine.Host):
		return fault.New(fault.BadRequest, "machine %q must be a host name or an IP address, without a port", machine.Host)
	case !machine.AreUpTo(math.MaxUint8):
		return fault.New(fault.BadRequest, "a machine has at least one node, and at most %d of each role", math.MaxUint8)
	case len(t.Sites) > 0 && (machine.Rack != "" || machine.Storage > 0) && !slices.Contains(t.Sites, machine.Rack):
		return fault.New(fault.BadRequest, "the cluster runs in the sites %q; give one of those as the machine's rack", t.Sites)
	case machine.Rack == "" && machine.Storage > 0 && t.File().Replicas(0)[0].Rack != "":
		return fault.New(fault.BadRequest, "this cluster's machines have racks, such as %q; name this one's", t.File().Replicas(0)[0].Rack)
	}
	for _, n := range t.StorageOn(machine.Host) {
		if n.Rack != machine.Rack {
			return fault.New(fault.BadRequest, "the cluster has %s in rack %q", machine.Host, n.Rack)
		}
	}
	return nil
}

// lacking returns the nodes that t has yet to get on the machine.
func (machine Machine) lacking(t *topology.Topology, former []string) ([]*topology.Node, error) {
	present := t.NodesOn(machine.Host)
	nodes, err := t.NextNodes(machine.Without(present), former)
	port := cmp.Or(machine.BasePort, lowestPort(t))
	for _, node := range nodes {
		for ; node.Address == "" || slices.ContainsFunc(present, func(n *topology.Node) bool { return n.Address == node.Address }); port++ {
			node.Address = net.JoinHostPort(machine.Host, strconv.Itoa(port))
		}
		if node.Rack = machine.Rack; node.Role == topology.Storage {
			node.Memory = cmp.Or(machine.Memory, node.Memory)
			node.DataDir = filepath.Join(cmp.Or(machine.DataDir, filepath.Dir(t.Replicas(0)[0].DataDir)), node.Name)
		}
	}
	return nodes, err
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

// Add gives a machine nodes, until it has as many of each role as asked.
// One that was removed gets its former nodes back, since every topology file still lists them there.
func Add(machine Machine) Order { return AddDespite(nil, machine) }

// AddDespite is Add while some machines are silent. Spares that are added to a site are meant to replace that site's
// silent machines, so the map records those as lost. That is how a whole site is rebuilt, which is otherwise a storm.
func AddDespite(silentHosts []string, machine Machine) Order {
	return func(t *topology.Topology, m *clustermap.Map) error {
		flat := t.Flattened()
		if err := machine.check(flat); err != nil {
			return err
		}
		nodes, err := machine.lacking(flat, m.Layout.Removed)
		if err == nil {
			flat, err = flat.WithNodes(append(flat.Nodes, nodes...))
		}
		if err != nil {
			return fault.New(fault.BadRequest, "%v", err)
		}
		for _, n := range flat.NodesOn(machine.Host) {
			if t.Node(n.Name) == nil {
				m.Plan(n)
			} else if n.Role != topology.Storage { // its removal may have been broken off
				m.Drained = slices.DeleteFunc(m.Drained, func(name string) bool { return name == n.Name })
			}
		}
		for _, n := range topology.InSite(machine.Rack, t.Nodes) {
			holdsReplica := n.Role == topology.Storage && !n.IsSpare()
			if len(t.Sites) > 0 && machine.Storage > 0 && holdsReplica && slices.Contains(silentHosts, n.Host()) && !slices.Contains(m.Lost, n.Host()) {
				m.Lost = append(slices.Clip(m.Lost), n.Host())
			}
		}
		return nil
	}
}

// Join gives query servers that are running their places in the tree. It leaves alone those that have one, or were removed.
func Join(servers ...*topology.Node) Order {
	return func(t *topology.Topology, m *clustermap.Map) error {
		flat := t.Flattened()
		isKnown := func(n *topology.Node) bool { return n != nil && flat.Node(n.Name) != nil }
		unknown := slices.DeleteFunc(slices.Clone(servers), isKnown)
		if _, err := flat.WithNodes(append(flat.Nodes, unknown...)); err != nil {
			return fault.New(fault.BadRequest, "%v", err)
		}
		for _, n := range unknown {
			m.Relayout(func(l *topology.Layout) { l.Add(n) })
		}
		for _, n := range servers {
			if i := slices.Index(m.Layout.Pending, n.Name); i >= 0 {
				m.Relayout(func(l *topology.Layout) { l.Pending = slices.Concat(l.Pending[:i], l.Pending[i+1:]) })
			}
		}
		return nil
	}
}

// Report has a query server Join whenever its layout says that it has not started, until ctx ends.
func (s Spreader) Report(ctx context.Context, p *placer.Placer) {
	for holder := s.Placers.Topology; ctx.Err() == nil; {
		changed := holder.Changed()
		var retry <-chan time.Time
		if slices.Contains(holder.Snapshot().Layout().Pending, s.Self.Name) {
			_, _ = s.Give(ctx, p, Join(s.Self)) // the layout shows whether it has worked
			retry = time.After(askEvery)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

package admin

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/heal"
)

// The routes that change the cluster's machines. Each may be repeated.
const (
	AddMachinePath    = "/api/v1/admin/machines/add"    // heal.Machine → Added
	RemoveMachinePath = "/api/v1/admin/machines/remove" // Removal → Awaited
	JoinPath          = "/api/v1/admin/machines/join"   // query servers that run → nothing
	HoldPath          = "/api/v1/admin/machines/hold"   // Hold → nothing
	DrainPath         = "/api/v1/admin/drain"           // Drain → Awaited
)

// reopenTime is how long a node that has just left its seat gets to answer as a spare.
const reopenTime = time.Second

// Added has the topology file for the machine's nodes.
type Added struct {
	Topology json.RawMessage `json:"topology"`
}

// A Removal names a machine that holds no replica.
type Removal struct {
	Host string `json:"host"`
}

// A Hold keeps machines' replicas from being replaced for a while. One of 0 ends an earlier one.
type Hold struct {
	Hosts []string `json:"hosts"`
	ForMS int64    `json:"for_ms"`
}

// A Drain names storage nodes or their hosts. With Undo they may hold replicas again.
type Drain struct {
	Names []string `json:"names"`
	Undo  bool     `json:"undo,omitempty"`
}

// Awaited has a line for each node that may not be switched off yet.
type Awaited struct {
	WaitsFor []string `json:"waits_for"`
}

// addMachine hands out the topology that this server has read at its start, and so only if no node has other settings.
func (cfg Config) addMachine(ctx context.Context, d *delivery, machine heal.Machine) (Added, error) {
	cluster := cfg.Gather(ctx)
	if err := cluster.CheckSettings(); err != nil {
		return Added{}, fault.New(fault.BadRequest, "the machine might get stale settings: %v", err)
	}
	t, err := cfg.give(ctx, d, aboutMachines(machine.Host), heal.AddDespite(cluster.SilentHosts(), machine))
	if err != nil {
		return Added{}, err
	}
	cfg.Log.Info("an operator has added a machine", "host", machine.Host)
	text, err := t.Flattened().Format()
	return Added{text}, err
}

func (cfg Config) join(ctx context.Context, d *delivery, servers []*topology.Node) (struct{}, error) {
	var hosts []string
	for _, server := range servers {
		if server != nil { // which the order refuses
			hosts = append(hosts, server.Host())
		}
	}
	_, err := cfg.give(ctx, d, aboutMachines(hosts...), heal.Join(servers...))
	return struct{}{}, err
}

// removeMachine first has the map move away, since a placer that is removed cannot be called.
func (cfg Config) removeMachine(ctx context.Context, d *delivery, req Removal) (Awaited, error) {
	var nodes []*topology.Node
	_, err := cfg.give(ctx, d, aboutMachines(req.Host), func(t *topology.Topology, m *clustermap.Map) error {
		nodes = t.StorageOn(req.Host)
		return heal.Vacate(req.Host)(t, m)
	})
	if err != nil {
		return Awaited{}, err
	}
	if awaited := cfg.awaited(ctx, nodes); len(awaited.WaitsFor) > 0 {
		return awaited, nil
	}
	if _, err = cfg.change(ctx, d, aboutMachines(req.Host), heal.Remove(req.Host)); err != nil {
		return Awaited{}, err
	}
	cfg.Log.Info("an operator has removed a machine", "host", req.Host)
	return cfg.awaited(ctx, nil), nil // a root of the first file may keep the map until now
}

func (cfg Config) hold(ctx context.Context, d *delivery, req Hold) (struct{}, error) {
	now := time.Now()
	_, err := cfg.give(ctx, d, aboutMachines(req.Hosts...), heal.Hold(req.Hosts, now, now.Add(time.Duration(req.ForMS)*time.Millisecond)))
	return struct{}{}, err
}

func (cfg Config) drain(ctx context.Context, d *delivery, req Drain) (Awaited, error) {
	if req.Undo {
		_, err := cfg.give(ctx, d, aboutMachines(req.Names...), heal.Undrain(req.Names))
		return Awaited{}, err
	}
	t, err := cfg.give(ctx, d, aboutMachines(req.Names...), heal.DrainDespite(cfg.unusable(ctx), req.Names))
	if fault.Is(err, fault.BadRequest) && timing.Sleep(ctx, reopenTime) {
		t, err = cfg.give(ctx, d, aboutMachines(req.Names...), heal.DrainDespite(cfg.unusable(ctx), req.Names))
	}
	if err != nil {
		return Awaited{}, err
	}
	nodes, err := heal.Named(t, req.Names)
	return cfg.awaited(ctx, nodes), err
}

// unusable returns all nodes but the spares that answer. The map may know of a spare that this server does not.
func (cfg Config) unusable(ctx context.Context) []*topology.Node {
	t := cfg.Topology.Snapshot()
	answers := cfg.Spreader.RollCall(ctx, t.Spares())
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(n *topology.Node) bool { return answers[n.Name].Holds != nil })
}

// awaited says what keeps storage nodes, or removed roots, in use. A node that has lost its seat is needed until it has
// emptied its disk, unless it is silent or that disk fails.
func (cfg Config) awaited(ctx context.Context, nodes []*topology.Node) (a Awaited) {
	answers, t := cfg.Spreader.ExchangeAll(ctx, nodes), cfg.Topology.Snapshot()
	reasonOf := cfg.reasons(ctx)
	view, err := cfg.Placer.Look(ctx)
	if err != nil || view.Lack != nil {
		a.WaitsFor = append(a.WaitsFor, "the map does not answer")
	}
	for _, root := range cfg.Placer.DismissRoots(ctx, view) {
		a.WaitsFor = append(a.WaitsFor, root+" still keeps the map")
	}
	for _, n := range nodes {
		var waits string
		switch held, hasSeat := answers[n.Name].Holds, !n.IsSpare(); {
		case hasSeat && t.Learner(n.Shard) != nil:
			waits = " waits for " + t.Learner(n.Shard).Name + ", which is " + reasonOf(t.Learner(n.Shard))
		case hasSeat:
			waits = " waits for its turn, and a spare that answers"
		case held != nil && *held != topology.NoSeat:
			waits = " is " + reasonOf(n)
		case slices.Contains(view.Placers, n.Name), slices.Contains(view.Former, n.Name):
			waits = " still keeps the map"
		default:
			continue
		}
		a.WaitsFor = append(a.WaitsFor, n.Name+waits)
	}
	return a
}

// reasons returns a function that describes a node's state. It gathers that of the cluster when it is first called.
func (cfg Config) reasons(ctx context.Context) func(*topology.Node) string {
	gather := sync.OnceValue(func() *status.Cluster { return cfg.Gather(ctx) })
	return func(n *topology.Node) string {
		nodes := gather().Nodes
		if i := slices.IndexFunc(nodes, func(s status.Node) bool { return s.Name == n.Name }); i >= 0 {
			return nodes[i].Describe()
		}
		return string(status.Unreachable)
	}
}

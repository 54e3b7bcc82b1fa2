package node

import (
	"context"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/lineage"
	"kestrelgrid.example/sluice/internal/storage/notary"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
)

// errMoved ends a run of a storage node that takes or leaves a seat, or takes over its shard's settings. The process then starts it anew,
// so that no link, stream or metric outlives the shard that it was for.
var errMoved = errors.New("its seat changes, or its settings do")

// awaitsMap is what a node says of itself while [placer.Placer.LacksMap].
const awaitsMap = "waits for its copy of the map, which needs a quorum of the placers"

// placersNote is the file in which a node remembers who keeps the map.
const placersNote = "placers"

func (c Config) dataDir() datadir.Dir {
	return datadir.Dir{FS: vfs.Default, Root: c.Self.DataDir, Log: c.Log}
}

func newPlacerClient(n *node) *placer.Client {
	dir := n.dataDir()
	placers := &placer.Client{Topology: n.topology, Network: n.network, Self: n.Self, Tokens: n.guard.Tokens}
	placers.OnMove = func(names []string) { dir.JotNote(placersNote, names) }
	placers.Remember(datadir.ReadNote[[]string](dir, placersNote))
	n.network.Favor(func() []*topology.Node { return append(placers.Known(), n.fellowReplicas()...) })
	return placers
}

// fellowReplicas returns those of the shard in which this node has a seat, if it has one.
func (n *node) fellowReplicas() []*topology.Node {
	t := n.topology.Snapshot()
	self := t.Node(n.Self.Name)
	if self == nil || self.IsSpare() || self.Shard >= t.Shards { // an heir has its seat before its shard exists
		return nil
	}
	replicas := t.Replicas(self.Shard)
	return replicas[:]
}

// A tenancy is what every storage node does, with or without a replica: it helps to keep the map, serves as a notary,
// and takes the seat that the map gives it.
type tenancy struct {
	placer *placer.Placer
	notary *notary.Server
	tenant *heal.Tenant
	// next is the seat that the node is to have, once it has ended its run for that.
	next    *topology.Seat
	stop    context.CancelFunc
	workers sync.WaitGroup
}

// openTenancy takes the node's replica, or nil for a spare.
func openTenancy(n *node, placers *placer.Client, r *replica.Replica) (*tenancy, error) {
	spreader := heal.Spreader{Placers: placers, Self: n.Self}
	if r != nil {
		spreader.Replica = r
	}
	ctx, stop := context.WithCancel(context.Background())
	spreader.Disk = heal.WatchDisk(ctx, n.dataDir().Probe, spreader.Replica)
	cfg := placer.Config{Client: placers, Self: n.Self, Log: n.Log, IsUnused: func() bool { return false }}
	t := &tenancy{tenant: &heal.Tenant{Spreader: spreader, Dir: n.dataDir()}, stop: stop}
	if r != nil {
		// Shard 0's unused disks found the map. Retired ones that were formatted again would found a second,
		// and on its word take the shard from the nodes that have its data.
		if n.Self.Shard == 0 && r.IsUnused() {
			spreader.AskAround(context.Background())
		}
		cfg.IsUnused = func() bool { return r.IsUnused() && len(n.topology.Snapshot().Layout().Seats) == 0 }
	}
	var err error
	if t.placer, err = placer.Open(cfg); err != nil {
		stop()
		return nil, err
	}
	t.notary = notary.Serve(n.network, vfs.Default, n.Self.DataDir)
	scheduler := &heal.Scheduler{Spreader: spreader, Placer: t.placer, Log: n.Log}
	n.metrics.MustRegister(t.placer, scheduler)
	spreader.Register()
	go n.followTokens(ctx, t.placer)
	t.workers.Go(func() { scheduler.Run(ctx) })
	t.workers.Go(func() {
		if next, ok := t.tenant.Await(ctx); ok {
			t.next = &next
			n.end(errMoved)
		}
	})
	return t, nil
}

// close calls closeReplica before it empties the folder for another seat.
func (t *tenancy) close(closeReplica func() error) error {
	t.stop()
	t.workers.Wait()
	t.placer.Close()
	t.notary.Close()
	if err := closeReplica(); err != nil || t.next == nil {
		return err
	}
	if *t.next != t.tenant.Self.Seat() {
		if err := lineage.In(t.tenant.Dir.Root).Forget(); err != nil {
			return err
		}
	}
	return t.tenant.Move(*t.next)
}

// A spare is a storage node without a replica.
type spare struct{ *tenancy }

func newSpare(n *node) (role, error) {
	t, err := openTenancy(n, newPlacerClient(n), nil)
	if err != nil {
		return nil, err
	}
	n.openArchive()
	status.New(status.Config{
		Topology: n.topology, Self: n.Self, Network: n.network,
		Report: func() status.Report { return status.Report{Node: n.state()} },
	})
	return spare{t}, nil
}

func (s spare) health() (status.State, string) {
	switch awaited, failure := s.tenant.Awaits(), s.tenant.Disk.Check(); {
	case failure != nil:
		return status.CatchingUp, failure.Error()
	case awaited != "":
		return status.CatchingUp, awaited
	case s.placer.Topology.Snapshot().Node(s.tenant.Self.Name) == nil:
		return status.Ready, "it has been removed from the cluster"
	case s.placer.LacksMap():
		return status.CatchingUp, awaitsMap
	default:
		return status.Ready, ""
	}
}

func (s spare) confirm(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	s.placer.Settle(ctx)
	return ""
}

func (spare) streams() int   { return 0 }
func (s spare) drain()       { s.placer.Leave() }
func (spare) cut()           {}
func (s spare) close() error { return s.tenancy.close(func() error { return nil }) }

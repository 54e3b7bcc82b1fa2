package replica

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// The machines of a cluster that heals, after shard 0's: shard 1's, and the spares.
const (
	D = iota + raft.Size
	E
	F
	G
	H
	I
)

// A tenancy is what package node runs beside a replica, or in place of one.
type tenancy struct {
	tenant *heal.Tenant
	stop   context.CancelFunc
	// next is set once the node may take another seat.
	next atomic.Pointer[topology.Seat]
}

func (s *shard) openTenancy(m *machine, self *topology.Node, dir datadir.Dir) {
	spreader := heal.Spreader{Placers: m.placer.Client, Self: self}
	if m.replica != nil {
		spreader.Replica = m.replica
	}
	ctx, stop := context.WithCancel(context.Background())
	spreader.Disk = heal.WatchDisk(ctx, dir.Probe, spreader.Replica)
	spreader.Register()
	t := &tenancy{tenant: &heal.Tenant{Spreader: spreader, Dir: dir}, stop: stop}
	m.tenancy = t
	scheduler := &heal.Scheduler{Spreader: spreader, Placer: m.placer, Log: dir.Log}
	s.dying.Go(func() { scheduler.Run(ctx) })
	s.dying.Go(func() {
		if next, ok := t.tenant.Await(ctx); ok {
			t.next.Store(&next)
		}
	})
}

// moveTenants restarts each machine that may take another seat, with its folder emptied.
func (s *shard) moveTenants() {
	for i, m := range s.machines {
		t := m.tenancy
		if t == nil || t.next.Load() == nil || s.process(m.node) == nil {
			continue
		}
		next := *t.next.Load()
		s.trace.add("takes a seat", []any{m.name, next})
		if next != t.tenant.Self.Seat() && s.isVoter(i) {
			s.t.Errorf("broken promise: %s empties its disk, and is a voter", m.name)
		}
		m.repair()
		s.stop(i)
		t.tenant.Dir = m.folder(t.tenant.Dir.Log)
		s.must(t.tenant.Move(next))
		s.start(i)
	}
}

// isVoter reports whether a machine has recovered, and votes by the best log of those in its shard that run.
func (s *shard) isVoter(machine int) bool {
	if s.live(machine) == nil {
		return false
	}
	own := s.live(machine).session.Load().view.Load()
	best := own
	for i := range s.machines {
		if s.seatOf(i).Shard != s.seatOf(machine).Shard {
			continue
		}
		if v := s.live(i).session.Load().view.Load(); best.Last.Less(v.Last) {
			best = v
		}
	}
	return own.Role != raft.Recovering && !own.isGuest && slices.Contains(best.voters[:], own.Node)
}

// pass lets time go by, in which machines take their seats.
func (s *shard) pass(d time.Duration) {
	const step = 200 * time.Millisecond
	for end := time.Now().Add(d); time.Now().Before(end); s.moveTenants() {
		time.Sleep(min(step, time.Until(end)))
	}
}

// seatOf returns the seat whose data a running machine has.
func (s *shard) seatOf(machine int) topology.Seat {
	if r := s.live(machine); r != nil {
		return r.cfg.Self.Seat()
	}
	return topology.NoSeat
}

// kill ends a machine for good.
func (s *shard) kill(machine int) {
	s.crash(machine)
	s.machines[machine].isGone = true
}

// rewindMap cuts the power, and gives every machine the map of an earlier copy of its disk.
func (s *shard) rewindMap(disks []*vfs.MemFS) {
	s.crash(s.all()...)
	s.restartRoots()
	for i, disk := range disks {
		s.replaceFolder(i, placer.Dir, disk)
	}
	s.start(s.all()...)
}

func (s *shard) spreader(root int) heal.Spreader {
	return heal.Spreader{Placers: s.roots[root].Client, Self: s.topology.Tier(1)[root]}
}

// give is an operator's order for some machines, through the first root.
func (s *shard) give(order func(names []string) heal.Order, machines ...int) error {
	var names []string
	for _, i := range machines {
		names = append(names, s.machines[i].node.Name)
	}
	_, err := s.spreader(0).Give(s.t.Context(), s.roots[0], order(names))
	return err
}

// shards returns how many the first root knows of.
func (s *shard) shards() int { return s.layouts[0].Snapshot().Shards }

func (s *shard) grow(shards int) error {
	_, err := s.spreader(0).Give(s.t.Context(), s.roots[0], heal.Grow(nil, shards))
	return err
}

// areWhole reports whether there are so many shards, of which each isWhole and has only its own series.
func (s *shard) areWhole(shards int) bool {
	for shard := range shards {
		if shard >= s.shards() || !s.isWhole(shard) {
			return false
		}
	}
	return !slices.ContainsFunc(s.all(), func(i int) bool { return s.status(i).Splitting })
}

// holders returns the machines that the first root has in a shard's seats.
func (s *shard) holders(shard int) (machines []int) {
	for _, node := range s.layouts[0].Snapshot().Replicas(shard) {
		machines = append(machines, slices.IndexFunc(s.machines, func(m *machine) bool { return m.node.Is(node) }))
	}
	return machines
}

// isWhole reports whether a shard has three voters that are ready and alike, no learner, and no data on any other node that runs.
func (s *shard) isWhole(shard int) bool {
	holders := s.holders(shard)
	for i := range s.machines {
		if (s.seatOf(i).Shard == shard) != slices.Contains(holders, i) {
			return false
		}
	}
	if !s.areReady(holders) || s.layouts[0].Snapshot().Learner(shard) != nil {
		return false
	}
	first := s.read(holders[0], 0)
	return first != nil && !slices.Contains(first.standing.Voters[:], 0) && !slices.ContainsFunc(holders[1:], func(i int) bool {
		other := s.read(i, 0)
		return other == nil || other.standing.Voters != first.standing.Voters || !maps.Equal(other.values, first.values)
	})
}

// awaitMoves is await, while machines take their seats.
func (s *shard) awaitMoves(what string, done func() bool) {
	s.t.Helper()
	s.await(what, func() bool { s.moveTenants(); return done() })
}

// Package replica runs one storage node's part in its shard: it votes on writes,
// catches up after every start, fences a dead peer and repairs what it has missed.
// The rules are in package quorum, and docs/guarantees.md argues for them.
package replica

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/quorum"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/reconcile"
	storedisk "kestrelgrid.example/sluice/internal/storage/store/disk"
)

// DefaultRepairInterval is how often replicas compare what they hold.
const DefaultRepairInterval = 10 * time.Second

// Config is what a Replica needs.
type Config struct {
	Topology *topology.Topology
	Self     *topology.Node
	Network  wire.Network
	Ledger   *flow.Ledger
	Log      *slog.Logger
	// StoreBytes is the store's own memory, which is not on the ledger.
	StoreBytes int64
	// RepairInterval is the time between rounds of background repair. Zero holds
	// repair off, as Topology.HoldRepair does; catch-up and fencing still run.
	RepairInterval time.Duration

	// A simulation sets these. By default they are the real disk, real randomness,
	// and a page that suits the ledger.
	fs        vfs.FS
	random    func() uint64
	pageBytes int
	// clockError is added to the time of day.
	clockError time.Duration
}

// A Replica is one copy of one shard.
type Replica struct {
	cfg   Config
	self  int
	nodes [quorum.Size]*topology.Node

	// mu is held to change the standing, and to do what is safe only while it stays.
	mu       storedisk.Gate
	standing atomic.Pointer[standing]

	contacts contacts
	progress reconcile.Progress
	report   report
	// override is the wait that an operator has overridden, if any.
	override atomic.Pointer[blocked]

	wake chan struct{}
	stop context.CancelFunc
	done chan struct{}
}

// Open opens the node's disk and registers its calls. The replica then catches
// up in the background. An empty or absent disk is refilled from the peers.
func Open(cfg Config) (*Replica, error) {
	cfg.fs = cmp.Or(cfg.fs, vfs.Default)
	if cfg.random == nil {
		cfg.random = rand.Uint64
	}
	if cfg.Topology.HoldRepair {
		cfg.RepairInterval = 0
	}
	r := &Replica{
		cfg: cfg, self: cfg.Self.Replica, nodes: cfg.Topology.Replicas(cfg.Self.Shard),
		mu: storedisk.NewGate(), wake: make(chan struct{}, 1), done: make(chan struct{}),
	}
	r.contacts.reset(time.Now())
	if err := r.mount(); err != nil {
		return nil, err
	}
	r.handleVotes()
	r.handlePeers()

	ctx, stop := context.WithCancel(context.Background())
	r.stop = stop
	go r.run(ctx)
	return r, nil
}

// Ready reports whether the replica has caught up, and so answers reads.
func (r *Replica) Ready() bool { return r.standing.Load().readable() }

// Close stops the replica and closes its disk. Running scans fail.
func (r *Replica) Close() error {
	r.stop()
	<-r.done
	// Voting must have ended before the disk says that it has every vote.
	s, err := r.update(func(s *standing) error {
		s.phase = recovering
		return nil
	})
	if err != nil {
		return err
	}
	if _, err := r.update(func(s *standing) error {
		s.Clean = s.memory() == quorum.All
		return nil
	}); err != nil {
		r.cfg.Log.Warn("the next start will take this stop for a crash", "error", err)
	}
	return s.disk.close()
}

// run is the replica's one goroutine. It sleeps between steps until the time that
// the step asked for, or until something happens.
func (r *Replica) run(ctx context.Context) {
	defer close(r.done)
	var w watch
	for pause := minRetry; ctx.Err() == nil; {
		var sleep time.Duration
		if r.standing.Load().voting() {
			sleep, pause = r.watch(ctx, &w), minRetry
		} else if err := r.recover(ctx); err != nil {
			if ctx.Err() == nil && r.report.wait(err) {
				r.cfg.Log.Info("not caught up", "reason", err)
			}
			sleep, pause = pause, min(2*pause, maxRetry)
		} else {
			w, sleep = watch{}, min(heartbeat, cmp.Or(r.cfg.RepairInterval, heartbeat))
		}
		timer := time.NewTimer(sleep)
		select {
		case <-timer.C:
		case <-r.wake:
		case <-ctx.Done():
		}
		timer.Stop()
	}
}

// rouse makes run take its next step now.
func (r *Replica) rouse() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

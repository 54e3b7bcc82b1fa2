package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/migrate/legacy"
	"kestrelgrid.example/sluice/internal/storage/store"
)

const (
	pollInterval  = 250 * time.Millisecond
	reportTimeout = 5 * time.Second
	// failurePause keeps a step that fails late, as on a full disk, from running without a break.
	failurePause = 2 * time.Second
)

// Config is what a Migration needs.
type Config struct {
	Topology *topology.Topology
	Self     *topology.Node
	Network  wire.Network
	Log      *slog.Logger
	// Memory is the share of the node's memory that its store gets.
	Memory int64
	// StartLog makes the replica's log for the store that is now in place, which has applied index.
	// fenced is a replica whose peers must go on without it, or -1. A crash may repeat the call.
	StartLog func(index uint64, fenced int) error
	// FS is the file system. The default is the operating system's.
	FS vfs.FS
}

func (cfg Config) folder() folder {
	return folder{cmp.Or(cfg.FS, vfs.Default), cfg.Self.DataDir, cfg.Self.Replica}
}

func (cfg Config) identity() store.Identity {
	t := cfg.Topology
	return store.Identity{
		Cluster: t.Cluster, Shards: t.Shards, Shard: cfg.Self.Shard, Replica: cfg.Self.Replica, ShardBy: t.ShardBy,
	}
}

// A Migration is one node's part in upgrading its shard.
type Migration struct {
	cfg    Config
	nodes  [topology.Replicas]*topology.Node
	folder folder

	// The stores and the report change only while readers is locked.
	readers  readers
	old      *legacy.Store
	fresh    *store.Store    // the staged one, if any
	snapshot *store.Snapshot // of fresh
	report   atomic.Pointer[report]

	// isOnlySource says that the migration waits because both peers have bad disks.
	isOnlySource atomic.Bool

	activity atomic.Pointer[string]
	loaded   atomic.Int64 // samples in the store that is being built
}

// Begin returns the Migration that must run before the node's replica may open, or nil if there is none.
func Begin(cfg Config) (*Migration, error) {
	f := cfg.folder()
	if err := f.prepare(); err != nil {
		return nil, err
	}
	old, err := legacy.Open(f.fs, f.path(storeDir), cfg.identity())
	if errors.Is(err, legacy.ErrAbsent) {
		return nil, f.finish(cfg.StartLog)
	} else if err != nil {
		return nil, err
	}
	if err := f.forgetSwitch(); err != nil {
		return nil, errors.Join(err, old.Close())
	}
	m := &Migration{cfg: cfg, nodes: cfg.Topology.Replicas(cfg.Self.Shard), folder: f, old: old}
	m.activity.Store(new("greets its peers"))
	m.report.Store(&report{Old: &old.State, Cutoff: old.Cutoff})
	cfg.Network.Handle(wire.Raft, func(context.Context, *topology.Node, []byte) ([]byte, error) {
		return nil, wire.ErrUpgrading
	})
	wire.HandleJSON(cfg.Network, wire.OverrideUpgrade, m.override)
	return m, nil
}

// override lets the only sound old store stand for the shard. Any other replica ignores it.
// The reseed has to wait, since it needs a converted disk.
func (m *Migration) override(from *topology.Node, _ struct{}) (wire.OverrideReply, error) {
	reply := wire.OverrideReply{Waiting: m.Status(), Taken: m.isOnlySource.Load()}
	if reply.Taken {
		reply.Waiting += "; run the override again once it has converted its disk, so that its peers copy that"
		m.cfg.Log.Warn("an operator overrides the wait; saved writes may be lost", "through", from.Name)
		m.readers.Lock()
		defer m.readers.Unlock()
		m.revise(func(r *report) { r.Overridden = true })
	}
	return reply, nil
}

// resume offers the store that an earlier start has staged, and only then answers the peers.
func (m *Migration) resume(ctx context.Context) error {
	record, err := m.folder.readRecord(stagedRecord)
	if record != nil {
		m.describe("checks the new store")
		err = m.offer(ctx, record)
	}
	if errors.Is(err, store.ErrCorrupt) { // it is made again
		err = m.unstage()
	}
	if err == nil && m.fresh == nil {
		err = m.awaitRoom(ctx)
	}
	if err != nil {
		return err
	}
	wire.HandleJSON(m.cfg.Network, reportCall, func(*topology.Node, struct{}) (*report, error) {
		return m.report.Load(), nil
	})
	m.cfg.Network.Handle(readCall, m.serveRead)
	m.cfg.Network.Handle(copyCall, m.serveCopy)
	return nil
}

// Announce answers peers that still have an old store, on behalf of a replica that is open.
// hasData reports whether that has applied anything, which a blank one has not.
func Announce(cfg Config, hasData func() bool) {
	wire.HandleJSON(cfg.Network, reportCall, func(*topology.Node, struct{}) (report, error) {
		record, err := cfg.folder().readRecord(recordName)
		return report{Upgraded: hasData(), Staged: record}, err
	})
}

// Status says what the migration is doing or waiting for.
func (m *Migration) Status() string {
	status := "upgrading its disk: " + *m.activity.Load()
	if n := m.loaded.Load(); n > 0 {
		status += fmt.Sprintf(" (%s samples so far)", humanize.Comma(n))
	}
	return status
}

func (m *Migration) describe(format string, args ...any) {
	activity := fmt.Sprintf(format, args...)
	if *m.activity.Swap(&activity) != activity {
		m.cfg.Log.Info("upgrading the disk", "step", activity)
	}
}

// Run returns nil when the replica may open. It tries until then, or until ctx ends.
func (m *Migration) Run(ctx context.Context) error {
	if err := m.resume(ctx); err != nil {
		return errors.Join(err, m.close())
	}
	var giveUp func() error
	for {
		next, wait, err := m.step(ctx)
		if giveUp = next; giveUp != nil {
			break
		}
		if err != nil && ctx.Err() == nil {
			m.describe("tries again after this: %v", err)
			wait = failurePause
		}
		if !timing.Sleep(ctx, wait) {
			return errors.Join(ctx.Err(), m.close())
		}
	}
	err := m.close()
	if err == nil {
		err = giveUp()
	}
	if err != nil {
		return err
	}
	if err := m.folder.finish(m.cfg.StartLog); err != nil {
		return fmt.Errorf("%w; it is too late to go back to the old binary, so mend this and restart the node", err)
	}
	return nil
}

// step does what the replicas' reports call for. At the end it returns the way to give up the old store.
func (m *Migration) step(ctx context.Context) (giveUp func() error, wait time.Duration, _ error) {
	self, all := m.cfg.Self.Replica, m.gatherReports(ctx)
	sameStore := func(r *report) bool {
		own := all[self].Staged
		return r != nil && r.Staged != nil && own != nil && r.Staged.ID == own.ID
	}
	if slices.ContainsFunc(all[:], func(r *report) bool { return r != nil && r.Upgraded }) {
		if slices.ContainsFunc(all[:], func(r *report) bool { return sameStore(r) && r.Upgraded }) {
			return m.folder.retire, 0, nil
		}
		if err := m.unstage(); err != nil {
			return nil, 0, err
		}
		m.describe("moves its old store to the folder %q, since it may hold writes that the shard lacks", keptDir)
		return func() error { return m.folder.keep(storeDir) }, 0, nil
	}
	p, err := makePlan(all, m.nodes)
	withOverride := all
	withOverride[self] = new(*all[self])
	withOverride[self].Overridden = true
	_, stillBlocked := makePlan(withOverride, m.nodes)
	m.isOnlySource.Store(err != nil && stillBlocked == nil)
	if err != nil {
		m.describe("%v", err)
		return nil, pollInterval, nil
	}
	holder, held := p.holder()
	switch {
	case !slices.Contains(p.sources, self):
		m.describe("waits for its peers, which will refill it")
	case !held && self == p.sources[0]:
		m.describe("unites the shard's old stores")
		return nil, 0, m.unite(ctx, p)
	case !held:
		m.describe("waits for %s to unite the shard's old stores", m.nodes[p.sources[0]].Name)
	case !sameStore(all[holder]):
		m.describe("copies the new store from %s", m.nodes[holder].Name)
		return nil, 0, m.copyFrom(ctx, holder, all[holder])
	case slices.ContainsFunc(p.sources, func(i int) bool { return !sameStore(all[i]) }):
		m.describe("waits for its peers to copy the new store")
	default:
		return m.folder.retire, 0, nil
	}
	return nil, pollInterval, nil
}

func (m *Migration) gatherReports(ctx context.Context) (all reports) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for i, node := range m.nodes {
		if node.Is(m.cfg.Self) {
			all[i] = m.report.Load()
			continue
		}
		calls.Go(func() {
			if r, err := wire.CallJSON[report](ctx, m.cfg.Network, node, reportCall, struct{}{}); err == nil {
				all[i] = &r
			}
		})
	}
	calls.Wait()
	return all
}

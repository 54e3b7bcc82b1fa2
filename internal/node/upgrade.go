package node

import (
	"context"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/storage/migrate"
	"kestrelgrid.example/sluice/internal/storage/replica"
)

// newStorage returns the role of a storage node, which first upgrades its disk if that is of an older format.
func newStorage(n *node, storeBytes int64) (role, error) {
	if n.Self.IsSpare() {
		return newSpare(n)
	}
	cfg := migrate.Config{
		Topology: n.Topology, Self: n.Self, Network: n.network, Log: n.Log, Memory: storeBytes,
		StartLog: func(index uint64, fenced int) error { return replica.Adopt(n.Topology, n.Self, index, fenced) },
	}
	open := func() (*storageNode, error) {
		s, err := openStorage(n, storeBytes)
		if err != nil {
			return nil, err
		}
		migrate.Announce(cfg, func() bool { return s.replica.Status().Applied > 0 })
		return s, nil
	}
	migration, err := migrate.Begin(cfg)
	if err != nil {
		return nil, err
	}
	if migration == nil {
		return open()
	}
	status.New(status.Config{
		Topology: n.topology, Self: n.Self, Network: n.network,
		Report: func() status.Report { return status.Report{Node: n.state()} },
	})
	ctx, stop := context.WithCancel(context.Background())
	u := &upgradingNode{migration: migration, stop: stop, done: make(chan struct{})}
	go func() {
		defer close(u.done)
		if err := u.run(ctx, open); err != nil && ctx.Err() == nil {
			n.Log.Error("the upgrade of the disk has failed; it goes on at the next start", "error", err)
			u.failure.Store(new("the upgrade of its disk has failed: " + err.Error()))
		}
	}()
	return u, nil
}

// An upgradingNode serves nothing but its migration, and then hands over to a storageNode.
type upgradingNode struct {
	migration *migrate.Migration
	storage   atomic.Pointer[storageNode]
	failure   atomic.Pointer[string]
	stop      context.CancelFunc
	done      chan struct{}
}

func (u *upgradingNode) run(ctx context.Context, open func() (*storageNode, error)) error {
	if err := u.migration.Run(ctx); err != nil {
		return err
	}
	s, err := open()
	u.storage.Store(s)
	return err
}

func (u *upgradingNode) health() (status.State, string) {
	if s := u.storage.Load(); s != nil {
		return s.health()
	}
	if failure := u.failure.Load(); failure != nil {
		return status.CatchingUp, *failure
	}
	return status.CatchingUp, u.migration.Status()
}

func (u *upgradingNode) confirm(ctx context.Context) string {
	if s := u.storage.Load(); s != nil {
		return s.confirm(ctx)
	}
	return ""
}

func (u *upgradingNode) streams() int {
	if s := u.storage.Load(); s != nil {
		return s.streams()
	}
	return 0
}

func (u *upgradingNode) drain() {
	if s := u.finish(); s != nil {
		s.drain()
	}
}

func (*upgradingNode) cut() {} // drain has left no stream

func (u *upgradingNode) close() error {
	if s := u.finish(); s != nil {
		return s.close()
	}
	return nil
}

// finish stops the migration, and returns the storageNode if it got that far.
func (u *upgradingNode) finish() *storageNode {
	u.stop()
	<-u.done
	return u.storage.Load()
}

package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/notary"
	"kestrelgrid.example/sluice/internal/storage/override"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/heir"
	"kestrelgrid.example/sluice/internal/storage/replica/leadership"
	"kestrelgrid.example/sluice/internal/storage/replica/mend"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/scrub"
	"kestrelgrid.example/sluice/internal/storage/replica/split"
)

// A Network carries calls, and says when a node was last known to be reading them.
type Network interface {
	wire.Network
	LastReceipt(from *topology.Node) time.Time
}

// Placers keep the cluster's map.
type Placers interface {
	IsShutOut() bool
	OverriddenAt(shard int) int64
	Do(ctx context.Context, req placer.Request) (placer.Reply, error)
}

// Config is what a Replica needs.
type Config struct {
	// Nodes has the cluster's settings, and the layout as the map changes it.
	Nodes *topology.Holder
	// Self has the seat that the replica has, or is to take.
	Self    *topology.Node
	Network Network
	Placers Placers
	Ledger  *flow.Ledger
	Log     *slog.Logger
	// Memory is for the store and the log. It is not on the ledger.
	Memory int64
	// Archive is nil in a cluster without one.
	Archive *remote.Client
	// Abstains says that the retention in Nodes may be stale, so that it gives no vote until EndAbstention.
	Abstains bool
	// OnUpgrade, if set, is called when the replica opens a log from before version 4.
	// That log may be an old copy, and no leap of the term would show it, since those releases make none.
	OnUpgrade func() error
	// OnWrite, if set, is called after each entry of the log that the replica has applied. It must not block.
	OnWrite func()
	// Locate, if set, is called when a new process of a peer cannot be called back. It may find that the peer
	// has moved, and tell the Network. It returns the address at which the peer is called from then on.
	Locate func(peer *topology.Node) (address string)

	// A simulation sets these. By default they are the real disk, clock and randomness, and limits that suit Memory.
	fs     vfs.FS
	now    func() time.Time
	random func() uint64
	limits limits
	// knows is the newest version that the replica knows. A simulation lowers it to play an older release.
	knows uint64
	// preferred is the replica that should lead, or raft.None. By default the topology decides.
	preferred *int
}

// limits bound what the log takes.
type limits struct {
	// batchBytes bounds a round, a message to a peer, and what is applied at once. One entry may be larger.
	batchBytes int
	// entries bounds the entries in the log, each of which costs a few bytes of memory.
	entries int
	// spareBytes of log may always be kept for a peer that is behind.
	spareBytes int64
	// unflushedBytes of log may always wait for the store's next seal.
	unflushedBytes int64
	// These are those of wal.Options.
	segmentBytes, heldBackBytes int64
}

// logMemory returns the part of Config.Memory that is left to the log: a few batches, and the places of its entries.
func logMemory(memory int64) int64 { return min(memory/8, 12<<20+memory/32) }

func limitsFor(memory int64) limits {
	return limits{
		batchBytes: int(min(memory/64, 2<<20)), entries: int(memory / 512), spareBytes: 64 << 20, unflushedBytes: 64 << 20,
	}
}

// remountPause is the time between attempts to open a disk that has failed.
const remountPause = time.Second

// A Replica is one copy of one shard.
type Replica struct {
	cfg  Config
	dir  datadir.Dir
	self int
	// machineNodes counts the storage nodes of its machine.
	machineNodes int

	// session is the latest one. It may have ended.
	session atomic.Pointer[session]
	// storeOwner is the session that hears from the store. It is set before that session begins.
	storeOwner atomic.Pointer[session]
	// frozenFor is the reseed in which the last session took part, if that has given its disk up. The blank disk
	// takes part in its place. The loops hand it on.
	frozenFor raft.HistoryID
	// pairSince is when AskToLeave began to get the consent of only a pair.
	pairSince time.Time
	// leavingSince is when it first asked the voters to release it.
	leavingSince time.Time
	opened       time.Time
	wasUnused    bool
	abstains     atomic.Bool
	// lacksArchive and links are for leadership.Report.
	lacksArchive atomic.Bool
	links        *linkWatch
	audit        atomic.Pointer[audit]
	notaries     *notary.Client
	// mountFailure is the outcome of the last attempt to open the disk again.
	mountFailure atomic.Pointer[error]
	counters

	// ctx ends when the replica closes.
	ctx  context.Context
	stop context.CancelFunc
	done chan error
}

// Open opens the node's disk and registers its calls. The replica then catches
// up in the background. An empty or absent disk is refilled from the peers.
func Open(cfg Config) (*Replica, error) {
	cfg.fs = cmp.Or(cfg.fs, vfs.Default)
	cfg.limits = cmp.Or(cfg.limits, limitsFor(cfg.Memory))
	cfg.knows = cmp.Or(cfg.knows, newestVersion)
	if cfg.preferred == nil {
		cfg.preferred = new(leadership.Preferred(cfg.Nodes.Snapshot(), cfg.Self.Shard))
	}
	if cfg.Locate == nil {
		cfg.Locate = func(peer *topology.Node) string { return peer.Address }
	}
	if cfg.now == nil {
		cfg.now = time.Now
	}
	if cfg.random == nil {
		cfg.random = rand.Uint64
	}
	r := &Replica{
		cfg: cfg, self: cfg.Self.Replica, done: make(chan error, 1), opened: time.Now(),
		machineNodes: len(cfg.Nodes.Snapshot().StorageOn(cfg.Self.Host())),
		dir:          datadir.Dir{FS: cfg.fs, Root: cfg.Self.DataDir, Log: cfg.Log},
	}
	r.links = newLinkWatch(cfg)
	r.notaries = notary.NewClient(notary.Config{
		Nodes: cfg.Nodes, Self: cfg.Self, Network: cfg.Network, AskMap: cfg.Placers.Do, Log: cfg.Log, Random: cfg.random,
		IsSpared:     r.isSpared,
		OnAppointed:  func() { r.session.Load().Wake() },
		OnSuperseded: func() { r.session.Load().End(notary.ErrSuperseded) },
	})
	r.abstains.Store(cfg.Abstains)
	ctx, stop := context.WithCancel(context.Background())
	r.ctx, r.stop = ctx, stop
	if err := r.mount(ctx); err != nil {
		stop()
		return nil, fmt.Errorf("%s: %w", cfg.Self.DataDir, err)
	}
	v := r.session.Load().view.Load()
	r.wasUnused = !v.Lost && (v.Version < raft.NamesNodes || v.Last.Index == 0)
	r.handlePeer(wire.Identify, (*session).answerIdentify)
	cfg.Network.Handle(wire.Raft, r.answerRaft)
	wire.HandleJSON(cfg.Network, releaseCall, r.answerRelease)
	wire.HandleJSON(cfg.Network, relayReleaseCall, r.relayRelease)
	wire.HandleJSON(cfg.Network, holdsCall, r.answerHolds)
	wire.HandleJSON(cfg.Network, wire.HoldsSaved, r.answerHoldsSaved)
	wire.HandleJSON(cfg.Network, wire.EditedSince, r.answerEdited)
	wire.HandleJSON(cfg.Network, wire.ConfirmCutoff, r.answerCutoff)
	r.handlePeer(forwardCall, (*session).answerForward)
	r.handlePeer(forwardedCall, (*session).answerForwarded)
	r.handlePeer(lacksCall, (*session).answerLacks)
	r.handlePeer(wire.Halt, (*session).answerHalt)
	r.handlePeer(wire.Ping, func(s *session, _ context.Context, _ int, request []byte) ([]byte, error) {
		return s.pinger.answer(request)
	})
	r.handlePeer(probeCall, func(s *session, ctx context.Context, from int, request []byte) ([]byte, error) {
		return prober{s.messenger, s.leadership}.answer(ctx, from, request), nil
	})
	r.handlePeer(wire.Echo, func(_ *session, _ context.Context, _ int, request []byte) ([]byte, error) {
		return request, nil
	})
	r.handleStore(wire.Snapshot, func(s *session, ctx context.Context, from int, request []byte) ([]byte, error) {
		return s.lender.Answer(ctx, from, request)
	})
	r.handleStore(branchCall, (*session).answerBranch)
	r.handleStore(wire.Supply, func(s *session, ctx context.Context, _ int, request []byte) ([]byte, error) {
		if s.view.Load().salvages { // a peer that was mended from it would be too far ahead to supply it in turn
			return nil, s.notReady()
		}
		return s.supplier.Answer(ctx, request)
	})
	r.handleStore(mend.SetAsideCall, func(s *session, _ context.Context, _ int, _ []byte) ([]byte, error) {
		return s.supplier.AnswerSetAside()
	})
	r.handleStore(scrub.TallyCall, func(s *session, ctx context.Context, _ int, request []byte) ([]byte, error) {
		return s.comparer.Answer(ctx, request)
	})
	r.handleHeirs(heir.FollowCall, (*split.Source).AnswerFollow)
	r.handleHeirs(heir.SnapshotCall, (*split.Source).AnswerSnapshot)
	r.handleHeirs(heir.ReleaseCall, (*split.Source).AnswerRelease)
	wire.HandleJSON(cfg.Network, heir.HoldCall, r.answerHold)
	r.handlePeer(fencedCall, (*session).answerFenced)
	cfg.Network.Handle(wire.Write, r.write)
	wire.HandleJSON(cfg.Network, override.SeatCall, r.answerSeat)
	wire.HandleJSON(cfg.Network, override.SurveyCall, r.answerSurvey)
	wire.HandleJSON(cfg.Network, override.FreezeCall, r.answerFreeze)
	cfg.Network.Handle(reachCall, r.links.answer)
	go r.links.run(ctx, func() { r.session.Load().Wake() })
	go r.notaries.Run(ctx)
	go func() { r.done <- r.run(ctx) }()
	return r, nil
}

// A peerHandler answers the peer in a seat.
type peerHandler func(s *session, ctx context.Context, from int, request []byte) ([]byte, error)

// handlePeer registers a call that only the other two replicas and the learner may make.
func (r *Replica) handlePeer(method string, h peerHandler) {
	r.cfg.Network.Handle(method, func(ctx context.Context, from *topology.Node, request []byte) ([]byte, error) {
		s := r.session.Load()
		seat := s.seatOf(from)
		if seat == raft.None || s.heir.Load() != nil {
			return nil, fault.New(fault.Unavailable, "%s is not a peer of %s", from.Name, r.cfg.Self.Name)
		}
		return h(s, ctx, seat, request)
	})
}

// run runs one session after another. After a disk error nobody knows what is on the disk,
// so the replica reads it again and recovers, exactly as after a crash.
func (r *Replica) run(ctx context.Context) error {
	for {
		s := r.session.Load()
		cause := s.run()
		closeErr := s.closeLog()
		// Opening the store anew would lose its memtables, and writes would wait while every replica replayed its log.
		if s.hasJoinedStandIn() && closeErr == nil && r.mountWith(ctx, s.store.Load()) == nil {
			continue
		}
		closeErr = errors.Join(closeErr, s.store.Load().Close())
		if ctx.Err() != nil {
			return closeErr
		}
		if errors.Is(cause, errRestart) && closeErr == nil && r.mount(ctx) == nil {
			continue
		}
		r.cfg.Log.Error(s.Ended().Error(), "closing", closeErr)
		switch {
		case errors.Is(cause, errContradicted):
			s.haltPeers(ctx)
			<-ctx.Done()
		case errors.Is(cause, errPeerHalted), errors.Is(cause, errOverriddenElsewhere):
			<-ctx.Done()
		case wire.IsTwin(cause):
			timing.Sleep(ctx, twinPause)
		}
		for {
			if !timing.Sleep(ctx, remountPause) {
				return nil
			}
			err := r.remount(ctx, cause)
			if r.mountFailure.Store(&err); err == nil {
				break
			}
			r.cfg.Log.Error("the disk cannot be opened", "error", err)
		}
	}
}

// Close stops the replica and closes its disk. Running scans fail. Call Leave first, so that no write waits.
func (r *Replica) Close() error {
	r.session.Load().flush(closeFlushTimeout)
	r.stop()
	return <-r.done
}

// founders returns the nodes that the topology file has for the shard. One that was split off has named its nodes
// from its start, so they are only those whom a blank disk asks.
func (r *Replica) founders() (ids [raft.Size]raft.NodeID) {
	t := r.cfg.Nodes.Snapshot()
	if t.IsHeir(r.cfg.Self) {
		return ids
	} else if r.cfg.Self.Shard < t.FirstShards() {
		t = t.File()
	}
	for seat, node := range t.Replicas(r.cfg.Self.Shard) {
		ids[seat] = raft.NodeID(node.ID())
	}
	return ids
}

// name returns that of the node in a seat, or nothing for raft.None.
func (r *Replica) name(v *view, seat int) string {
	if seat == raft.None {
		return ""
	}
	return nameOf(r.cfg.Nodes, v.occupants[seat])
}

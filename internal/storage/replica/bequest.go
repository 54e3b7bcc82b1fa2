package replica

import (
	"context"
	"encoding/json"
	"math"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/heir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/refill"
)

var errSourceNotReady = fault.New(fault.Unavailable, "the replica that it copies is not ready")

// A bequest is a replica's service to the heirs of its shard: snapshots, entries, and at last the news of the cut.
type bequest struct {
	loop   *loop
	shard  int
	nodes  *topology.Holder
	view   *atomic.Pointer[view]
	store  *datadir.Store
	lender *refill.Lender
	// isCurrent is the session's, but false while a stub may dangle.
	isCurrent func() bool

	// The rest belongs to the loop.
	entries *logReader
	// mayPropose reports whether the replica leads, is to go on leading, and has applied its last edit.
	mayPropose func() bool
	propose    func(command []byte)
	// followers holds how far each heir's store was durable when it last called.
	followers [raft.Size]struct {
		durable uint64
		heard   time.Time
	}
}

// handleHeirs registers a call that heirs make.
func (r *Replica) handleHeirs(method string, answer func(*bequest, context.Context, *topology.Node, heir.Request) ([]byte, error)) {
	r.cfg.Network.Handle(method, func(ctx context.Context, from *topology.Node, encoded []byte) ([]byte, error) {
		var req heir.Request
		if err := cbor.Unmarshal(encoded, &req); err != nil {
			return nil, errMalformed
		}
		return answer(r.session.Load().bequest, ctx, from, req)
	})
}

// A cutNote is what a parent's store keeps of its cuts. Each note repeats the earlier ones, because a map that has been
// rebuilt or put back may have forgotten a cut of which the heirs have yet to hear, and only the parent can tell them.
type cutNote struct {
	clustermap.Cut
	Earlier []clustermap.Cut `json:",omitempty"`
}

// cuts returns those that the store has a note of, the oldest first.
func (b *bequest) cuts() []clustermap.Cut {
	var note cutNote
	if json.Unmarshal(b.store.Load().CutNote(), &note) != nil {
		return nil
	}
	return append(note.Earlier, note.Cut)
}

// confirmedCut returns the cut that has split off a child, once two voters know of it. Until then, two that do not could
// show a reader the child's series without the child's writes.
func (b *bequest) confirmedCut(child int) *clustermap.Cut {
	v := b.view.Load()
	for _, cut := range b.cuts() {
		if cut.Child == child && cut.Birth.Roster.Index <= v.confirmed {
			cut.In = v.History.ID
			return &cut
		}
	}
	return nil
}

// lacksCut reports whether the replica has all of its shard's log, as far as it knows, and not the layout's last cut.
func (b *bequest) lacksCut() bool {
	v, source := b.view.Load(), b.store.Load()
	isWhole := v.readable && v.caughtUp && source.Applied() >= max(v.Last.Index, v.peerCommit)
	return isWhole && source.Residue().Modulus < b.nodes.Snapshot().Placement().Residue(b.shard).Modulus
}

// admit fails unless the caller is an heir of this shard, and the replica has what that needs.
func (b *bequest) admit(from *topology.Node, seat topology.Seat) error {
	t := b.nodes.Snapshot()
	switch known := t.Node(from.Name); {
	case known == nil || known.Seat() != seat || seat.Shard != t.NextChild(b.shard):
		return fault.New(fault.Unavailable, "shard %d does not know %s as its heir", b.shard, from.Name)
	case !b.isCurrent() || b.view.Load().Roster.Founding == 0:
		return errSourceNotReady
	default:
		return nil
	}
}

func (b *bequest) answerSnapshot(ctx context.Context, from *topology.Node, req heir.Request) ([]byte, error) {
	if err := b.admit(from, req.Seat); err != nil {
		return nil, err
	}
	if !b.view.Load().Continues(req.Line) {
		return nil, errOtherStore
	}
	return b.lender.Answer(ctx, raft.Size+req.Seat.Replica, req.Snapshot)
}

// answerFollow hands out only entries that the store has applied, and none once that is cut.
// So no heir ever applies the cut as its parent does.
func (b *bequest) answerFollow(ctx context.Context, from *topology.Node, req heir.Request) ([]byte, error) {
	polling, cancel := context.WithTimeout(ctx, heir.PollTime)
	defer cancel()
	refusal := b.admit(from, req.Seat)
	if refusal == nil {
		_ = b.loop.await(polling, func() bool { return b.applied() > req.Applied || b.hasCutOff(req.Seat.Shard) }) // no news is news too
	}
	last := b.applied()
	switch {
	case b.hasCutOff(req.Seat.Shard):
		return b.tellCut(polling, req.Seat.Shard)
	case refusal != nil:
		return nil, refusal
	}
	news, err := ask(ctx, b.loop, func() func() heir.News { return func() heir.News { return b.news(req, last) } })
	if err != nil {
		return nil, err
	}
	return cbor.Marshal(news)
}

// answerRelease is the other half of heir.Heir.Resign. The leader of an idle shard appends an empty entry for it.
func (b *bequest) answerRelease(ctx context.Context, _ *topology.Node, req heir.Request) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, heir.PollTime)
	defer cancel()
	if b.shard != b.nodes.Snapshot().Parent(req.Seat.Shard) || !b.isCurrent() {
		return nil, errSourceNotReady
	}
	err := b.loop.post(ctx, func() {
		if b.mayPropose() && b.view.Load().Last.Index <= req.Applied {
			b.propose(nil)
		}
	})
	if err == nil {
		err = b.loop.await(ctx, func() bool { return b.applied() > req.Applied })
	}
	if err != nil || b.hasCutOff(req.Seat.Shard) {
		return nil, fault.New(fault.Unavailable, "a cut of shard %d may count on its copy", b.shard)
	}
	return nil, nil
}

// applied returns the last entry that is committed, and in the store.
func (b *bequest) applied() uint64 { return min(b.store.Load().Applied(), b.view.Load().Commit.Index) }

func (b *bequest) hasCutOff(child int) bool { return !b.store.Load().Residue().Holds(uint64(child)) }

func (b *bequest) tellCut(ctx context.Context, child int) ([]byte, error) {
	var cut *clustermap.Cut
	if b.loop.await(ctx, func() bool { cut = b.confirmedCut(child); return cut != nil }) != nil {
		return nil, fault.New(fault.Unavailable, "the replica that it copies cannot confirm the cut")
	}
	return cbor.Marshal(heir.News{Cut: cut})
}

func (b *bequest) news(req heir.Request, last uint64) heir.News {
	v, follower := b.view.Load(), &b.followers[req.Seat.Replica]
	news := heir.News{History: v.History.ID, Line: v.Line(), IsForeign: req.Applied > 0 && !v.Continues(req.Line), Base: b.entries.Base()}
	if news.Leaps = v.Leaps; news.IsForeign || req.Applied < news.Base {
		return news
	}
	if follower.durable, follower.heard = req.Durable, b.loop.now; req.Applied < last {
		news.Entries = b.entries.readUpTo(req.Applied+1, last, max(1, b.entries.batchBytes>>learnerHalvings))
	}
	return news
}

// neededAfter returns the index after which the log is kept for heirs. One that restarts has only what was durable.
func (b *bequest) neededAfter() uint64 {
	index := uint64(math.MaxUint64)
	if t := b.nodes.Snapshot(); len(t.Heirs(t.NextChild(b.shard))) == 0 {
		clear(b.followers[:])
	}
	for _, f := range b.followers {
		if b.loop.now.Sub(f.heard) < goneAfter {
			index = min(index, f.durable)
		}
	}
	return index
}

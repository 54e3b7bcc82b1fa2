// Package heir fills the store of a shard that is yet to be split off its parent.
//
// An heir copies one of the parent's stores, and applies the parent's committed entries to that. It has no log and no
// vote, so nothing that it does or suffers can harm the parent. Once the map has recorded the cut, it deletes the
// parent's half, and is the store of a replica.
//
// For example, when shard 2 is split off shard 0, each of three spares calls [Heir.Run]. It returns an [Inheritance]
// once the store is durable through the cut. Package split is the parent's side.
package heir

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/fxamacker/cbor/v2"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/peer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/refill"
	"kestrelgrid.example/sluice/internal/storage/store"
)

const (
	// lineNote holds a descent. It lies in the store's folder, and so goes wherever the store goes.
	lineNote = "LINE"
	// The pause after a step that has failed doubles between these.
	minPause, maxPause = 20 * time.Millisecond, time.Second
	// holdTimeout bounds the work for a Hold, which looks at the store every holdPollEvery.
	holdTimeout, holdPollEvery = 5 * time.Second, 2 * time.Millisecond
)

// Config is what an Heir needs.
type Config struct {
	Nodes *topology.Holder
	// Self has its seat in the new shard.
	Self    *topology.Node
	Network wire.Network
	AskMap  func(context.Context, placer.Request) (placer.Reply, error)
	// Store must be changed by nothing else.
	Store       *datadir.Store
	Incarnation uint64
	// Prove returns how much of the store the shards' voters hold.
	Prove func(context.Context) (datadir.Proof, error)

	// These are those of refill.Config.
	Ledger     *flow.Ledger
	Log        *slog.Logger
	BatchBytes int
	Fetched    *atomic.Int64
	Random     func() uint64
}

// An Heir is run by one goroutine. Any may call its other methods.
type Heir struct {
	cfg      Config
	ctx      context.Context
	end      context.CancelCauseFunc
	parents  *parents
	refiller *refill.Refiller
	// noted is the lineNote.
	noted   atomic.Pointer[descent]
	failure atomic.Pointer[error]
	// isResigning makes it refuse every Hold.
	isResigning atomic.Bool
	// hasCopied says that the store has come from a parent since New.
	hasCopied bool
}

// A descent says which of the parent's entries a store holds. The Line ends at an entry of the store's last term.
type descent struct {
	raft.Line
	// Leaps are the parent's, at least through that term. They are in binary, since their JSON has only a few.
	Leaps []byte `json:",omitempty"`
}

func descentOf(news News) descent {
	leaps, _ := news.Leaps.MarshalBinary() // it never fails
	return descent{news.Line, leaps}
}

func (d *descent) leaps() (leaps raft.Leaps) {
	_ = leaps.UnmarshalBinary(d.Leaps) // release cbf88cf3 has noted none
	return leaps
}

// An Inheritance is what a replica's log begins with, as raft.Node.Inherit takes it.
type Inheritance struct {
	Birth  raft.Reseed
	From   raft.Line
	Leaps  raft.Leaps
	IsSure bool
}

// New returns an Heir that goes on from what its store holds, until ctx ends.
func New(ctx context.Context, cfg Config) *Heir {
	h := &Heir{cfg: cfg, parents: &parents{network: cfg.Network, nodes: cfg.Nodes, seat: cfg.Self.Seat(), source: cfg.Self.Replica}}
	h.ctx, h.end = context.WithCancelCause(ctx)
	h.refiller = refill.New(refill.Config{
		Store: cfg.Store, Peers: h.parents, Ledger: cfg.Ledger, Log: cfg.Log, BatchBytes: cfg.BatchBytes, Fetched: cfg.Fetched,
		Random:     cfg.Random,
		Guard:      func(attempt func(context.Context) error) error { return attempt(h.ctx) },
		IsUrgent:   func() bool { return false },
		IsHeld:     func(context.Context, string, int) bool { return false }, // its stores name no branch
		Replicated: func() uint64 { return h.parents.line.Last.Index },
		OnCopied: func(_ context.Context, dir string, _ int) error {
			return h.folder(dir).SaveNote(lineNote, h.parents.line)
		},
		OnReplaced: func(err error) {
			h.hasCopied = err == nil && h.cfg.Store.Load().Applied() > 0 // a full disk may have emptied it
			h.noteStore(err)
		},
	})
	h.noteStore(nil)
	return h
}

func (h *Heir) folder(path string) datadir.Dir {
	return datadir.Dir{FS: h.cfg.Store.Dir.FS, Root: path, Log: h.cfg.Log}
}

func (h *Heir) storeFolder() datadir.Dir { return h.folder(h.cfg.Store.Dir.Path(datadir.StoreDir)) }

// noteStore takes the outcome of opening a store.
func (h *Heir) noteStore(err error) {
	if h.noted.Store(new(datadir.ReadNote[descent](h.storeFolder(), lineNote))); err != nil {
		h.end(err)
	}
}

// LineAt returns that of the store, once it has applied an entry.
func (h *Heir) LineAt(applied uint64) raft.Line {
	line := h.noted.Load().Line
	line.Last.Index = max(line.Last.Index, applied)
	return line
}

// Run returns once the new shard has begun. The store is then durable through the cut. If it is not one of those
// that the cut was made with, it has been emptied instead, and there is no Inheritance.
// Run fails only if the Heir's context ends, or no store is open any more.
func (h *Heir) Run() (*Inheritance, error) {
	defer h.end(errors.New("it is no heir any more"))
	backoff := timing.Backoff{Min: minPause, Max: maxPause}
	for h.ctx.Err() == nil {
		inheritance, isOver, err := h.step()
		switch h.failure.Store(&err); {
		case err != nil:
			h.parents.source = (h.parents.source + 1) % raft.Size
			timing.Sleep(h.ctx, backoff.Next())
		case isOver:
			h.refiller.DropCopy()
			return inheritance, nil
		default:
			backoff.Reset()
		}
	}
	return nil, context.Cause(h.ctx)
}

func (h *Heir) step() (_ *Inheritance, isOver bool, _ error) {
	news, err := h.askParent()
	switch hasBegun := !h.cfg.Nodes.Snapshot().IsHeir(h.cfg.Self); {
	case hasBegun, news.Cut != nil:
		inheritance, err := h.inherit(news.Cut)
		return inheritance, true, err
	case err != nil:
	case news.IsForeign:
		err = h.beginAnew(news.History)
	default:
		err = h.catchUp(news)
	}
	return nil, false, err
}

func (h *Heir) askParent() (news News, _ error) {
	ctx, cancel := context.WithTimeout(h.ctx, 2*PollTime+time.Duration(h.cfg.BatchBytes)*time.Second/peer.SlowestLink)
	defer cancel()
	own := h.cfg.Store.Load()
	req := Request{Line: h.LineAt(own.Applied()), Applied: own.Applied(), Durable: own.Durable()}
	reply, err := h.parents.ask(ctx, h.parents.source, FollowCall, req)
	if err == nil {
		err = cbor.Unmarshal(reply, &news)
	}
	return news, err
}

func (h *Heir) catchUp(news News) error {
	own := h.cfg.Store.Load()
	if h.parents.line = descentOf(news); own.Applied() < news.Base || own.Stats().DamagedFiles > 0 {
		return h.refiller.Refill(max(news.Base, own.Applied()))
	}
	for _, e := range news.Entries {
		if store.IsLoss(e.Command()) { // no entry says which samples the parent's stores have dropped
			return h.refiller.Refill(e.Index)
		}
		if store.IsAttachment(e.Command()) && !h.hasCopied { // the parent may have let go of its files long ago
			return h.refiller.Refill(e.Index)
		}
		if line := h.parents.line; e.Term != h.noted.Load().Last.Term || own.Applied() == 0 {
			line.Last = e.Position
			if err := h.storeFolder().SaveNote(lineNote, line); err != nil {
				return err
			}
			h.noted.Store(&line)
		}
		if _, err := own.Apply(h.ctx, e.Index, e.Command()); err != nil {
			return err
		}
	}
	return nil
}

// beginAnew empties a store that a replica of some history has found to be of another line. The map must agree,
// since an override may have cost the parent a cut that is recorded, and this store is then the new shard's.
func (h *Heir) beginAnew(theirs raft.HistoryID) error {
	reply, err := h.cfg.AskMap(h.ctx, placer.Request{Shard: h.parents.shard()})
	switch {
	case err != nil:
		return err
	case !reply.Row.IsCurrent(theirs), !h.cfg.Nodes.Snapshot().IsHeir(h.cfg.Self):
		return errors.New("the replica that it copies is behind the map")
	}
	h.cfg.Log.Warn("the parent has gone on without entries that this copy may hold, so it is made anew")
	return h.empty()
}

// empty deletes the store if the shards hold all of it, and otherwise sets it aside.
func (h *Heir) empty() error {
	proof, err := h.cfg.Prove(h.ctx)
	if err != nil {
		return err
	}
	h.refiller.DropCopy()
	h.hasCopied = false
	err = h.cfg.Store.Dispose(proof)
	h.noteStore(err)
	return err
}

// inherit has the map record the cut, if it is given one, and then acts on the map's word alone.
func (h *Heir) inherit(cut *clustermap.Cut) (*Inheritance, error) {
	self, own := h.cfg.Self, h.cfg.Store.Load()
	reply, err := h.cfg.AskMap(h.ctx, placer.Request{Shard: self.Shard, Cut: cut})
	birth := reply.Row.Reseed
	switch {
	case err != nil:
		return nil, err
	case birth.History.ID == 0:
		return nil, errors.New("the map has no record of the cut")
	}
	residue, applied := h.cfg.Nodes.Snapshot().FirstResidue(self.Shard), own.Applied()
	isCut := own.Residue() == residue // before a crash
	if isCut {
		applied--
	}
	from := h.LineAt(applied)
	isNamed := len(reply.Row.Ancestors) == 0 && birth.Roster.Nodes[self.Replica] == raft.NodeID(self.ID())
	if !isNamed || applied != birth.After.Index || from.Last != birth.After {
		h.cfg.Log.Info("the shard has begun without this copy")
		return nil, h.empty()
	}
	if !isCut {
		if _, err := own.Apply(h.ctx, birth.Roster.Index, own.CutCommand(residue.Modulus, nil)); err != nil {
			return nil, err
		}
	}
	isSure := reply.Row.Incarnations[self.Replica] == h.cfg.Incarnation
	return &Inheritance{birth, from, h.noted.Load().leaps(), isSure}, own.Flush(h.ctx)
}

// Hold answers HoldCall.
func (h *Heir) Hold(req Hold) (Held, error) {
	ctx, cancel := context.WithTimeout(h.ctx, holdTimeout)
	defer cancel()
	own := h.cfg.Store.Load()
	for own.Applied() < req.Through && timing.Sleep(ctx, holdPollEvery) {
		own = h.cfg.Store.Load()
	}
	applied := own.Applied()
	line := h.LineAt(applied) // before the flush, which fails if the store has been replaced
	if h.isResigning.Load() || req.Seat != h.cfg.Self.Seat() || applied < req.Through || own.Stats().DamagedFiles > 0 {
		return Held{}, fault.New(fault.Unavailable, "it %s", h.Explain())
	}
	if req.Durably {
		if err := own.Flush(ctx); err != nil {
			return Held{}, fault.New(fault.Unavailable, "%v", err)
		}
	}
	return Held{line, h.cfg.Incarnation}, nil
}

// Resign succeeds once no cut can count on this copy. It then holds nothing for the leader any more, until Resume.
//
// A cut directly follows an entry that each of its heirs has held. So none that counts on this copy can come
// once the parent has committed a later entry than this store has, and is still whole.
func (h *Heir) Resign(ctx context.Context) (err error) {
	h.isResigning.Store(true)
	req := Request{Applied: h.cfg.Store.Load().Applied()}
	for slot := range raft.Size {
		ctx, cancel := context.WithTimeout(ctx, 2*PollTime)
		_, err = h.parents.ask(ctx, slot, ReleaseCall, req)
		if cancel(); err == nil {
			break
		}
	}
	return err
}

// Resume undoes Resign, whether that has failed or not.
func (h *Heir) Resume() { h.isResigning.Store(false) }

// Failure returns why the last step has failed, or nil.
func (h *Heir) Failure() error {
	if failure := h.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// Explain says what the heir does, for an operator.
func (h *Heir) Explain() string {
	doing := fmt.Sprintf("copies shard %d, to begin shard %d", h.parents.shard(), h.cfg.Self.Shard)
	switch copied, failure := h.refiller.Progress(), h.Failure(); {
	case copied != nil && copied.Size > 0:
		return fmt.Sprintf("%s: %s of %s", doing, humanize.IBytes(uint64(copied.Done)), humanize.IBytes(uint64(copied.Size)))
	case failure != nil:
		return doing + ": " + fault.From(failure).Message
	default:
		return fmt.Sprintf("%s: at entry %d", doing, h.cfg.Store.Load().Applied())
	}
}

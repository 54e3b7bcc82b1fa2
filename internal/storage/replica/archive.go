package replica

import (
	"context"
	"errors"
	"iter"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/archive"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/offload"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/stub"
)

// archiveWait is how long a write waits for the chunks that it is compared with.
const archiveWait = 3 * time.Second

// ReadyStore implements archive.Replica.
func (r *Replica) ReadyStore() (*store.Store, error) {
	s := r.session.Load()
	switch v := s.view.Load(); {
	case !v.readable || !v.caughtUp || v.behind || v.needed > 0 || s.Ctx.Err() != nil:
		return nil, s.notReady()
	case s.lostEntry.stops(v):
		return nil, errLacksConfirmed
	case v.Version < raft.NamesNodes:
		return nil, fault.New(fault.Unavailable, "some replica of its shard has yet to be upgraded")
	}
	return s.store.Load(), nil
}

// SetLacksArchive implements archive.Replica.
func (r *Replica) SetLacksArchive(lacks bool) {
	if r.lacksArchive.Swap(lacks) != lacks {
		r.session.Load().Wake()
	}
}

// An audit is what an archive.Auditor has last said of a store.
type audit struct {
	store   *store.Store
	failure error
}

var errUnaudited = errors.New("checking that the archive has the files of its old days")

// SetAudited implements archive.Replica.
func (r *Replica) SetAudited(s *store.Store, failure error) { r.audit.Store(&audit{s, failure}) }

// stubFailure returns why the replica may be unable to read some archived day, or nil.
func (r *Replica) stubFailure(s *store.Store) error {
	if last := r.audit.Load(); last != nil && last.store == s {
		return last.failure
	}
	if len(s.Offload.Archived().Sources) > 0 {
		return errUnaudited
	}
	return nil
}

// AskPeers implements archive.Replica.
func (r *Replica) AskPeers(ctx context.Context, method string, request []byte) iter.Seq[[]byte] {
	return r.session.Load().askPeers(ctx, method, request)
}

// AskParents implements archive.Replica.
func (r *Replica) AskParents(ctx context.Context, method string, request []byte) iter.Seq[[]byte] {
	var parents []*topology.Node
	if t, shard := r.cfg.Nodes.Snapshot(), r.cfg.Self.Shard; shard >= t.FirstShards() {
		seats := t.Replicas(t.Parent(shard))
		parents = seats[:]
	}
	return answersOf(parents, func(n *topology.Node) ([]byte, error) { return r.cfg.Network.Call(ctx, n, method, request) })
}

func (s *session) askPeers(ctx context.Context, method string, request []byte) iter.Seq[[]byte] {
	peers := raft.Peers(s.self)
	return answersOf(peers[:], func(peer int) ([]byte, error) { return s.peers.Call(ctx, peer, method, request) })
}

// answersOf asks all at once, and yields the answers of those that give one.
func answersOf[T any](asked []T, ask func(T) ([]byte, error)) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		answers := make(chan []byte, len(asked))
		for _, one := range asked {
			go func() {
				answer, _ := ask(one) // none, if it fails
				answers <- answer
			}()
		}
		for range asked {
			if answer := <-answers; answer != nil && !yield(answer) {
				return
			}
		}
	}
}

// Archived implements archive.Replica.
func (r *Replica) Archived() offload.Archived {
	return r.session.Load().store.Load().Offload.Archived()
}

// StubScanBytes is that of the store.
func (r *Replica) StubScanBytes() int64 { return r.session.Load().store.Load().Offload.StubScanBytes() }

// Leads implements archive.Replica.
func (r *Replica) Leads(shard int) (wire.Edit, bool) {
	s := r.session.Load()
	v := s.view.Load()
	return v.edit(s.store.Load().LastEdit()), v.leader == r.self && shard == r.cfg.Self.Shard && !s.IsStalled() // a stalled loop's view is old
}

// Attach implements archive.Replica. It takes some series of an archived day through the log, on a write's conditions.
func (r *Replica) Attach(
	ctx context.Context, gate *wire.WriteRequest, day stub.ArchivedDay, offered []*piece.RemoteSeries,
) (catalog.Attached, wire.Receipt, error) {
	for s := r.session.Load(); ; {
		v, counts, err := s.store.Load().JudgeAttachment(&s.queue.pending, day, offered)
		if err != nil {
			return counts, wire.Receipt{}, unavailable(err)
		}
		p := &proposal{verdict: v, request: gate}
		p.screenAttachment(s, offered)
		saved, err := s.propose(ctx, p)
		s.queue.pending.Close(v, s.store.Load().Applied())
		if err == nil && saved.isStale {
			err = awaitPassing(ctx, s, saved.position)
		} else if err == nil {
			err = attachmentFailure(saved)
		}
		if err != nil || !saved.isStale {
			return counts, wire.Receipt{Position: wire.Position(saved.position)}, err
		}
	}
}

func attachmentFailure(r result) error {
	switch r.outcome {
	case wire.Saved:
		return nil
	case wire.Withdrawn:
		return &archive.WithdrawnError{Epoch: r.epoch}
	case wire.EditSince:
		return fault.New(fault.Unavailable, "samples have been deleted since the day was asked for").Because(fault.DeletedSince)
	default:
		return fault.New(fault.Unavailable, "the replica no longer leads, or its disk is full")
	}
}

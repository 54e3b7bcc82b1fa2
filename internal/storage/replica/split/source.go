package split

import (
	"bytes"
	"context"
	"encoding/json"
	"math"
	"time"

	"github.com/fxamacker/cbor/v2"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/heir"
	"kestrelgrid.example/sluice/internal/storage/replica/peer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/refill"
)

var errSourceNotReady = fault.New(fault.Unavailable, "the replica that it copies is not ready")

// keepLogFor is how long the log is kept for an heir that has fallen silent. Its machine gets the time to boot.
const keepLogFor = 10 * time.Minute

// A View is the parent replica's state at one moment. All that it says is durable.
type View struct {
	raft.Status
	// Confirmed is the last index that two voters know to be committed.
	Confirmed uint64
	// CaughtUp says that the replica answers reads, and has caught up since its start.
	CaughtUp bool
	// PeerCommit is the highest commit index that a peer has been known to have.
	PeerCommit uint64
	// Reseed is the last that the map has named.
	Reseed raft.Reseed
}

// A Source feeds the three nodes that will hold the new half of a splitting shard. It sends a snapshot, then log
// entries, then the position at which the split took effect. Any replica of the parent can be the source.
type Source struct {
	Loop   *eventloop.Loop
	Shard  int
	Nodes  *topology.Holder
	Store  *datadir.Store
	Lender *refill.Lender
	View   func() *View
	// IsCurrent reports whether the replica keeps up with its shard, and can supply all of its store.
	IsCurrent func() bool

	// The rest belongs to the loop. Read returns a batch of the entries from first to last.
	Node *raft.Node
	Read func(first, last uint64) []raft.Entry
	// MayPropose reports whether the replica leads, is to go on leading, and has applied its last edit.
	MayPropose func() bool
	Propose    func(command []byte)
	// followers holds how far each heir's store was durable when it last called.
	followers [raft.Size]struct {
		durable uint64
		heard   time.Time
	}
}

// A cutNote is what a parent's store keeps of its cuts. Each note repeats the earlier ones, because a map that has been
// rebuilt or put back may have forgotten a cut of which the heirs have yet to hear, and only the parent can tell them.
type cutNote struct {
	clustermap.Cut
	Earlier []clustermap.Cut `json:",omitempty"`
}

// emptyStart is the note of the cut with which an override begins a child that has lost all its disks.
var emptyStart = []byte("empty")

// HasInheritance reports whether the shard is a child, and the store has the samples that its parent gave it.
func (s *Source) HasInheritance() bool {
	source := s.Store.Load()
	cut := source.LastCut()
	return s.isChild() && cut > 0 && !bytes.Equal(source.CutNote(), emptyStart)
}

func (s *Source) isChild() bool { return s.Shard >= s.Nodes.Snapshot().FirstShards() }

// HeldSeries returns the series of the store, or the zero Residue if neither the store nor the log can have a sample.
func (s *Source) HeldSeries() series.Residue {
	source := s.Store.Load()
	cut := source.LastCut()
	if s.isChild() && cut == 0 || source.Stats().Series == 0 && source.Applied() >= s.View().Last.Index {
		return series.Residue{}
	}
	return source.Residue()
}

// cuts returns those that the store has a note of, the oldest first.
func (s *Source) cuts() []clustermap.Cut {
	var note cutNote
	if json.Unmarshal(s.Store.Load().CutNote(), &note) != nil {
		return nil
	}
	return append(note.Earlier, note.Cut)
}

// confirmedCut returns the cut that has split off a child, once two voters know of it. Until then, two that do not could
// show a reader the child's series without the child's writes.
func (s *Source) confirmedCut(child int) *clustermap.Cut {
	v := s.View()
	for _, cut := range s.cuts() {
		if cut.Child == child && cut.Birth.Roster.Index <= v.Confirmed {
			cut.In = v.History.ID
			return &cut
		}
	}
	return nil
}

// LacksCut reports whether the replica has all of its shard's log, as far as it knows, and not the layout's last cut.
func (s *Source) LacksCut() bool {
	v, source := s.View(), s.Store.Load()
	isWhole := v.CaughtUp && source.Applied() >= max(v.Last.Index, v.PeerCommit)
	return isWhole && source.Residue().Modulus < s.Nodes.Snapshot().Placement().Residue(s.Shard).Modulus
}

// admit fails unless the caller is an heir of this shard, and the replica has what that needs.
func (s *Source) admit(from *topology.Node, seat topology.Seat) error {
	t := s.Nodes.Snapshot()
	switch known := t.Node(from.Name); {
	case known == nil || known.Seat() != seat || seat.Shard != t.NextChild(s.Shard):
		return fault.New(fault.Unavailable, "shard %d does not know %s as its heir", s.Shard, from.Name)
	case !s.IsCurrent() || s.View().Roster.Founding == 0:
		return errSourceNotReady
	default:
		return nil
	}
}

// AnswerSnapshot serves one step of an heir's copy of the store.
func (s *Source) AnswerSnapshot(ctx context.Context, from *topology.Node, req heir.Request) ([]byte, error) {
	if err := s.admit(from, req.Seat); err != nil {
		return nil, err
	}
	if !s.View().Continues(req.Line) {
		return nil, peer.ErrOtherStore
	}
	return s.Lender.Answer(ctx, raft.Size+req.Seat.Replica, req.Snapshot)
}

// AnswerFollow hands out only entries that the store has applied, and none once that is cut.
// So no heir ever applies the cut as its parent does.
func (s *Source) AnswerFollow(ctx context.Context, from *topology.Node, req heir.Request) ([]byte, error) {
	polling, cancel := context.WithTimeout(ctx, heir.PollTime)
	defer cancel()
	refusal := s.admit(from, req.Seat)
	if refusal == nil {
		_ = s.Loop.Await(polling, func() bool { return s.applied() > req.Applied || s.hasCutOff(req.Seat.Shard) }) // no news is news too
	}
	last := s.applied()
	switch {
	case s.hasCutOff(req.Seat.Shard):
		return s.tellCut(polling, req.Seat.Shard)
	case refusal != nil:
		return nil, refusal
	}
	news, err := eventloop.Ask(ctx, s.Loop, func() func() heir.News { return func() heir.News { return s.news(req, last) } })
	if err != nil {
		return nil, err
	}
	return cbor.Marshal(news)
}

// AnswerRelease is the other half of heir.Heir.Resign. The leader of an idle shard appends an empty entry for it.
func (s *Source) AnswerRelease(ctx context.Context, _ *topology.Node, req heir.Request) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, heir.PollTime)
	defer cancel()
	if s.Shard != s.Nodes.Snapshot().Parent(req.Seat.Shard) || !s.IsCurrent() {
		return nil, errSourceNotReady
	}
	err := s.Loop.Post(ctx, func() {
		if s.MayPropose() && s.View().Last.Index <= req.Applied {
			s.Propose(nil)
		}
	})
	if err == nil {
		err = s.Loop.Await(ctx, func() bool { return s.applied() > req.Applied })
	}
	if err != nil || s.hasCutOff(req.Seat.Shard) {
		return nil, fault.New(fault.Unavailable, "a cut of shard %d may count on its copy", s.Shard)
	}
	return nil, nil
}

// applied returns the last entry that is committed, and in the store.
func (s *Source) applied() uint64 { return min(s.Store.Load().Applied(), s.View().Commit.Index) }

func (s *Source) hasCutOff(child int) bool { return !s.Store.Load().Residue().Holds(uint64(child)) }

func (s *Source) tellCut(ctx context.Context, child int) ([]byte, error) {
	var cut *clustermap.Cut
	if s.Loop.Await(ctx, func() bool { cut = s.confirmedCut(child); return cut != nil }) != nil {
		return nil, fault.New(fault.Unavailable, "the replica that it copies cannot confirm the cut")
	}
	return cbor.Marshal(heir.News{Cut: cut})
}

func (s *Source) news(req heir.Request, last uint64) heir.News {
	v, follower := s.View(), &s.followers[req.Seat.Replica]
	news := heir.News{History: v.History.ID, Line: v.Line(), IsForeign: req.Applied > 0 && !v.Continues(req.Line), Base: s.Node.Base()}
	if news.Leaps = v.Leaps; news.IsForeign || req.Applied < news.Base {
		return news
	}
	if follower.durable, follower.heard = req.Durable, s.Loop.Now; req.Applied < last {
		news.Entries = s.Read(req.Applied+1, last)
	}
	return news
}

// NeededAfter returns the index after which the log is kept for heirs. One that restarts has only what was durable.
func (s *Source) NeededAfter() uint64 {
	index := uint64(math.MaxUint64)
	if t := s.Nodes.Snapshot(); len(t.Heirs(t.NextChild(s.Shard))) == 0 {
		clear(s.followers[:])
	}
	for _, f := range s.followers {
		if s.Loop.Now.Sub(f.heard) < keepLogFor {
			index = min(index, f.durable)
		}
	}
	return index
}

package heir

import (
	"context"
	"errors"
	"time"

	"github.com/fxamacker/cbor/v2"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// An heir makes the first three calls to any replica of its parent, whose leader makes the last. Most are in CBOR.
const (
	FollowCall   = "split.follow"   // Request → News
	SnapshotCall = "split.snapshot" // Request → the reply of wire.Snapshot
	ReleaseCall  = "split.release"  // Request → nothing, if the parent has gone past Applied without a cut
	HoldCall     = "split.hold"     // Hold → Held, in JSON
)

// PollTime is how long a replica keeps an heir waiting, if it has no news.
const PollTime = time.Second

// A Request says what an heir has.
type Request struct {
	Seat             topology.Seat
	Line             raft.Line
	Applied, Durable uint64
	// Snapshot is a request of wire.Snapshot.
	Snapshot []byte
}

// News is what an heir is to do next.
type News struct {
	// Cut is set, and nothing else, once the heir's shard has been split off.
	Cut *clustermap.Cut
	// History and Line are the replica's. IsForeign says that the heir's store is not of that line.
	History   raft.HistoryID
	Line      raft.Line
	IsForeign bool
	// Leaps are those of the line.
	Leaps raft.Leaps
	// Entries follow the last that the heir has applied, unless that is before Base.
	Base    uint64
	Entries []raft.Entry
}

// A Hold asks an heir to apply the entries through one, and perhaps to make them durable.
type Hold struct {
	Seat    topology.Seat
	Through uint64
	Durably bool
}

// Held says that it has, and knows of no damage.
type Held struct {
	Line        raft.Line
	Incarnation uint64
}

var errParentUnknown = errors.New("the map has yet to say where its parent is")

// parents is the peer.Set of the parent's replicas.
type parents struct {
	network wire.Network
	nodes   *topology.Holder
	seat    topology.Seat
	// source is the one that the heir follows, and that keeps its log for it. line is what that has last shown.
	source int
	line   descent
}

func (p *parents) shard() int { return p.nodes.Snapshot().Parent(p.seat.Shard) }

func (p *parents) ask(ctx context.Context, slot int, method string, req Request) ([]byte, error) {
	req.Seat = p.seat
	encoded, err := cbor.Marshal(req)
	switch t := p.nodes.Snapshot(); {
	case err != nil:
		return nil, err
	case p.shard() >= t.Shards:
		return nil, errParentUnknown
	default:
		return p.network.Call(ctx, t.Replicas(p.shard())[slot], method, encoded)
	}
}

// Call is for wire.Snapshot alone.
func (p *parents) Call(ctx context.Context, slot int, _ string, request []byte) ([]byte, error) {
	return p.ask(ctx, slot, SnapshotCall, Request{Line: p.line.Line, Snapshot: request})
}

func (p *parents) Name(slot int) string { return p.nodes.Snapshot().Replicas(p.shard())[slot].Name }
func (p *parents) Sources() []int       { return []int{p.source} }
func (*parents) Check(int) error        { return nil }

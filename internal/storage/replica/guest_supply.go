package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/continuity"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/mend"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

// Spares may have copied a damaged file, so that a retired disk has the last sound copy of it.
// If its entries are the shard's, that disk supplies a mend as well as a voter's that is behind.

// A visit is a guest's last request.
type visit struct {
	raft.Status
	seat int
	at   time.Time
}

func (g *guestList) noteVisit(m *raft.Message) {
	g.visits = slices.DeleteFunc(g.visits, func(v visit) bool { return v.Node == m.Node || g.hasLeft(&v) })
	g.visits = append(g.visits, visit{m.Status, m.From, g.loop.Now})
}

func (g *guestList) hasLeft(v *visit) bool { return g.loop.Now.Sub(v.at) > learnerTimeout }

// maySupply reports whether a guest's store is known to be made of entries that a replica has committed.
func maySupply(guest, own *raft.Status) bool {
	return guest.Stored > 0 && guest.Stored <= guest.Commit.Index && own.Holds(guest.Line()) == continuity.Held
}

// mendSources returns the stores of the guests that maySupply. It is for other goroutines than the loop.
func (g *guestList) mendSources(ctx context.Context, peers *peerSet, losses uint64) []repair.Peer {
	unknownCommit := func(context.Context, int) (uint64, error) { return 0, errors.ErrUnsupported }
	list := func() (sources []repair.Peer) {
		own := g.node.Status()
		for _, v := range g.visits {
			if !g.hasLeft(&v) && maySupply(&v.Status, &own) {
				sources = append(sources, mend.Source{
					Peers: storePeers{peers.seating(v.Node, v.seat)}, Slot: v.seat, Fetched: g.fetched, Losses: losses, CommitOf: unknownCommit,
				})
			}
		}
		return sources
	}
	sources, _ := eventloop.Ask(ctx, g.loop, func() func() []repair.Peer { return list }) // it fails only if the mend has ended
	return sources
}

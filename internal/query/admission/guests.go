package admission

import (
	"context"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
)

// A Guest is the account of another server's query, which opens a stream here for each of its selectors.
// The first reserves the floors of all, so that a query never holds some while it is refused the rest.
type Guest struct {
	id guestID
	// floors is what the query was admitted with, and inUse what its open streams have of that or beyond it.
	floors, inUse int64
	unused        *flow.Reservation
	operatorBytes atomic.Int64 // of all its streams
}

// A guestID names a query, and the tier whose job this server does for it.
type guestID struct {
	query uint64
	tier  int
}

// Guests holds a server's guests while they have a stream open.
type Guests struct {
	ledger *flow.Ledger

	mu   sync.Mutex
	open map[guestID]*Guest
}

// NewGuests returns the guests of a server whose memory is on ledger.
func NewGuests(ledger *flow.Ledger) *Guests {
	return &Guests{ledger: ledger, open: make(map[guestID]*Guest)}
}

// QueryShare limits the floors of one query's selectors on a server, and also what its operators hold there.
func QueryShare(ledger *flow.Ledger) int64 { return ledger.Size() * 2 / 5 }

// Enter returns the floor of one of j's streams, which the caller gives back with Leave.
func (gs *Guests) Enter(ctx context.Context, j feed.OpenRequest, floor int64) (*Guest, *flow.Reservation, error) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	id, floors, limit := guestID{j.Ancestors[0], j.Tier}, floor*int64(max(j.Streams, 1)), QueryShare(gs.ledger)
	if j.Streams <= 2 || floors <= limit { // a ratio of two cannot be asked for in parts
		return gs.join(ctx, id, j, floor, floors)
	}
	// Too many to be open at once. But streams with little to send end before the later ones begin.
	if g := gs.open[id]; g == nil || g.inUse+floor <= limit {
		j.Place = 0 // nobody is to wait for a query that may never fit
		if g, memory, err := gs.join(ctx, id, j, floor, floor); err == nil {
			return g, memory, nil
		}
	}
	return nil, nil, tooManySelectors(j.Streams, floors, limit)
}

// join takes a stream's floor from its guest. A new guest is first admitted with floors.
func (gs *Guests) join(ctx context.Context, id guestID, j feed.OpenRequest, floor, floors int64) (*Guest, *flow.Reservation, error) {
	g := gs.open[id]
	if g == nil {
		memory, err := gs.admit(ctx, j, floors)
		if err != nil {
			return nil, nil, err
		}
		g = &Guest{id: id, floors: floors, unused: memory}
		gs.open[id] = g
	}
	// This grows for a longer selector, or if the server also stands in for another.
	if err := g.unused.Resize(max(g.unused.Bytes(), floor)); err != nil {
		return nil, nil, err
	}
	g.inUse += floor
	return g, g.unused.Split(floor), nil
}

// admit never waits, so that no tier queues while another holds memory for it. But a client
// that it refuses keeps its place here, before the later ones of every root.
func (gs *Guests) admit(ctx context.Context, j feed.OpenRequest, floors int64) (*flow.Reservation, error) {
	switch {
	case j.Brief && floors <= gs.ledger.Own(flow.Small): // a larger one would take what is kept for an earlier client
		return gs.ledger.Reserve(flow.Small, floors)
	case j.Place == 0:
		return gs.ledger.Reserve(flow.Large, floors)
	default:
		return gs.ledger.Try(flow.WithPlace(ctx, j.Place), flow.Large, floors)
	}
}

// Leave gives back the floor of a stream that has ended.
func (gs *Guests) Leave(g *Guest, floor *flow.Reservation) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	g.inUse -= floor.Bytes()
	g.unused.Join(floor)
	if g.inUse == 0 {
		g.floors = 0
		delete(gs.open, g.id)
	}
	_ = g.unused.Resize(max(0, g.floors-g.inUse)) // shrinking cannot fail
}

// A Reserver sets the memory that the operators of one stream hold. They can do without memory that is optional.
type Reserver = func(bytes int64, optional bool) error

// ShareLimit returns the reserve of one of the guest's streams, with one limit for all of them.
func (g *Guest) ShareLimit(reserve Reserver, streams int, limit int64) Reserver {
	var held int64
	return func(bytes int64, optional bool) (err error) {
		if needed := g.operatorBytes.Add(bytes - held); bytes > held && needed > limit {
			err = tooManySelectors(streams, needed, limit)
		} else if err = reserve(bytes, optional); err == nil {
			held = bytes
		}
		g.operatorBytes.Add(held - bytes)
		return err
	}
}

func tooManySelectors(selectors int, needed, limit int64) error {
	err := fault.New(fault.MemoryBudget, "%d of the query's selectors need %d bytes of memory together, and the limit is %d; "+
		"ask for fewer at once, or raise the server's memory", selectors, needed, limit)
	err.NeededBytes, err.LimitBytes = needed, limit
	return err
}

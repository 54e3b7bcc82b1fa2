package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc64"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/override"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

// A proxy or a frozen server can deliver a request after its command has sent it again, and has ended. So a command first
// fetches a ticket, which names the state of the map, and the request counts only in that state.
// See journal/tickets-for-late-requests.md.
const (
	// TicketPath gives a ticket as a string of JSON, for writeproto.AdminTicketHeader. Its parameter "for" names the route.
	// For an OverrideRequest that lists shards, "shards" has them too, as in 7,12.
	TicketPath = "/api/v1/admin/ticket"
	// GivenHeader marks a request that only waits for an order which has been given.
	GivenHeader = "X-Sluice-Given"

	// ticketLifetime stops a late request after which nothing has changed. Clocks that differ only cost a new ticket.
	ticketLifetime = time.Minute
	ticketFormat   = "%x.%d.%x.%d"
)

var (
	errLate = fault.New(fault.Unavailable,
		"the request may be a late copy, since it is old or the cluster has changed; send it again").Because(fault.TicketNeeded)
	errCalledOff = fault.New(fault.BadRequest, "the order no longer stands: another command has called it off, or the map has lost it")
)

type ticket struct {
	lastOrder uint64
	// revisions is the sum of the rows' that the request names. It rises with each override, and when a replica starts to wait for its peers.
	revisions uint64
	// troubles is a hash of what an override might give up, or 0 for nothing. The revisions show only what replicas could tell the map.
	troubles uint64
	issuedMS int64
}

func (t ticket) String() string {
	return fmt.Sprintf(ticketFormat, t.lastOrder, t.revisions, t.troubles, t.issuedMS)
}

func (cfg Config) serveTicket(w http.ResponseWriter, r *http.Request) {
	var listed []int
	if text := r.URL.Query().Get("shards"); json.Unmarshal([]byte("["+text+"]"), &listed) != nil {
		answer(w, nil, fault.New(fault.BadRequest, "%q is no list of shards", text))
		return
	}
	answer(w, cfg.issue(r.Context(), r.URL.Query().Get("for"), listed).String(), nil)
}

// TicketURL returns the path and query that give a ticket for a request.
func TicketURL(route string, request any) string {
	var shards []string
	for _, shard := range shardsListedIn(request) {
		shards = append(shards, strconv.Itoa(shard))
	}
	return TicketPath + "?for=" + url.QueryEscape(route) + "&shards=" + strings.Join(shards, ",")
}

func shardsListedIn(request any) []int {
	overriding, _ := request.(OverrideRequest)
	return overriding.Shards
}

// issue returns a ticket for a route. It needs no quorum, so that an override can get one too.
// The ticket of an OverrideRequest stands only for the shards that it lists, if it lists any.
func (cfg Config) issue(ctx context.Context, route string, listed []int) ticket {
	if route != OverridePath && route != AcknowledgePath {
		view, _ := cfg.Placer.Look(ctx) // a map that has forked counts as empty
		return ticketFor(view, nil)
	}
	overriding := cfg.overriding()
	shards, err := OverrideRequest{Shards: listed}.shards(overriding.Topology)
	if err != nil { // the request is for all, or will be refused
		shards = overriding.Topology.AllShards()
	}
	surveyed := make(chan string, 1)
	go func() { surveyed <- override.Troubles(ctx, overriding, shards) }()
	view, err := cfg.Placer.Look(ctx)
	troubles := <-surveyed
	if err != nil || view.Lack != nil {
		troubles += fmt.Sprint(override.MapNode, view.Revision)
	}
	t := ticketFor(view, shards)
	t.troubles = crc64.Checksum([]byte(troubles), crc64.MakeTable(crc64.ECMA))
	return t
}

func ticketFor(view placer.View, shards []int) ticket {
	t := ticket{lastOrder: view.LastOrder, issuedMS: time.Now().UnixMilli()}
	for _, shard := range shards {
		t.revisions += view.Rows[shard].Revision
	}
	return t
}

// A delivery is one arrival of a request.
type delivery struct {
	// id becomes the map's LastOrder.
	id uint64
	// ticket is nil for a client of release cbf88cf3, and for a request that changes nothing.
	ticket  *ticket
	isGiven bool
}

type deliveryKey struct{}

func withDelivery(r *http.Request) (context.Context, error) {
	d := delivery{id: rand.Uint64(), isGiven: r.Header.Get(GivenHeader) != ""}
	if text := r.Header.Get(writeproto.AdminTicketHeader); text != "" {
		d.ticket = new(ticket)
		_, err := fmt.Sscanf(text, ticketFormat, &d.ticket.lastOrder, &d.ticket.revisions, &d.ticket.troubles, &d.ticket.issuedMS)
		if err != nil || time.Since(time.UnixMilli(d.ticket.issuedMS)) > ticketLifetime {
			return nil, errLate
		}
	}
	return context.WithValue(r.Context(), deliveryKey{}, d), nil
}

func deliveryOf(ctx context.Context) delivery {
	d, _ := ctx.Value(deliveryKey{}).(delivery)
	return d
}

// give records a request's order. If the request only waits, give requires that the order still stands.
func (cfg Config) give(ctx context.Context, order heal.Order) (*topology.Topology, error) {
	if !deliveryOf(ctx).isGiven {
		return cfg.change(ctx, order)
	}
	return cfg.round(ctx, func(t *topology.Topology, m *clustermap.Map) error {
		drained, goal := len(m.Drained), m.Layout.Goal
		if err := order(t, m); len(m.Drained) == drained && m.Layout.Goal == goal {
			return err
		}
		return errCalledOff
	})
}

// change records an order, unless another has come since the request's ticket.
func (cfg Config) change(ctx context.Context, order heal.Order) (*topology.Topology, error) {
	d := deliveryOf(ctx)
	if d.ticket != nil && d.ticket.lastOrder == 0 { // which dates nothing, since a node of release cbf88cf3 drops the id
		_, err := cfg.Placer.Change(ctx, func(m *clustermap.Map) { m.LastOrder = cmp.Or(m.LastOrder, d.id) })
		if err != nil {
			return nil, fault.New(fault.Unavailable, "%v", err).Because(fault.MapWaits)
		}
		return nil, errLate
	}
	return cfg.round(ctx, func(t *topology.Topology, m *clustermap.Map) error {
		if d.ticket != nil && m.LastOrder != d.ticket.lastOrder && m.LastOrder != d.id {
			return errLate
		}
		m.LastOrder = d.id
		return order(t, m)
	})
}

func (cfg Config) round(ctx context.Context, order heal.Order) (*topology.Topology, error) {
	m, err := cfg.Spreader.Give(ctx, cfg.Placer, order)
	return cfg.Topology.Snapshot().With(m.Layout), err
}

// checkShards fails if the map or one of the shards may have another trouble or loss than at the request's ticket.
func (cfg Config) checkShards(ctx context.Context, shards []int) error {
	t := deliveryOf(ctx).ticket
	if t == nil {
		return nil
	}
	if now := cfg.issue(ctx, OverridePath, shards); now.revisions != t.revisions || now.troubles != t.troubles {
		return errLate
	}
	return nil
}

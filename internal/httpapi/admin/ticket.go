package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/crc64"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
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

// A proxy or a frozen server can deliver an order after its command has sent it again, and has ended. So a client first
// fetches a ticket, which names the last order in the map. The order counts only if no other about the same
// machine or token has been recorded since. See journal/tickets-for-late-requests.md.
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
	errNoTicket = fault.New(fault.BadRequest, "nothing was changed: an order needs a ticket, so that a late copy of it cannot undo another; "+
		"send it again with the header %s that this answer has", writeproto.AdminTicketHeader).Because(fault.TicketNeeded)
	errLate = fault.New(fault.Unavailable,
		"the request may be a late copy, since it is old or the cluster has changed; send it again").Because(fault.TicketNeeded)
	errOvertaken = fault.New(fault.Unavailable,
		"the request may be a late copy, since another order has come between; send it again").Because(fault.TicketNeeded)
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
	t := ticket{lastOrder: view.LastOrderID(), issuedMS: time.Now().UnixMilli()}
	for _, shard := range shards {
		t.revisions += view.Rows[shard].Revision
	}
	return t
}

// A delivery is one arrival of an order. Every function that changes the map or overrules a shard takes one.
type delivery struct {
	ticket ticket
	// isGiven says that the request only waits for an order that an earlier one has given.
	isGiven bool
	// recorded has the IDs under which this delivery has tried to record its orders. They do not void its own ticket.
	recorded []uint64
}

// deliveryOf fails unless a request has a ticket that is recent.
func deliveryOf(r *http.Request) (*delivery, error) {
	text := r.Header.Get(writeproto.AdminTicketHeader)
	if text == "" {
		return nil, errNoTicket
	}
	var t ticket
	_, err := fmt.Sscanf(text, ticketFormat, &t.lastOrder, &t.revisions, &t.troubles, &t.issuedMS)
	if err != nil || time.Since(time.UnixMilli(t.issuedMS)) > ticketLifetime {
		return nil, errLate
	}
	return &delivery{ticket: t, isGiven: r.Header.Get(GivenHeader) != ""}, nil
}

// record notes an order about some subjects in the map, unless it might undo another that has come since the ticket.
func (d *delivery) record(m *clustermap.Map, subjects []string) error {
	if d.ticket.lastOrder == 0 { // its server could not read the map
		return errLate
	}
	order := clustermap.NewRecentOrder(rand.Uint64(), subjects)
	mayUndo := func(other clustermap.RecentOrder) bool {
		return order.MayUndo(other) && !slices.Contains(d.recorded, other.ID)
	}
	if !slices.Contains(d.recorded, m.LastOrder) { // otherwise this delivery has passed the check, and nothing has followed
		if since, isKnown := m.OrdersSince(d.ticket.lastOrder); !isKnown || slices.ContainsFunc(since, mayUndo) {
			return errOvertaken
		}
	}
	d.recorded = append(d.recorded, order.ID)
	m.RecordOrder(order)
	return nil
}

// A topic returns the subjects of an order: the machines or the token that it is about.
type topic func(*topology.Topology) []string

// aboutMachines takes hosts, or names of nodes, which stand for their hosts.
func aboutMachines(names ...string) topic {
	return func(t *topology.Topology) (subjects []string) {
		for _, name := range names {
			if subjects = append(subjects, "host "+name); t.Node(name) != nil {
				subjects = append(subjects, "host "+t.Node(name).Host())
			}
		}
		return subjects
	}
}

func aboutToken(name string) topic {
	return func(*topology.Topology) []string { return []string{"token " + name} }
}

func aboutGrowth(*topology.Topology) []string { return []string{"growth"} }

// give records a request's order. If the request only waits, give requires that the order still stands.
func (cfg Config) give(ctx context.Context, d *delivery, about topic, order heal.Order) (*topology.Topology, error) {
	if !d.isGiven {
		return cfg.change(ctx, d, about, order)
	}
	return cfg.round(ctx, func(t *topology.Topology, m *clustermap.Map) error {
		drained, goal := len(m.Drained), m.Layout.Goal
		if err := order(t, m); len(m.Drained) == drained && m.Layout.Goal == goal {
			return err
		}
		return errCalledOff
	})
}

// change records an order, unless the request's ticket has been voided.
func (cfg Config) change(ctx context.Context, d *delivery, about topic, order heal.Order) (*topology.Topology, error) {
	return cfg.round(ctx, func(t *topology.Topology, m *clustermap.Map) error {
		if err := d.record(m, about(t)); err != nil {
			return err
		}
		return order(t, m)
	})
}

func (cfg Config) round(ctx context.Context, order heal.Order) (*topology.Topology, error) {
	m, err := cfg.Spreader.Give(ctx, cfg.Placer, order)
	return cfg.Topology.Snapshot().With(m.Layout), err
}

// checkShards fails if the map or one of the shards may have another trouble or loss than at the request's ticket.
func (cfg Config) checkShards(ctx context.Context, t ticket, shards []int) error {
	if now := cfg.issue(ctx, OverridePath, shards); now.revisions != t.revisions || now.troubles != t.troubles {
		return errLate
	}
	return nil
}

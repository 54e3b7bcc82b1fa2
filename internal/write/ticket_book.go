package write

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// A server forgets its oldest tickets beyond about 3 MB. Each counts for its shards and ticketOverhead more.
	maxTicketShards, ticketOverhead = 40_000, 8
	// redeemTimeout is for the server that has issued a ticket. Without its answer the client gets a new one.
	redeemTimeout = 2 * time.Second
)

// A ticketBook has the tickets that a server has issued, until they are redeemed. The client gets only a ticket's
// name, since the edits of 800 shards would not pass a proxy's limit on headers.
type ticketBook struct {
	mu     sync.Mutex
	open   []ticket // oldest first
	shards int
}

type ticket struct {
	wire.Ticket
	expires time.Time
	grant   wire.Grant
}

func (b *ticketBook) issue(t wire.Ticket, lifetime time.Duration, grant wire.Grant) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.open) > 0 && (b.shards > maxTicketShards || time.Now().After(b.open[0].expires)) {
		b.remove(0)
	}
	b.open = append(b.open, ticket{t, time.Now().Add(lifetime), grant})
	b.shards += len(grant.Intents) + ticketOverhead
}

func (b *ticketBook) remove(i int) {
	b.shards -= len(b.open[i].grant.Intents) + ticketOverhead
	b.open = slices.Delete(b.open, i, i+1)
}

// redeem answers wire.RedeemTicket.
func (b *ticketBook) redeem(_ *topology.Node, shown wire.Ticket) (grant wire.Grant, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.IndexFunc(b.open, func(t ticket) bool { return t.Ticket == shown && time.Now().Before(t.expires) }); i >= 0 {
		grant = b.open[i].grant
		grant.Left = time.Until(b.open[i].expires)
		b.remove(i)
	}
	return grant, nil
}

// redeem spends a ticket of any server. It returns an empty grant if that cannot be done.
func (c *Coordinator) redeem(ctx context.Context, t wire.Ticket) (grant wire.Grant) {
	ctx, cancel := context.WithTimeout(ctx, redeemTimeout)
	defer cancel()
	_, server, _ := strings.Cut(t.Name, ".")
	if server == c.cfg.Name {
		grant, _ = c.tickets.redeem(nil, t)
	} else if issuer := c.cfg.Topology.Snapshot().Node(server); issuer != nil {
		grant, _ = wire.CallJSON[wire.Grant](ctx, c.cfg.Network, issuer, wire.RedeemTicket, t)
	}
	return grant
}

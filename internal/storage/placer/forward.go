package placer

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

// When a site starts, a thousand nodes ask the map at once. One placer cannot shake hands with them all and still serve
// its shard, and those that it keeps waiting would go on to the others, whose rounds then overtake each other.
// So in a large cluster with sites, each node asks one of the placers in its own site. That forwards whole batches to the
// placer that leads, and answers from the map that comes back. See journal/a-crowd-at-the-map.md.

// forwardCall takes a list of Request, and returns a forwardReply.
const forwardCall = "map.forward"

// maxShardsUnforwarded is about where a placer of the usual memory can no longer keep a link to every replica.
// Smaller clusters are spared the wait for a second batch.
const maxShardsUnforwarded = 64

// A forwardReply is an outcome on the wire.
type forwardReply struct {
	Data    []byte
	Placers []string
	Former  []string `json:",omitempty"`
	Round   register.Ballot
}

// spread reorders whom to ask, if the cluster is large, and reports whether it has. The placers come first, and those of
// the node's own site before the others. Each node has its own order among them.
func (c *Client) spread(t *topology.Topology, names []string) bool {
	if len(t.Sites) == 0 || t.Shards <= maxShardsUnforwarded || c.Self == nil {
		return false
	}
	placers := c.Placers()
	if len(placers) == 0 {
		placers = founders(t)
	}
	isNear := func(name string) bool { n := t.Node(name); return n != nil && n.Rack == c.Self.Rack }
	slices.SortStableFunc(names, func(a, b string) int {
		if isA, isB := slices.Contains(placers, a), slices.Contains(placers, b); !isA || !isB {
			return compareTrue(isA, isB)
		}
		return cmp.Or(compareTrue(isNear(a), isNear(b)), cmp.Compare(xxhash.Sum64String(c.Self.Name+a), xxhash.Sum64String(c.Self.Name+b)))
	})
	return true
}

// A forwarder passes one batch on at a time.
type forwarder struct {
	*Placer
	// failed holds when placers have last failed to run one. They may answer calls, and yet be unable to make any.
	failed map[string]time.Time
}

// forward gives requests to the first placer that works. That may be this one.
func (f forwarder) forward(requests []Request) (outcome, error) {
	accepted, _ := f.member.Accepted()
	if len(accepted.Members) == 0 {
		accepted.Members = f.proposer.Founders
	}
	ahead := accepted.Members[:max(0, slices.Index(accepted.Members, f.cfg.Self.Name))]
	for _, name := range ahead {
		if !f.tender.answers(name) || time.Since(f.failed[name]) < retryAfter {
			continue
		}
		if o, err := f.forwardTo(name, requests); err == nil || fault.ReasonOf(err) == fault.FirstPlacerWaits {
			return o, err
		}
		f.failed[name] = time.Now()
	}
	return f.lead(requests...)
}

func (p *Placer) forwardTo(name string, requests []Request) (outcome, error) {
	ctx, done := members{p}.whileAlive(p.ctx, name)
	defer done()
	reply, err := call[forwardReply](ctx, p.Network, p.Topology, name, forwardCall, requests)
	if err != nil {
		return outcome{}, err
	}
	m, err := p.coder.decode(reply.Data)
	return outcome{m, reply.Data, reply.Placers, reply.Former, reply.Round, m.Tokens.Digest()}, err
}

func (p *Placer) answerForward(_ *topology.Node, requests []Request) (forwardReply, error) {
	if err := p.checkDisk(moveAfter); err != nil {
		return forwardReply{}, err
	}
	o, err := p.lead(requests...)
	return forwardReply{o.data, o.placers, o.former, o.round}, err
}

// lead takes requests that are not to be forwarded again through a round. If this placer leads and fails, no other would do better.
func (p *Placer) lead(requests ...Request) (outcome, error) {
	o, err := p.rounds.do(requests...)
	if fault.ReasonOf(err) == fault.MapWaits && p.Leads() {
		err = fault.New(fault.Unavailable, "%v", err).Because(fault.FirstPlacerWaits)
	}
	return o, err
}

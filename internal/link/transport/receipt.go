package transport

import (
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A ping waits behind the calls that went before it, and on a slow link that may take seconds. So a node that reads
// calls says so unasked, with a receipt for smallPayload bytes or more, at most one in receiptEvery.
// Receipts keep no link alive: breaking it is the only way to drop a long call that its caller has given up.
const (
	receiptEvery = 250 * time.Millisecond
	// A call that is read within firstReceipt holds up no ping, and its receipt would cost as much as its reply.
	firstReceipt = 20 * time.Millisecond
)

// LastReceipt returns when a node was last known to be reading this node's calls, or zero.
func (n *Network) LastReceipt(from *topology.Node) time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	if l := n.dialled[route{from.Name, true}]; l != nil {
		if at := l.receipt.Load(); at != nil {
			return *at
		}
	}
	return time.Time{}
}

func (c *countingReader) beginMessage(h header) {
	if h.kind == kindCall {
		c.receiptDue = time.Now().Add(firstReceipt)
	}
}

func (c *countingReader) endMessage() { c.receiptDue = time.Time{} }

func (c *countingReader) sendReceipt() {
	if !c.receiptDue.IsZero() && time.Until(c.receiptDue) <= 0 {
		c.receiptDue = time.Now().Add(receiptEvery)
		c.link.send(kindReceipt, 0, 0, 0)
	}
}

func (l *link) hearReceipt(h header, r *reader) error {
	now := time.Now()
	l.receipt.Store(&now)
	return r.skip(h)
}

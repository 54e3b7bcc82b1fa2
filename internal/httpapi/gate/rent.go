package gate

import "kestrelgrid.example/sluice/internal/base/flow"

// A busy root has more senders than slots, and a new connection for each request would cost it as much as the
// request's samples. So while memory is plentiful, a sender's connection moves from its slot to the ledger, and stays
// open there for as long as it is idle for no more than patience.

// rent moves c to the ledger if slots are short, and reports whether it is there.
func (g *Gate) rent(c *conn) bool {
	if c.endRent == nil && g.Open() > g.Slots()*writeShare/16 && g.hasMemoryToSpare() {
		c.endRent, _ = g.overflowInto(Write, c, g.connBytes) // without it, the connection keeps its slot
	}
	return c.endRent != nil
}

func (g *Gate) hasMemoryToSpare() bool {
	ledger := g.cfg.Ledger
	return !ledger.IsCrowded() && ledger.Free(flow.Saving) > ledger.Limit(flow.Saving)/4
}

// staysOpen reports whether c may serve another request after this one.
func (g *Gate) staysOpen(kind Kind, c *conn) bool {
	if kind == Write && g.answers.areLate() { // senders with a connection would take all turns from those without
		return false
	}
	if c.hasSlot {
		return g.Open() <= g.Slots()*7/8 // otherwise slots are short, and a later hang-up could cross the next request
	}
	return c.endRent != nil && kind == Write && g.hasMemoryToSpare()
}

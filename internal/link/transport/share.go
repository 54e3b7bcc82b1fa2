package transport

import (
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Writes make a link from every query server to every storage node. So a node keeps
// only as many as fit a share of its memory, in each direction. A further link for
// calls is rented from the ledger, and closed after its last call. Links for streams
// are few, and are covered by their streams' floors.
const (
	linkBytes = 40 << 10 // with TLS and two goroutines
	linkShare = 16
)

func (n *Network) keptLinks() int {
	return int(max(n.cfg.Self.Memory, topology.MinMemory) / linkShare / linkBytes)
}

// MayKeep reports whether so many dialled links fit the node's share.
func (n *Network) MayKeep(links int) bool { return links <= n.keptLinks() }

// closeIdle makes room to keep a dialled link, if it can. It picks at random, since
// writes go round the shards, and the oldest link is the one needed next. It needs n.mu.
func (n *Network) closeIdle() (room bool) {
	for _, l := range n.dialled {
		if len(n.dialled) < n.keptLinks() {
			break
		}
		l.closeIfIdle()
	}
	return len(n.dialled) < n.keptLinks()
}

// closeIfIdle needs the network's lock.
func (l *link) closeIfIdle() {
	if l.calls && l.callers == 0 {
		l.forget()
		go l.fail(errIdle)
	}
}

// rent pays for a link that is not yet in use.
func (l *link) rent() (err error) {
	l.memory, err = l.network.cfg.Ledger.Reserve(flow.Calls, linkBytes)
	l.rented = true
	return err
}

// rentedByPeer notes that the listening side wants the link closed. Only the
// dialling side can do that without breaking a call that is on its way.
func (l *link) rentedByPeer() {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	l.rented = true
	l.closeIfIdle()
}

// release ends a use of a link for calls.
func (n *Network) release(l *link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	l.callers--
	if l.rented {
		l.closeIfIdle()
	}
}

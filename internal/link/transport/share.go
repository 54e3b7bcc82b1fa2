package transport

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Writes make a link from every query server to every leader. So a node keeps only as many as fit a share of its memory,
// in each direction. A further link for calls is rented from the ledger, and closed after its last call. But a busy server
// writes to each shard once a period, and a handshake costs as much as ten calls, so its rented links wait for the next.
// Links for streams are few, and are covered by their streams' floors.
const (
	linkBytes = 40 << 10 // with TLS and two goroutines
	linkShare = 16
	// writeShares bounds all dialled links, in shares, while any rented one waits.
	writeShares = 3
)

func (n *Network) keptLinks() int {
	return int(max(n.cfg.Self.Memory, topology.MinMemory) / linkShare / linkBytes)
}

// Favor names the nodes that this one cannot work without, which must be few. Their links are accepted however many
// others there are, and are not closed to make room for those.
func (n *Network) Favor(nodes func() []*topology.Node) { n.favored.Store(&nodes) }

// isFavored must not be called under the network's lock.
func (n *Network) isFavored(name string) bool {
	nodes := n.favored.Load()
	return nodes != nil && slices.ContainsFunc((*nodes)(), func(node *topology.Node) bool { return node.Name == name })
}

// noteFavor is for a link that is about to be dialled.
func (l *link) noteFavor() {
	if n := l.network; n.isFavored(l.peer.Name) {
		n.mu.Lock()
		defer n.mu.Unlock()
		l.favored = true
	}
}

// rentAccepted pays for a link beyond the share that another node has dialled. It needs the network's lock.
//
// Such links take at most a third of the memory for calls. When all nodes start at once, thousands wait for the map,
// and its keeper can answer them only by calls of its own.
func (l *link) rentAccepted() error {
	n := l.network
	if rented := len(n.accepted) - n.keptLinks(); int64(rented)*linkBytes >= n.cfg.Ledger.Limit(flow.Calls)/3 {
		return fault.New(fault.MemoryBudget, "it has no room for more than %d links; retry later, or raise its memory", len(n.accepted))
	}
	return l.rent()
}

// MayKeep reports whether so many dialled links fit the node's share.
func (n *Network) MayKeep(links int) bool { return links <= n.keptLinks() }

// findRoom is for a link that is about to be dialled. It needs the network's lock.
func (l *link) findRoom(isWrite bool) error {
	n := l.network
	if shares := len(n.dialled) / n.keptLinks(); isWrite && 0 < shares && shares < writeShares && l.rent() == nil {
		return nil
	}
	if n.closeIdle() || !l.calls {
		return nil
	}
	return l.rent()
}

// closeIdle makes room to keep a dialled link, if it can. It picks at random, since
// writes go round the shards, and the oldest link is the one needed next. It needs n.mu.
func (n *Network) closeIdle() (room bool) {
	for _, l := range n.dialled {
		if len(n.dialled) < n.keptLinks() {
			break
		}
		if !l.favored {
			l.closeIfIdle()
		}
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
	if l.rented || l.memory != nil {
		l.closeIfIdle()
	}
}

// releaseAfter is release, but a link that only this side rents first waits so long for another call.
func (n *Network) releaseAfter(wait time.Duration, l *link) {
	if wait > 0 && l.memory != nil && n.mayWait(l) {
		time.AfterFunc(wait, func() { n.release(l) })
	} else {
		n.release(l)
	}
}

func (n *Network) mayWait(l *link) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !l.rented && len(n.dialled) <= writeShares*n.keptLinks()
}

package write

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// This file is the other route, built to be measured: calls go down the tree, with one queue for
// each child, and a shard's leaf joins the batches of all receivers. It has no failover between
// query servers, and its queues are not on the ledger.

const (
	forwardMethod = "write.forward"
	// childPause lets a busy child's queue gather, and leafPause a busy shard's.
	childPause, leafPause = 20 * time.Millisecond, maxPeriod
	maxForwardBytes       = 8 << 20
)

// An envelope is a call to a leader on its way down the tree.
type envelope struct {
	to      *topology.Node
	request []byte
	reply   chan []byte // nil stands for any error
}

// A lane gathers envelopes. It sends at once if it has not sent for its pause.
type lane struct {
	pause time.Duration
	send  func([]envelope)

	mu      sync.Mutex
	waiting []envelope
	armed   bool
	sent    time.Time
}

func (l *lane) add(e envelope) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, e)
	if !l.armed {
		l.armed = true
		time.AfterFunc(l.pause-time.Since(l.sent), l.flush)
	}
}

func (l *lane) flush() {
	l.mu.Lock()
	all := l.waiting
	l.waiting, l.armed, l.sent = nil, false, time.Now()
	l.mu.Unlock()
	l.send(all)
}

// A Tree is a wire.Network that sends writes through the tiers below its server.
type Tree struct {
	wire.Network
	topology *topology.Topology
	self     *topology.Node

	mu    sync.Mutex
	lanes map[*topology.Node]*lane
}

// NewTree returns the Tree of one query server.
func NewTree(network wire.Network, t *topology.Topology, self *topology.Node) *Tree {
	tree := &Tree{Network: network, topology: t, self: self, lanes: map[*topology.Node]*lane{}}
	network.Handle(forwardMethod, tree.serve)
	return tree
}

// Call implements wire.Network.
func (t *Tree) Call(ctx context.Context, to *topology.Node, method string, request []byte) ([]byte, error) {
	if wire.Kind(request[0]) != wire.Samples {
		return t.Network.Call(ctx, to, method, request)
	}
	select {
	case reply := <-t.post(to, request):
		if len(reply) == 0 {
			return nil, fault.New(fault.Unavailable, "the call failed below")
		}
		return reply, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (t *Tree) post(to *topology.Node, request []byte) <-chan []byte {
	next, below := to, t.self.Tier-1
	if below > 0 {
		next = t.topology.Tier(below)[t.topology.Owner(below, to.Shard)]
	}
	t.mu.Lock()
	l := t.lanes[next]
	if l == nil {
		l = &lane{pause: leafPause, send: t.join}
		if below > 0 {
			l.pause, l.send = childPause, func(all []envelope) { t.forward(next, all) }
		}
		t.lanes[next] = l
	}
	t.mu.Unlock()
	e := envelope{to, request, make(chan []byte, 1)}
	l.add(e)
	return e.reply
}

func appendSized(dst, data []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(dst, uint32(len(data))), data...)
}

func cutSized(src []byte) (data, rest []byte) {
	if len(src) < 4 {
		return nil, nil
	}
	end := 4 + int(binary.LittleEndian.Uint32(src))
	return src[4:end], src[end:]
}

func (t *Tree) forward(child *topology.Node, all []envelope) {
	size := 0
	for i, e := range all {
		if size += len(e.request) + 8; size > maxForwardBytes {
			go t.forward(child, all[i:])
			all = all[:i]
			break
		}
	}
	message := make([]byte, 0, size)
	for _, e := range all {
		message = binary.LittleEndian.AppendUint32(message, uint32(e.to.Shard*topology.Replicas+e.to.Replica))
		message = appendSized(message, e.request)
	}
	replies, _ := t.Network.Call(context.Background(), child, forwardMethod, message)
	for _, e := range all {
		var reply []byte
		reply, replies = cutSized(replies)
		e.reply <- reply
	}
}

func (t *Tree) serve(_ context.Context, _ *topology.Node, message []byte) (answer []byte, _ error) {
	var replies []<-chan []byte
	for len(message) > 0 {
		node := int(binary.LittleEndian.Uint32(message))
		var request []byte
		request, message = cutSized(message[4:])
		replies = append(replies, t.post(t.topology.Replicas(node / topology.Replicas)[node%topology.Replicas], request))
	}
	for _, reply := range replies {
		answer = appendSized(answer, <-reply)
	}
	return answer, nil
}

// join sends the batches for one leader as one, and splits the reply.
func (t *Tree) join(all []envelope) {
	joined := slices.Clone(all[0].request[:wire.WriteHeaderBytes])
	starts := []int{0}
	for i, e := range all {
		payload, items := e.request[wire.WriteHeaderBytes:], starts[i]
		sameHeader := slices.Equal(e.request[:wire.WriteHeaderBytes], joined[:wire.WriteHeaderBytes])
		if i > 0 && (!sameHeader || len(joined)+len(payload) > batch.MaxBytes) {
			go t.join(all[i:])
			all = all[:i]
			break
		}
		joined = append(joined, payload...)
		for ; len(payload) > 0; items++ {
			_, payload, _ = batch.Cut(payload)
		}
		starts = append(starts, items)
	}
	encoded, _ := t.Network.Call(context.Background(), all[0].to, wire.Write, joined)
	whole, err := wire.ParseWriteReply(encoded)
	var again []envelope
	for i, e := range all {
		own := whole
		own.Unknown, own.Refusals = nil, nil
		for _, item := range whole.Unknown {
			if item >= starts[i] && item < starts[i+1] {
				own.Unknown = append(own.Unknown, item-starts[i])
			}
		}
		for _, refusal := range whole.Refusals {
			if refusal.Item >= starts[i] && refusal.Item < starts[i+1] {
				refusal.Item -= starts[i]
				own.Refusals = append(own.Refusals, refusal)
			}
		}
		switch {
		case err != nil:
			e.reply <- nil
		case own.Outcome == wire.KeysNeeded && len(own.Unknown) == 0:
			again = append(again, e)
		default:
			e.reply <- own.Append(nil)
		}
	}
	if len(again) > 0 {
		t.join(again)
	}
}

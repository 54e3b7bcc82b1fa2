package write

import (
	"context"
	"sync"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A call is one Write on its way to one replica.
type call struct {
	to     *topology.Node
	bytes  int64
	cancel context.CancelFunc

	mu      sync.Mutex
	ended   bool
	backlog *backlog // set once the call has outlived its write
}

// start sends request, and gives the outcome to done, which must not block.
func (c *Coordinator) start(to *topology.Node, request []byte, done func(wire.Ack, error)) *call {
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	call := &call{to: to, bytes: int64(len(request) + callBytes), cancel: cancel}
	c.calls.Go(func() {
		defer call.end()
		encoded, err := c.cfg.Network.Call(ctx, to, wire.Write, request)
		if err != nil {
			done(wire.Ack{}, err)
			return
		}
		done(wire.ParseAck(encoded))
	})
	return call
}

func (c *call) end() {
	c.cancel()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended = true; c.backlog != nil {
		c.backlog.remove(c.to, c.bytes)
	}
}

// detach lets the call go on at b's expense. If b is full it gives the call up,
// and reports false.
func (c *call) detach(b *backlog) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.ended:
	case b.add(c.to, c.bytes):
		c.backlog = b
	default:
		c.cancel()
		return false
	}
	return true
}

package lab

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A path is the way from one node to another. Faults may overlap, so each condition counts its causes.
type path struct {
	held   atomic.Int32 // bytes wait, as in a partition that drops packets
	broken atomic.Int32 // connections are reset
	slow   atomic.Int32 // bytes trickle
}

const trickleBytes, trickleEvery = 512, 20 * time.Millisecond

// A relay carries the connections that one node opens to another.
type relay struct {
	listener  net.Listener
	target    string
	out, back *path
}

// serve relays until ctx ends.
func (r relay) serve(ctx context.Context) {
	var connections sync.WaitGroup
	defer connections.Wait()
	context.AfterFunc(ctx, func() { r.listener.Close() })
	for {
		caller, err := r.listener.Accept()
		if err != nil {
			return
		}
		connections.Go(func() { r.connect(ctx, caller) })
	}
}

func (r relay) connect(ctx context.Context, caller net.Conn) {
	defer caller.Close()
	if !r.out.await(ctx) {
		return
	}
	callee, err := new(net.Dialer).DialContext(ctx, "tcp", r.target)
	if err != nil {
		return
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { caller.Close(); callee.Close() })
	go func() {
		defer hangUp()
		r.out.carry(ctx, callee, caller)
	}()
	r.back.carry(ctx, caller, callee)
}

// carry copies until either side fails. A held path holds back the news of that too.
func (p *path) carry(ctx context.Context, to, from net.Conn) {
	buffer := make([]byte, 64<<10)
	for {
		room := buffer
		if p.slow.Load() > 0 {
			room = buffer[:trickleBytes]
			time.Sleep(trickleEvery)
		}
		n, err := from.Read(room)
		if !p.await(ctx) || err != nil {
			return
		}
		if _, err := to.Write(room[:n]); err != nil {
			return
		}
	}
}

// await waits while the path is held, and reports whether the connection may go on.
func (p *path) await(ctx context.Context) bool {
	for p.held.Load() > 0 && ctx.Err() == nil {
		time.Sleep(5 * time.Millisecond)
	}
	return p.broken.Load() == 0 && ctx.Err() == nil
}

package apitest

import (
	"context"
	"net"
	"sync"
)

// Pipes is a listener in memory, with which a Server can run on synctest's clock.
type Pipes struct {
	dialled chan net.Conn
	closed  chan struct{}
	close   func()
}

// NewPipes returns an open listener.
func NewPipes() *Pipes {
	closed := make(chan struct{})
	return &Pipes{dialled: make(chan net.Conn), closed: closed, close: sync.OnceFunc(func() { close(closed) })}
}

// Dial connects to p, whatever the address.
func (p *Pipes) Dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case p.dialled <- far:
		return near, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

// Accept returns the other end of the next Dial.
func (p *Pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.dialled:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

// Close fails all further calls of Dial and Accept.
func (p *Pipes) Close() error { p.close(); return nil }

// Addr returns a placeholder.
func (p *Pipes) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

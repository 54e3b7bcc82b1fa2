package socket

import (
	"io"
	"net"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/flow"
)

const (
	// BatchBytes is what a Batching connection holds in each direction, while data moves in bulk.
	BatchBytes = 128 << 10
	// A read that fills a buffer of bulkRead or more has probably left more behind.
	bulkRead = 4 << 10
)

// A Batching connection lies below TLS, which would otherwise make a system call, and
// wake its peer, for each record of 16 KiB. It holds no memory while it is idle.
//
// One goroutine may read while another writes, as TLS does.
type Batching struct {
	net.Conn
	// ReadAhead is for a reader that always drains its socket, or has the memory to spare.
	ReadAhead bool

	in     *flow.Buffer // nil unless there is something unread
	unread []byte
	isBusy bool // the last read filled its buffer

	out      *flow.Buffer // nil unless there is something unwritten
	expected atomic.Int64
}

// BatchingBelow returns the Batching connection below conn's TLS, or nil.
func BatchingBelow(conn net.Conn) *Batching {
	if secure, ok := conn.(interface{ NetConn() net.Conn }); ok {
		b, _ := secure.NetConn().(*Batching)
		return b
	}
	return nil
}

// NetConn returns the connection below b.
func (b *Batching) NetConn() net.Conn { return b.Conn }

// Expect promises that at least n more bytes will be written before the peer needs any of them.
// TLS only adds bytes, so n may count the plaintext.
func (b *Batching) Expect(n int) { b.expected.Store(int64(n)) }

// Write holds p back if more is expected.
func (b *Batching) Write(p []byte) (int, error) {
	more := b.expected.Add(-int64(len(p))) > 0
	if b.out != nil && len(b.out.Bytes)+len(p) > BatchBytes {
		if err := b.flush(); err != nil {
			return 0, err
		}
	}
	if b.out == nil {
		if !more || len(p) > BatchBytes {
			return b.Conn.Write(p)
		}
		b.out = flow.NewBuffer(BatchBytes)
	}
	b.out.Bytes = append(b.out.Bytes, p...)
	if more {
		return len(p), nil
	}
	return len(p), b.flush()
}

// ReadFrom serves a request's body without TLS, which net/http would otherwise write in pieces of 32 KiB.
func (b *Batching) ReadFrom(r io.Reader) (int64, error) {
	buffer := flow.NewBuffer(BatchBytes)
	defer buffer.Release()
	return io.CopyBuffer(struct{ io.Writer }{b}, r, buffer.Bytes[:BatchBytes])
}

func (b *Batching) flush() error {
	_, err := b.Conn.Write(b.out.Bytes)
	b.out.Release()
	b.out = nil
	return err
}

// Read reads ahead once data comes in bulk.
func (b *Batching) Read(p []byte) (int, error) {
	if b.in == nil && !b.isBusy {
		n, err := b.Conn.Read(p)
		b.isBusy = b.ReadAhead && n == len(p) && n >= bulkRead
		return n, err
	}
	if b.in == nil {
		if err := b.fill(); err != nil {
			return 0, err
		}
	}
	n := copy(p, b.unread)
	b.unread = b.unread[n:]
	if len(b.unread) == 0 {
		b.in.Release()
		b.in, b.unread = nil, nil
	}
	return n, nil
}

func (b *Batching) fill() error {
	in := flow.NewBuffer(BatchBytes)
	n, err := b.Conn.Read(in.Bytes[:BatchBytes])
	b.isBusy = n == BatchBytes
	if n == 0 {
		in.Release()
		return err
	}
	b.in, b.unread = in, in.Bytes[:n] // a socket reports an error again at the next read
	return nil
}

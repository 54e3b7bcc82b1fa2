package transport

import (
	"context"
	"io"
	"iter"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A valve is a connection whose writes can be held up, as they are by a peer that does not read.
type valve struct {
	net.Conn
	mu     sync.Mutex
	opened chan struct{} // nil while writes pass
	closed chan struct{}
	once   sync.Once
}

func (v *valve) shut() (open func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	opened := make(chan struct{})
	v.opened = opened
	return func() { close(opened) }
}

func (v *valve) Write(b []byte) (int, error) {
	v.mu.Lock()
	opened := v.opened
	v.mu.Unlock()
	if opened != nil {
		select {
		case <-opened:
		case <-v.closed:
			return 0, io.ErrClosedPipe
		}
	}
	return v.Conn.Write(b)
}

func (v *valve) Close() error {
	v.once.Do(func() { close(v.closed) })
	return v.Conn.Close()
}

// valvedPair returns a parent and a child with a link for streams or for calls, and the valves of each one's writes.
func valvedPair(t *testing.T, calls bool) (parent, child *Network, down, up *valve) {
	topo := small()
	parent, child = newTestNetwork(t, topo, "root-0"), newTestNetwork(t, topo, "storage-0-a")
	near, far := net.Pipe()
	down, up = &valve{Conn: near, closed: make(chan struct{})}, &valve{Conn: far, closed: make(chan struct{})}
	parent.cfg.Dial = func(context.Context, *topology.Node) (net.Conn, error) { return down, nil }
	go child.Accept(up)
	parent.linkTo(child.cfg.Self, calls)
	synctest.Wait()
	return parent, child, down, up
}

// unpaid returns the bytes that n's links hold beyond what its ledger has reserved.
func unpaid(n *Network) int64 {
	bytes := -n.cfg.Ledger.Reserved()
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, links := range []iter.Seq[*link]{maps.Values(n.dialled), maps.Values(n.accepted)} {
		for l := range links {
			l.outbox.mu.Lock()
			for _, m := range slices.Concat(l.outbox.urgent, l.outbox.bulk) {
				bytes += int64(len(m.payload))
			}
			l.outbox.mu.Unlock()
		}
	}
	return bytes
}

var smallGrant = flow.Grant{Bytes: 32 << 10, Frame: 32 << 10}

func TestTheRequestsOfClosedStreamsDoNotPileUpForAFrozenNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 200 << 10
		parent, child, down, _ := valvedPair(t, false)
		down.shut()
		wanted := parent.Open(child.cfg.Self, nil, smallGrant)
		for range 100 {
			in := parent.Open(child.cfg.Self, make([]byte, size), smallGrant)
			time.Sleep(10 * time.Millisecond)
			in.Close()
		}
		if bytes := unpaid(parent); bytes > 0 {
			t.Errorf("%d bytes are queued without a reservation", bytes)
		}
		if _, _, err := wanted.Poll(); err != nil {
			t.Errorf("the stream that was still wanted has ended: %v", err)
		}

		wanted.Close()
		time.Sleep(900 * time.Millisecond)
		if reserved := parent.cfg.Ledger.Reserved(); reserved > 0 || !flow.IsClosed(down.closed) {
			t.Errorf("the blocked write goes on, with %d bytes reserved", reserved)
		}
	})
}

func TestACallThatIsHalfWrittenStaysReserved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		parent, child, down, _ := valvedPair(t, true)
		open := down.shut()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := parent.Call(ctx, child.cfg.Self, "any", make([]byte, size))
		time.Sleep(time.Second)
		if reserved := parent.cfg.Ledger.Reserved(); err == nil || reserved != size {
			t.Errorf("the call ended with %v, and %d bytes are reserved", err, reserved)
		}
		open()
		synctest.Wait()
		if reserved := parent.cfg.Ledger.Reserved(); reserved != 0 || flow.IsClosed(down.closed) {
			t.Errorf("after the write, %d bytes are reserved, or the link has broken", reserved)
		}
	})
}

// An ancestor's cancellation, or a drain, ends the handler although the receiver has said nothing.
func TestTheFramesOfAFailedStreamAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parent, child, _, up := valvedPair(t, false)
		open := up.shut()
		child.HandleStreams(func(_ context.Context, out *Outbound, _ []byte) error {
			for range 8 {
				frame := flow.NewBuffer(smallGrant.Frame)
				frame.Bytes = frame.Bytes[:smallGrant.Frame]
				out.Credit().Spend(frame)
				out.Send(frame, 0)
			}
			return fault.New(fault.Cancelled, "abandoned")
		})
		in := parent.Open(child.cfg.Self, nil, flow.Grant{Bytes: 8 * smallGrant.Frame, Frame: smallGrant.Frame})
		defer in.Close()
		synctest.Wait()
		if bytes := unpaid(child); bytes > 1<<10 { // the end message
			t.Errorf("%d bytes are queued without a reservation", bytes)
		}

		open()
		synctest.Wait()
		frame, ok, err := in.Poll()
		for ; ok; frame, ok, err = in.Poll() {
			frame.Release()
		}
		if !fault.Is(err, fault.Cancelled) {
			t.Errorf("the receiver waits for the frames that were dropped: %v", err)
		}
	})
}

// Its handler has ended, and has given back what it had reserved.
func TestALargeReplyIsReservedUntilItIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		parent, child, _, up := valvedPair(t, true)
		child.Handle("large", func(context.Context, *topology.Node, []byte) ([]byte, error) { return make([]byte, size), nil })
		open := up.shut()
		time.AfterFunc(time.Second, func() {
			if reserved := child.cfg.Ledger.Reserved(); reserved < size {
				t.Errorf("%d bytes are reserved for a reply of %d", reserved, size)
			}
			open()
		})
		_, err := parent.Call(t.Context(), child.cfg.Self, "large", nil)
		if synctest.Wait(); err != nil || child.cfg.Ledger.Reserved() != 0 {
			t.Errorf("the call ended with %v, and %d bytes are reserved", err, child.cfg.Ledger.Reserved())
		}
	})
}

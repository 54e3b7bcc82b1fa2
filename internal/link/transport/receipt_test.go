package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A narrowConn reads 100 KiB a second.
type narrowConn struct{ net.Conn }

func (c narrowConn) Read(b []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return c.Conn.Read(b[:min(len(b), 1<<10)])
}

func TestALongCallBringsReceiptsWhileItIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		topo := small()
		parent, child := newTestNetwork(t, topo, "root-0"), newTestNetwork(t, topo, "storage-0-a")
		near, far := net.Pipe()
		parent.cfg.Dial = func(context.Context, *topology.Node) (net.Conn, error) { return near, nil }
		go child.Accept(narrowConn{far})
		child.Handle("hang", func(ctx context.Context, _ *topology.Node, _ []byte) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		go func() { _, _ = parent.Call(t.Context(), child.cfg.Self, "hang", make([]byte, 500<<10)) }()
		for second := 1; second <= 8; second++ {
			time.Sleep(time.Second)
			age := time.Since(parent.LastReceipt(child.cfg.Self))
			if isRead := second <= 5; (age < time.Second/2) != isRead {
				t.Errorf("after %d s, the last receipt is %v old", second, age)
			}
		}
		parent.Close()
		child.Close()
		time.Sleep(time.Second) // for the last read
	})
}

func TestCallsThatAreReadAtOnceBringNoReceipts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		topo := small()
		parent, child := newTestNetwork(t, topo, "root-0"), newTestNetwork(t, topo, "storage-0-a")
		near, far := net.Pipe()
		parent.cfg.Dial = func(context.Context, *topology.Node) (net.Conn, error) { return near, nil }
		go child.Accept(far)
		child.Handle("take", func(context.Context, *topology.Node, []byte) ([]byte, error) { return nil, nil })
		for range 3 {
			_, err := parent.Call(t.Context(), child.cfg.Self, "take", make([]byte, 100<<10))
			if at := parent.LastReceipt(child.cfg.Self); err != nil || !at.IsZero() {
				t.Errorf("a receipt at %v, and the error %v", at, err)
			}
			time.Sleep(time.Second)
		}
		parent.Close()
		child.Close()
	})
}

package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A starvedConn is that of a process without a core. Its first bytes take as long as a whole handshake may, and
// the Close that this brings about stays under way until the test ends.
type starvedConn struct {
	net.Conn
	t         *testing.T
	isStarved bool
}

func (c *starvedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if !c.isStarved {
		c.isStarved = true
		time.Sleep(handshakeTimeout + time.Millisecond)
	}
	return n, err
}

func (c *starvedConn) Close() error {
	context.AfterFunc(c.t.Context(), func() { _ = c.Conn.Close() })
	return nil
}

// Serving a connection changes what lies below its TLS, which crashes the process if that meets a Close.
func TestAConnectionThatIsBeingClosedIsNotServed(t *testing.T) {
	for _, side := range []string{"dialled", "accepted"} {
		t.Run(side, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				topo := small()
				root, storage := newTestNetwork(t, topo, "root-0"), newTestNetwork(t, topo, "storage-0-a")
				near, far := net.Pipe()
				defer near.Close()
				if side == "dialled" {
					root.cfg.Dial = func(context.Context, *topology.Node) (net.Conn, error) { return &starvedConn{Conn: near, t: t}, nil }
					go storage.Accept(far)
					if _, err := newLink(root, storage.cfg.Self, "token", func() {}).dial(false); err == nil {
						t.Error("the dial has returned a connection that it is closing")
					}
					return
				}
				returned := false
				go func() {
					storage.Accept(&starvedConn{Conn: far, t: t})
					returned = true
				}()
				root.cfg.Dial = func(context.Context, *topology.Node) (net.Conn, error) { return patientConn{near}, nil }
				_, _ = newLink(root, storage.cfg.Self, "token", func() {}).dial(false) // it has timed out too
				if synctest.Wait(); !returned {
					t.Error("the node serves a connection that it is closing")
				}
			})
		})
	}
}

// A patientConn outlasts its handshake's timeout.
type patientConn struct{ net.Conn }

func (patientConn) Close() error { return nil }

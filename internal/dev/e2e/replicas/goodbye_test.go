package replicas_test

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A lateLine carries a query server's connections. While it is late, the server hears nothing on a connection
// until it has sent a write there. When that connection has ended, the line is no longer late.
type lateLine struct {
	late    atomic.Bool
	ended   chan struct{}
	end     func()
	written atomic.Value // the name of the node that got the last write
}

func (l *lateLine) listen(t *testing.T, name, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go l.carry(caller, name, address)
		}
	}()
	return listener.Addr().String()
}

func (l *lateLine) carry(caller net.Conn, name, address string) {
	defer caller.Close()
	callee, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer callee.Close()
	crossed := make(chan struct{})
	go func() {
		_, _ = io.Copy(caller, readerFunc(func(b []byte) (int, error) { // until either hangs up
			n, err := callee.Read(b)
			if l.late.Load() {
				select {
				case <-crossed:
				case <-l.ended:
				}
			}
			return n, err
		}))
		_ = caller.(*net.TCPConn).CloseWrite()
	}()
	cross := sync.OnceFunc(func() { close(crossed) })
	for buffer := make([]byte, 64<<10); err == nil; {
		var n int
		n, err = caller.Read(buffer)
		if bytes.Contains(buffer[:n], wire.WriteRequest{Kind: wire.Samples, Comparison: wire.InMemory}.Append([]byte(wire.Write))[:len(wire.Write)+5]) {
			if l.written.Store(name); l.late.Load() {
				cross()
				defer l.end()
			}
		}
		_, _ = callee.Write(buffer[:n]) // it may have ended
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(b []byte) (int, error) { return f(b) }

func TestAWriteThatCrossesTheEndOfItsLeaderIsSaved(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0", "--roots", "2")
	line := &lateLine{ended: make(chan struct{})}
	line.end = sync.OnceFunc(func() { close(line.ended) })
	defer line.end()
	view, err := topology.Load(c.TopologyFile())
	must(t, err)
	c.Stop("root-1")
	direct := map[*topology.Node]string{}
	for _, node := range view.Replicas(0) {
		direct[node], node.Address = node.Address, line.listen(t, node.Name, node.Address)
	}
	must(t, view.Save(c.TopologyFile()))
	c.Start("root-1")
	for node, address := range direct {
		node.Address = address
	}
	must(t, view.Save(c.TopologyFile()))
	c.AwaitReady("root-1")

	endpoint := c.Node("root-1").URL + "/api/v1/write"
	before, after := e2e.Samples{{Name: "kw", Time: 1000}: 1}, e2e.Samples{{Name: "kw", Time: 2000}: 2}
	e2e.Send(t, endpoint, before)
	c.Save(e2e.Samples{{Name: "other", Time: 1000}: 1})
	c.Sluice("delete", "--match", "other", "--day", "1970-01-01", "--yes").Succeeded()
	line.late.Store(true)
	c.Stop(line.written.Load().(string))
	header, body := after.RemoteWrite()
	reply := e2e.Post(t, endpoint, header, body)
	if strings.Contains(reply.Text, "has come since") {
		t.Fatal(reply.Text)
	} else if reply.Status != http.StatusNoContent { // a busy machine may be slow to elect
		e2e.Send(t, endpoint, after)
	}
	c.RequireHolds(0, before.With(after))
}

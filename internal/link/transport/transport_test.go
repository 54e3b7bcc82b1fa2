package transport

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func newTestNetwork(t testing.TB, topo *topology.Topology, name string) *Network {
	n := NewNetwork(Config{Topology: topology.Hold(topo), Self: topo.Node(name), Ledger: flow.NewLedger(4 << 20)})
	t.Cleanup(n.Close)
	return n
}

func small() *topology.Topology { return topology.New(topology.Shape{Shards: 2, Tiers: []int{1}}) }

// pair returns a root and a storage node that listens on loopback.
func pair(t *testing.T) (root, storage *Network) {
	topo := small()
	root, storage = newTestNetwork(t, topo, "root-0"), newTestNetwork(t, topo, "storage-0-a")
	server := httptest.NewServer(storage)
	t.Cleanup(server.Close)
	storage.cfg.Self.Address = server.Listener.Addr().String()
	storage.Handle("echo", func(_ context.Context, _ *topology.Node, request []byte) ([]byte, error) { return request, nil })
	return root, storage
}

func TestACallTooLargeForTheLedgerIsRefusedAndTheLinkLives(t *testing.T) {
	root, storage := pair(t)
	if _, err := root.Call(t.Context(), storage.cfg.Self, "echo", make([]byte, 8<<20)); !fault.Is(err, fault.MemoryBudget) {
		t.Errorf("got %v", err)
	}
	request := bytes.Repeat([]byte("ab"), 1<<19)
	if got, err := root.Call(t.Context(), storage.cfg.Self, "echo", request); err != nil || !bytes.Equal(got, request) {
		t.Errorf("got %d bytes, %v", len(got), err)
	}
}

func TestOnlyACallThatNeverLeftIsUnsent(t *testing.T) {
	root, storage := pair(t)
	storage.Handle("stop", func(context.Context, *topology.Node, []byte) ([]byte, error) {
		storage.Close()
		return nil, nil
	})
	if _, err := root.Call(t.Context(), storage.cfg.Self, "stop", nil); err == nil || IsUnsent(err) {
		t.Errorf("a call that arrived ended with %v", err)
	}
	root.cfg.Dial = func(context.Context, *topology.Node) (net.Conn, error) { return nil, net.ErrClosed }
	if _, err := root.Call(t.Context(), storage.cfg.Self, "echo", nil); !IsUnsent(err) || !fault.Is(err, fault.Unavailable) {
		t.Errorf("a call without a connection ended with %v", err)
	}
}

func TestAFrozenPeerIsSaidToGiveNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		topo := small()
		root := newTestNetwork(t, topo, "root-0")
		root.cfg.Dial = func(ctx context.Context, _ *topology.Node) (net.Conn, error) {
			<-ctx.Done()
			return nil, &net.OpError{Op: "read", Err: net.ErrClosed} // as from the socket that the timeout closes
		}
		if _, err := root.Call(t.Context(), topo.Replicas(0)[0], "any", nil); err == nil || !strings.Contains(err.Error(), "no answer") {
			t.Errorf("the call ends with %v", err)
		}
	})
}

func TestAPanicEndsOnlyItsCallOrStream(t *testing.T) {
	root, storage := pair(t)
	storage.Handle("bug", func(context.Context, *topology.Node, []byte) ([]byte, error) { panic("in a call") })
	storage.HandleStreams(func(context.Context, *Outbound, []byte) error { panic("in a stream") })

	if _, err := root.Call(t.Context(), storage.cfg.Self, "bug", nil); !fault.Is(err, fault.Internal) {
		t.Errorf("the call ended with %v", err)
	}
	in := root.Open(storage.cfg.Self, nil, flow.Grant{Bytes: 64 << 10, Frame: 64 << 10})
	defer in.Close()
	_, _, err := in.Poll()
	for err == nil {
		<-in.Ready()
		_, _, err = in.Poll()
	}
	if !fault.Is(err, fault.Internal) || !strings.Contains(err.Error(), "in a stream") {
		t.Errorf("the stream ended with %v", err)
	}
	if _, err := root.Call(t.Context(), storage.cfg.Self, "echo", nil); err != nil {
		t.Errorf("the next call ended with %v", err)
	}
}

func TestAStaleTopologyIsRefused(t *testing.T) {
	root, storage := pair(t)
	for name, spoil := range map[string]func(*topology.Topology, *topology.Node){
		"cluster":   func(topo *topology.Topology, _ *topology.Node) { topo.Cluster = "other" },
		"shards":    func(topo *topology.Topology, _ *topology.Node) { topo.Shards++ },
		"generator": func(topo *topology.Topology, _ *topology.Node) { topo.Synthetic.Seed++ },
		"shard":     func(_ *topology.Topology, n *topology.Node) { n.Shard++ },
		"replica":   func(_ *topology.Topology, n *topology.Node) { n.Replica++ },
	} {
		topo := root.cfg.Topology.Snapshot().Flattened() // a file with nodes of its own
		node := topo.Node(storage.cfg.Self.Name)
		node.Address = storage.cfg.Self.Address
		spoil(topo, node)
		if _, err := newTestNetwork(t, topo, "root-0").Call(t.Context(), node, "echo", nil); err == nil || !strings.Contains(err.Error(), "topology mismatch") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestALinkUsesTheNewestVersionThatBothEndsSpeak(t *testing.T) {
	n, newest := newTestNetwork(t, small(), "storage-0-a"), supported.Newest
	for theirs, want := range map[versionRange]uint32{
		supported:                newest,
		{newest, newest + 1}:     newest, // the next release
		{newest + 1, newest + 2}: 0,
		{4, 5}:                   version5, // cb4f9845
		{3, 4}:                   0,        // 94bc2de8 and cbf88cf3
		{2, 3}:                   0,        // fd531f7c
		{2, 2}:                   0,        // the two releases before it
		{}:                       0,        // the first release sends no range
	} {
		dialler, listener := net.Pipe()
		defer dialler.Close()
		go n.Accept(listener)
		greeting, _ := json.Marshal(hello{From: "root-0", Versions: theirs, To: n.identify(n.cfg.Self), Token: "token" + fmt.Sprint(theirs)})
		if err := writeHello(dialler, 0, greeting); err != nil {
			t.Fatal(err)
		}
		r := reader{in: dialler}
		h, _ := r.header()
		refusal, err := r.payload(h)
		named := want
		if theirs.Newest < supported.Oldest { // which would otherwise name its own, outdated way to upgrade
			named = theirs.Newest
		}
		if err != nil || h.a != named || bytes.Contains(refusal, []byte("stop every node")) != (want == 0) {
			t.Errorf("%v: got version %d and %q, %v", theirs, h.a, refusal, err)
		}
	}
}

func TestStripedFramesArriveInOrder(t *testing.T) {
	const frames, size = 500, 64 << 10
	root, storage := pair(t)
	storage.HandleStreams(func(_ context.Context, out *Outbound, _ []byte) error {
		for i := range frames {
			// The receiver's limit on bytes in flight sends the grant in parts.
			for credit, _ := out.Credit().State(); credit.Bytes < size; credit, _ = out.Credit().State() {
				<-out.Credit().Changed()
			}
			frame := flow.NewBuffer(size)
			frame.Bytes = le.AppendUint32(frame.Bytes, uint32(i))[:size>>(i%4)] // some overtake as urgent
			out.Credit().Spend(frame)
			out.Send(frame, 0)
		}
		return nil
	})
	l := root.linkTo(storage.cfg.Self, false)
	for joined := 0; joined < 3; time.Sleep(time.Millisecond) {
		if conn, err := l.dial(true); err == nil { // refused until the first connection is up
			joined++
			go l.serve(conn, false)
		}
	}
	in := root.Open(storage.cfg.Self, nil, flow.Grant{Bytes: frames * size, Frame: size})
	defer in.Close()
	for next := 0; ; {
		frame, ok, err := in.Poll()
		switch {
		case errors.Is(err, io.EOF) && next == frames:
			return
		case err != nil || ok && le.Uint32(frame.Bytes) != uint32(next):
			t.Fatalf("at frame %d: %v", next, err)
		case ok:
			next++
		default:
			<-in.Ready()
		}
	}
}

func TestAHelloLeavesWhatFollowsIt(t *testing.T) {
	hello := message{header: header{kind: kindHello}}
	played := bytes.NewReader(append(hello.appendHead(nil, false), "frames"...))
	if _, _, err := readHello(tape{Reader: played}); err != nil || played.Len() != len("frames") {
		t.Errorf("%d bytes are left, %v", played.Len(), err)
	}
}

func TestAFrameWithoutCreditBreaksTheLink(t *testing.T) {
	root, storage := pair(t)
	storage.HandleStreams(func(_ context.Context, out *Outbound, _ []byte) error {
		frame := flow.NewBuffer(2048)
		frame.Bytes = frame.Bytes[:2048]
		out.Credit().Spend(frame)
		out.Send(frame, 0)
		return nil
	})
	in := root.Open(storage.cfg.Self, nil, flow.Grant{Bytes: 1024, Frame: 1024})
	<-in.Ready()
	if _, ok, err := in.Poll(); ok || err == nil || !strings.Contains(err.Error(), "without credit") {
		t.Errorf("got %v, %v", ok, err)
	}
}

// A tape is a connection that plays back bytes.
type tape struct {
	net.Conn
	io.Reader
}

func (t tape) Read(b []byte) (int, error) { return t.Reader.Read(b) }
func (tape) Write(b []byte) (int, error)  { return len(b), nil }
func (tape) Close() error                 { return nil }

// FuzzLink plays bytes to both ends of a link, with their checksums mended so that they get in.
func FuzzLink(f *testing.F) {
	for k := kindHello; k <= kindReply; k++ {
		m := message{header: header{kind: k, id: 1, a: 2, b: 1024}, prefix: "{}"}
		f.Add(m.appendHead(nil, false))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		var mended []byte
		for r := newReader(bytes.NewReader(raw), false); ; {
			h, err := r.header()
			if err != nil || h.length > len(raw) {
				break
			}
			payload, _ := r.payload(h)
			m := message{header: h, payload: payload}
			mended = append(m.appendHead(mended, false), payload...)
		}
		for _, played := range [][]byte{raw, mended} {
			n := newTestNetwork(t, small(), "root-0")
			n.HandleStreams(func(ctx context.Context, _ *Outbound, _ []byte) error { <-ctx.Done(); return nil })
			l := newLink(n, n.cfg.Self, "", func() {})
			in := &Inbound{link: l, id: 1, ready: make(chan struct{}, 1), ended: make(chan struct{}), credit: 4096}
			l.add(1, in)
			l.add(2, make(pendingCall, 1))
			l.serve(tape{Reader: bytes.NewReader(played)}, true)
			if l.ctx.Err() == nil {
				t.Fatal("the link outlived its connection")
			}
			in.Close()
		}
	})
}

// A frame whose id is damaged belongs to no stream. Skipping it would leave its own waiting for ever.
func TestADamagedIDBreaksTheLink(t *testing.T) {
	m := message{header: header{kind: kindData, id: 1}, payload: []byte("records")}
	for _, damage := range []byte{0, 4} {
		played := append(m.appendHead(nil, false), m.payload...)
		played[5] ^= damage
		n := newTestNetwork(t, small(), "root-0")
		l := newLink(n, n.cfg.Self, "", func() {})
		l.serve(tape{Reader: bytes.NewReader(played)}, true)
		if cause := context.Cause(l.ctx); strings.Contains(cause.Error(), errChecksum.Error()) != (damage != 0) {
			t.Errorf("with damage %d, the link ended with %v", damage, cause)
		}
	}
}

// One connection delivers a stream's end just after another has broken the link, with a frame on it.
func TestAnEndDoesNotHideABrokenLink(t *testing.T) {
	in := &Inbound{ready: make(chan struct{}, 1), ended: make(chan struct{})}
	end := message{header: header{kind: kindEnd, a: 1}}
	r := newReader(bytes.NewReader(end.appendHead(nil, false)), false)
	h, _ := r.header()
	in.broken(errClosed)
	if err := in.receive(h, r); err != nil {
		t.Fatal(err)
	}
	if _, _, err := in.Poll(); !errors.Is(err, errClosed) {
		t.Errorf("got %v", err)
	}
}

func TestIdleLinksStayWithinTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		topo := topology.New(topology.Shape{Shards: 100, Tiers: []int{1}})
		root, peers, slow := newTestNetwork(t, topo, "root-0"), map[string]*Network{}, topo.Replicas(0)[0]
		root.cfg.Dial = func(_ context.Context, to *topology.Node) (net.Conn, error) {
			near, far := net.Pipe()
			go peers[to.Name].Accept(far)
			return near, nil
		}
		for _, node := range topo.Nodes[1:] {
			peers[node.Name] = newTestNetwork(t, topo, node.Name)
			peers[node.Name].Handle("sleep", func(context.Context, *topology.Node, []byte) ([]byte, error) {
				if node == slow {
					time.Sleep(time.Second)
				}
				return nil, nil
			})
		}
		var calls sync.WaitGroup
		for _, node := range slices.Repeat(topo.Nodes[1:], 2) {
			calls.Go(func() {
				if _, err := root.Call(t.Context(), node, "sleep", nil); err != nil {
					t.Errorf("%s: %v", node.Name, err)
				}
			})
			synctest.Wait()
		}
		calls.Wait()
		open := 0
		for _, peer := range peers {
			peer.mu.Lock()
			open += len(peer.accepted)
			peer.mu.Unlock()
		}
		if want := topology.MinMemory / linkShare / linkBytes; open != want {
			t.Errorf("%d links are open, want %d", open, want)
		}
	})
}

func TestAReasonAndTheVersionCrossALink(t *testing.T) {
	root, storage := pair(t)
	storage.Handle("refuse", func(context.Context, *topology.Node, []byte) ([]byte, error) {
		return nil, fmt.Errorf("wrapped: %w", fault.New(fault.Unavailable, "any words").Because(fault.Twin))
	})
	if _, err := root.Call(t.Context(), storage.cfg.Self, "refuse", nil); fault.ReasonOf(err) != fault.Twin {
		t.Errorf("got %#v", err)
	}
}

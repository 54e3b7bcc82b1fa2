package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// socketPair returns a parent, and a child whose end of their link is a real socket. The valve holds up what the child sends.
func socketPair(t *testing.T) (parent, child *Network, up *valve) {
	topo := small()
	parent, child = newTestNetwork(t, topo, "root-0"), newTestNetwork(t, topo, "storage-0-a")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	near, far := net.Pipe()
	up = &valve{Conn: far, closed: make(chan struct{})}
	t.Cleanup(func() { _, _ = up.Close(), dialled.Close() })
	go io.Copy(up, dialled)  //nolint:errcheck // it ends with the test
	go io.Copy(dialled, far) //nolint:errcheck // likewise
	parent.cfg.Dial = func(context.Context, *topology.Node) (net.Conn, error) { return near, nil }
	go child.Accept(accepted)
	if !parent.Reaches(t.Context(), child.cfg.Self) {
		t.Fatal("the link did not connect")
	}
	return parent, child, up
}

func send(out *Outbound, size int, fill byte) {
	frame := flow.NewBuffer(size)
	frame.Bytes = append(frame.Bytes, bytes.Repeat([]byte{fill}, size)...)
	out.Credit().Spend(frame)
	out.Send(frame, 0)
}

// The sender writes for itself until the socket is full, and then the connection's goroutine takes over.
func TestASenderNeverWaitsForAPeerThatDoesNotRead(t *testing.T) {
	const frames, size = 200, 60 << 10
	parent, child, up := socketPair(t)
	open, sent := up.shut(), make(chan int, 1)
	child.HandleStreams(func(_ context.Context, out *Outbound, _ []byte) error {
		own := 0
		for i := range frames {
			send(out, size, byte(i))
			if _, queued := out.Credit().State(); queued == 0 {
				own++
			}
		}
		sent <- own
		return nil
	})
	in := parent.OpenUnwatched(child.cfg.Self, nil, flow.Grant{Bytes: frames * flow.BufferSize(size), Frame: 32 << 10})
	defer in.Close()
	select {
	case own := <-sent:
		if own == 0 || own == frames {
			t.Errorf("%d of %d frames had left when Send returned", own, frames)
		}
	case <-time.After(5 * time.Second):
		t.Fatal("the sender waits")
	}
	open()
	for i := 0; ; {
		switch frame, ok, err := in.Poll(); {
		case ok && !bytes.Equal(frame.Bytes, bytes.Repeat([]byte{byte(i)}, size)):
			t.Fatalf("frame %d has other bytes", i)
		case ok:
			i++
		case errors.Is(err, io.EOF) && i == frames:
			return
		case err != nil:
			t.Fatalf("after %d frames: %v", i, err)
		default:
			<-in.Ready()
		}
	}
}

func TestALargeLastFrameLeavesWithItsEnd(t *testing.T) {
	parent, child, _ := socketPair(t)
	held := make(chan bool, 1)
	child.HandleStreams(func(_ context.Context, out *Outbound, _ []byte) error {
		box := out.link.outbox
		for isBusy := true; isBusy; time.Sleep(time.Millisecond) { // with the answer to the ping
			box.mu.Lock()
			isBusy = box.eager.isBusy
			box.mu.Unlock()
		}
		out.ExpectEnd()
		send(out, 100<<10, 1)
		held <- box.urgentSize() > 100<<10
		return nil
	})
	in := parent.OpenUnwatched(child.cfg.Self, nil, flow.Grant{Bytes: 128 << 10, Frame: 32 << 10})
	<-in.ended
	if frame, _, err := in.Poll(); !<-held || frame.Buffer == nil || err != nil {
		t.Errorf("the frame did not wait for its end, or has not come: %v", err)
	}
}

func (o *outbox) urgentSize() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.urgentBytes()
}

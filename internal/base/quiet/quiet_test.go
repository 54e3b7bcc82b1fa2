package quiet

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
)

func pair(t *testing.T) (near, far Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialled.Close() })
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { accepted.Close() })
	return Wrap(dialled), Wrap(accepted)
}

// The parts are more than one call takes, and larger than the socket holds.
func TestAllPartsArriveInOrder(t *testing.T) {
	near, far := pair(t)
	var parts net.Buffers
	random := rand.NewChaCha8([32]byte{})
	for _, size := range []int{1, 25, 9 << 20, 3, 70_000, 1, 1, 1, 5 << 20, 2} {
		part := make([]byte, size)
		_, _ = random.Read(part)
		parts = append(parts, part)
	}
	want := slices.Concat(parts...)
	written := make(chan error, 1)
	go func() { written <- errors.Join(near.WriteBuffers(&parts), near.Close()) }()
	got, err := io.ReadAll(far)
	if err := errors.Join(err, <-written); err != nil || !bytes.Equal(got, want) {
		t.Errorf("got %d bytes of %d, equal: %t, error: %v", len(got), len(want), bytes.Equal(got, want), err)
	}
}

func TestClosingEndsReadsAndWrites(t *testing.T) {
	near, far := pair(t)
	ended := make(chan error)
	go func() {
		_, err := near.Read(make([]byte, 1))
		ended <- err
	}()
	near.Close()
	if err := <-ended; !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read from a closed socket gave %v", err)
	}
	if err := far.WriteBuffers(&net.Buffers{make([]byte, 64<<20)}); err == nil {
		t.Error("a write to a closed peer succeeded")
	}
}

func TestClosingEndsAWriteThatWaits(t *testing.T) {
	near, far := pair(t)
	go func() {
		_, _ = far.Read(make([]byte, 1))
		near.Close()
	}()
	if err := near.WriteBuffers(&net.Buffers{make([]byte, 64<<20)}); !errors.Is(err, net.ErrClosed) {
		t.Errorf("the write ended with %v", err)
	}
}

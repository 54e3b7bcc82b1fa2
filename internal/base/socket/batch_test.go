package socket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
)

// A wire is a connection that reads what was written to it, and counts the calls.
type wire struct {
	net.Conn
	data          bytes.Buffer
	reads, writes int
}

func (w *wire) Read(p []byte) (int, error) {
	w.reads++
	return w.data.Read(p)
}

func (w *wire) Write(p []byte) (int, error) {
	w.writes++
	return w.data.Write(p)
}

const record = 16<<10 + 22

func TestRecordsGoInBatches(t *testing.T) {
	w := &wire{}
	b := &Batching{Conn: w, ReadAhead: true}
	b.Expect(70 * 16 << 10)
	for range 70 {
		_, _ = b.Write(make([]byte, record))
	}
	for range 70 {
		if _, err := io.ReadFull(b, make([]byte, record)); err != nil {
			t.Fatal(err)
		}
	}
	if w.writes != 10 || w.reads > 11 || b.in != nil || b.out != nil {
		t.Errorf("%d writes and %d reads; it still holds %v and %v", w.writes, w.reads, b.in != nil, b.out != nil)
	}
}

func TestNothingIsHeldBackOrChanged(t *testing.T) {
	random, w := rand.New(rand.NewPCG(1, 2)), &wire{}
	b := &Batching{Conn: w, ReadAhead: true}
	size := func() int { return 1 + random.IntN(400<<10>>random.IntN(16)) }
	for range 500 {
		message := make([]byte, size())
		for i := range message {
			message[i] = byte(random.Uint32())
		}
		if random.IntN(4) > 0 {
			b.Expect(random.IntN(len(message) + 1))
		}
		for rest := message; len(rest) > 0; {
			n, _ := b.Write(rest[:min(len(rest), size())])
			rest = rest[n:]
		}
		if !bytes.Equal(w.data.Bytes(), message) {
			t.Fatalf("%d of %d bytes have left", w.data.Len(), len(message))
		}
		var got []byte
		for len(got) < len(message) {
			p := make([]byte, size())
			n, err := b.Read(p)
			if err != nil {
				t.Fatal(err)
			}
			got = append(got, p[:n]...)
		}
		if !bytes.Equal(got, message) {
			t.Fatal("the bytes have changed")
		}
	}
}

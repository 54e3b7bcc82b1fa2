package gate

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/socket"
)

// A herdFixture is a gate that accepts only when the test does.
type herdFixture struct {
	*Gate
	t       *testing.T
	clients []net.Conn
}

func newHerdFixture(t *testing.T, cfg Config) *herdFixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	f := &herdFixture{Gate: New(listener, cfg), t: t}
	t.Cleanup(func() { _ = f.Close() })
	return f
}

// connect returns the number of the last of so many new clients.
func (f *herdFixture) connect(count int, send string) int {
	for range count {
		client, err := net.Dial("tcp", f.Addr().String())
		if err != nil {
			f.t.Fatal(err)
		}
		f.t.Cleanup(func() { _ = client.Close() })
		if _, err := io.WriteString(client, send); err != nil {
			f.t.Fatal(err)
		}
		f.clients = append(f.clients, client)
	}
	return len(f.clients) - 1
}

// serve returns the numbers of the next clients that get a slot.
func (f *herdFixture) serve(count int) (order []int) {
	for range count {
		c, err := f.Accept()
		if err != nil {
			f.t.Fatal(err)
		}
		isPeer := func(client net.Conn) bool { return client.LocalAddr().String() == c.RemoteAddr().String() }
		order = append(order, slices.IndexFunc(f.clients, isPeer))
		unwrap(c).releaseSlot()
		_ = unwrap(c).Close()
	}
	return order
}

func TestAProbeInTheMidstOfAHerdPassesAndNobodyIsLost(t *testing.T) {
	const write, hello = "POST /save HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\nx", "\x16\x03\x01\x05\xc8"
	for name, tc := range map[string]struct {
		tls           *tls.Config
		sender, probe string
		later         int
	}{
		"plain":                   {nil, write, "GET /probe HTTP/1.1\r\nHost: x\r\n\r\n", 150},
		"TLS, by another program": {new(tls.Config), hello, "\x16\x03\x01\x02\x00", 150},
		"TLS, by the same":        {new(tls.Config), hello, hello, 0},
		"beside silent clients":   {new(tls.Config), "", hello, 150},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := flow.NewLedger(64 << 20)
			f := newHerdFixture(t, Config{Ledger: ledger, TLS: tc.tls})
			f.connect(150, tc.sender)
			probe := f.connect(1, tc.probe)
			f.connect(tc.later, tc.sender)
			order := f.serve(len(f.clients))
			if turn := slices.Index(order, probe); turn > 3 {
				t.Errorf("the probe has waited for %d senders", turn)
			}
			if slices.Sort(order); order[0] != 0 || len(slices.Compact(order)) != len(f.clients) || ledger.Reserved() != 0 {
				t.Errorf("the clients that were served are %v, and %d bytes stay reserved", order, ledger.Reserved())
			}
		})
	}
}

func TestAHerdBeyondTheRoomsMemoryWaitsInTheKernel(t *testing.T) {
	ledger := flow.NewLedger(16 << 20)
	f := newHerdFixture(t, Config{Ledger: ledger})
	f.connect(100, "POST /save HTTP/1.1\r\nHost: x\r\nContent-Length: 50000\r\n\r\n")
	f.serve(2)
	if held := ledger.Reserved(); held == 0 || held > ledger.Limit(flow.Answers) || socket.Backlog(f.Listener) == 0 {
		t.Errorf("the room holds %d bytes, and the kernel %d clients", held, socket.Backlog(f.Listener))
	}
	f.serve(50)
	if _ = f.Close(); ledger.Reserved() != 0 {
		t.Errorf("the closed gate holds %d bytes", ledger.Reserved())
	}
}

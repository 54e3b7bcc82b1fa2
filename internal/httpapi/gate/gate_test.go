package gate

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/shed"
	"kestrelgrid.example/sluice/internal/dev/long"
)

const testSlots = 16

// A fixture is a small gate whose /read and /write requests run until release is called.
type fixture struct {
	*Gate
	ledger             *flow.Ledger
	client             *http.Client
	running, displaced atomic.Int64
	release            func()
}

func newFixture(t testing.TB, ledgerBytes int64) *fixture {
	return newGuardedFixture(t, ledgerBytes, nil)
}

func newGuardedFixture(t testing.TB, ledgerBytes int64, guard *shed.Guard) *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	released := make(chan struct{})
	f := &fixture{
		ledger:  flow.NewLedger(ledgerBytes),
		client:  &http.Client{Transport: &http.Transport{}, Timeout: time.Minute},
		release: sync.OnceFunc(func() { close(released) }),
	}
	f.Gate = New(listener, Config{Bytes: testSlots*plainBytes*8/7 + 8, Ledger: f.ledger, Guard: guard, Displace: func(n int64) { f.displaced.Add(n) }})
	routes := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/read", "/write":
			f.running.Add(1)
			<-released
		case "/wait":
			<-r.Context().Done()
			fmt.Fprint(w, context.Cause(r.Context()))
		case "/save":
			f.running.Add(1)
			time.Sleep(20 * time.Millisecond)
		case "/twice": // is refused outside any queue, unless it comes with its place
			if f.ledger.Identify(r.Context()); f.ledger.TicketOf(r.Context()).Extra == 0 {
				f.ledger.TicketOf(r.Context()).Extra = 1
				w.Header().Set("Retry-After", "1")
				w.WriteHeader(http.StatusTooManyRequests)
			}
		case "/link":
			socket, _, _ := http.NewResponseController(w).Hijack()
			t.Cleanup(func() { _ = socket.Close() })
			fmt.Fprintf(socket, "%T\n", socket)
		case "/bulk", "/brief-bulk":
			for block := make([]byte, 1<<20); ; {
				if _, err := w.Write(block); err != nil {
					return
				}
				f.running.Add(int64(len(block)))
			}
		}
	})
	kinds := map[string]Kind{"/read": Read, "/wait": Read, "/bulk": Read, "/twice": Read, "/write": Write, "/save": Write, "/link": Link}
	server := f.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := f.Enter(kinds[r.URL.Path], w, r, routes); err != nil {
			w.Header().Set("Connection", "close")
			Discard(w, r)
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	go func() { _ = server.Serve(f.Gate) }()
	t.Cleanup(func() {
		f.release()
		_ = server.Close()
	})
	return f
}

func (f *fixture) post(t *testing.T, path string, body []byte) int {
	response, err := f.client.Post("http://"+f.Addr().String()+path, "", bytes.NewReader(body))
	if err != nil {
		t.Errorf("%.20s: %v", path, errors.Unwrap(err))
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func (f *fixture) dial(t testing.TB, send string) *bufio.Reader {
	socket, err := net.Dial("tcp", f.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(2 * time.Minute))
	if _, err := io.WriteString(socket, send); err != nil {
		t.Fatal(err)
	}
	return bufio.NewReader(socket)
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still not so: %s", what)
		}
	}
}

func TestCrowdIsServedOrRefusedAndLeavesRoom(t *testing.T) {
	t.Parallel()
	const crowd, borrowed = 300, 8
	f := newFixture(t, (borrowed*plainBytes+plainBytes/2)*100/35)
	var served, refused, dropped atomic.Int64
	var clients sync.WaitGroup
	for range crowd {
		clients.Go(func() {
			status := f.post(t, "/read", make([]byte, 300<<10))
			// A busy machine can keep a few clients from sending their requests in time.
			if status == http.StatusServiceUnavailable && dropped.Add(1) <= testSlots {
				status = f.post(t, "/read", make([]byte, 300<<10))
			}
			switch status {
			case http.StatusOK:
				served.Add(1)
			case http.StatusTooManyRequests:
				refused.Add(1)
			default:
				t.Errorf("a reader got %d", status)
			}
		})
	}
	const room = smallReadShare + borrowed
	await(t, "the rest of the crowd is refused", func() bool { return refused.Load() >= crowd-room || t.Failed() })

	if got := f.post(t, "/probe", nil); got != http.StatusOK {
		t.Errorf("a probe got %d", got)
	}
	clients.Go(func() { f.post(t, "/write", nil) })
	await(t, "a write is admitted beside the readers", func() bool { return f.running.Load() == room+1 })
	if got := f.displaced.Load(); got != (room+1)*kernelBytes {
		t.Errorf("the heap was told to make room for %d bytes, want %d", got, (room+1)*kernelBytes)
	}
	for range 2 * testSlots { // links hold no slot
		if got, err := f.dial(t, "GET /link HTTP/1.1\r\nHost: x\r\n\r\n").ReadString('\n'); got != "*net.TCPConn\n" {
			t.Fatalf("a link got %q, %v", got, err)
		}
	}

	f.release()
	clients.Wait()
	if served.Load() != room {
		t.Errorf("%d were served, want %d", served.Load(), room)
	}
	f.client.CloseIdleConnections()
	await(t, "all is given back", func() bool { return f.Open() == 0 && f.ledger.Reserved() == 0 && f.displaced.Load() == 0 })
}

func TestSilentClientsLoseTheirSlots(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, sent := range map[string]string{
		"nothing":           "",
		"half a head":       "GET /probe HTTP/1.1\r\nHost:",
		"half a large head": "GET /probe?" + strings.Repeat("x", 4*smallHead),
		"one request":       "GET /probe HTTP/1.1\r\nHost: x\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 0)
			first := f.dial(t, sent)
			for range 3 * testSlots {
				f.dial(t, sent)
			}
			if got := f.post(t, "/probe", nil); got != http.StatusOK {
				t.Errorf("a probe behind them got %d", got)
			}
			if sent == "" {
				if answer, _ := io.ReadAll(first); !bytes.HasPrefix(answer, []byte("HTTP/1.1 503")) {
					t.Errorf("the dropped client was told %q", answer)
				}
			}
		})
	}
}

func TestLargeHeads(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 64<<20)
	var clients sync.WaitGroup
	for range 2 * testSlots {
		clients.Go(func() {
			if got := f.post(t, "/read?after="+strings.Repeat("%22", 30<<10), nil); got != http.StatusOK {
				t.Errorf("30 KiB, all escaped, got %d", got)
			}
		})
	}
	await(t, "all run at once", func() bool { return f.running.Load() == 2*testSlots })
	if got, least := f.ledger.Reserved(), int64(2*testSlots*(plainBytes+90<<10)); got < least {
		t.Errorf("the ledger holds %d bytes for them, want %d or more", got, least)
	}
	f.release()
	clients.Wait()
	if got := f.post(t, "/read?"+strings.Repeat("x", MaxHeaderBytes+8<<10), nil); got != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("a head past the limit got %d", got)
	}
}

// Uncapped, the kernel takes 4 MiB for each reader that stalls.
func TestStalledReaderFillsNoLargeBuffer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	if _, err := f.dial(t, "GET /bulk HTTP/1.1\r\nHost: x\r\n\r\n").ReadByte(); err != nil {
		t.Fatal(err)
	}
	time.Sleep(500 * time.Millisecond)
	if got := f.running.Load(); got > 0 {
		t.Errorf("the kernel took %d bytes that nobody reads", got)
	}
}

func BenchmarkFastReader(b *testing.B) {
	f := newFixture(b, 0)
	body, block := f.dial(b, "GET /bulk HTTP/1.1\r\nHost: x\r\n\r\n"), make([]byte, 1<<20)
	b.SetBytes(int64(len(block)))
	for b.Loop() {
		if _, err := io.ReadFull(body, block); err != nil {
			b.Fatal(err)
		}
	}
}

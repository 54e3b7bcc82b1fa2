package respond

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/httpapi/params"
)

// A pipeListener accepts one connection in memory, where a test's clock is its own.
type pipeListener chan net.Conn

func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, ok := <-l; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// converse sends request, lets the client act, and returns how long the handler took.
func converse(t *testing.T, request string, client func(net.Conn), handler http.HandlerFunc) time.Duration {
	began, done := time.Now(), make(chan struct{})
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer close(done)
		handler(w, r)
	})}
	defer server.Close()
	near, far := net.Pipe()
	defer near.Close()
	listener := make(pipeListener, 1)
	listener <- far
	go func() { _ = server.Serve(listener) }()
	if _, err := io.WriteString(near, request); err != nil {
		t.Fatal(err)
	}
	client(near)
	<-done
	return time.Since(began)
}

const plainGet = "GET / HTTP/1.1\r\nHost: h\r\n\r\n"

func TestOnlyAStalledReaderIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause = StallLimit * 2 / 5
		slowThenStalled := func(conn net.Conn) {
			for range 5 {
				time.Sleep(pause)
				_, _ = io.CopyN(io.Discard, conn, stallBytes)
			}
		}
		took := converse(t, plainGet, slowThenStalled, func(w http.ResponseWriter, _ *http.Request) {
			out := NewWriter(w)
			if n, err := out.Write(make([]byte, 10*stallBytes)); !out.Stalled(err) || n < 4*stallBytes {
				t.Errorf("%d bytes were written; %v", n, err)
			}
		})
		if took < 4*pause+StallLimit || took > 5*pause+StallLimit {
			t.Errorf("the reader was dropped after %v", took)
		}
	})
}

func TestACancelledQueryDoesNotWaitForItsReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		took := converse(t, plainGet, func(net.Conn) {}, func(w http.ResponseWriter, r *http.Request) {
			ctx, cancel := context.WithTimeout(r.Context(), 10*time.Second)
			defer cancel()
			out := NewWriter(w)
			defer out.Interrupt(ctx)()
			if _, err := out.Write(make([]byte, stallBytes)); err == nil || out.Stalled(err) {
				t.Errorf("got %v", err)
			}
		})
		if took > 11*time.Second {
			t.Errorf("the handler took %v", took)
		}
	})
}

func TestAnUnfinishedRequestIsDropped(t *testing.T) {
	for _, contentType := range []string{"application/x-www-form-urlencoded", "application/json"} {
		synctest.Test(t, func(t *testing.T) {
			ledger := flow.NewLedger(1 << 20)
			request := "POST / HTTP/1.1\r\nHost: h\r\nContent-Type: " + contentType + "\r\nContent-Length: 100\r\n\r\nstart="
			took := converse(t, request, func(net.Conn) {}, func(w http.ResponseWriter, r *http.Request) {
				if _, err := params.Read(w, r, ledger); !fault.Is(err, fault.Unavailable) {
					t.Errorf("%s: got %v", contentType, err)
				}
			})
			if took != params.BodyLimit || ledger.Reserved() != 0 {
				t.Errorf("%s: after %v, %d bytes are reserved", contentType, took, ledger.Reserved())
			}
		})
	}
}

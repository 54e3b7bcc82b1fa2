package gate

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// askOverTLS sends one request in HTTP/1.0, and returns the unread connection.
func askOverTLS(t *testing.T, handler http.HandlerFunc) (_ net.Conn, closeServer func()) {
	sample := httptest.NewTLSServer(nil) // for its certificate
	sample.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	g := New(listener, Config{Ledger: flow.NewLedger(1 << 20), TLS: sample.TLS})
	server := g.Server(handler)
	go func() { _ = server.Serve(g) }()
	closeServer = func() { g.MuteUnfinished(); _ = server.Close() }
	t.Cleanup(closeServer)
	client, err := tls.Dial("tcp", listener.Addr().String(), sample.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	if _, err := io.WriteString(client, "GET / HTTP/1.0\r\n\r\n"); err != nil {
		t.Fatal(err)
	}
	return client, closeServer
}

func TestOnlyAWholeResponseEndsInGoodOrderUnderTLS(t *testing.T) {
	for _, end := range []string{"whole", "aborted", "server closed"} {
		begun := make(chan struct{})
		client, closeServer := askOverTLS(t, func(w http.ResponseWriter, r *http.Request) {
			_ = http.NewResponseController(w).Flush()
			switch close(begun); end {
			case "aborted":
				panic(http.ErrAbortHandler)
			case "server closed":
				<-r.Context().Done()
			}
		})
		if <-begun; end == "server closed" {
			closeServer()
		}
		raw, err := io.ReadAll(client)
		if (err == nil) != (end == "whole") {
			t.Errorf("%s: the connection ends with %v", end, err)
		}
		// This is all that nginx goes by.
		response, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(raw)), nil)
		if err == nil {
			_, err = io.ReadAll(response.Body)
			response.Body.Close()
		}
		if (err == nil) != (end == "whole") {
			t.Errorf("%s: the response ends with %v", end, err)
		}
	}
}

func TestNothingIsSentToAClientThatHasStalledUnderTLS(t *testing.T) {
	next := make(chan error, 1)
	askOverTLS(t, func(_ http.ResponseWriter, r *http.Request) {
		c := r.Context().Value(connKey{}).(*conn)
		_ = c.SetWriteDeadline(time.Now())
		_, _ = c.Write([]byte("too late"))
		_ = c.SetWriteDeadline(time.Now().Add(time.Minute)) // as TLS does for its close_notify
		_, err := c.Write([]byte("close_notify"))
		next <- err
	})
	if <-next == nil {
		t.Error("closing would wait for the client")
	}
}

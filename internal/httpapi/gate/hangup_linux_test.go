package gate

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func socketPair(t *testing.T) (client net.Conn, server *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	server, err = listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	return client, server
}

func TestAHangUpShowsBehindAnUnreadRequest(t *testing.T) {
	client, server := socketPair(t)
	ctx := context.WithValue(t.Context(), connKey{}, &conn{TCPConn: server})
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil)
	if _, err := io.WriteString(client, "a request"); err != nil || HasHungUp(r) {
		t.Fatalf("a client that waits counts as gone, or cannot send: %v", err)
	}
	client.Close()
	await(t, "the hang-up shows", func() bool { return HasHungUp(r) })
}

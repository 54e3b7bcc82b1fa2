package operations

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
)

// drip starts a POST, and then sends a byte of its body every 200 ms until the test ends.
func drip(t *testing.T, address, path string, body []byte) {
	socket, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	fmt.Fprintf(socket, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: application/x-protobuf\r\nContent-Length: %d\r\n\r\n",
		path, address, len(body))
	go func() {
		for _, b := range body {
			if _, err := socket.Write([]byte{b}); err != nil {
				return
			}
			time.Sleep(200 * time.Millisecond)
		}
	}()
}

func TestDrippingBodiesHoldUpNobody(t *testing.T) {
	t.Parallel()
	// A body may take 30 s, and all others once waited for that. This limit is far from both outcomes.
	const limit = 10 * time.Second
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0", "--memory", "64MiB")
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: limit}
	for _, crowd := range []struct {
		path    string
		samples int
	}{{writeproto.Path, 1000}, {writeproto.Path, 50_000}, {"/api/v1/export", 1000}, {"/no-such-route", 1000}} {
		t.Run(fmt.Sprint(crowd), func(t *testing.T) {
			body := writeBody(t, "slow", crowd.samples)
			for range 200 {
				drip(t, strings.TrimPrefix(c.URL, "http://"), crowd.path, body)
			}
			began := time.Now()
			for _, quick := range []struct {
				method, path string
				body         []byte
			}{
				{http.MethodGet, "/-/ready", nil},
				{http.MethodGet, "/api/v1/labels", nil},
				{http.MethodPost, writeproto.Path, writeBody(t, fmt.Sprint(crowd), 10)},
			} {
				status, answer, err := send(client, quick.method, c.URL+quick.path, "", quick.body)
				for (status == 429 || status == 503) && time.Since(began) < limit {
					time.Sleep(100 * time.Millisecond)
					status, answer, err = send(client, quick.method, c.URL+quick.path, "", quick.body)
				}
				if t.Logf("%s after %v", quick.path, time.Since(began)); status/100 != 2 {
					t.Fatalf("%s: %d %s %v", quick.path, status, answer, err)
				}
			}
		})
	}
	c.RequireAlive()
}

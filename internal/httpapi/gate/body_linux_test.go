package gate

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// owingBody returns both ends of a connection to a crowded gate, which has lain long in the backlog.
func owingBody(t *testing.T, change func(*http.Request)) (*conn, net.Conn) {
	client, accepted := socketPair(t)
	g := New(nil, Config{Ledger: flow.NewLedger(1 << 20)})
	g.overflow.Add(1)
	c := newConn(g, accepted)
	c.backlog = 2 * bodyAllowance
	r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader("body"))
	change(r)
	c.watchBody(r)
	return c, client
}

func TestTheBacklogCountsOnlyAgainstASenderThatCouldHaveSent(t *testing.T) {
	for name, sender := range map[string]struct {
		change func(*http.Request)
		want   time.Duration
	}{
		"plain":             {func(*http.Request) {}, grace},
		"TLS":               {func(r *http.Request) { r.TLS = new(tls.ConnectionState) }, bodyAllowance},
		"waits to be asked": {func(r *http.Request) { r.Header.Set("Expect", "100-continue") }, bodyAllowance},
	} {
		if c, _ := owingBody(t, sender.change); c.allowance != sender.want {
			t.Errorf("%s: it may fall %v behind, want %v", name, c.allowance, sender.want)
		}
	}
}

func TestASenderIsNotBlamedForTheTimeThatItsBytesLayUnread(t *testing.T) {
	t.Parallel()
	c, client := owingBody(t, func(r *http.Request) { r.TLS = new(tls.ConnectionState) })
	for _, part := range []string{"bo", "dy"} {
		if _, err := io.WriteString(client, part); err != nil {
			t.Fatal(err)
		}
		c.mu.Lock() // the read has begun, and then gets no core
		time.AfterFunc(bodyAllowance+2*grace, c.mu.Unlock)
		if _, err := c.readBody(make([]byte, len(part))); err != nil {
			t.Fatalf("reading %q: %v", part, err)
		}
	}
}

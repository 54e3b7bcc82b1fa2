package gate

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/long"
)

func TestClientsThatNeverReadLoseTheSlotsThatMustTurnOver(t *testing.T) {
	long.Only(t)
	t.Parallel()
	f := newFixture(t, 0)
	path := "/bulk"
	for range testSlots {
		socket, err := net.Dial("tcp", f.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
		fmt.Fprintf(socket, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path)
		path = "/brief-bulk"
	}
	await(t, "they have all slots", func() bool { return f.Open() == testSlots && f.displaced.Load() > 0 })
	if status := f.post(t, "/probe", nil); status != http.StatusOK {
		t.Errorf("a probe gets %d", status)
	}
	if f.displaced.Load() == 0 {
		t.Error("the export has lost its slot too")
	}
}

// net/http sends the end of an answer only after its handler has returned.
func TestTheEndOfALongAnswerIsNoBriefOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	socket, err := net.Dial("tcp", f.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	c := newConn(f.Gate, socket.(*net.TCPConn))
	r := httptest.NewRequestWithContext(context.WithValue(t.Context(), connKey{}, c), http.MethodGet, "/", nil)
	if err := f.Enter(Read, httptest.NewRecorder(), r, http.NotFoundHandler()); err != nil || !c.isAdmitted.Load() {
		t.Errorf("its reader may be dropped after a short pause: %v", err)
	}
	if c.enter(http.StateIdle); c.isAdmitted.Load() {
		t.Error("the next answer may go unread for long")
	}
}

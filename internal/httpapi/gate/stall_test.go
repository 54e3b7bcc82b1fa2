package gate

import (
	"fmt"
	"net"
	"net/http"
	"testing"
)

func TestClientsThatNeverReadLoseTheSlotsThatMustTurnOver(t *testing.T) {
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

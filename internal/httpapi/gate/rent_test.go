package gate

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/long"
)

func TestMoreSendersThanSlotsKeepTheirConnections(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const senders = 3 * testSlots
	f := newFixture(t, 64<<20)
	f.release()
	sockets := make([]net.Conn, senders)
	for round := range 2 {
		for i := range sockets {
			if round == 0 {
				socket, err := net.Dial("tcp", f.Addr().String())
				if err != nil {
					t.Fatal(err)
				}
				defer socket.Close()
				sockets[i] = socket
			}
			_, _ = io.WriteString(sockets[i], "POST /write HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n\r\n")
			response, err := http.ReadResponse(bufio.NewReader(sockets[i]), nil)
			if err != nil || response.StatusCode != http.StatusOK || response.Close {
				t.Fatalf("request %d of sender %d got %+v, %v", round, i, response, err)
			}
			response.Body.Close()
		}
	}
	if paid := f.Open() + int(f.ledger.Reserved()/plainBytes); paid != senders {
		t.Errorf("%d connections are paid for", paid)
	}
	await(t, "idle connections give the ledger back", func() bool { return f.ledger.Reserved() == 0 })
}

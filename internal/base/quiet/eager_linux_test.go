package quiet

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"testing"

	"kestrelgrid.example/sluice/internal/base/socket"
)

func securePair(t *testing.T) (near, far Conn) {
	server := httptest.NewUnstartedServer(nil) // only for its certificate
	server.StartTLS()
	defer server.Close()
	near, far = pair(t)
	client := tls.Client(&socket.Batching{Conn: near.(*rawSocket).Conn}, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // both ends are here
	accepted, shaken := tls.Server(far, server.TLS), make(chan error, 1)
	go func() { shaken <- accepted.Handshake() }()
	if err := errors.Join(client.Handshake(), <-shaken); err != nil {
		t.Fatal(err)
	}
	return Wrap(client), Wrap(accepted)
}

func TestAnEagerWriteLeavesWhatThePeerDoesNotTake(t *testing.T) {
	for name, connect := range map[string]func(*testing.T) (Conn, Conn){"plain": pair, "TLS": securePair} {
		t.Run(name, func(t *testing.T) {
			near, far := connect(t)
			w, random := NewEagerWriter(near), rand.NewChaCha8([32]byte{})
			var want, rest []byte
			for len(rest) == 0 { // nobody reads yet
				data := make([]byte, 300_000)
				_, _ = random.Read(data)
				want = append(want, data...)
				var err error
				if rest, err = w.Write(&net.Buffers{data[:25], data[25:]}); err != nil {
					t.Fatal(err)
				}
				clear(data)
			}
			written := make(chan error, 1)
			go func() {
				written <- errors.Join(w.WriteRest(rest), near.WriteBuffers(&net.Buffers{[]byte("end")}), near.Close())
			}()
			got, err := io.ReadAll(far)
			if err := errors.Join(err, <-written); err != nil || !bytes.Equal(got, append(want, "end"...)) {
				t.Errorf("got %d bytes of %d, or other ones; error: %v", len(got), len(want)+3, err)
			}
		})
	}
}

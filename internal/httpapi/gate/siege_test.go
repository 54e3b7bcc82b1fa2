package gate

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
)

// Outside a siege no connection is dropped before its patience is over, so load can only make this test longer.
func TestSilentClientsThatFillTheSlotsLoseThemSooner(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, sent := range map[string]string{"nothing": "", "half a head": "GET /probe HTTP/1.1\r\nHost:"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 0)
			var early atomic.Int64
			var clients sync.WaitGroup
			ctx := t.Context()
			t.Cleanup(clients.Wait)
			for range 3 * testSlots {
				clients.Go(func() {
					for ctx.Err() == nil {
						began := time.Now()
						socket, err := net.Dial("tcp", f.Addr().String())
						if err != nil {
							return
						}
						stop := context.AfterFunc(ctx, func() { socket.Close() })
						_, _ = io.WriteString(socket, sent)
						_, _ = io.Copy(io.Discard, socket)
						stop()
						if socket.Close(); time.Since(began) < patience-time.Second && ctx.Err() == nil {
							early.Add(1)
						}
					}
				})
			}
			await(t, "they are dropped early, again and again", func() bool { return early.Load() > 6*testSlots })
			await(t, "a probe passes", func() bool {
				response, err := f.client.Get("http://" + f.Addr().String() + "/probe")
				return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
			})
		})
	}
}

func TestAFewSilentClientsMakeNoSiege(t *testing.T) {
	t.Parallel()
	s := siege{newcomers: map[*conn]time.Time{}}
	for i := range testSlots {
		admitted := time.Now().Add(time.Hour)
		if i < testSlots/2-1 {
			admitted = time.Now().Add(-time.Hour)
		}
		s.newcomers[new(conn)] = admitted
	}
	if s.check(testSlots); s.patience() != patience {
		t.Errorf("clients have %v", s.patience())
	}
}

package prom

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/dev/promtest"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A stalledResponse goes to a client that never reads.
type stalledResponse struct {
	http.ResponseWriter
	net.Conn
}

func (s stalledResponse) Write(p []byte) (int, error) { return s.Conn.Write(p) }

func TestACancelledQueryDoesNotWaitForItsReader(t *testing.T) {
	for path, body := range map[string]io.Reader{"/api/v1/read": readBody(t, streamed, 1), "/api/v1/series?match[]=volts": nil} {
		synctest.Test(t, func(t *testing.T) {
			f := newIdleFixture(t)
			for i := range 2000 {
				f.hold(promtest.Key(i), promtest.Minutes(100, i))
				f.records = append(f.records, stream.AppendName(nil, promtest.Key(i)))
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			f.queries = ctx
			server, client := net.Pipe()
			defer client.Close()
			began := time.Now()
			defer func() {
				if cut, took := recover(), time.Since(began); took < time.Second || took > 2*time.Second {
					t.Errorf("%s ended after %v, with %v", path, took, cut)
				}
			}()
			f.mux.ServeHTTP(stalledResponse{httptest.NewRecorder(), server}, httptest.NewRequest(http.MethodPost, path, body))
		})
	}
}

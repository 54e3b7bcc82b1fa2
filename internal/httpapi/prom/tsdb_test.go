package prom

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/dev/promtest"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func TestCancelledStatisticsEndWithinAFrame(t *testing.T) {
	f := newIdleFixture(t)
	var frame []byte
	for i := range 100 {
		frame = stream.AppendName(frame, promtest.Key(i))
	}
	f.records = append(f.records, frame)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	visits := 0
	err := nameReader{ctx: ctx, open: f.openScripted}.Series(func(series.Key) error { visits++; cancel(); return nil })
	if visits != 1 || !errors.Is(err, context.Canceled) {
		t.Errorf("it ends after %d series, with %v", visits, err)
	}
}

func TestStatisticsKeepOnlyTheirAnswerForASlowClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newIdleFixture(t)
		server, client := net.Pipe()
		defer synctest.Wait()
		defer client.Close()
		go f.mux.ServeHTTP(stalledResponse{httptest.NewRecorder(), server}, httptest.NewRequest(http.MethodGet, "/api/v1/status/tsdb", nil))
		if synctest.Wait(); f.ledger.Reserved() == 0 || f.ledger.Reserved() > f.ledger.Size()/statsShare {
			t.Errorf("%d bytes are reserved", f.ledger.Reserved())
		}
		go func() { _, _ = io.Copy(io.Discard, client) }()
		synctest.Wait()
	})
}

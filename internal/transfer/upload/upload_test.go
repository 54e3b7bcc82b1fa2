package upload

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

func TestPostCountsEachSampleByItsFate(t *testing.T) {
	for name, test := range map[string]struct {
		status           int
		written, expired string
		want             Answer
		fails            bool
	}{
		"saved":       {status: http.StatusNoContent, want: Answer{Saved: 2}},
		"one expired": {status: http.StatusBadRequest, written: "1", expired: "1", want: Answer{Saved: 1, Expired: 1}},
		"one refused": {status: http.StatusBadRequest, written: "1", want: Answer{Saved: 1}, fails: true},
		"no answer":   {status: http.StatusServiceUnavailable, want: Answer{Unconfirmed: 2}, fails: true},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(writeproto.WrittenHeader, test.written)
			w.Header().Set(writeproto.ExpiredHeader, test.expired)
			w.WriteHeader(test.status)
		}))
		t.Cleanup(server.Close)
		cluster, err := fetch.New(fetch.Config{Servers: []string{server.URL}, RetryFor: time.Millisecond})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(cluster.Close)
		key, err := series.KeyFromMap(map[string]string{"__name__": "kw"})
		if err != nil {
			t.Fatal(err)
		}
		var request writeproto.Encoder
		request.Add(key, chunk.Samples{Times: []int64{1, 2}, Values: []float64{1, 2}})
		if got, err := Post(t.Context(), cluster, false, writeproto.RelabelNever, &request); got != test.want || (err != nil) != test.fails {
			t.Errorf("%s: %+v, %v", name, got, err)
		}
	}
}

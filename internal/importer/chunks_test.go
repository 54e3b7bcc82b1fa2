package importer

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/s2"

	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
	"kestrelgrid.example/sluice/internal/transfer/upload"
)

func TestAServerThatTakesNoChunksGetsEverySampleWithout(t *testing.T) {
	const samples = 70_000
	var text strings.Builder
	text.WriteString("feeder,timestamp,value\n")
	for i := range samples {
		fmt.Fprintf(&text, "f%d,%d,%d\n", i/1000, 1798972200+i, i)
	}
	for name, status := range map[string]int{"it refuses them": http.StatusUnsupportedMediaType, "it skips them": http.StatusNoContent} {
		var offers, saved atomic.Int64
		server := httptest.NewServer(writeOnly(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			if r.Header.Get("Content-Type") == writeproto.ChunksType {
				offers.Add(1)
				w.WriteHeader(status)
				return
			}
			message, _ := s2.Decode(nil, body)
			request, _ := writeproto.Survey(writeproto.V1, message)
			decoder := writeproto.NewDecoder(request)
			for _, s, err := decoder.Next(); err == nil; _, s, err = decoder.Next() {
				saved.Add(int64(s.Len()))
			}
		}))
		t.Cleanup(server.Close)
		cluster, err := fetch.New(fetch.Config{Servers: []string{server.URL}})
		if err != nil {
			t.Fatal(err)
		}
		report, err := Run(t.Context(), Config{
			Cluster: cluster, Paths: []string{Stdin}, Stdin: strings.NewReader(text.String()), Requests: 1,
			Note: func(string) {}, Progress: func(int64) {},
		})
		cluster.Close()
		if err != nil || report != (Report{Answer: upload.Answer{Saved: samples}}) || saved.Load() != samples || offers.Load() != 1 {
			t.Errorf("%s: %+v, %v; it has %d samples, after %d requests with chunks", name, report, err, saved.Load(), offers.Load())
		}
	}
}

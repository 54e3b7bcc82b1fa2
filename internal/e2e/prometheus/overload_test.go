package prometheus_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/chunk"
	"kestrelgrid.example/sluice/internal/e2e"
	"kestrelgrid.example/sluice/internal/prom/writeproto"
	"kestrelgrid.example/sluice/internal/series"
)

// Many senders at once, some near the size limit and some that never finish,
// against a server capped at 64 MiB. Each may be told to come again, and no more.
func TestTheSmallestServerSurvivesOverload(t *testing.T) {
	t.Parallel()
	cluster, c := up(t)
	for range 100 {
		stalled, err := net.Dial("tcp", strings.TrimPrefix(cluster.URL, "http://"))
		check(t, err)
		t.Cleanup(func() { stalled.Close() })
		_, err = fmt.Fprintf(stalled, "POST %s HTTP/1.1\r\nHost: sluice\r\nContent-Length: 7000000\r\n\r\nnever more", writeproto.Path)
		check(t, err)
	}

	var want series.Totals
	var bodies [][]byte
	for _, shape := range []struct{ requests, series, samples int }{{80, 2000, 1}, {3, 150_000, 1}, {3, 400, 1440}, {3, 1, 600_000}} {
		for range shape.requests {
			var encoder writeproto.Encoder
			var samples chunk.Samples
			for i := range shape.samples {
				samples.Append(1767225600000+int64(i)*1000, float64(series.Mix(uint64(i))%1000))
			}
			for range shape.series {
				key, err := series.KeyFromMap(map[string]string{"__name__": "load", "id": strconv.FormatInt(1e7+want.Series, 10)})
				check(t, err)
				encoder.Add(key, samples)
				want.Add(key.Hash(), int64(shape.samples), samples.Summarize().Sum)
			}
			bodies = append(bodies, encoder.AppendBody(nil))
		}
	}

	var senders sync.WaitGroup
	var retries atomic.Int64
	for _, body := range bodies {
		senders.Go(func() {
			for deadline := time.Now().Add(e2e.Patience); ; retries.Add(1) {
				response, err := http.Post(cluster.URL+writeproto.Path, "application/x-protobuf", bytes.NewReader(body))
				if err != nil {
					t.Error(err)
					return
				}
				text, _ := io.ReadAll(response.Body)
				response.Body.Close()
				if response.StatusCode == http.StatusNoContent {
					return
				}
				if response.StatusCode != http.StatusServiceUnavailable || time.Now().After(deadline) {
					t.Errorf("%s: %s", response.Status, text)
					return
				}
				time.Sleep(30 * time.Millisecond)
			}
		})
	}
	senders.Wait()
	cluster.RequireAlive()

	query := client.Query{Match: []string{"load"}, Start: time.UnixMilli(0), End: time.UnixMilli(2e12)}
	got, err := c.Export(t.Context(), query, func(client.Series) error { return nil })
	check(t, err)
	if got.Series != want.Series || got.Samples != want.Samples || got.Checksum != want.Checksum {
		t.Errorf("the export has %+v, want %+v", got, want)
	}
	cluster.AwaitIdle()
	usage, _ := cluster.Usage("root-0")
	t.Logf("%d requests were sent again; the root's memory: %+v", retries.Load(), usage)
}

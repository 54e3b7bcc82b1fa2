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

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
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
		_, err = fmt.Fprintf(stalled, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: 7000000\r\n\r\nnever more", writeproto.Path)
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

	// A crowded server closes a connection that has been idle for 5 s, and a request could cross that.
	sender := &http.Client{Transport: &http.Transport{IdleConnTimeout: time.Second}}
	var senders sync.WaitGroup
	var retries atomic.Int64
	for _, body := range bodies {
		senders.Go(func() {
			for deadline := time.Now().Add(e2e.Patience); ; retries.Add(1) {
				response, err := sender.Post(cluster.URL+writeproto.Path, "application/x-protobuf", bytes.NewReader(body))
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

// More readers than a 64 MiB server has room for. Each is answered whole, or refused at the start.
func TestTheSmallestServerSurvivesManyReads(t *testing.T) {
	t.Parallel()
	cluster, _ := up(t, "--synthetic-series", "100000")
	read := func(form prompb.ReadRequest_ResponseType) (status int, size int64, err error) {
		query := &prompb.Query{StartTimestampMs: 0, EndTimestampMs: 24*hour - 1, Matchers: []*prompb.LabelMatcher{{Name: "plan", Value: "p07"}}}
		if form == prompb.ReadRequest_SAMPLES {
			query.EndTimestampMs = 2 * hour
		}
		request, _ := (&prompb.ReadRequest{Queries: []*prompb.Query{query}, AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{form}}).Marshal()
		response, err := http.Post(cluster.URL+"/api/v1/read", "application/x-protobuf", bytes.NewReader(snappy.Encode(nil, request)))
		if err != nil {
			return 0, 0, err
		}
		defer response.Body.Close()
		size, err = io.Copy(io.Discard, response.Body)
		return response.StatusCode, size, err
	}

	forms := []prompb.ReadRequest_ResponseType{prompb.ReadRequest_SAMPLES, prompb.ReadRequest_STREAMED_XOR_CHUNKS}
	sizes := make([]int64, len(forms))
	for i, form := range forms {
		status, size, err := read(form)
		if sizes[i] = size; status != http.StatusOK || err != nil || size < 1<<20 {
			t.Fatalf("alone, %v got %d with %d bytes, %v", form, status, size, err)
		}
	}
	var readers sync.WaitGroup
	var answered atomic.Int64
	for i := range 60 {
		readers.Go(func() {
			switch status, size, err := read(forms[i%2]); {
			case err == nil && status == http.StatusOK && size == sizes[i%2]:
				answered.Add(1)
			case err != nil || status != http.StatusTooManyRequests:
				t.Errorf("%v got %d with %d of %d bytes, %v", forms[i%2], status, size, sizes[i%2], err)
			}
		})
	}
	readers.Wait()
	if t.Logf("%d reads were answered", answered.Load()); answered.Load() == 0 {
		t.Error("every read was refused")
	}
	cluster.RequireAlive()
	cluster.AwaitIdle()
}

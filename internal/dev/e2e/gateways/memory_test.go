package gateways_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// sendUntilAnswered sends a body in gzip, of a length that it does not announce, until it gets another status than 503.
func (r rig) sendUntilAnswered(path, secret string, zipped []byte) (status int, _ error) {
	for status = http.StatusServiceUnavailable; status == http.StatusServiceUnavailable; {
		request, err := http.NewRequestWithContext(r.t.Context(), http.MethodPost, r.URL+path, io.MultiReader(bytes.NewReader(zipped)))
		if err != nil {
			return 0, err
		}
		request.Header = http.Header{"Authorization": {"Token " + secret}, "Content-Type": {"application/json"}, "Content-Encoding": {"gzip"}}
		response, err := r.client.Do(request)
		if err != nil {
			return 0, err
		}
		status = response.StatusCode
		response.Body.Close()
	}
	return status, nil
}

func TestSmallBodiesThatStandForMuchKeepTheSmallestServerWithinItsMemory(t *testing.T) {
	const budget, senders, otlp = 64 << 20, 4, "/api/v1/otlp/v1/metrics"
	r := up(t, "--memory", fmt.Sprint(budget))
	peaks, secret, now := r.WatchMemory(), r.token("write"), time.Now().UnixNano()
	metric := func(data string) string {
		return `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"m",` + data + `}]}]}]}`
	}
	var sending sync.WaitGroup
	for name, c := range map[string]struct {
		path, body string
		want       int
	}{
		"a bomb":       {"/write", strings.Repeat("\n", 200<<20), 413},
		"short lines":  {"/write", strings.Repeat(fmt.Sprintf("m a=1,b=1,c=1,d=1 %d\n", now), 50_000), 204},
		"long tags":    {"/write", "m,t=" + strings.Repeat("x", 20<<10) + " " + strings.Repeat("a=1,", 5000) + fmt.Sprint("a=1 ", now), 204},
		"bad lines":    {"/write", strings.Repeat(`m a="`+strings.Repeat("\xff", 200<<10)+"\"\n", 30), 400},
		"one string":   {"/write", `m a="` + strings.Repeat("\xff", 8<<20) + `"`, 400},
		"empty points": {otlp, metric(`"gauge":{"dataPoints":[` + strings.Repeat("{},", 500_000) + "{}]}"), 200},
		"zeros":        {otlp, metric(`"histogram":{"dataPoints":[{"bucketCounts":[` + strings.Repeat("0,", 750_000) + "0]}]}"), 200},
		"deep unknown": {otlp, `{"future":` + strings.Repeat("[", 1_500_000), 400},
	} {
		var zipped bytes.Buffer
		w := gzip.NewWriter(&zipped)
		_, _ = io.WriteString(w, c.body)
		r.must(w.Close())
		for range senders {
			sending.Go(func() {
				if status, err := r.sendUntilAnswered(c.path, secret, zipped.Bytes()); status != c.want {
					t.Errorf("%s: got %d and the error %v, want %d", name, status, err, c.want)
				}
			})
		}
	}
	sending.Wait()
	r.RequireAlive()
	r.AwaitIdle("root-0")
	if held := peaks()[topology.Root].Held(); held > budget {
		t.Errorf("the root has held %d bytes", held)
	} else {
		t.Logf("the root has held %d MiB", held>>20)
	}
}

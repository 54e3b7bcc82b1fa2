package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
)

// A Point is the place of a sample: a series that has a name and no other label, and a time in milliseconds.
type Point struct {
	Name string
	Time int64
}

// Samples is a small data set for tests that follow single samples.
type Samples map[Point]float64

// Only returns the samples whose points satisfy keep.
func (s Samples) Only(keep func(Point) bool) Samples {
	kept := maps.Clone(s)
	maps.DeleteFunc(kept, func(p Point, _ float64) bool { return !keep(p) })
	return kept
}

// With returns s with the samples of other added or replaced.
func (s Samples) With(other Samples) Samples {
	both := maps.Clone(s)
	maps.Copy(both, other)
	return both
}

// A Reply is the answer to an HTTP request.
type Reply struct {
	Status int
	Header http.Header
	Text   string
}

// Post sends a request to a server without credentials, and returns the whole reply.
func Post(t testing.TB, url string, header http.Header, body []byte) Reply {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	maps.Copy(request.Header, header)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return Reply{response.StatusCode, response.Header, string(text)}
}

// Send posts samples to a remote write endpoint, again for as long as the answer is 503.
func Send(t testing.TB, endpoint string, samples Samples) (reply Reply) {
	t.Helper()
	byName := map[string][]prompb.Sample{}
	for p, value := range samples {
		byName[p.Name] = append(byName[p.Name], prompb.Sample{Timestamp: p.Time, Value: value})
	}
	var request prompb.WriteRequest
	for name, list := range byName {
		slices.SortFunc(list, func(a, b prompb.Sample) int { return int(a.Timestamp - b.Timestamp) })
		labels := []prompb.Label{{Name: "__name__", Value: name}}
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{Labels: labels, Samples: list})
	}
	message, err := request.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	header := http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}}
	Eventually(t, func() error {
		reply = Post(t, endpoint, header, snappy.Encode(nil, message))
		if reply.Status == http.StatusServiceUnavailable {
			return fmt.Errorf("remote write: %s", reply.Text)
		}
		return nil
	})
	return reply
}

// Save writes samples through the first root, and ends the test unless all are saved.
func (c *Cluster) Save(samples Samples) {
	c.t.Helper()
	if reply := Send(c.t, c.URL+"/api/v1/write", samples); reply.Status != http.StatusNoContent {
		c.t.Fatalf("remote write: %d %s", reply.Status, reply.Text)
	}
}

// ExportFrom exports all written series from a time on, as ndjson.
func (c *Cluster) ExportFrom(start int64) Outcome {
	c.t.Helper()
	return c.Sluice("export", "--match", `{__name__=~".+"}`, "--format", "ndjson",
		"--start", time.UnixMilli(start).UTC().Format(time.RFC3339Nano), "--end", "9999-01-01T00:00:00Z")
}

// RequireHolds ends the test unless an export from start on gives exactly the wanted samples.
func (c *Cluster) RequireHolds(start int64, want Samples) {
	c.t.Helper()
	got := Samples{}
	for line := range strings.Lines(c.ExportFrom(start).Succeeded().Stdout) {
		var s struct {
			Metric     map[string]string
			Timestamps []int64
			Values     []float64
		}
		c.check(json.Unmarshal([]byte(line), &s))
		for i, t := range s.Timestamps {
			got[Point{s.Metric["__name__"], t}] = s.Values[i]
		}
	}
	for p := range got.With(want) {
		value, shown := got[p]
		if wanted, due := want[p]; shown != due || value != wanted {
			c.t.Fatalf("the export has %d samples, want %d; at %v it has %v (%t), want %v (%t)",
				len(got), len(want), p, value, shown, wanted, due)
		}
	}
}

// RequireEveryPairHolds is RequireHolds through each pair of every shard's replicas, with the third frozen.
func (c *Cluster) RequireEveryPairHolds(start int64, want Samples) {
	c.t.Helper()
	for _, suffix := range []string{"-a", "-b", "-c"} {
		c.AwaitReady()
		var frozen []string
		for _, n := range c.State().Nodes {
			if strings.HasPrefix(n.Name, "storage-") && strings.HasSuffix(n.Name, suffix) {
				frozen = append(frozen, n.Name)
				c.Pause(n.Name)
			}
		}
		c.RequireHolds(start, want)
		for _, name := range frozen {
			c.Resume(name)
		}
	}
}

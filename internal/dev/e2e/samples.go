package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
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
	if bytes.Contains(text, []byte("the server was held up")) { // by a busy machine
		return Post(t, url, header, body)
	}
	return Reply{response.StatusCode, response.Header, string(text)}
}

// RemoteWrite returns the header and body of a request that writes the samples.
func (s Samples) RemoteWrite() (http.Header, []byte) {
	byName := map[string][]prompb.Sample{}
	for p, value := range s {
		byName[p.Name] = append(byName[p.Name], prompb.Sample{Timestamp: p.Time, Value: value})
	}
	var request prompb.WriteRequest
	for name, list := range byName {
		slices.SortFunc(list, func(a, b prompb.Sample) int { return int(a.Timestamp - b.Timestamp) })
		labels := []prompb.Label{{Name: "__name__", Value: name}}
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{Labels: labels, Samples: list})
	}
	message, _ := request.Marshal() // it cannot fail
	header := http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}}
	return header, snappy.Encode(nil, message)
}

// Send posts samples to a remote write endpoint, again for as long as the answer is 503.
func Send(t testing.TB, endpoint string, samples Samples) (reply Reply) {
	t.Helper()
	header, body := samples.RemoteWrite()
	Eventually(t, func() error {
		reply = Post(t, endpoint, header, body)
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

// ExportFrom exports all written series from a time on, as ndjson. A loss does not count against it.
func (c *Cluster) ExportFrom(start int64) Outcome {
	c.t.Helper()
	return c.Sluice("export", "--match", `{__name__=~".+"}`, "--format", "ndjson",
		"--start", time.UnixMilli(start).UTC().Format(time.RFC3339Nano), "--end", "9999-01-01T00:00:00Z").DespiteLoss()
}

// ParseSamples reads an export in ndjson.
func ParseSamples(ndjson string) (Samples, error) {
	samples := Samples{}
	for line := range strings.Lines(ndjson) {
		var s struct {
			Metric     map[string]string
			Timestamps []int64
			Values     []float64
		}
		if err := json.Unmarshal([]byte(line), &s); err != nil {
			return nil, err
		}
		for i, t := range s.Timestamps {
			p := Point{s.Metric["__name__"], t}
			if _, twice := samples[p]; twice {
				return nil, fmt.Errorf("the export has %v twice", p)
			}
			samples[p] = s.Values[i]
		}
	}
	return samples, nil
}

// Diff names a difference between the samples of an export and the wanted ones, if there is one.
func (s Samples) Diff(want Samples) error {
	for p := range s.With(want) {
		value, shown := s[p]
		if wanted, due := want[p]; shown != due || value != wanted {
			return fmt.Errorf("the export has %d samples, want %d; at %v it has %v (%t), want %v (%t)",
				len(s), len(want), p, value, shown, wanted, due)
		}
	}
	return nil
}

// RequireHolds ends the test unless an export from start on gives exactly the wanted samples.
func (c *Cluster) RequireHolds(start int64, want Samples) {
	c.t.Helper()
	got, err := ParseSamples(c.ExportFrom(start).Succeeded().Stdout)
	c.check(err)
	c.check(got.Diff(want))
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

// Interleaved returns the nth of some sets of samples that interleave in every series. Recorded disks hold them, so
// they must not change. Series "long" has so many days of 2026, and "epoch" as many samples on both sides of 1970.
// "dense" has one a second, for so many seconds before and after a midnight.
func Interleaved(n, days, before, after int64) Samples {
	const day, newYear = 24 * 60 * 60 * 1000, 1767225600000
	samples := Samples{}
	add := func(name string, t int64) {
		samples[Point{name, t + n}] = math.Round(230+20*math.Sin(float64(t/1000+n))) / 10
	}
	for i := range days {
		add("long", newYear+i*day)
		add("epoch", (i-days/2)*day/10)
		add(fmt.Sprint("meter", i), newYear+i*1000)
	}
	for i := -before; i < after; i++ {
		add("dense", newYear+day+i*1000)
	}
	add(fmt.Sprint("only", n), newYear)
	return samples
}

// Package replicas_test checks, with real processes, what happens when replicas
// differ, die or lose their disks. It speaks only the public interface, and its
// reference uses none of Sluice's code.
package replicas_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

var seriesCount = flag.Int("series", 3000, "how many series of 1,440 samples the large tests write")

func TestMain(m *testing.M) { e2e.Main(m) }

const (
	minute     = 60_000
	dayMinutes = 1440
	// noon is when the grid's day begins, so that each series crosses a midnight.
	noon = 1767225600000 + 720*minute
)

func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xBF58476D1CE4E5B9
	x = (x ^ x>>27) * 0x94D049BB133111EB
	return x ^ x>>31
}

// gridLabels returns the labels of series n, in name order.
func gridLabels(n int) []prompb.Label {
	return []prompb.Label{
		{Name: "__name__", Value: []string{"grid_volts", "grid_amps", "grid_watts"}[n%3]},
		{Name: "feeder", Value: "feeder-" + strconv.Itoa(int(mix(uint64(n))%5000))},
		{Name: "instance", Value: fmt.Sprintf("substation-%04d.grid.example:9100", n%997)},
		{Name: "job", Value: "grid"},
		{Name: "meter", Value: strconv.Itoa(n)},
	}
}

// gridSample is a noisy gauge with two decimals, or in a tenth of the series a full float.
func gridSample(n, m int) prompb.Sample {
	noise := mix(uint64(n)<<20 + uint64(m))
	value := float64(23000+n%500+int(noise%200)) / 100
	if n%10 == 0 {
		value = float64(noise>>11) / (1 << 53)
	}
	return prompb.Sample{Timestamp: noon + int64(m)*minute, Value: value}
}

func gridSeries(n, minutes int, wanted func(n, minute int) bool) prompb.TimeSeries {
	var s prompb.TimeSeries
	for m := range minutes {
		if wanted(n, m) {
			s.Samples = append(s.Samples, gridSample(n, m))
		}
	}
	if len(s.Samples) > 0 {
		s.Labels = gridLabels(n)
	}
	return s
}

func everything(_, _ int) bool { return true }

// writeGrid sends the wanted samples of the first minutes, on several connections.
func writeGrid(tb testing.TB, url string, minutes int, wanted func(n, minute int) bool) {
	const writers, requestSamples, requestSeries = 8, 30_000, 2000
	group, ctx := errgroup.WithContext(tb.Context())
	for writer := range writers {
		group.Go(func() error {
			var batch []prompb.TimeSeries
			samples := 0
			for n := writer; n < *seriesCount; n += writers {
				if s := gridSeries(n, minutes, wanted); len(s.Samples) > 0 {
					batch, samples = append(batch, s), samples+len(s.Samples)
				}
				if samples >= requestSamples || len(batch) >= requestSeries || n+writers >= *seriesCount {
					if err := save(ctx, url, batch...); err != nil {
						return err
					}
					batch, samples = batch[:0], 0
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		tb.Fatal(err)
	}
}

// post makes one remote write request.
func post(ctx context.Context, url string, batch ...prompb.TimeSeries) (status int, text string, _ error) {
	message, err := (&prompb.WriteRequest{Timeseries: batch}).Marshal()
	if err != nil {
		return 0, "", err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/api/v1/write",
		bytes.NewReader(snappy.Encode(nil, message)))
	if err != nil {
		return 0, "", err
	}
	request.Header.Set("Content-Type", "application/x-protobuf")
	request.Header.Set("Content-Encoding", "snappy")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response.StatusCode, string(body), err
}

// save sends again for as long as the server asks.
func save(ctx context.Context, url string, batch ...prompb.TimeSeries) error {
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		status, text, err := post(ctx, url, batch...)
		if err != nil || status == http.StatusNoContent {
			return err
		}
		if status != http.StatusServiceUnavailable || time.Since(began) > e2e.Patience {
			return fmt.Errorf("remote write: %d %s", status, text)
		}
	}
}

type trailer struct {
	Status          string
	Series, Samples int
	Checksum        string
}

// A term is all that one series adds to a trailer.
type term struct {
	labels  []prompb.Label
	samples int
	hash    uint64
}

const golden = 0x9E3779B97F4A7C15

func termOf(s prompb.TimeSeries) term {
	var name []byte
	for _, l := range s.Labels {
		name = slices.Concat(name, []byte(l.Name), []byte{0xFF}, []byte(l.Value), []byte{0xFF})
	}
	sum := uint64(len(s.Samples))
	for _, sample := range s.Samples {
		sum += mix(math.Float64bits(sample.Value) ^ uint64(sample.Timestamp)*golden)
	}
	return term{s.Labels, len(s.Samples), mix(xxhash.Sum64(name) ^ mix(sum))}
}

func reference(terms ...term) trailer {
	slices.SortFunc(terms, func(a, b term) int {
		return slices.CompareFunc(a.labels, b.labels, func(a, b prompb.Label) int {
			return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Value, b.Value))
		})
	})
	want, checksum := trailer{Status: "complete", Series: len(terms)}, uint64(0)
	for _, t := range terms {
		want.Samples, checksum = want.Samples+t.samples, checksum*golden+t.hash
	}
	want.Checksum = fmt.Sprintf("%016x", checksum)
	return want
}

func gridReference(minutes int) trailer {
	terms := make([]term, *seriesCount)
	for n := range terms {
		terms[n] = termOf(gridSeries(n, minutes, everything))
	}
	return reference(terms...)
}

func requireExport(tb testing.TB, c *e2e.Cluster, want trailer, args ...string) {
	tb.Helper()
	line := c.Sluice("export", args...).DespiteLoss().Succeeded().LastLine()
	var got struct{ Trailer trailer }
	if err := json.Unmarshal([]byte(line), &got); err != nil || got.Trailer != want {
		tb.Fatalf("export %q ends with %s; want %+v", args, line, want)
	}
}

func requireGrid(tb testing.TB, c *e2e.Cluster, want trailer) {
	tb.Helper()
	requireExport(tb, c, want, "--match", `{job="grid"}`,
		"--start", "2026-01-01T00:00:00Z", "--end", "2026-01-04T00:00:00Z", "--format", "none")
}

// storage returns the names of one replica of each shard.
func storage(shards int, replica rune) []string {
	var names []string
	for shard := range shards {
		names = append(names, fmt.Sprintf("storage-%d-%c", shard, replica))
	}
	return names
}

// without waits until all nodes are ready, and runs writes while the named ones are frozen.
func without(c *e2e.Cluster, names []string, writes func(url string)) {
	c.AwaitReady()
	whileFrozen(c, names, func() { writes(c.URL) })
}

func whileFrozen(c *e2e.Cluster, names []string, run func()) {
	for _, name := range names {
		c.Pause(name)
	}
	run()
	for _, name := range names {
		c.Resume(name)
	}
}

// The replicas of the first shard.
const (
	replicaA = "storage-0-a"
	replicaB = "storage-0-b"
	replicaC = "storage-0-c"
)

var replicas = []string{replicaA, replicaB, replicaC}

// leader waits until one of the first shard's replicas leads it. All three must be running.
func leader(tb testing.TB, c *e2e.Cluster) (name string) {
	tb.Helper()
	e2e.Eventually(tb, func() error {
		for _, name = range replicas {
			if c.Metric(name, "sluice_replica_leading") == 1 {
				return nil
			}
		}
		return errors.New("no replica leads")
	})
	return name
}

// throughEveryPair runs check three times, each with one replica of the first shard frozen.
func throughEveryPair(c *e2e.Cluster, check func()) {
	for _, name := range replicas {
		without(c, []string{name}, func(string) { check() })
	}
}

// Package prometheus_test runs a cluster together with a real Prometheus, the one
// on PATH. Remote write 2.0 and streamed remote read need its version 3.
package prometheus_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/series"
)

func TestMain(m *testing.M) { e2e.Main(m) }

func up(t *testing.T, flags ...string) (*e2e.Cluster, *client.Client) {
	t.Helper()
	cluster := e2e.Up(t, append([]string{"--shards", "2", "--leaves", "2", "--mids", "1", "--memory", "64MiB"}, flags...)...)
	c, err := client.New(client.Config{Servers: []string{cluster.URL}})
	check(t, err)
	t.Cleanup(c.Close)
	return cluster, c
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func isVersion3(t *testing.T) bool {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), e2e.Tool(t, "prometheus"), "--version").CombinedOutput()
	check(t, err)
	return strings.Contains(string(out), ", version 3.")
}

// startPrometheus returns the URL of a Prometheus that runs until the test ends.
func startPrometheus(t *testing.T, config string, flags ...string) string {
	t.Helper()
	return e2e.RunPrometheus(t.Context(), t, config, flags...)
}

// An answer is the JSON envelope of Prometheus's API.
type answer struct {
	Status, Error string
	Warnings      []string
	Data          json.RawMessage
}

func ask(t *testing.T, endpoint string, form url.Values) (a answer) {
	t.Helper()
	response, err := http.Get(endpoint + "?" + form.Encode())
	check(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	check(t, errors.Join(err, json.Unmarshal(body, &a)))
	return a
}

func seconds(millis int64) string { return strconv.FormatFloat(float64(millis)/1000, 'f', 3, 64) }

func rangeQuery(t *testing.T, server, expression string, start, end, step int64) answer {
	t.Helper()
	return ask(t, server+"/api/v1/query_range", url.Values{"query": {expression}, "start": {seconds(start)}, "end": {seconds(end)}, "step": {seconds(step)}})
}

// A sample can be compared bit for bit.
type sample struct {
	series string
	time   int64
	bits   uint64
}

func sampleOf(labels map[string]string, t int64, bits uint64) sample {
	return sample{fmt.Sprintf("%q", labels), t, bits}
}

// samples returns the points of a range query, which must have succeeded without warnings.
func (a answer) samples(t *testing.T) (samples []sample) {
	t.Helper()
	if a.Status != "success" || len(a.Warnings) > 0 {
		t.Fatalf("%s: %s %q", a.Status, a.Error, a.Warnings)
	}
	var data struct {
		Result []struct {
			Metric map[string]string
			Values [][2]any
		}
	}
	check(t, json.Unmarshal(a.Data, &data))
	for _, s := range data.Result {
		for _, point := range s.Values {
			v, err := strconv.ParseFloat(point[1].(string), 64)
			check(t, err)
			samples = append(samples, sampleOf(s.Metric, int64(math.Round(point[0].(float64)*1000)), series.Bits(v)))
		}
	}
	return samples
}

func export(t *testing.T, c *client.Client, match string, start, end int64, step time.Duration, agg string) (samples []sample) {
	t.Helper()
	query := client.Query{Match: []string{match}, Start: time.UnixMilli(start), End: time.UnixMilli(end), Step: step, Agg: agg}
	_, err := c.Export(t.Context(), query, func(s client.Series) error {
		for i, at := range s.Timestamps {
			samples = append(samples, sampleOf(s.Labels, at, math.Float64bits(s.Values[i])))
		}
		return nil
	})
	check(t, err)
	return samples
}

// differ describes the first difference. Nothing to compare is a failure too.
func differ(got, want []sample) error {
	if len(want) > 0 && slices.Equal(got, want) {
		return nil
	}
	i := 0
	for i < min(len(got), len(want)) && got[i] == want[i] {
		i++
	}
	return fmt.Errorf("%d samples, want %d; number %d is %v, want %v", len(got), len(want), i, got[i:min(i+1, len(got))], want[i:min(i+1, len(want))])
}

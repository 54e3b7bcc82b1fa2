package exports_test

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/transfer/export"
)

func estimateOf(t *testing.T, c *e2e.Cluster, args ...string) export.Estimate {
	t.Helper()
	out := c.Sluice("export", append(args, "--estimate")...).Succeeded()
	var answer struct{ Estimate export.Estimate }
	if err := json.Unmarshal([]byte(out.Stdout), &answer); err != nil {
		t.Fatal(err)
	}
	return answer.Estimate
}

func within(got, want int64, share float64) bool {
	return math.Abs(float64(got)/float64(want)-1) <= share
}

// Half of all series lie on one shard of twelve, so a few shards are no fair sample.
func TestPlansAreEvenWhereOneDeviceHasHalfTheSeries(t *testing.T) {
	t.Parallel()
	const total, parts = 40_000, 4
	c := e2e.Up(t, "--shards", "12", "--leaves", "2", "--mids", "0", "--shard-by", "device")
	batch := make([]client.Series, total)
	for i := range batch {
		device := "huge"
		if i%2 == 1 {
			device = "small-" + strconv.Itoa(i/10)
		}
		labels := map[string]string{"__name__": "load", "device": device, "port": strconv.Itoa(i)}
		batch[i] = client.Series{Labels: labels, Timestamps: []int64{1000}, Values: []float64{float64(i)}}
	}
	write(t, c, batch...)

	job, plan := []string{"--match", "load", "--start", "0", "--end", "10"}, filepath.Join(t.TempDir(), "plan.json")
	if got := estimateOf(t, c, job...).Series; !within(got, total, 0.1) {
		t.Errorf("the estimate is %d series, of %d", got, total)
	}
	c.Sluice("export", append(job, "--plan", plan, "--parts", strconv.Itoa(parts))...).Succeeded()
	for part := range parts {
		out := c.Sluice("export", "--plan", plan, "--part", strconv.Itoa(part), "--format", "none").Succeeded()
		if got := trailerOf(t, out.LastLine()).Series; !within(got, total/parts, 0.2) {
			t.Errorf("part %d has %d series, of %d", part, got, total)
		}
	}
}

func TestEstimatesComeCloseToTheExport(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "10", "--leaves", "2", "--mids", "0", "--synthetic-series", "60000")
	for i, what := range [][]string{
		{"--match", "*"},
		{"--query", `rate({__name__="grid_active_power_kilowatts"}[5m])`, "--step", "1m"},
		{"--query", `sum by (feeder) (grid_active_power_kilowatts)`, "--step", "1m"},
	} {
		out := filepath.Join(t.TempDir(), fmt.Sprint(i, ".native"))
		job := slices.Concat(what, []string{"--start", "2026-01-05T00:00:00Z", "--end", "2026-01-05T05:59:00Z", "--out", out})
		estimate := estimateOf(t, c, job...)
		trailer := trailerOf(t, c.Sluice("export", job...).Succeeded().LastLine())
		file, err := os.Stat(out)
		if err != nil {
			t.Fatal(err)
		}
		if !within(estimate.Series, trailer.Series, 0.1) || !within(estimate.Samples, trailer.Samples, 0.1) ||
			!within(estimate.Bytes, file.Size(), 0.25) {
			t.Errorf("%q: the estimate is %+v, for %+v in %d bytes", what, estimate, trailer.Totals, file.Size())
		}
	}
}

func TestASurveyOfAQueryKnowsItsWholeRange(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "0")
	const noon = 1798977600000 // 2027-01-03
	for i, at := range []int64{noon - 6*3600_000, noon} {
		labels := map[string]string{"__name__": "kw", "meter": strconv.Itoa(i)}
		write(t, c, client.Series{Labels: labels, Timestamps: []int64{at}, Values: []float64{1}})
	}
	for _, query := range []string{"sum_over_time(kw[range()])", "sum by (meter) (sum_over_time(kw[range()]))", "kw"} {
		for _, when := range [][]string{{"--day", "2027-01-03"}, {"--start", "2027-01-03", "--end", "2027-01-04T00:00:00Z"}} {
			job := slices.Concat([]string{"--query", query, "--step", "6h", "--format", "none"}, when)
			want := c.Sluice("export", job...).Succeeded().LastLine()
			if got := c.Sluice("export", append(job, "--split-after=0", "--parallel", "2")...).Succeeded().LastLine(); got != want {
				t.Errorf("%q: two ranges give %s, and one %s", job, got, want)
			}
			if got := estimateOf(t, c, job...); got.Series != 2 || got.Samples != trailerOf(t, want).Samples {
				t.Errorf("%q: the estimate is %+v, for %s", job, got, want)
			}
		}
	}
}

func TestAThinnedExportHoldsItsShareOfSeries(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "1", "--mids", "0", "--synthetic-series", "20000")
	batch := make([]client.Series, 20_000)
	for i := range batch {
		labels := map[string]string{"__name__": "load", "port": strconv.Itoa(i), "pair": strconv.Itoa(i / 2)}
		batch[i] = client.Series{Labels: labels, Timestamps: []int64{60_000}, Values: []float64{1}}
	}
	write(t, c, batch...)
	for _, what := range []url.Values{
		{"match[]": {"load"}},
		{"match[]": {`{__name__=~"grid.*"}`}},
		{"query": {"load * 2"}, "step": {"60"}},
		{"query": {"sum by (pair) (load)"}, "step": {"60"}},
	} {
		count := func(thin int) int64 {
			what.Set("thin", strconv.Itoa(thin))
			header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
			reply := e2e.Post(t, c.URL+"/api/v1/export?start=0&end=60", header, []byte(what.Encode()))
			return trailerOf(t, reply.Text[strings.LastIndex(reply.Text, `{"trailer"`):]).Series
		}
		all := count(1)
		for _, thin := range []int{10, 64} {
			if got := count(thin); !within(got, all/int64(thin), 0.3) {
				t.Errorf("%v: got %d of %d series", what, got, all)
			}
		}
	}
}

package exports_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/httpapi/status"
)

const growthDay, growthMidnight = "2026-01-05", 1767571200000

func meters(at int64) e2e.Samples {
	samples := e2e.Samples{}
	for i := range 200 {
		samples[e2e.Point{Name: fmt.Sprint("meter_", i), Time: growthMidnight + at}] = float64(i)
	}
	return samples
}

// startGet sends a request, and returns a function that reads its answer.
func startGet(t *testing.T, c *e2e.Cluster, request string) (finish func() string) {
	response, err := c.HTTP.Get(c.URL + request)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { response.Body.Close() })
	return func() string {
		text, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("%s gives %s: %.300s: %v", request, response.Status, text, err)
		}
		return string(text)
	}
}

func TestAnswersStayTheSameWhileShardsAreSplitUnderThem(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "2", "--mids", "1", "--spares", "9", "--synthetic-series", "20000")
	c.Save(meters(0))
	const all, hour = `{__name__=~".%2B"}`, "&start=1767571200&end=1767574800"
	requests := []string{
		"/api/v1/export?match[]=" + all + hour,
		"/api/v1/export?step=60&match[]=" + all + hour,
		"/api/v1/export?step=5&query=" + url.QueryEscape(`sum by (device) ({source="synthetic"})`) + hour,
		"/api/v1/label/__name__/values?" + hour,
		"/api/v1/label/device/values?" + hour,
	}
	var want []string
	var underWay []func() string
	for _, request := range requests {
		want, underWay = append(want, startGet(t, c, request)()), append(underWay, startGet(t, c, request))
	}
	c.Sluice("grow", "--shards", "5").Succeeded()
	for i, request := range requests {
		for _, got := range []string{underWay[i](), startGet(t, c, request)()} {
			if got != want[i] {
				t.Errorf("%s has %d bytes and not %d, and ends with %s", request, len(got), len(want[i]), got[max(len(got)-300, 0):])
			}
		}
	}
}

func TestASplitIsNeitherAChangeNorALoss(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0", "--spares", "6")
	c.Save(meters(0))
	c.Down() // so that the log has a leap of its term
	c.Up()
	raw, stepped := filepath.Join(t.TempDir(), "raw"), filepath.Join(t.TempDir(), "stepped")
	refresh := func(verdict int, phrases ...string) {
		for out, flags := range map[string][]string{raw: nil, stepped: {"--step", "1m"}} {
			c.Sluice("verify", out).Exited(verdict)
			c.Sluice("export", append(flags, "--match", `{__name__=~".+"}`, "--day", growthDay, "--if-changed", "--out", out)...).Exited(0, phrases...)
		}
	}
	refresh(1)
	c.Sluice("grow", "--shards", "3").Succeeded()
	refresh(0, "is fresh")
	c.Save(meters(3_600_000))
	refresh(4)
	refresh(0, "is fresh")
}

func TestAGapIsFetchedByItsCountOfShards(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "0", "--spares", "9", "--shard-by", "__name__")
	c.Save(meters(0))
	c.Sluice("grow", "--shards", "2").Succeeded()
	export := func(flags ...string) (e2e.Samples, string) {
		out := c.Sluice("export", append(flags, "--match", `{__name__=~".+"}`, "--day", growthDay, "--format", "ndjson")...)
		lines, trailer, _ := strings.Cut(out.Stdout, `{"trailer"`)
		samples, err := e2e.ParseSamples(lines)
		if len(samples) == 0 {
			t.Fatal(err, out.Stderr)
		}
		return samples, trailer
	}
	var grown status.Map
	if err := json.Unmarshal([]byte(startGet(t, c, "/api/v1/map")()), &grown); err != nil {
		t.Fatal(err)
	}
	for _, name := range grown.Shards[1].Voters {
		c.Pause(name)
	}
	some, trailer := export("--allow-partial", "--shard-wait", "1s")
	if !strings.Contains(trailer, `[{"shard":1,"shard_count":2,"after":null}]`) {
		t.Fatalf("the trailer is %s", trailer)
	}
	for _, name := range []string{"night.native", "night.ndjson", "night"} {
		out := filepath.Join(t.TempDir(), name)
		c.Sluice("export", "--allow-partial", "--shard-wait", "0", "--match", `{__name__=~".+"}`, "--day", growthDay, "--out", out)
		e2e.Run(t, "verify", out).Exited(3)
	}
	for _, name := range grown.Shards[1].Voters {
		c.Resume(name)
	}
	c.Sluice("grow", "--shards", "4").Succeeded()
	c.Sluice("export", "--shards", "1", "--match", "m", "--day", growthDay, "--format", "none").Exited(1, "need --shard-count")
	for _, uncounted := range []string{"shards=1", "skip_shards=1"} {
		reply := e2e.Post(t, c.URL+"/api/v1/export?match[]=m&start=0&end=1&"+uncounted, nil, nil)
		if reply.Status != http.StatusBadRequest || !strings.Contains(reply.Text, "need shard_count") {
			t.Errorf("%s gets %+v", uncounted, reply)
		}
	}
	rest, _ := export("--shards", "1", "--shard-count", "2")
	if err := some.With(rest).Diff(meters(0)); err != nil || len(some)+len(rest) != len(meters(0)) {
		t.Errorf("the two exports have %d and %d samples: %v", len(some), len(rest), err)
	}
}

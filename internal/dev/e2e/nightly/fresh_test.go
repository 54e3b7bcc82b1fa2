package nightly_test

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

const hour = day / 24

// hourly returns a sample every hour of the days up to the one at last, for each of so many series.
func hourly(count int, last int64, days int) e2e.Samples {
	samples := e2e.Samples{}
	for i := range count {
		for t := last - int64(days-1)*day; t < last+day; t += hour {
			samples[e2e.Point{Name: "m" + strings.Repeat("a", i), Time: t}] = 10
		}
	}
	return samples
}

// samplesRead returns how many the storage nodes read for an action.
func samplesRead(c *e2e.Cluster, action func()) (read float64) {
	add := func(sign float64) {
		c.AwaitIdle()
		for _, n := range c.State().Nodes {
			if strings.HasPrefix(n.Name, "storage-") {
				read += sign * c.Metric(n.Name, "sluice_samples_read_total")
			}
		}
	}
	add(-1)
	action()
	add(1)
	return read
}

func TestQuietNightsAreNotReadAgain(t *testing.T) {
	t.Parallel()
	const count, days = 200, 3
	c := e2e.Up(t, "--shards", "2", "--leaves", "2", "--mids", "1")
	c.Save(hourly(count, midnight, days))
	job := func(more ...string) []string {
		return slices.Concat([]string{"--match", "*", "--day", "2027-01-03", "--last", "3", "--out", t.TempDir() + "/{day}"}, more)
	}
	raw, maxima, untallied := job(), job("--step", "1d", "--agg", "max", "--if-changed"), job("--step", "1d", "--agg", "min")
	check := func(job []string) float64 {
		return samplesRead(c, func() {
			if said := c.Sluice("export", append(job, "--if-changed")...).Succeeded().Stderr; strings.Count(said, "is fresh") != days {
				t.Fatalf("%q says %s", job, said)
			}
		})
	}
	const night = 2 * count * 24 // on two replicas
	for _, job := range [][]string{raw, maxima, untallied} {
		c.Sluice("export", job...).Succeeded()
		check(job)
	}
	c.Save(e2e.Samples{{Name: "m", Time: midnight + day}: 1})
	for _, job := range [][]string{raw, maxima, untallied} {
		if read := check(job); read > night/4 {
			t.Errorf("the second check of %q reads %v samples", job, read)
		}
	}

	c.Save(e2e.Samples{{Name: "m", Time: midnight + 1}: 5}) // no maximum changes
	if first, second := check(maxima), check(maxima); first < night || second > night/4 {
		t.Errorf("after a late sample, two checks read %v and %v samples", first, second)
	}
	for _, job := range [][]string{raw, untallied} {
		e2e.Run(t, "verify", "--server", c.URL, filepath.Dir(job[7])).Exited(4, "2027-01-03 is stale")
	}
}

func TestASampleThatComesAndGoesDuringAnExportMakesItStale(t *testing.T) {
	t.Parallel()
	c := up(t)
	c.Save(hourly(2, midnight, 1))
	target, err := url.Parse(c.URL)
	must(t, err)
	proxy, met, goOn := httputil.NewSingleHostReverseProxy(target), make(chan struct{}), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/api/v1/export" {
			proxy.ServeHTTP(w, r)
			return
		}
		met <- struct{}{}
		<-goOn
		recorded := httptest.NewRecorder()
		proxy.ServeHTTP(recorded, r)
		met <- struct{}{}
		<-goOn
		maps.Copy(w.Header(), recorded.Header())
		_, _ = recorded.Body.WriteTo(w) // the export fails without it
	}))
	defer server.Close()
	out := filepath.Join(t.TempDir(), "out.csv")
	export := e2e.Command(t, "export", "--server", server.URL, "--match", "*", "--day", "2027-01-03", "--step", "1h", "--if-changed", "--out", out)
	must(t, export.Start())
	<-met
	c.Save(e2e.Samples{{Name: "passing", Time: midnight}: 1})
	goOn <- struct{}{}
	<-met
	c.Sluice("delete", "--match", "passing", "--all-time", "--yes").Succeeded()
	goOn <- struct{}{}
	must(t, export.Wait())
	e2e.Run(t, "verify", "--server", c.URL, out).Exited(4, "is stale")
}

func TestEmptyOldDaysStayHarmlessOnceAMinimumIsSet(t *testing.T) {
	t.Parallel()
	c := up(t)
	c.Save(hourly(2, midnight, 1))
	job := []string{"--match", "*", "--day", "2027-01-03", "--last", "3", "--if-changed", "--out", t.TempDir() + "/{day}"}
	c.Sluice("export", job...).Succeeded()
	c.Sluice("export", append(job, "--min-series", "2")...).Succeeded()
}

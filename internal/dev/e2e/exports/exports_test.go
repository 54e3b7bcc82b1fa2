// Package exports_test runs `sluice export` and plain HTTP clients against real processes.
package exports_test

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

func TestMain(m *testing.M) { e2e.Main(m) }

func fileFormats() []string { return []string{"parquet", "arrow", "csv", "ndjson", "native"} }

func trailerOf(t *testing.T, line string) result.Trailer {
	t.Helper()
	trailer, err := result.ParseEnding([]byte(line))
	if err != nil {
		t.Fatal(err)
	}
	return trailer
}

func write(t *testing.T, c *e2e.Cluster, batch ...client.Series) {
	t.Helper()
	writer, err := client.New(client.Config{Servers: []string{c.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	if err := writer.Write(t.Context(), batch...); err != nil {
		t.Fatal(err)
	}
}

func TestSpecialValues(t *testing.T) {
	c := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "1")
	write(t, c, client.Series{
		Labels:     map[string]string{"__name__": "m"},
		Timestamps: []int64{1000, 2000, 3000, 4000, 5000, 6000},
		Values:     []float64{1, math.NaN(), math.Inf(1), math.Inf(-1), math.Float64frombits(series.StaleNaN), 2},
	})
	query := []string{"--match", "m", "--start", "1", "--end", "6"}
	raw := c.Sluice("export", query...).Succeeded()
	want := `{"metric":{"__name__":"m"},"timestamps":[1000,2000,3000,4000,5000,6000],"values":[1,"NaN","+Inf","-Inf","NaN",2],"stale":[5000]}`
	if raw.Stdout != want+"\n"+raw.LastLine()+"\n" {
		t.Errorf("got %s", raw.Stdout)
	}
	stepped := c.Sluice("export", append(query, "--step", "1s")...).Succeeded()
	if want := `"timestamps":[1000,2000,3000,4000,6000],"values":[1,"NaN","+Inf","-Inf",2]}`; !strings.Contains(stepped.Stdout, want) {
		t.Errorf("with a step, got %s", stepped.Stdout)
	}
	for _, format := range fileFormats() {
		out := filepath.Join(t.TempDir(), "out."+format)
		if got := c.Sluice("export", append(query, "--out", out)...).Succeeded().LastLine(); got != raw.LastLine() {
			t.Errorf("%s gives %s", format, got)
		}
		e2e.Run(t, "verify", out).Succeeded()
	}
}

func TestChunksDoNotLeakPastTheRange(t *testing.T) {
	c := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "1")
	s := client.Series{Labels: map[string]string{"__name__": "m"}}
	for minute := range 3 * 1440 {
		s.Timestamps = append(s.Timestamps, time.Date(2027, 1, 2, 0, minute, 0, 0, time.UTC).UnixMilli())
		s.Values = append(s.Values, float64(minute))
	}
	write(t, c, s)
	// Stored chunks end at midnight in UTC, so Oslo's midnight lies inside one.
	for _, test := range []struct {
		flags       string
		first, last int
	}{
		{"--day 2027-01-02", 0, 1439},
		{"--day 2027-01-03", 1440, 2879},
		{"--day 2027-01-03 --tz Europe/Oslo", 1380, 2819},
		{"--day 2027-01-04 --tz Europe/Oslo", 2820, 4259},
		{"--start 2027-01-03T10:30:00Z --end 2027-01-03T10:35:00Z", 2070, 2075},
	} {
		got := c.Sluice("export", append([]string{"--match", "m"}, strings.Fields(test.flags)...)...).Succeeded()
		if trailerOf(t, got.LastLine()).Samples != int64(test.last-test.first+1) ||
			!strings.Contains(got.Stdout, fmt.Sprintf(`"values":[%d,`, test.first)) || !strings.Contains(got.Stdout, fmt.Sprintf(",%d]}", test.last)) {
			t.Errorf("%s gives %s", test.flags, got.LastLine())
		}
	}
	nothing := c.Sluice("export", "--match", "absent", "--day", "2027-01-03").Succeeded()
	if want := string(result.Trailer{}.Line()); nothing.Stdout != want {
		t.Errorf("no match gives %s", nothing.Stdout)
	}
}

// A job is an export of generated series, and the trailer that it must have.
type job struct {
	*e2e.Cluster
	data, query []string
	want        string
}

// newJob starts a cluster whose export is several times what its windows and sockets can hold.
func newJob(t *testing.T, count int, flags ...string) job {
	t.Helper()
	j := job{data: []string{"--synthetic-series", fmt.Sprint(count), "--synthetic-values", "noise"}}
	j.Cluster = e2e.Up(t, slices.Concat([]string{"--shards", "2", "--leaves", "2", "--mids", "1", "--memory", "64MiB"}, j.data, flags)...)
	return j.matching(t, `{source="synthetic"}`)
}

func (j job) matching(t *testing.T, selector string) job {
	t.Helper()
	j.query = []string{"--match", selector, "--start", "1798934400", "--end", "1799020799"}
	j.want = strings.TrimSpace(e2e.Run(t, slices.Concat([]string{"reference", "--seed", "1"}, j.data, j.query)...).Succeeded().Stdout)
	return j
}

func (j job) args(more ...string) []string {
	return slices.Concat([]string{"export", "--server", j.URL}, j.query, more)
}

func TestResumeAfterKillsAtAnyMoment(t *testing.T) {
	j := newJob(t, 20_000)
	// Each takes about as long to write and read back.
	for _, c := range []struct{ name, plans, parallel string }{
		{"out.parquet", "p[01].", "2"}, {"out.arrow", "p0[0-4]", "3"}, {"out.csv.zst", "p0[01]", "1"},
		{"out.ndjson", "p0[0-4]", "1"}, {"out.native", "p..", "3"},
	} {
		j := j.matching(t, `{plan=~"`+c.plans+`"}`)
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			out := filepath.Join(t.TempDir(), c.name)
			args := j.args("--out", out, "--resume", "--split-after=0", "--parallel", c.parallel)
			kills := 0
			// Each run lives a little longer than the last, until one gets to the end.
			for life := 10 * time.Millisecond; ; life += life / 3 {
				var stderr bytes.Buffer
				cmd := e2e.Command(t, args...)
				if cmd.Stderr = &stderr; cmd.Start() != nil {
					t.Fatal("the command did not start")
				}
				timer := time.AfterFunc(life, func() { _ = cmd.Process.Kill() })
				err := cmd.Wait()
				if timer.Stop(); err == nil {
					break
				}
				if kills++; cmd.ProcessState.Exited() {
					t.Fatalf("run %d failed: %s", kills, &stderr)
				}
				if _, err := os.Stat(out); err == nil {
					e2e.Run(t, "verify", out).Succeeded()
				}
			}
			if got := e2e.Run(t, args...).Succeeded().LastLine(); got != j.want || kills == 0 {
				t.Errorf("after %d kills, got %s, want %s", kills, got, j.want)
			}
			if got := e2e.Run(t, "verify", out).Succeeded(); !strings.Contains(got.Stdout+got.Stderr, j.want) {
				t.Errorf("verify says %s%s", got.Stdout, got.Stderr)
			}
			if _, err := os.Stat(out + ".partial"); err == nil {
				t.Error("the staging folder is left")
			}
		})
	}
}

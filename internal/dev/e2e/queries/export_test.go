package queries_test

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

var full = flag.Bool("full", false, "run the memory test with millions of groups")

// reference returns the trailer that an export with these flags must have.
func reference(t *testing.T, data, query []string) string {
	return strings.TrimSpace(e2e.Run(t, slices.Concat([]string{"reference"}, data, query)...).Succeeded().Stdout)
}

func day(query, step string) []string {
	return []string{"--query", query, "--step", step, "--day", "2027-01-03"}
}

func TestEveryFormatEqualsTheReference(t *testing.T) {
	t.Parallel()
	data := []string{"--synthetic-series", "8000"}
	c := e2e.Up(t, data...)
	for _, query := range [][]string{
		day("avg(grid_voltage_volts)", "30s"), // one series without labels, in two blocks
		day(`sum by (feeder) (last_over_time({plan=~"p0."}[1h]))`, "1h"),
		day("grid_reactive_power_kilovars / ignoring (plan) grid_active_power_kilowatts", "15m"),
	} {
		want := reference(t, data, query)
		for _, format := range []string{"parquet", "arrow", "csv", "ndjson", "native"} {
			out := filepath.Join(t.TempDir(), "out."+format)
			if got := c.Sluice("export", append(query, "--out", out)...).Succeeded().LastLine(); got != want {
				t.Errorf("%s as %s: got %s, want %s", query[1], format, got, want)
			}
			if got := e2e.Run(t, "verify", out).Succeeded().Stdout; !strings.Contains(got, want) {
				t.Errorf("%s as %s: verify gives %s, want %s", query[1], format, got, want)
			}
		}
		if got := c.Sluice("export", append(query, "--format", "none", "--split-after=0", "--parallel", "3")...).Succeeded().LastLine(); got != want {
			t.Errorf("%s in parts: got %s, want %s", query[1], got, want)
		}
	}
	c.Sluice("export", append(day("sum(x)", "1m"), "--allow-partial")...).Exited(2, "would look whole")
	c.Sluice("export", "--query", "x", "--day", "2027-01-03").Exited(2, "needs a step")
}

func TestAnAggregateSurvivesDeaths(t *testing.T) {
	t.Parallel()
	data := []string{"--synthetic-series", "60000"}
	c := e2e.Up(t, append(data, "--roots", "2")...)
	query := day(`avg by (device, phase) (last_over_time({source="synthetic"}[10m]))`, "20m")
	cmd := e2e.Command(t, slices.Concat([]string{"export", "--format", "ndjson", "--server", c.URL, "--server", c.Node("root-1").URL}, query)...)
	var stderr strings.Builder
	cmd.Stderr = &stderr
	stdout, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, victim := range []string{"leaf-1", "mid-0", "storage-2-a", "root-0"} {
		if _, err := io.CopyN(io.Discard, stdout, 500_000); err != nil {
			t.Fatalf("the export ended before %s could be killed: %v %s", victim, err, &stderr)
		}
		c.Kill(victim)
	}
	_, _ = io.Copy(io.Discard, stdout) // the exit status tells
	if err, want := cmd.Wait(), reference(t, data, query); err != nil || !strings.HasSuffix(strings.TrimSpace(stderr.String()), want) {
		t.Errorf("got %v %s, want %s", err, &stderr, want)
	}
}

func TestCancellingFreesEveryTierWithinASecond(t *testing.T) {
	t.Run("plain", func(t *testing.T) { cancelLongQueries(t, e2e.Up(t, "--synthetic-series", "1000000000"), http.Header{}) })
	t.Run("TLS", func(t *testing.T) {
		c := e2e.Up(t, "--synthetic-series", "1000000000", "--secure")
		secret, err := os.ReadFile(filepath.Join(c.Dir, "credentials", "read.token"))
		if err != nil {
			t.Fatal(err)
		}
		cancelLongQueries(t, c, http.Header{"Authorization": {"Bearer " + strings.TrimSpace(string(secret))}})
	})
}

func cancelLongQueries(t *testing.T, c *e2e.Cluster, header http.Header) {
	c.AwaitSettled()
	for _, query := range []string{
		`sum by (feeder) (avg_over_time({source="synthetic"}[1h]))`,
		`sum by (feeder) (last_over_time({source="synthetic"}[1h]))`,
		`sum(quantile_over_time(0.5, grid_voltage_volts[20d]))`,
		`max_over_time(vector(time())[2h:1ms]) + on () group_right grid_voltage_volts`,
	} {
		ctx, cancel := context.WithCancel(t.Context())
		form := url.Values{"query": {query}, "start": {"1798934400"}, "end": {"1799020800"}, "step": {"60"}}
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, c.URL+"/api/v1/query_range?"+form.Encode(), nil)
		request.Header = header
		ended := make(chan error)
		go func() {
			response, err := c.HTTP.Do(request)
			if err == nil {
				_, err = bufio.NewReader(response.Body).WriteTo(io.Discard)
				response.Body.Close()
			}
			ended <- err
		}()
		e2e.Eventually(t, func() error {
			if c.Metric("leaf-0", "sluice_streams_open") == 0 {
				return fmt.Errorf("%s has not reached the leaves", query)
			}
			return nil
		})
		time.Sleep(500 * time.Millisecond) // so that it is well into its work
		cancel()
		if err := <-ended; err == nil {
			t.Fatalf("%s ended by itself", query)
		}
		if err := c.IdleWithin(time.Second); err != nil {
			t.Fatalf("%s: a second after the client has left, %v", query, err)
		}
	}
}

func TestManyGroupsFitSmallServers(t *testing.T) {
	t.Parallel()
	const memoryCap = 64 << 20
	data := []string{"--synthetic-series", "300000"}
	quantile := `quantile(0.9, {source="synthetic",plan=~"p[01]."})`
	refusals := map[string]string{
		`sort({source="synthetic"})`:                           "sorting the result",
		`topk(1000000, {source="synthetic"})`:                  "ranking",
		`stddev_over_time(grid_voltage_volts{plan="p07"}[2y])`: "range of one series",
	}
	if *full {
		data[1] = "4000000"
		refusals[quantile] = "one group at one step" // 1.6 million values
		quantile = `quantile(0.9, {source="synthetic",plan=~"p0."})`
	}
	c := e2e.Up(t, append(data, "--memory", fmt.Sprint(memoryCap), "--storage-memory", fmt.Sprint(memoryCap))...)
	peaks := c.WatchMemory()
	times := []string{"--step", "5m", "--start", "2027-01-03T12:00:00Z", "--end", "2027-01-03T12:20:00Z"}
	for _, query := range []string{
		`sum by (__name__, device, phase) ({source="synthetic"})`,
		// The groups come in no order.
		`avg by (a, phase, plan) (label_replace({source="synthetic"}, "a", "$3$2$1", "device", "(.*)(.)(.)"))`,
		quantile,
		`count(rate(grid_energy_watthours_total[5m]) > on (device, phase) grid_current_amperes / 100)`,
	} {
		flags := append([]string{"--query", query}, times...)
		if got, want := c.Sluice("export", append(flags, "--format", "none")...).Succeeded().LastLine(), reference(t, data, flags); got != want {
			t.Errorf("%s: got %s, want %s", query, got, want)
		} else {
			t.Logf("%s: %s", query, got)
		}
	}
	for query, cause := range refusals {
		if reply := post(t, c, "/api/v1/query", "query", query); reply.Status != http.StatusUnprocessableEntity || !strings.Contains(reply.Text, cause) {
			t.Errorf("%s: got %d %.300s, want a refusal that names %q", query, reply.Status, reply.Text, cause)
		}
	}
	c.RequireAlive()
	for role, peak := range peaks() {
		if t.Logf("%s: peak %d MiB", role, peak.Held()>>20); peak.Held() > memoryCap {
			t.Errorf("a %s passed its cap with %+v", role, peak)
		}
	}
}

func TestTheManualsExamplesRun(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--synthetic-series", "10000")
	for _, snippet := range e2e.Snippets(t, "docs/promql.md", "sh") {
		out := e2e.Shell(t, t.TempDir(), snippet.Text, "URL="+c.URL).Succeeded()
		if !strings.Contains(out.Stdout, `"status":"success"`) && !strings.Contains(out.Stdout, `"status":"complete"`) {
			t.Errorf("%s printed %s", snippet.Text, out.Stdout)
		}
	}
}

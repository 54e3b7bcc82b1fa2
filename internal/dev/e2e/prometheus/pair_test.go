package prometheus_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// valueNow returns the one value that an export of the query has at present.
func (r receiver) valueNow(query string) (float64, error) {
	now := seconds(time.Now().UnixMilli())
	cmd := e2e.Command(r.t, "export", "--server", r.URL, "--ca-file", filepath.Join(r.credentials, "ca.pem"),
		"--query", query, "--start", now, "--end", now, "--step", "1m", "--format", "ndjson")
	cmd.Env = append(cmd.Environ(), r.token("read"))
	out := e2e.Finish(r.t, cmd).Succeeded().Stdout
	var first struct{ Values []float64 }
	if err := json.NewDecoder(strings.NewReader(out)).Decode(&first); err != nil || len(first.Values) != 1 || strings.Count(out, "\n") != 2 {
		return 0, fmt.Errorf("%s gives %s", query, out)
	}
	return first.Values[0], nil
}

func (r receiver) awaitValue(query string, want float64) {
	r.t.Helper()
	e2e.Eventually(r.t, func() error {
		got, err := r.valueNow(query)
		if err == nil && got != want {
			err = fmt.Errorf("%s gives %v, want %v", query, got, want)
		}
		return err
	})
}

// The load falls once a server is dead, so a query that goes on using that server's last sample fails too.
func TestSendersAPairCountsEachMeterOnce(t *testing.T) {
	t.Parallel()
	for _, dies := range []string{"a", "b"} {
		t.Run(dies+" dies", func(t *testing.T) {
			t.Parallel()
			r, gauge := newReceiver(t), e2e.Snippets(t, "docs/senders.md", "promql")[0].Text
			var kw atomic.Int64
			kw.Store(300)
			meters := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Type", "text/plain; version=0.0.4")
				fmt.Fprintf(w, "grid_kw{feeder=\"f1\",meter=\"1\"} 100\ngrid_kw{feeder=\"f1\",meter=\"2\"} %d\n", kw.Load())
			}))
			t.Cleanup(meters.Close)
			doomed, kill := context.WithCancel(t.Context())
			defer kill()
			for _, replica := range []string{"a", "b"} {
				life := t.Context()
				if replica == dies {
					life = doomed
				}
				config := strings.NewReplacer("replica: a", "replica: "+replica,
					"/api/v1/write\n", "/api/v1/write\n    queue_config: {batch_send_deadline: 100ms}\n").Replace(r.manual("Prometheus"))
				e2e.RunPrometheus(life, t, config+fmt.Sprintf(
					"\nscrape_configs:\n- {job_name: grid, scrape_interval: 200ms, static_configs: [{targets: [%q]}]}\n", meters.Listener.Addr()))
			}
			r.awaitValue("sum(grid_kw)", 800) // both copies are saved
			r.awaitValue(gauge, 400)
			kill()
			r.awaitValue(gauge, 400)
			kw.Store(200)
			r.awaitValue("sum(grid_kw)", 700) // the dead server's last samples still show
			r.awaitValue(gauge, 300)
		})
	}
}

// Two counters rise by 1 and 3 a second. Each server is away for a while, and the two scrape at different moments.
func TestSendersAPairCountsEachCounterOnce(t *testing.T) {
	t.Parallel()
	cluster, _ := up(t)
	const start, hour = 1767225600, 3600
	var rows strings.Builder
	rows.WriteString("timestamp,feeder,meter,_replica,grid_energy_total\n")
	for i, replica := range []string{"a", "b"} {
		for at := 7 * i; at < hour; at += 15 {
			if away := at/600 == 1+2*i; !away {
				fmt.Fprintf(&rows, "%d,f1,m1,%s,%d\n%[1]d,f1,m2,%[2]s,%[4]d\n", start+at, replica, 5000+at, 5000+3*at)
			}
		}
	}
	importCounters(t, cluster, rows.String())

	counter := e2e.Snippets(t, "docs/senders.md", "promql")[1].Text
	points := rangeQuery(t, cluster.URL, counter, (start+300)*1000, (start+hour-60)*1000, 60_000).samples(t)
	for _, point := range points {
		if got := math.Float64frombits(point.bits); math.Abs(got-4) > 1e-9 {
			t.Errorf("at %d the rate is %v, want 4", point.time, got)
		}
	}
	if len(points) != 55 {
		t.Errorf("%d points, want 55", len(points))
	}
}

// Each meter's register jumps every 15 minutes, and the two servers scrape 30 s apart, so their windows see different jumps.
// A query that picks a copy by its rate counts too many of them.
func TestSendersAPairDoesNotOverstateACounterThatJumps(t *testing.T) {
	t.Parallel()
	cluster, _ := up(t)
	const start, meters, period, length = 1767225600, 60, 900, 4 * 3600
	var rows strings.Builder
	rows.WriteString("timestamp,feeder,meter,_replica,grid_energy_total\n")
	for replica, lag := range map[string]int{"a": 7, "b": 37} {
		for meter := range meters {
			for at := lag; at < length+period; at += 60 { // each meter gains 1 a second on average
				fmt.Fprintf(&rows, "%d,f1,m%d,%s,%d\n", start+at, meter, replica, 100_000+period*((at+meter*period/meters)/period))
			}
		}
	}
	importCounters(t, cluster, rows.String())

	counter := e2e.Snippets(t, "docs/senders.md", "promql")[1].Text
	points := rangeQuery(t, cluster.URL, counter, (start+600)*1000, (start+length+300)*1000, 300_000).samples(t)
	var sum float64
	for _, point := range points {
		sum += math.Float64frombits(point.bits)
	}
	if mean := sum / (length / 300); math.Abs(mean/meters-1) > 0.001 {
		t.Errorf("the mean rate is %v, want %d", mean, meters)
	}
}

func importCounters(t *testing.T, cluster *e2e.Cluster, rows string) {
	t.Helper()
	load := e2e.Command(t, "import", "--server", cluster.URL, "--label-column=feeder", "--label-column=meter", "--label-column=_replica", "-")
	load.Stdin = strings.NewReader(rows)
	e2e.Finish(t, load).Succeeded()
}

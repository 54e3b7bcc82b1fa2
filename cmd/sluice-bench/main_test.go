package main

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// run runs a command line, and returns the figures of its last run.
func run(t *testing.T, line string) (map[string]float64, error) {
	t.Helper()
	var stdout bytes.Buffer
	root := newRootCommand()
	root.SetArgs(append([]string{"--json", "--sluice", e2e.Program(t)}, strings.Fields(line)...))
	root.SetOut(&stdout)
	root.SetErr(t.Output())
	if err := root.ExecuteContext(t.Context()); err != nil {
		return nil, err
	}
	var report struct{ Runs []map[string]float64 }
	if err := json.Unmarshal(stdout.Bytes(), &report); err != nil {
		t.Fatal(err)
	}
	return report.Runs[len(report.Runs)-1], nil
}

func TestScenarios(t *testing.T) {
	const shape = " --shards 2 --leaves 2 --mids 1"
	for name, c := range map[string]struct {
		line, figure string
		least        float64
	}{
		"generated": {"export --synthetic-series 50000 --match {plan=\"p07\"} --format parquet --repeat 2", "series", 1000},
		"stored":    {"export --stored-series 200 --stored-days 2", "series", 200},
		"faults":    {"faults --synthetic-series 100000 --count 2 --role leaf,storage --interval 50ms --hold 200ms", "faults", 2},
		"crowd":     {"crowd --synthetic-series 1000000 --clients 3 --format ndjson --duration 100ms --probes 3", "clients_served", 3},
		"cancel":    {"cancel --synthetic-series 1000000000 --queries 8 --wave 2", "goroutines_after", 1},
		"small":     {"small --synthetic-series 1000000 --queries 5 --idle 10ms", "query_max_ms", 0},
		"devices":   {"devices --stored-series 400 --minutes 70 --huge-device 3 --shard-by device --clients 2 --duration 50ms", "queries_per_second", 1},
		"grafana":   {"grafana --stored-series 2000 --minutes 400 --users 2 --duration 20ms --rate 20000 --peers=", "panels_sluice_p99_ms", 0},
		"huge":      {"export --stored-series 400 --minutes 5 --huge-device 3 --shard-by device", "series", 400},
		"live":      {"live --series 9000 --senders 3 --minutes 4 --churn 20 --roots 2 --night --quiet-for 1ms --crash", "samples", 24000},
		"night":     {"night --series 2000 --other-minutes 60 --until 1439 --rate 20000 --duration 200ms --repeat 2", "beside_nights", 1},
		"priority":  {"priority --synthetic-series 2000 --series 5000 --senders 3 --rate 50000 --duration 200ms --exports 2 --churn 0", "beside_samples", 10000},
		"write":     {"write --series 3000 --live-minutes 3 --export", "samples", 5900},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			figures, err := run(t, c.line+shape)
			if got, ok := figures[c.figure]; err != nil || !ok || got < c.least {
				t.Errorf("got %v, %v; want %s of %v or more", figures, err, c.figure, c.least)
			}
		})
	}
}

func TestSendersAtAFixedRateAreChecked(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0")
	traffic := " --series 9000 --minutes 3 --churn 0 --server " + c.URL
	for _, part := range []string{"0", "1"} {
		if _, err := run(t, "check"+traffic); err == nil || !strings.Contains(err.Error(), "WRONG ANSWER") {
			t.Errorf("before part %s: got %v", part, err)
		}
		figures, err := run(t, "send --rate 1e5 --senders 3 --parts 2 --part "+part+traffic)
		if err != nil || figures["rate_kept_percent"] <= 0 {
			t.Fatalf("got %v, %v", figures, err)
		}
	}
	if figures, err := run(t, "check"+traffic); err != nil || figures["series"] != 9000 {
		t.Errorf("got %v, %v", figures, err)
	}
}

func TestCompare(t *testing.T) {
	t.Parallel()
	e2e.Tool(t, "victoria-metrics")
	e2e.Tool(t, "prometheus")
	figures, err := run(t, "compare --shards 1 --leaves 1 --mids 0 --stored-series 100 --parallel 2")
	if err != nil || figures["sluice_to_victoria_metrics_ratio"] <= 0 || figures["sluice_to_prometheus_ratio"] <= 0 ||
		figures["sluice_remote_read_million_samples_per_second"] <= 0 {
		t.Errorf("got %v, %v", figures, err)
	}
	figures, err = run(t, "compare --shards 1 --leaves 1 --mids 0 --stored-series 100 --format ndjson")
	if err != nil || figures["sluice_http_million_samples_per_second"] <= 0 {
		t.Errorf("ndjson gave %v, %v", figures, err)
	}
}

func TestGrafanaBesideAPeer(t *testing.T) {
	t.Parallel()
	e2e.Tool(t, "victoria-metrics")
	figures, err := run(t, "grafana --shards 1 --leaves 0 --mids 0 --stored-series 2000 --minutes 400 --cold --cases feeders,panels")
	if err != nil || figures["geometric_mean_over_victoria_metrics_ratio"] <= 0 {
		t.Errorf("got %v, %v", figures, err)
	}
}

func TestYearsBesideAPeer(t *testing.T) {
	t.Parallel()
	e2e.Tool(t, "victoria-metrics")
	figures, err := run(t, "years --shards 1 --leaves 0 --mids 0 --stored-series 1200 --stored-days 3 --rate 2000 --cases all_raw,feeders_month,again")
	if err != nil || figures["geometric_mean_speed_ratio"] <= 0 {
		t.Errorf("got %v, %v", figures, err)
	}
}

func TestAWrongAnswerGivesNoFigures(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "0", "--synthetic-series", "1000")
	if _, err := run(t, "export --dir "+c.Dir); err != nil {
		t.Fatal(err)
	}
	// The nodes have read the file. From now on the benchmark expects other data than they serve.
	misleading, err := topology.Load(c.TopologyFile())
	if err != nil {
		t.Fatal(err)
	}
	misleading.Synthetic.Seed++
	if err := misleading.Save(c.TopologyFile()); err != nil {
		t.Fatal(err)
	}
	for _, scenario := range []string{"export", "faults", "small"} {
		if _, err := run(t, scenario+" --dir "+c.Dir); err == nil || !strings.Contains(err.Error(), "WRONG ANSWER") {
			t.Errorf("%s: got %v", scenario, err)
		}
	}
	c.RequireAlive() // a cluster that was running is left running
}

package queries_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func nested(format, inner string, depth int) string {
	for range depth {
		inner = fmt.Sprintf(format, inner)
	}
	return inner
}

// Each query is within the limits on its text, and takes far more memory or time than that text suggests.
func TestCostlyRelabelsKeepToTheBudgetAndCanBeCancelled(t *testing.T) {
	const (
		volts   = `grid_voltage_volts{plan="p07"}`
		double  = `label_join(%s, "device", "", "device", "device")`
		copied  = `label_join(%s, "b", "", "device")`
		replace = `label_replace(%s, "a", %q, "device", %q)`
	)
	long := nested(double, volts, 10)
	for name, query := range map[string]string{
		"many groups":           fmt.Sprintf(replace, volts, "b", strings.Repeat("(.*)", 3000)),
		"a long pattern":        fmt.Sprintf(replace, volts, "b", strings.Repeat(".?", 12_000)),
		"a long replacement":    fmt.Sprintf(replace, volts, strings.Repeat("$1", 30_000), "(.*)"),
		"a long match":          fmt.Sprintf(replace, nested(double, long, 1), "b", strings.Repeat("(?:.*.?)", 1000)),
		"a chain on the leaves": nested(copied, long, 300),
		"a chain on the root":   nested(copied, nested(double, "sum by (device) ("+volts+")", 10), 300),
	} {
		t.Run(name, func(t *testing.T) {
			c := e2e.Up(t, "--synthetic-series", "2000000", "--shards", "2", "--leaves", "2", "--mids", "0",
				"--memory", "64MiB", "--storage-memory", "64MiB")
			c.AwaitSettled()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			var clients sync.WaitGroup
			for range 6 {
				clients.Go(func() { askUntil(ctx, c.URL, query) })
			}
			clients.Wait()
			// Processor time, unlike the clock's, does not depend on what else the machine runs.
			const cpu = "process_cpu_seconds_total"
			before := map[string]float64{}
			for _, node := range c.State().Nodes {
				before[node.Name] = c.Metric(node.Name, cpu)
			}
			if err := c.IdleWithin(time.Second); err != nil {
				t.Errorf("a second after the clients have left, %v", err)
			}
			c.RequireAlive()
			for name, seconds := range before {
				if spent := c.Metric(name, cpu) - seconds; spent > 1 {
					t.Errorf("%s worked for %.2f s after the clients had left", name, spent)
				}
			}
		})
	}
}

// askUntil reads the answer to a range query, whatever it is, until ctx ends.
func askUntil(ctx context.Context, server, query string) {
	form := url.Values{"query": {query}, "start": {"1798934400"}, "end": {"1799020800"}, "step": {"60"}}
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, server+"/api/v1/query_range", strings.NewReader(form.Encode()))
	request.Header = formHeader
	if response, err := http.DefaultClient.Do(request); err == nil {
		_, _ = io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
}

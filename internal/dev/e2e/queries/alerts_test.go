package queries_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A notifier stands in for Alertmanager, and keeps the annotation "meters" of each alert that it is sent, by the alert's name.
type notifier struct {
	mu   sync.Mutex
	sent map[string][]string
}

func (n *notifier) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var alerts []struct {
		Labels, Annotations map[string]string
		EndsAt              time.Time
	}
	if err := json.NewDecoder(r.Body).Decode(&alerts); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range alerts {
		meters := a.Annotations["meters"]
		if !a.EndsAt.After(time.Now()) {
			meters = "resolved"
		}
		n.sent[a.Labels["alertname"]] = append(n.sent[a.Labels["alertname"]], meters)
	}
}

// await forgets what has been sent, and waits until an alert has been renewed three times with an annotation. It returns all since.
func (n *notifier) await(t *testing.T, alert, meters string) (sent map[string][]string) {
	t.Helper()
	n.mu.Lock()
	n.sent = make(map[string][]string)
	n.mu.Unlock()
	e2e.Eventually(t, func() error {
		n.mu.Lock()
		defer n.mu.Unlock()
		if strings.Count(fmt.Sprintf("%q", n.sent[alert]), strconv.Quote(meters)) < 3 {
			return fmt.Errorf("%s is not renewed for %s meters: %v", alert, meters, n.sent)
		}
		sent, n.sent = n.sent, make(map[string][]string)
		return nil
	})
	return sent
}

// The rules are the manual's, at a shorter interval. A copy of them without allow_partial shows that the fault would stop the alert.
func TestVmalertKeepsFiringWhileAShardHasNoQuorum(t *testing.T) {
	t.Parallel()
	vmalert := e2e.Tool(t, "vmalert")
	c := e2e.Up(t, "--shards", "3", "--leaves", "2", "--mids", "1")
	const meters, lost = 30, 1
	samples, surviving := e2e.Samples{}, 0
	for i := range meters {
		name := fmt.Sprintf("volts_%d", i)
		samples[e2e.Point{Name: name, Time: time.Now().Add(-time.Minute).UnixMilli()}] = 260
		if key, _ := series.KeyFromMap(map[string]string{"__name__": name}); key.Shard(3) != lost {
			surviving++
		}
	}
	c.Save(samples)
	partial := strings.NewReplacer("interval: 15s", "interval: 1s", "grid_voltage_volts", `{__name__=~"volts_.+"}`).
		Replace(e2e.Snippets(t, "docs/promql.md", "yaml")[0].Text)
	strict := strings.NewReplacer("groups:\n", "", `allow_partial: ["true"]`, `allow_partial: ["false"]`,
		"name: control-room", "name: strict", "alert: ", "alert: Strict").Replace(partial)
	rules := filepath.Join(t.TempDir(), "rules.yml")
	if err := os.WriteFile(rules, []byte(partial+strict), 0o600); err != nil {
		t.Fatal(err)
	}
	n := &notifier{sent: make(map[string][]string)}
	server := httptest.NewServer(n)
	defer server.Close()
	cmd := exec.CommandContext(t.Context(), vmalert, "-rule", rules, "-datasource.url", c.URL,
		"-notifier.url", server.URL, "-httpListenAddr", e2e.FreeAddress(t))
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() }) // the test's context kills it
	n.await(t, "StrictOvervoltage", strconv.Itoa(meters))
	n.await(t, "Overvoltage", strconv.Itoa(meters))

	c.Kill("storage-1-a")
	c.Kill("storage-1-b")
	first := n.await(t, "Overvoltage", strconv.Itoa(surviving))
	second := n.await(t, "Overvoltage", strconv.Itoa(surviving))
	if surviving == meters || slices.Contains(first["Overvoltage"], "resolved") || len(second) != 1 || len(slices.Compact(second["Overvoltage"])) != 1 {
		t.Errorf("while %d of %d meters are readable, vmalert sends %v, and then %v", surviving, meters, first, second)
	}

	c.Start("storage-1-a")
	c.Start("storage-1-b")
	n.await(t, "Overvoltage", strconv.Itoa(meters))
	n.await(t, "StrictOvervoltage", strconv.Itoa(meters))
}

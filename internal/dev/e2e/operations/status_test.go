package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/httpapi/status"
)

func TestStatusAndCancel(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "2", "--mids", "2", "--synthetic-series", "100000")
	leaf := c.Node("leaf-1").URL
	await := func(what string, holds func(status.Cluster) bool) (cluster status.Cluster) {
		t.Helper()
		e2e.Eventually(t, func() error {
			out := e2e.Run(t, "status", "--server", leaf, "--json")
			cluster = status.Cluster{}
			if json.Unmarshal([]byte(out.Stdout), &cluster) != nil || !holds(cluster) {
				return fmt.Errorf("the status does not show %s:\n%s%s", what, out.Stdout, out.Stderr)
			}
			return nil
		})
		return cluster
	}

	finish := openExport(t, c)
	running := await("an export that waits for its client", func(s status.Cluster) bool {
		return len(s.Queries) == 1 && s.Queries[0].WaitsFor == "client" && s.Queries[0].Series > 0
	}).Queries[0]
	if running.Server != "root-0" || running.Selectors != generated || running.MemoryBytes == 0 {
		t.Errorf("the export shows as %+v", running)
	}
	e2e.Run(t, "cancel", "--server", leaf, running.ID).Succeeded()
	c.AwaitIdle() // although the client still reads nothing
	if last, err := finish(); err == nil || strings.Contains(last, "trailer") {
		t.Errorf("the cancelled export ended with %.100s, %v", last, err)
	}
	c.Sluice("cancel", "no-such-id").Exited(1, "no running query")

	c.Kill("storage-0-a")
	c.Pause("storage-0-b")
	c.Pause("mid-0")
	go func() { _, _, _ = send(c.HTTP, http.MethodGet, c.URL+exportURL+"&shard_wait=5m", "", nil) }()
	await("shard 0 without a quorum, and an export that waits for it", func(s status.Cluster) bool {
		return len(s.Degraded) == 1 && s.Degraded[0].Shard == 0 && !s.Degraded[0].Quorum && len(s.Degraded[0].WaitsFor) == 2 &&
			len(s.Queries) == 1 && regexp.MustCompile(`storage-0-|shard 0`).MatchString(s.Queries[0].WaitsFor)
	})
	text := c.Sluice("status").Succeeded().Stdout
	if !strings.Contains(text, "storage-0-b is unreachable: no answer") {
		t.Errorf("the text does not name the frozen replica:\n%s", text)
	}
	t.Log(text)
	c.Kill("root-0")
}

func TestAlertRules(t *testing.T) {
	t.Parallel()
	const deploy = "../../../../deploy/"
	c := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "1", "--secure")
	var served string
	for _, name := range []string{"root-0", "storage-0-a"} {
		_, text, err := send(c.HTTP, http.MethodGet, c.Node(name).URL+"/metrics", "", nil)
		if err != nil {
			t.Fatal(err)
		}
		served += text
	}
	rules, err := os.ReadFile(deploy + "alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	for _, metric := range regexp.MustCompile(`sluice_\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(served, "# TYPE "+metric+" ") {
			t.Errorf("the rules use %s, which no node serves", metric)
		}
	}
	if out, err := exec.Command(e2e.Tool(t, "promtool"), "test", "rules", deploy+"alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, out)
	}
}

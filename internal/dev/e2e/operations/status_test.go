package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/s3test"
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
	c.Sluice("status", "--check").Succeeded()
	c.Pause("storage-0-b")
	c.Pause("mid-0")
	go func() { _, _, _ = send(c.HTTP, http.MethodGet, c.URL+exportURL+"&shard_wait=5m", "", nil) }()
	// The third replica counts as ready only until it finds that it is alone, which may be before the export shows.
	waits := regexp.MustCompile(`^storage-0-a is unreachable.*\nstorage-0-b is unreachable.*\nstorage-0-c is .*reaches neither peer.*$`)
	await("shard 0 without a quorum, and an export that waits for it", func(s status.Cluster) bool {
		return len(s.Degraded) == 1 && s.Degraded[0].Shard == 0 && !s.Degraded[0].Quorum &&
			waits.MatchString(strings.Join(s.Degraded[0].WaitsFor, "\n")) &&
			len(s.Queries) == 1 && regexp.MustCompile(`storage-0-|shard 0`).MatchString(s.Queries[0].WaitsFor)
	})
	text := c.Sluice("status").Succeeded().Stdout
	if !strings.Contains(text, "storage-0-b is unreachable: no answer") {
		t.Errorf("the text does not name the frozen replica:\n%s", text)
	}
	t.Log(text)
	c.Sluice("status", "--check").Exited(1, "1 of 2 shards have no quorum: [0]")
	c.Kill("root-0")
}

func TestStatusShowsWhatEachNodeHolds(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0", "--retention", "3650d")
	writeValues(t, c, "held", 1234, letters)
	version := strings.Fields(e2e.Run(t, "version").Succeeded().Stdout)[2]
	cutoff := time.Now().Add(-3650 * 24 * time.Hour)

	e2e.Eventually(t, func() error {
		var cluster status.Cluster
		text := c.Sluice("status", "--json").Succeeded().Stdout
		if err := json.Unmarshal([]byte(text), &cluster); err != nil {
			return err
		}
		for _, n := range cluster.Nodes {
			d := n.Disk
			isRight := d != nil && d.Series == 1234 && d.FreeBytes > 0 && d.FreeBytes <= d.SizeBytes &&
				d.OldestSample.Equal(time.UnixMilli(startMs)) &&
				d.RetentionCutoff != nil && d.RetentionCutoff.Sub(cutoff).Abs() < 25*time.Hour
			if n.Version != version || n.Shard != nil && !isRight {
				return fmt.Errorf("%s is wrong in %s", n.Name, text)
			}
		}
		return nil
	})
	if text := c.Sluice("status").Succeeded().Stdout; !regexp.MustCompile(`1,234 +2026-01-01 `).MatchString(text) {
		t.Errorf("the text is:\n%s", text)
	}
	for metric, least := range map[string]float64{
		"sluice_build_info": 1, "sluice_stored_series": 1234, "sluice_oldest_sample_timestamp_seconds": startMs / 1000,
		"sluice_retention_cutoff_timestamp_seconds": float64(cutoff.Unix() - 90_000), "sluice_disk_free_bytes": 1,
	} {
		if got := c.Metric("storage-0-b", metric); got < least {
			t.Errorf("%s is %v", metric, got)
		}
	}
}

func TestRefusedWritesAreCountedAndLoggedAtABoundedRate(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0", "--secure")
	token, err := os.ReadFile(filepath.Join(c.State().Credentials, "write.token"))
	if err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	for range 50 {
		for _, token := range []string{strings.TrimSpace(string(token)), "wrong"} {
			// Each body has another value for the same sample, so only the very first is saved.
			if _, _, err := send(c.HTTP, http.MethodPost, c.URL+"/api/v1/write", token, writeBody(t, "rival", 1)); err != nil {
				t.Fatal(err)
			}
		}
	}
	if got := c.Metric("root-0", "sluice_refused_writes_total"); got != 99 {
		t.Errorf("%v refusals were counted", got)
	}
	log, most := c.Log("root-0"), 1+int(time.Since(began)/(10*time.Second))
	for _, line := range []string{`"write refused".* status=400 .*rival`, `"write refused".* status=401 .*token`} {
		if got := len(regexp.MustCompile(line).FindAllString(log, -1)); got < 1 || got > most {
			t.Errorf("%d lines match %s in:\n%s", got, line, log)
		}
	}
}

func TestAlertRules(t *testing.T) {
	t.Parallel()
	const deploy = "../../../../deploy/"
	store := httptest.NewServer(new(s3test.Memory)) // only a node with an archive serves its metrics
	t.Cleanup(store.Close)
	c := e2e.New(t)
	c.Environment = s3test.Environment(store.URL)
	c.Up("--shards", "1", "--leaves", "1", "--mids", "1", "--secure", "--sites", "a,b,c", "--archive", "s3://lake/backup", "--keep-local", "2d")
	rules, err := os.ReadFile(deploy + "alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	e2e.Eventually(t, func() error { // a placer serves its metric only after a round of calls to the others
		var served string
		for _, name := range []string{"root-0", "storage-0-a"} {
			_, text, err := send(c.HTTP, http.MethodGet, c.Node(name).URL+"/metrics", "", nil)
			if err != nil {
				t.Fatal(err)
			}
			served += text
		}
		for _, metric := range regexp.MustCompile(`sluice_\w+`).FindAllString(string(rules), -1) {
			if !strings.Contains(served, "# TYPE "+metric+" ") {
				return fmt.Errorf("the rules use %s, which no node serves", metric)
			}
		}
		return nil
	})
	runbooks, err := os.ReadFile(deploy + "../docs/runbooks.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(rules), -1) {
		isLinked := strings.Contains(string(rules), "runbook_url: docs/runbooks.md#"+strings.ToLower(alert[1])+"\n")
		if !isLinked || !strings.Contains(string(runbooks), "\n## "+alert[1]+"\n") {
			t.Errorf("%s has no runbook", alert[1])
		}
	}
	if out, err := exec.Command(e2e.Tool(t, "promtool"), "test", "rules", deploy+"alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, out)
	}
}

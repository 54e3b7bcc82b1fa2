package nightly_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/status"
)

// upNoisy starts a cluster whose day is 11 KB a series.
func upNoisy(t *testing.T, series string, flags ...string) *e2e.Cluster {
	return up(t, append(flags, "--synthetic-series", series, "--synthetic-values", "noise")...)
}

func wireBytes(t *testing.T, out e2e.Outcome) int64 {
	lines := strings.Split(strings.TrimSpace(out.Stderr), "\n")
	var line struct {
		Stats struct {
			WireBytes int64 `json:"wire_bytes"`
		}
	}
	must(t, json.Unmarshal([]byte(lines[len(lines)-2]), &line))
	return line.Stats.WireBytes
}

// The stream stalls early, when no format has filled a batch or had a checkpoint.
func TestAStalledOrTerminatedExportKeepsWhatCame(t *testing.T) {
	t.Parallel()
	const passed = 600_000
	c := upNoisy(t, "200")
	whole := c.Sluice("export", generated("--format", "none", "--stats")...).Succeeded()
	// Both waits are far longer than what they wait for. A stall has its checkpoint within a second.
	for signal, wait := range map[syscall.Signal]time.Duration{
		syscall.SIGKILL: 4 * time.Second, syscall.SIGTERM: 500 * time.Millisecond,
	} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			var outs []string
			var interrupts []func()
			for _, name := range []string{"out.parquet", "out.arrow", "out.csv.gz", "out.ndjson", "out.native"} {
				out := filepath.Join(t.TempDir(), name)
				url, stalled := stallAfter(t, c, passed)
				cmd := e2e.Command(t, slices.Concat([]string{"export", "--server", url}, generated("--out", out))...)
				must(t, cmd.Start())
				<-stalled
				time.AfterFunc(wait, func() { _ = cmd.Process.Signal(signal) })
				outs, interrupts = append(outs, out), append(interrupts, func() { _ = cmd.Wait() })
			}
			for i, out := range outs {
				interrupts[i]()
				flags := generated("--out", out, "--resume", "--stats")
				args := append([]string{"export", "--server", c.URL}, flags...)
				resumed := e2e.Run(t, args...).Succeeded()
				kept := wireBytes(t, whole) - wireBytes(t, resumed)
				if kept < passed/2 || string(verified(t, out).Line()) != whole.LastLine()+"\n" {
					t.Errorf("%s kept %d bytes, and ends with %s", filepath.Base(out), kept, resumed.LastLine())
				}
			}
		})
	}
}

// leaveUnpublished runs an export whose final name is taken meanwhile, so that it fails with all its parts finished.
func leaveUnpublished(t *testing.T, c *e2e.Cluster, job []string) (out string) {
	out = filepath.Join(t.TempDir(), "night")
	target, err := url.Parse(c.URL)
	must(t, err)
	root, taken := httputil.NewSingleHostReverseProxy(target), make(chan struct{})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != result.ShardsPath { // the checkpoint needs that answer, for the export's scope
			select {
			case <-taken:
			case <-t.Context().Done():
			}
		}
		root.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	cmd := e2e.Command(t, slices.Concat([]string{"export", "--server", proxy.URL, "--out", out}, job)...)
	must(t, cmd.Start())
	e2e.Eventually(t, func() error {
		_, err := os.Stat(filepath.Join(out+".partial", "_checkpoint.json"))
		return err
	})
	must(t, os.WriteFile(out, nil, 0o666))
	close(taken)
	if cmd.Wait() == nil {
		t.Fatal("the export replaced a file by a folder")
	}
	must(t, os.Remove(out))
	return out
}

func TestAnotherClusterPublishesNoUnfinishedExport(t *testing.T) {
	t.Parallel()
	out := leaveUnpublished(t, upNoisy(t, "10"), generated())
	up(t).Sluice("export", generated("--out", out, "--resume")...).Exited(1, "began on cluster")
}

func TestAResumedNightHasTheReadingsThatCameLate(t *testing.T) {
	t.Parallel()
	c := up(t)
	c.Save(sample("a", midnight).With(sample("b", midnight)))
	night := []string{"--match", "*", "--day", "2027-01-03", "--step", "1m", "--lookback", "5m"} // or it would first ask the root, and be held
	out := leaveUnpublished(t, c, night)
	c.Save(sample("a", midnight+day/2))
	want := c.Sluice("export", append(night, "--format", "none")...).Succeeded().LastLine()
	c.Sluice("export", append(night, "--out", out, "--resume")...).Exited(0, "going on after 2 series")
	if got := string(verified(t, out).Line()); got != want+"\n" {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestADamagedPartIsNotPublished(t *testing.T) {
	t.Parallel()
	c := upNoisy(t, "2000")
	want := c.Sluice("export", generated("--format", "none")...).Succeeded().LastLine()
	out := leaveUnpublished(t, c, generated())
	overwrite(t, filepath.Join(out+".partial", "_data", "part-00-00000.parquet.tmp"), 1<<20, 4096)
	c.Sluice("export", generated("--out", out, "--resume")...).Succeeded()
	if got := string(verified(t, out).Line()); got != want+"\n" {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestACancelledExportStaysCancelled(t *testing.T) {
	t.Parallel()
	c := upNoisy(t, "30000", "--roots", "2", "--memory", "128MiB")
	for _, spare := range [][]string{nil, {"--server", c.Node("root-1").URL}} {
		args := slices.Concat([]string{"export", "--server", c.URL}, spare, generated("--format", "native"))
		cmd := e2e.Command(t, args...)
		cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
		export := hold(t, cmd)
		var id string
		sent := -1.0
		e2e.Eventually(t, func() error {
			time.Sleep(500 * time.Millisecond)
			before := sent
			sent = c.Metric("root-0", "sluice_export_bytes_total")
			var cluster status.Cluster
			must(t, json.Unmarshal([]byte(c.Sluice("status", "--json").Succeeded().Stdout), &cluster))
			if sent != before || len(cluster.Queries) != 1 {
				return errors.New("the export's connections are not full")
			}
			id = cluster.Queries[0].ID
			return nil
		})
		c.Sluice("cancel", id).Succeeded()
		c.AwaitIdle() // so the root has given up on sending the error
		if exit, lastLine := export.finish(); exit != 1 || !strings.Contains(lastLine, `"cancelled"`) {
			t.Errorf("with the spares %q: exit status %d after %s", spare, exit, lastLine)
		}
	}
}

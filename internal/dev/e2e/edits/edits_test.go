// Package edits_test deletes and replaces samples through the real binary.
package edits_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

const (
	hour    int64 = 60 * 60 * 1000
	day           = 24 * hour
	newYear int64 = 1767225600000

	deletePath  = "/api/v1/admin/tsdb/delete_series"
	replacePath = "/api/v1/admin/replace"
)

var replicas = []string{"storage-0-a", "storage-0-b", "storage-0-c"}

// meters returns hourly readings of 20 meters over the first three days of 2026, and the last millisecond of each day.
func meters(base float64) e2e.Samples {
	samples := e2e.Samples{}
	for i := range 20 {
		for t := newYear; t < newYear+3*day; t += hour {
			samples[e2e.Point{Name: fmt.Sprint("meter", i), Time: t}] = base + float64(i)
			samples[e2e.Point{Name: fmt.Sprint("meter", i), Time: t/day*day + day - 1}] = base
		}
	}
	return samples
}

func not(picked func(e2e.Point) bool) func(e2e.Point) bool {
	return func(p e2e.Point) bool { return !picked(p) }
}

// secondDay picks what `--match {__name__=~"meter1.*"} --day 2026-01-02` does: 11 series and 275 samples.
func secondDay(p e2e.Point) bool {
	return strings.HasPrefix(p.Name, "meter1") && p.Time/day == newYear/day+1
}

func deleteSecondDay(c *e2e.Cluster, flags ...string) e2e.Outcome {
	return c.Sluice("delete", append([]string{"--match", `{__name__=~"meter1.*"}`, "--day", "2026-01-02"}, flags...)...)
}

func replace(t *testing.T, c *e2e.Cluster, samples e2e.Samples) {
	t.Helper()
	if reply := e2e.Send(t, c.URL+replacePath, samples); reply.Status != http.StatusNoContent {
		t.Fatalf("replacing: %d %s", reply.Status, reply.Text)
	}
}

func oneShard(t *testing.T, flags ...string) *e2e.Cluster {
	t.Parallel()
	return e2e.Up(t, append([]string{"--shards", "1", "--leaves", "0", "--mids", "0"}, flags...)...)
}

func TestDeleteCountsAsksAndDeletes(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "3", "--leaves", "2", "--mids", "0")
	saved := meters(100)
	c.Save(saved)
	answer := func(text string) e2e.Outcome {
		cmd := e2e.Command(t, "delete", "--server", c.URL, "--match", `{__name__=~"meter1.*"}`, "--day", "2026-01-02")
		cmd.Stdin = strings.NewReader(text)
		return e2e.Finish(t, cmd)
	}
	for _, outcome := range []e2e.Outcome{
		deleteSecondDay(c, "--dry-run").Succeeded(),
		deleteSecondDay(c, "--dry-run", "--yes").Succeeded(),
		answer("").Exited(1, "nothing was deleted", "--yes"),
		answer("n\n").Exited(1, "nothing was deleted"),
	} {
		if !strings.Contains(outcome.Stdout, "275 samples of 11 series") {
			t.Errorf("delete said: %s", outcome.Stdout)
		}
	}
	c.Sluice("delete", "--match", "meter1", "--yes").Exited(2, "a range is needed")
	c.Sluice("delete", "--all-time", "--yes").Exited(2, "--match is needed")
	c.RequireHolds(0, saved)

	answer("y\n").Succeeded()
	c.RequireEveryPairHolds(0, saved.Only(not(secondDay)))
	deleteSecondDay(c, "--yes").Succeeded()

	again := meters(200).Only(secondDay)
	c.Save(again)
	c.RequireHolds(0, saved.With(again))

	c.Sluice("delete", "--match", "*", "--all-time", "--yes").Succeeded()
	c.RequireHolds(0, e2e.Samples{})
	if listed := c.Sluice("series", "--match", "*").Succeeded().Stdout; listed != "" {
		t.Errorf("deleted series are listed:\n%s", listed)
	}
}

func TestDeleteLeavesGeneratedSeriesAndExpiredTimeOutOfItsCount(t *testing.T) {
	c := oneShard(t, "--synthetic-series", "1000", "--retention", "20000d")
	c.Save(meters(100))
	said := c.Sluice("delete", "--match", "*", "--all-time", "--yes").Succeeded().Stdout
	if !strings.Contains(said, "1,500 samples of 20 series") {
		t.Errorf("delete said: %s", said)
	}
	export := c.Sluice("export", "--match", "*", "--day", "2026-01-02", "--format", "none").Succeeded()
	if !strings.Contains(export.LastLine(), `"series":1000,`) {
		t.Errorf("want the generated series alone, got %s", export.LastLine())
	}
}

func TestPrometheusEndpoint(t *testing.T) {
	c := oneShard(t)
	saved := meters(100)
	c.Save(saved)
	for query, cause := range map[string]string{
		"":                                  "no match[]",
		"match[]={a=\"\"}":                  "selector",
		"match[]=meter1&since=1767225600":   "since",
		"match[]=meter1&start=5&end=4":      "end lies before start",
		"match[]=meter1&start=the-same-day": "start",
		`match[]={__name__!="\xff",a!=""}`:  "UTF-8",
	} {
		reply := e2e.Post(t, c.URL+deletePath+"?"+query, nil, nil)
		if reply.Status != 400 || !strings.Contains(reply.Text, `"bad_data"`) || !strings.Contains(reply.Text, cause) {
			t.Errorf("%q got %d %s", query, reply.Status, reply.Text)
		}
	}
	c.RequireHolds(0, saved)

	for _, query := range []string{
		"match[]=meter0&match[]=meter1",
		"match[]=meter2&start=2026-01-03T00:00:00Z",
		"match[]=meter3&start=1767229200&end=1767232800", // both ends are inclusive
	} {
		if reply := e2e.Post(t, c.URL+deletePath+"?"+query, nil, nil); reply.Status != http.StatusNoContent {
			t.Fatalf("%q got %d %s", query, reply.Status, reply.Text)
		}
	}
	c.RequireHolds(0, saved.Only(not(func(p e2e.Point) bool {
		return p.Name == "meter0" || p.Name == "meter1" || p.Name == "meter2" && p.Time >= newYear+2*day ||
			p.Name == "meter3" && newYear+hour <= p.Time && p.Time <= newYear+2*hour
	})))
}

func TestADeletionsSelectorsMayTake128KiB(t *testing.T) {
	c := oneShard(t, "--memory", "512MiB", "--storage-memory", "512MiB")
	c.Save(meters(100))
	header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
	for _, size := range []int{128<<10 + 1, 128 << 10} {
		var names strings.Builder
		for i := 0; names.Len() < size; i++ {
			fmt.Fprintf(&names, "|retired_%06d", i)
		}
		const front, back = `{__name__=~"meter1`, `"}`
		form := url.Values{"match[]": {front + names.String()[:size-len(front)-len(back)] + back}}
		reply := e2e.Post(t, c.URL+deletePath, header, []byte(form.Encode()))
		if tooLarge := size > 128<<10; tooLarge && !strings.Contains(reply.Text, "limit is 131072") ||
			!tooLarge && reply.Status != http.StatusNoContent {
			t.Errorf("%d bytes got %d %.300s", size, reply.Status, reply.Text)
		}
	}
	c.RequireHolds(0, meters(100).Only(func(p e2e.Point) bool { return p.Name != "meter1" }))
}

func TestADeletionThatMissesAShardNamesIt(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "3", "--leaves", "0", "--mids", "0")
	c.Save(meters(100))
	c.Kill("storage-1-a")
	c.Kill("storage-1-b")
	reply := e2e.Post(t, c.URL+deletePath+"?match[]=*", nil, nil)
	if reply.Status != http.StatusServiceUnavailable || !strings.Contains(reply.Text, `"shards":[1]`) {
		t.Errorf("got %d %s", reply.Status, reply.Text)
	}
	deleteSecondDay(c, "--yes", "--retry-for", "1ms").Exited(1, "shard 1")

	c.Start("storage-1-a")
	c.Start("storage-1-b")
	c.AwaitReady()
	c.Sluice("delete", "--match", "*", "--all-time", "--yes").Succeeded()
	c.RequireHolds(0, e2e.Samples{})
}

// Each replica misses the edits in turn. It is then read at once, beside each of the others alone.
func TestAReplicaThatMissedEditsRevivesNothing(t *testing.T) {
	for absence, miss := range map[string]func(t *testing.T, c *e2e.Cluster, name string, edit func()){
		"frozen": func(_ *testing.T, c *e2e.Cluster, name string, edit func()) {
			c.Pause(name)
			edit()
			c.Resume(name)
		},
		"killed": func(_ *testing.T, c *e2e.Cluster, name string, edit func()) {
			c.Kill(name)
			edit()
			c.Start(name)
		},
		"old disk": func(t *testing.T, c *e2e.Cluster, name string, edit func()) {
			c.Stop(name)
			old := filepath.Join(t.TempDir(), "old")
			must(t, os.CopyFS(old, os.DirFS(c.Node(name).DataDir)))
			c.Start(name)
			c.AwaitReady()
			edit()
			c.Kill(name)
			c.Wipe(name)
			must(t, os.CopyFS(c.Node(name).DataDir, os.DirFS(old)))
			c.Start(name)
		},
	} {
		t.Run(absence, func(t *testing.T) {
			c := oneShard(t)
			for i, name := range replicas {
				saved := meters(float64(1000 * i))
				replace(t, c, saved)
				revised := meters(0.5).Only(func(p e2e.Point) bool { return p.Name == "meter2" })
				miss(t, c, name, func() {
					deleteSecondDay(c, "--yes").Succeeded()
					replace(t, c, revised)
				})
				want := saved.Only(not(secondDay)).With(revised)
				c.RequireHolds(0, want)
				c.RequireEveryPairHolds(0, want)
			}
		})
	}
}

// A root holds a deletion until after its sender has given up, deleted through another, and written again.
func TestADeletionThatAFrozenServerHeldUndoesNothing(t *testing.T) {
	c := oneShard(t, "--roots", "2")
	c.Save(meters(100))
	for round := range 5 {
		c.Pause("root-1")
		impatient := http.Client{Transport: c.HTTP.Transport, Timeout: 100 * time.Millisecond}
		if response, err := impatient.Post(c.Node("root-1").URL+deletePath+"?match[]=*", "", nil); err == nil {
			response.Body.Close()
			t.Fatal("a frozen server has answered")
		}
		c.Sluice("delete", "--match", "*", "--all-time", "--yes").Succeeded()
		c.Save(meters(float64(round)))
		c.Resume("root-1")
		time.Sleep(300 * time.Millisecond)
		c.RequireHolds(0, meters(float64(round)))
	}
}

func TestExportsFinishDuringReplacements(t *testing.T) {
	c := oneShard(t)
	c.Save(meters(0))
	t.Run("together", func(t *testing.T) {
		done := make(chan struct{})
		go func() {
			defer close(done)
			for range 30 {
				if out := c.ExportFrom(0); out.Status != 0 || !strings.Contains(out.LastLine(), `"samples":1500,`) {
					t.Errorf("an export ended with %s", out.Stderr)
				}
			}
		}()
		for base := 1.0; ; base++ {
			select {
			case <-done:
				return
			default:
				replace(t, c, meters(base))
			}
		}
	})
}

func TestImportReplaces(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0")
	saved := meters(100)
	c.Save(saved)
	backup := filepath.Join(t.TempDir(), "backup.native")
	c.Sluice("export", "--match", "*", "--all-time", "--format", "native", "--out", backup).Succeeded()

	revision := filepath.Join(t.TempDir(), "revision.csv")
	rows := "timestamp,__name__,value\n2026-01-01T01:00:00Z,meter1,7.5\n2026-01-01T01:30:00Z,meter1,8.5\n"
	must(t, os.WriteFile(revision, []byte(rows), 0o644))
	added := e2e.Samples{{Name: "meter1", Time: newYear + hour*3/2}: 8.5}
	revised := saved.With(added).With(e2e.Samples{{Name: "meter1", Time: newYear + hour}: 7.5})

	refusal := c.Sluice("import", revision).Exited(1, "another value is already saved", "--replace", "\n0 samples saved")
	if strings.Count(refusal.Stderr, "samples saved") != 1 {
		t.Errorf("it repeats its count: %s", refusal.Stderr)
	}
	c.RequireHolds(0, saved)
	c.Sluice("import", "--replace", revision).Succeeded()
	c.RequireEveryPairHolds(0, revised)

	later := filepath.Join(t.TempDir(), "later.native")
	c.Sluice("export", "--match", "*", "--all-time", "--format", "native", "--out", later).Succeeded()
	for _, backups := range [][]string{{later, backup}, {backup, later}} {
		c.Sluice("import", "--replace", backup).Succeeded()
		c.RequireHolds(0, saved.With(added))
		c.Sluice("import", "--replace", backups[0], backups[1]).Succeeded()
		c.RequireHolds(0, revised)
	}
}

func TestReplacementsAreLogged(t *testing.T) {
	c := oneShard(t)
	replace(t, c, e2e.Samples{{Name: "meter", Time: 1000}: 1, {Name: "meter", Time: 2000}: 1})
	for _, fact := range []string{"replaces samples", "client=127.0.0.1", "meter", "start=1000 end=2000 samples=2"} {
		if log := c.Log("root-0"); !strings.Contains(log, fact) {
			t.Errorf("the log lacks %q:\n%s", fact, log)
		}
	}
}

func TestDeletedBytesLeaveTheDisks(t *testing.T) {
	c := oneShard(t)
	secret := fmt.Sprint("secret", rand.Uint64())
	c.Save(meters(100).With(e2e.Samples{{Name: secret, Time: newYear}: 1}))
	c.Sluice("delete", "--match", secret, "--all-time", "--yes").Succeeded()
	for began := time.Now(); ; time.Sleep(time.Second) {
		left := filesWith(c, secret)
		if len(left) == 0 {
			t.Logf("gone after %v", time.Since(began))
			return
		}
		if time.Since(began) > time.Hour {
			t.Fatalf("%v still hold the deleted series", left)
		}
	}
}

func filesWith(c *e2e.Cluster, text string) (paths []string) {
	for _, name := range replicas {
		files, _ := filepath.Glob(filepath.Join(c.Node(name).DataDir, "*", "*"))
		for _, path := range files {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

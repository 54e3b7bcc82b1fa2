package growing_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestMain(m *testing.M) { e2e.Main(m) }

func up(t *testing.T, flags ...string) *e2e.Cluster {
	return e2e.Up(t, append([]string{"--shards", "2", "--leaves", "2", "--mids", "0", "--memory", "256MiB"}, flags...)...)
}

// held returns the bytes of the storage nodes' segments, and their series.
func held(t *testing.T, c *e2e.Cluster) (bytes, series int64) {
	var state status.Cluster
	if err := json.Unmarshal([]byte(c.Sluice("status", "--json").Stdout), &state); err != nil {
		t.Fatal(err)
	}
	for _, n := range state.Nodes {
		if n.Disk == nil {
			continue
		}
		series += n.Disk.Series
		paths, _ := filepath.Glob(filepath.Join(c.Node(n.Name).DataDir, "store", "*.samples")) // the pattern is valid
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil {
				bytes += info.Size()
			}
		}
	}
	return bytes, series
}

func TestADoublingHalvesEachNode(t *testing.T) {
	t.Parallel()
	c, saved := up(t, "--spares", "5"), samplesOf(0, 1000)
	c.Save(saved)
	c.Down() // which seals them
	c.Up()
	bytes, series := held(t, c)

	c.Sluice("grow", "--shards", "4").Exited(1, "too few spares")
	c.Sluice("grow", "--shards", "1").Exited(1, "never joined")
	if plan := c.Sluice("grow", "--shards", "3", "--dry-run").Succeeded().Stdout; !regexp.MustCompile(`(?s)copy [0-9.]+ [KM]iB.*differ in size`).MatchString(plan) {
		t.Errorf("the plan is %q", plan)
	}
	if text := c.Sluice("status").Succeeded().Stdout; !strings.Contains(text, "quorum: 2/2") || strings.Contains(text, "Growing") {
		t.Fatalf("some work has begun:\n%s", text)
	}

	e2e.Run(t, "up", "--dir", c.Dir, "--add-spares", "1").Succeeded()
	c.Sluice("grow", "--shards", "4").Succeeded()
	if nowBytes, nowSeries := held(t, c); nowBytes > bytes*11/10 || nowSeries != series {
		t.Errorf("twice the nodes hold %d series in %d bytes, in place of %d in %d", nowSeries, nowBytes, series, bytes)
	}
	c.Sluice("grow", "--shards", "4").Succeeded()
	c.Down()
	c.Up()
	c.Kill("spare-0")
	c.Wipe("spare-0")
	c.Start("spare-0")
	e2e.Eventually(t, func() error {
		if _, now := held(t, c); now != series {
			return fmt.Errorf("an emptied replica of a new shard is not refilled:\n%s", c.Sluice("status").Stdout)
		}
		return nil
	})
	c.RequireHolds(0, saved)
}

func TestNoExportFailsWhileAClusterGrows(t *testing.T) {
	t.Parallel()
	c := up(t, "--spares", "18")
	u := startUsers(t, c)
	c.Sluice("grow", "--shards", "3").Succeeded()
	c.Sluice("grow", "--shards", "8").Succeeded()
	if u.finish(); len(u.failedExports) > 0 {
		t.Errorf("exports have failed: %q", u.failedExports)
	}
}

// A node logs one of these at each step of a split.
var step = regexp.MustCompile(`spares copy a shard|refilling the store|the shard is split|has been split off`)

func TestAClusterGrowsThoughANodeFailsAtEachStep(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"by all labels": nil, "by one": {"--shard-by", "__name__"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := up(t, append(flags, "--spares", "18")...)
			u, steps, faults := startUsers(t, c), map[string]int{}, 0
			// fail crashes or freezes all nodes that have taken a step since the last call, and then brings them back.
			fail := func() {
				for _, n := range c.State().WithRole(topology.Storage) {
					taken := len(slices.Compact(step.FindAllString(c.Log(n.Name), -1))) // a repeat may pass
					if taken == steps[n.Name] {
						continue
					}
					if steps[n.Name], faults = taken, faults+1; faults%4 == 0 {
						c.Pause(n.Name)
						defer c.Resume(n.Name)
						defer time.Sleep(time.Second)
					} else {
						c.Kill(n.Name)
						defer c.Start(n.Name)
					}
				}
			}
			for _, shards := range []string{"3", "8"} {
				interrupted := e2e.Command(t, "grow", "--shards", shards, "--server", c.URL)
				if err := interrupted.Start(); err != nil {
					t.Fatal(err)
				}
				for before, began := faults, time.Now(); faults == before && time.Since(began) < e2e.Patience; {
					fail()
				}
				_, _ = interrupted.Process.Kill(), interrupted.Wait() // it may have ended

				again, ended := e2e.Command(t, "grow", "--shards", shards, "--server", c.URL), make(chan error, 1)
				go func() { ended <- again.Run() }()
				for began := time.Now(); len(ended) == 0; fail() {
					if time.Sleep(time.Millisecond); time.Since(began) > 2*e2e.Patience {
						t.Fatal(c.Sluice("status").Stdout)
					}
				}
				if err := <-ended; err != nil {
					t.Fatal(err)
				}
				fail()
				c.AwaitReady()
			}
			if u.finish(); len(steps) <= 18 { // each spare, and some parents
				t.Errorf("only %v have failed", slices.Collect(maps.Keys(steps)))
			}
		})
	}
}

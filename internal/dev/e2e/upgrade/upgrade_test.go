// Package upgrade_test upgrades clusters of the earlier releases: node by node from the last one, and on disks
// that the last release of format 1 wrote.
package upgrade_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// oldCluster returns a stopped cluster with the disks of an archive.
func oldCluster(t *testing.T, archive string) *e2e.Cluster {
	t.Parallel()
	c := blankCluster(t, "--workers", "0") // as the old release had none
	unpack(t, c, archive, replicas...)
	return c
}

func unpack(t *testing.T, c *e2e.Cluster, archive string, names ...string) {
	disks := filepath.Dir(c.Node(replicaA).DataDir)
	tar := exec.Command("tar", "--no-same-owner", "-xzf", filepath.Join(archives, archive+".tar.gz"), "-C", disks)
	tar.Args = append(tar.Args, names...)
	e2e.Finish(t, tar).Succeeded()
}

func start(c *e2e.Cluster, names ...string) {
	for _, name := range names {
		c.Start(name)
	}
}

// differing is what the archive of that name has saved.
func differing() e2e.Samples { return batches(12).With(e2e.Samples{raced: 230, corrected: 230}) }

// requireWhole requires that every pair of replicas has the samples and takes more, and that no old file is left.
func requireWhole(t *testing.T, c *e2e.Cluster, from int64, want e2e.Samples) e2e.Samples {
	t.Helper()
	c.AwaitReady()
	c.RequireHolds(from, want)
	more := e2e.Samples{{Name: "long", Time: newYear + 100*day}: 1, {Name: "new", Time: newYear + 100*day}: 2}
	c.Save(more)
	c.RequireEveryPairHolds(from, want.With(more))
	for _, name := range replicas {
		for _, pattern := range []string{"store/*.segment", "store/*.log", "migration*", "*.retired"} {
			if left, _ := filepath.Glob(filepath.Join(c.Node(name).DataDir, pattern)); len(left) > 0 {
				t.Errorf("%v are left", left)
			}
		}
	}
	return want.With(more)
}

// awaitWaiting waits until a node is not ready, and gives a reason.
func awaitWaiting(t *testing.T, c *e2e.Cluster, name, reason string) {
	t.Helper()
	e2e.Eventually(t, func() error {
		response, err := c.HTTP.Get(c.Node(name).URL + "/-/ready")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		if response.StatusCode == http.StatusOK || !strings.Contains(string(text), reason) {
			err = errors.Join(err, fmt.Errorf("%s says %s", name, text))
		}
		return err
	})
}

func TestReplicasThatDiffer(t *testing.T) {
	c := oldCluster(t, "differing")
	c.Up()
	want := requireWhole(t, c, allTime, differing())

	t.Log("an old disk that appears later counts as lost, and revives nothing")
	c.Sluice("delete", "--match", "dense", "--all-time", "--yes").Succeeded()
	c.Kill(replicaB)
	c.Wipe(replicaB)
	unpack(t, c, "differing", replicaB)
	c.Start(replicaB)
	requireWhole(t, c, allTime, want.Only(func(p e2e.Point) bool { return p.Name != "dense" }))
	if _, err := os.Stat(filepath.Join(c.Node(replicaB).DataDir, "overridden", "store", "MANIFEST")); err != nil {
		t.Errorf("an old store that nobody has read is not kept: %v", err)
	}
}

func TestAReplicaThatIsGoneIsWaitedForAndReplaced(t *testing.T) {
	c := oldCluster(t, "differing")
	start(c, root, replicaB, replicaC)
	awaitWaiting(t, c, replicaB, "waits for "+replicaA)
	c.Wipe(replicaA)
	c.Start(replicaA)
	requireWhole(t, c, allTime, differing())
}

func TestADamagedReplica(t *testing.T) {
	for _, pattern := range []string{"*.segment", "*.log", "MANIFEST"} {
		t.Run(pattern, func(t *testing.T) {
			c := oldCluster(t, "differing")
			paths, _ := filepath.Glob(filepath.Join(c.Node(replicaA).DataDir, "store", pattern))
			content, err := os.ReadFile(paths[len(paths)-1])
			must(t, err)
			content[20] ^= 1
			must(t, os.WriteFile(paths[len(paths)-1], content, 0o644))
			c.Up()
			requireWhole(t, c, allTime, differing())
		})
	}
}

func TestTwoLostDisksBlockAndLoseNothing(t *testing.T) {
	c := oldCluster(t, "differing")
	c.Wipe(replicaA)
	c.Wipe(replicaB)
	start(c, root, replicaA, replicaB, replicaC)
	awaitWaiting(t, c, replicaC, "saved writes may be lost")
	c.Kill(replicaB)
	c.Wipe(replicaB)
	unpack(t, c, "differing", replicaB)
	c.Start(replicaB)
	requireWhole(t, c, allTime, differing())
}

func TestAFencedReplica(t *testing.T) {
	t.Run("present", func(t *testing.T) {
		c := oldCluster(t, "fenced")
		c.Up()
		requireWhole(t, c, allTime, batches(4))
	})
	// Disks that have fenced it may be old copies, so the upgrade cannot go on without it.
	for name, wiped := range map[string][]string{
		"late": nil, "late, and a peer empty": {replicaA}, "gone for good": {replicaC},
	} {
		t.Run(name, func(t *testing.T) {
			c := oldCluster(t, "fenced")
			for _, name := range wiped {
				c.Wipe(name)
			}
			start(c, root, replicaA, replicaB)
			awaitWaiting(t, c, replicaB, "waits for "+replicaC)
			c.Start(replicaC)
			c.AwaitReady()
			c.Save(batch(4))
			requireWhole(t, c, allTime, batches(5))
		})
	}
}

func TestAContestedSampleIsAnErrorUntilItIsSettled(t *testing.T) {
	settle := func(t *testing.T, c *e2e.Cluster, want e2e.Samples) {
		c.Up()
		c.ExportFrom(allTime).Exited(1, `raced\"} at `+fmt.Sprint(raced.Time), "contested", "sluice import --replace")
		c.RequireHolds(newYear+1, want.Only(func(p e2e.Point) bool { return p.Time > newYear }))
		if log := c.Log(replicaA); !strings.Contains(log, "storage-0-a: 110") || !strings.Contains(log, ": 230") {
			t.Errorf("the rival values are not logged:\n%s", log)
		}
		chosen := filepath.Join(t.TempDir(), "chosen.ndjson")
		const line = `{"metric":{"__name__":%q},"timestamps":[%d],"values":[230]}` + "\n"
		must(t, os.WriteFile(chosen, fmt.Appendf(nil, line, raced.Name, raced.Time), 0o644))
		c.Sluice("import", "--replace", "--unchecked", chosen).Succeeded()
		requireWhole(t, c, allTime, want.With(e2e.Samples{raced: 230}))
	}
	t.Run("before the upgrade", func(t *testing.T) { settle(t, oldCluster(t, "contested"), batch(0)) })
	t.Run("by a table, beside a series with more labels", func(t *testing.T) {
		c := oldCluster(t, "contested")
		c.Up()
		chosen := filepath.Join(t.TempDir(), "chosen.csv")
		must(t, os.WriteFile(chosen, fmt.Appendf(nil, "timestamp,__name__,value\n%d,%s,230\n", raced.Time, raced.Name), 0o644))
		c.Sluice("import", "--label", "phase=a", chosen).Succeeded()
		c.Sluice("import", "--replace", chosen).Exited(1, "a sample cannot be read", "--new-series")
		c.Sluice("import", "--replace", "--new-series", chosen).Succeeded()
		c.Sluice("delete", "--match", `{phase="a"}`, "--all-time", "--yes").Succeeded()
		requireWhole(t, c, allTime, batch(0).With(e2e.Samples{raced: 230}))
	})
	t.Run("or deleted", func(t *testing.T) {
		c := oldCluster(t, "contested")
		c.Up()
		shown := c.Sluice("delete", "--match", raced.Name, "--all-time", "--yes").Succeeded().Stdout
		if !strings.Contains(shown, "any number of others") {
			t.Errorf("the count passes for whole:\n%s", shown)
		}
		requireWhole(t, c, allTime, batch(0))
	})
	t.Run("by a disk lost at the upgrade", func(t *testing.T) {
		c := oldCluster(t, "differing")
		c.Wipe(replicaB)
		settle(t, c, differing())
	})
}

func TestTheCutoffOfTwoReplicasIsKept(t *testing.T) {
	c := oldCluster(t, "expired")
	c.Up()
	const cutoff = newYear + 2*day
	requireWhole(t, c, cutoff, batches(4).Only(func(p e2e.Point) bool { return p.Time >= cutoff }))
	c.ExportFrom(cutoff-1).Exited(1, "the earliest start is 2026-01-03")
}

func TestKillsAtAnyTime(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := oldCluster(t, "differing")
			random := rand.New(rand.NewPCG(seed, 0))
			start(c, root, replicaA, replicaB, replicaC)
			for range 20 {
				name := replicas[random.IntN(len(replicas))]
				c.Kill(name)
				c.Start(name)
				time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
			}
			requireWhole(t, c, allTime, differing())
		})
	}
}

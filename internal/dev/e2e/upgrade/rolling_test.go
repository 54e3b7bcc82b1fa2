package upgrade_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// A fleet is a cluster of two shards and two of each query server, under traffic. Each node runs either release.
type fleet struct {
	*e2e.Cluster
	t        *testing.T
	old, new string
	traffic  *traffic
	history  e2e.Samples
}

// upOld starts a fleet that the last release has made, and that runs it. An override has given up the nodes named.
func upOld(t *testing.T, givenUp ...string) *fleet {
	t.Parallel()
	c := e2e.UpRelease(t, e2e.LastRelease,
		"--shards", "2", "--leaves", "2", "--mids", "2", "--roots", "2", "--workers", "1", "--storage-memory", "128MiB")
	f := &fleet{Cluster: c, t: t, old: e2e.Release(t, e2e.LastRelease), new: e2e.Program(t), history: batches(2)}
	f.Save(f.history)
	if len(givenUp) > 0 {
		f.giveUp(givenUp)
	}
	f.traffic = startTraffic(t, f.URL, [2]string{f.old, f.new}, len(givenUp) > 0)
	f.traffic.awaitRounds()
	return f
}

// giveUp cuts the power, overrides the wait for some nodes, and then lets them return.
func (f *fleet) giveUp(names []string) {
	old := func(args ...string) e2e.Outcome { return e2e.Finish(f.t, exec.Command(f.old, args...)) }
	for _, name := range storage {
		f.Signal(name, syscall.SIGSTOP) // so that nobody is fenced
	}
	for _, name := range storage {
		if f.Kill(name); !slices.Contains(names, name) {
			old("start", "--dir", f.Dir, name).Succeeded()
		}
	}
	e2e.Eventually(f.t, func() error {
		if out := old("override", "--server", f.URL, "--all", "--accept-data-loss"); !strings.Contains(out.Stdout, "overridden") {
			return errors.New(out.Stdout + out.Stderr)
		}
		return nil
	})
	for _, name := range names {
		old("start", "--dir", f.Dir, name).Succeeded()
	}
	f.AwaitReady(storage...)
}

// restart stops a node as the manual says, and starts a program in its place. Meanwhile it may change the disk.
func (f *fleet) restart(name, program string, meanwhile ...func(name string)) {
	f.t.Helper()
	if other, isRoot := map[string]string{"root-0": "root-1", "root-1": "root-0"}[name]; isRoot {
		f.traffic.sendTo(f.Node(other).URL)
	}
	f.Stop(name)
	for _, change := range meanwhile {
		change(name)
	}
	e2e.Finish(f.t, exec.Command(program, "start", "--dir", f.Dir, name)).Succeeded()
	f.AwaitReady(name)
}

// move restarts nodes with a program, one at a time, and sees that the traffic goes on after each.
func (f *fleet) move(program string, names ...string) {
	f.t.Helper()
	for _, name := range names {
		f.t.Log(name, "goes to", map[string]string{f.old: "the old release", f.new: "this release"}[program])
		f.restart(name, program)
		f.traffic.awaitRounds()
	}
}

// refill gives a replica an empty disk, and requires that it copies a peer's store.
func (f *fleet) refill(name, program string) {
	f.t.Helper()
	f.t.Log(name, "is refilled")
	const refilled = "refilled the store"
	before := strings.Count(f.Log(name), refilled)
	e2e.Eventually(f.t, func() error {
		if f.restart(name, program, f.Wipe); strings.Count(f.Log(name), refilled) == before {
			return fmt.Errorf("%s was filled from a log that is still whole", name)
		}
		return nil
	})
	f.traffic.awaitRounds()
}

// mend damages a file of a replica, and requires that it is mended without a refill.
func (f *fleet) mend(name, program string) {
	f.t.Helper()
	f.t.Log(name, "is mended")
	defer f.traffic.awaitRounds()
	refills := strings.Count(f.Log(name), "refilling the store")
	f.restart(name, program, f.damage)
	e2e.Eventually(f.t, func() error {
		if f.Metric(name, "sluice_replica_damaged_disks_total") == 0 {
			return fmt.Errorf("%s has not found its damage", name)
		}
		if f.Metric(name, "sluice_replica_damaged_files") > 0 {
			return fmt.Errorf("%s has not mended its damage", name)
		}
		return nil
	})
	if strings.Count(f.Log(name), "refilling the store") > refills {
		f.t.Fatalf("%s was refilled instead", name)
	}
}

// damage flips a bit in the largest file of samples.
func (f *fleet) damage(name string) {
	paths, err := filepath.Glob(filepath.Join(f.Node(name).DataDir, "store", "*.samples"))
	must(f.t, err)
	var path string
	var largest []byte
	for _, candidate := range paths {
		content, err := os.ReadFile(candidate)
		if must(f.t, err); len(content) > len(largest) {
			path, largest = candidate, content
		}
	}
	if path == "" {
		f.t.Fatalf("%s has no file of samples", name)
	}
	largest[len(largest)/2] ^= 1
	must(f.t, os.WriteFile(path, largest, 0o644))
}

// awaitVersion5 waits until some replicas have converted their disks of version 4.
func awaitVersion5(t *testing.T, c *e2e.Cluster, replicas ...string) {
	t.Helper()
	for _, name := range replicas {
		e2e.Eventually(t, func() error {
			if version := c.Metric(name, "sluice_replica_version"); version != 5 {
				return fmt.Errorf("%s is at version %v", name, version)
			}
			return nil
		})
	}
}

// finish stops the traffic, and requires that every pair of replicas has all that was saved.
func (f *fleet) finish() {
	f.t.Helper()
	f.traffic.stop()
	f.t.Logf("%d writes, %d rounds of edits and %d exports",
		f.traffic.writes.Load(), f.traffic.edits.Load(), f.traffic.exports.Load())
	f.RequireEveryPairHolds(allTime, f.history.With(f.traffic.saved()))
	f.RequireAlive()
}

var (
	storage = []string{replicaA, "storage-1-b", replicaB, "storage-1-c", replicaC, "storage-1-a"}
	servers = []string{"worker-0", "leaf-0", "leaf-1", "mid-0", "mid-1", "root-0", "root-1"}
)

// requireWithdrawal withdraws an attempt through one server, and requires that the other then refuses it.
func (f *fleet) requireWithdrawal(through, other string) {
	f.t.Helper()
	reply := e2e.Post(f.t, f.Node(through).URL+"/api/v1/write/withdraw", http.Header{}, fmt.Appendf(nil, `{"attempt":%q}`, through))
	if reply.Status != http.StatusNoContent {
		f.t.Fatalf("a withdrawal through %s got %d %s", through, reply.Status, reply.Text)
	}
	reply = e2e.Post(f.t, f.Node(other).URL+"/api/v1/admin/tsdb/delete_series",
		http.Header{"X-Sluice-Attempt": {through}, "Content-Type": {"application/x-www-form-urlencoded"}},
		[]byte(url.Values{"match[]": {`{__name__=~".+"}`}}.Encode()))
	if !strings.Contains(reply.Text, "withdrawn this request") {
		f.t.Fatalf("a withdrawn deletion through %s got %d %s", other, reply.Status, reply.Text)
	}
}

// requireExactDeletion deletes by a pattern that ignores case in only a part.
func (f *fleet) requireExactDeletion(server string) {
	f.t.Helper()
	kept := e2e.Samples{{Name: "B", Time: newYear}: 1}
	f.Save(kept.With(e2e.Samples{{Name: "A", Time: newYear}: 2, {Name: "b", Time: newYear}: 3}))
	e2e.Run(f.t, "delete", "--server", f.Node(server).URL, "--match", `{__name__=~"[aA]|b"}`, "--all-time", "--yes").Succeeded()
	f.history = f.history.With(kept) // finish compares
}

func TestRollingUpgradeFromTheLastRelease(t *testing.T) {
	t.Parallel()
	t.Run("query servers first, and back once", func(t *testing.T) {
		f := upOld(t)
		f.move(f.new, servers...)
		f.requireExactDeletion("root-0")
		f.requireWithdrawal("root-0", "root-1")
		f.move(f.new, storage...)
		f.move(f.old, replicaA, "root-1")
		f.refill(replicaB, f.new)
		f.move(f.new, replicaA, "root-1")
		f.finish()
	})
	t.Run("storage first", func(t *testing.T) {
		f := upOld(t)
		f.move(f.new, storage...)
		f.requireExactDeletion("root-0")
		f.move(f.new, "root-1")
		f.requireWithdrawal("root-1", "root-0") // from now on the shards refuse writes that list no attempts
		f.move(f.new, servers[:len(servers)-1]...)
		f.requireWithdrawal("root-0", "root-1")
		f.finish()
	})
	t.Run("after an override, and then a spare takes a dead node's place", func(t *testing.T) {
		f := upOld(t, replicaC)
		f.move(f.new, slices.Concat(storage, servers)...)
		e2e.Run(t, "up", "--dir", f.Dir, "--add-spares", "1").Succeeded()
		f.traffic.stop() // a death beside an edit may fail that
		f.Kill(replicaA)
		e2e.Run(t, "drain", replicaA, "--server", f.URL).Succeeded() // in place of waiting for 15 minutes
		f.Kill(replicaB)
		f.RequireHolds(allTime, f.history.With(f.traffic.saved()))
	})
	t.Run("an override beside an old root", func(t *testing.T) {
		t.Parallel()
		c := e2e.UpRelease(t, e2e.LastRelease, "--shards", "1", "--leaves", "0", "--mids", "0", "--roots", "2")
		c.Save(batch(0))
		for _, name := range []string{replicaA, replicaB, replicaC} {
			c.Pause(name) // so that nobody is fenced
		}
		for _, name := range []string{"root-0", replicaA, replicaB, replicaC} {
			c.Kill(name)
		}
		for _, name := range []string{"root-0", replicaA, replicaB} {
			e2e.Run(t, "start", "--dir", c.Dir, name).Succeeded()
		}
		e2e.Eventually(t, func() error {
			if out := e2e.Run(t, "override", "--server", c.URL, "--all", "--accept-data-loss"); out.Status != 0 {
				return errors.New(out.Stdout + out.Stderr)
			}
			return nil
		})
		c.AwaitReady(replicaA, replicaB)
		header, body := batch(1).RemoteWrite()
		if reply := e2e.Post(t, c.Node("root-1").URL+"/api/v1/write", header, body); reply.Status != http.StatusNoContent {
			t.Errorf("a write through the old root gets %d %s", reply.Status, reply.Text)
		}
		c.Save(batch(2))
		c.RequireHolds(allTime, batches(3))
	})
	t.Run("repair between releases", func(t *testing.T) {
		f := upOld(t)
		f.move(f.new, "leaf-0", "root-1")
		f.refill(replicaA, f.new) // both of its peers are old
		f.mend(replicaA, f.new)
		f.move(f.new, replicaB)
		f.refill(replicaC, f.old) // both of its peers are new
		f.mend(replicaC, f.old)
		f.move(f.old, replicaA) // the old release opens what the new one has copied and mended
		f.refill(replicaC, f.new)
		f.move(f.new, replicaA)
		f.finish()
	})
}

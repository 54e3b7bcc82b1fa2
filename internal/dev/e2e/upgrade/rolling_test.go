package upgrade_test

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/launch/cluster"
)

// The commits from which clusters upgrade node by node.
const secondRelease, lastRelease = "a9136c6", "3d8839f"

// A fleet is a cluster of two shards and two of each query server, under traffic. Each node runs either release.
type fleet struct {
	*e2e.Cluster
	t        *testing.T
	old, new string
	traffic  *traffic
	history  e2e.Samples
}

// upOld starts a fleet that the last release has made, and that runs it.
func upOld(t *testing.T, old string) *fleet {
	t.Parallel()
	f := &fleet{Cluster: e2e.New(t), t: t, old: old, new: e2e.Program(t), history: batches(2)}
	e2e.Finish(t, exec.Command(old, "up", "--dir", f.Dir, "--wait", e2e.Patience.String(),
		"--shards", "2", "--leaves", "2", "--mids", "2", "--roots", "2", "--storage-memory", "128MiB")).Succeeded()
	f.URL, f.HTTP = f.State().URL, http.DefaultClient
	f.Save(f.history)
	f.traffic = startTraffic(t, f.URL, [2]string{f.old, f.new})
	f.traffic.awaitRounds()
	return f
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
// The last release mends only between edits, so those pause.
func (f *fleet) mend(name, program string) {
	f.t.Helper()
	f.t.Log(name, "is mended")
	defer f.traffic.awaitRounds()
	f.traffic.editing.Lock()
	defer f.traffic.editing.Unlock()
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

// requireVersion waits until the shards of upgraded replicas use a version.
func (f *fleet) requireVersion(version float64, names ...string) {
	f.t.Helper()
	e2e.Eventually(f.t, func() error {
		for _, name := range names {
			if used := f.Metric(name, "sluice_replica_version"); used != version {
				return fmt.Errorf("%s uses version %v, want %v", name, used, version)
			}
		}
		return nil
	})
}

// requireRefused requires that the last release refuses a stopped node's disk, and loses nothing of it.
func (f *fleet) requireRefused(name string) {
	f.t.Helper()
	files := func() []string {
		paths, err := filepath.Glob(filepath.Join(f.Node(name).DataDir, "*", "*"))
		must(f.t, err)
		return paths
	}
	before := files()
	e2e.Finish(f.t, exec.Command(f.old, "start", "--dir", f.Dir, name)) // it may listen before it opens the disk
	e2e.Eventually(f.t, func() error {
		if !strings.Contains(f.Log(name), "written by a newer version") || cluster.Running(f.Dir, name) {
			return fmt.Errorf("the last release has not refused the disk of %s", name)
		}
		return nil
	})
	if after := files(); !slices.Equal(before, after) {
		f.t.Fatalf("the last release has changed %v to %v", before, after)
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
	servers = []string{"leaf-0", "leaf-1", "mid-0", "mid-1", "root-0", "root-1"}
)

// requireWithdrawal withdraws an attempt through a server, and requires a status and a phrase in the answer.
func (f *fleet) requireWithdrawal(server string, status int, phrase string) {
	f.t.Helper()
	reply := e2e.Post(f.t, f.Node(server).URL+"/api/v1/write/withdraw", http.Header{}, []byte(`{"attempt":"held"}`))
	if reply.Status != status || !strings.Contains(reply.Text, phrase) {
		f.t.Fatalf("a withdrawal through %s got %d %s", server, reply.Status, reply.Text)
	}
}

// requireLateDeletionRefused requires that a server refuses the withdrawn attempt, and says why.
func (f *fleet) requireLateDeletionRefused(server, phrase string) {
	f.t.Helper()
	reply := e2e.Post(f.t, f.Node(server).URL+"/api/v1/admin/tsdb/delete_series",
		http.Header{"X-Sluice-Attempt": {"held"}, "Content-Type": {"application/x-www-form-urlencoded"}},
		[]byte(url.Values{"match[]": {`{__name__=~".+"}`}}.Encode()))
	if !strings.Contains(reply.Text, phrase) {
		f.t.Fatalf("a withdrawn deletion through %s got %d %s", server, reply.Status, reply.Text)
	}
}

func TestRollingUpgradeFromTheLastRelease(t *testing.T) {
	t.Parallel()
	old := e2e.Release(t, lastRelease)

	t.Run("query servers first, and back once", func(t *testing.T) {
		f := upOld(t, old)
		f.move(f.new, "root-0")
		f.requireWithdrawal("root-1", http.StatusServiceUnavailable, "root-0 has not confirmed it")
		f.move(f.new, "root-1", "mid-0", "mid-1", "leaf-0", "leaf-1")
		f.move(f.new, storage[:4]...)
		f.requireVersion(3, storage...)
		f.requireWithdrawal("root-0", http.StatusBadRequest, "until every storage node is upgraded")
		f.move(f.old, replicaA)
		f.move(f.new, replicaA, storage[4], storage[5])
		f.requireVersion(4, storage...)
		f.requireWithdrawal("root-0", http.StatusNoContent, "")
		f.requireLateDeletionRefused("root-1", "withdrawn this request")
		f.restart(replicaB, f.new, f.requireRefused)
		f.finish()
	})
	t.Run("storage first", func(t *testing.T) {
		f := upOld(t, old)
		f.move(f.new, storage...)
		f.requireVersion(4, storage...)
		f.move(f.new, "root-1")
		f.traffic.sendTo(f.Node("root-1").URL)
		f.requireWithdrawal("root-1", http.StatusNoContent, "")
		f.requireLateDeletionRefused("root-0", "upgrade it")
		header, body := e2e.Samples{{Name: "late", Time: newYear}: 1}.RemoteWrite()
		if reply := e2e.Post(t, f.Node("root-0").URL+"/api/v1/write", header, body); reply.Status != http.StatusServiceUnavailable {
			t.Fatalf("a write that may have been withdrawn got %d %s, want one that is sent again", reply.Status, reply.Text)
		}
		f.move(f.new, servers[:5]...)
		f.finish()
	})
}

func TestRollingUpgradeFromTheSecondRelease(t *testing.T) {
	t.Parallel()
	old := e2e.Release(t, secondRelease)

	t.Run("storage first", func(t *testing.T) {
		f := upOld(t, old)
		f.move(f.new, storage[:4]...)
		f.requireVersion(2, storage[:4]...)
		f.move(f.new, storage[4:]...)
		f.requireVersion(4, storage...)
		f.move(f.new, servers...)
		f.restart(replicaB, f.new, f.requireRefused)
		f.finish()
	})
	t.Run("roots first", func(t *testing.T) {
		f := upOld(t, old)
		f.move(f.new, "root-0", "root-1", "mid-0", "mid-1", "leaf-0", "leaf-1")
		f.move(f.new, storage...)
		f.finish()
	})
	t.Run("back while each shard has an old replica", func(t *testing.T) {
		f := upOld(t, old)
		upgraded := append([]string{"mid-0", "root-1", "leaf-1", "root-0"}, storage[:4]...)
		f.move(f.new, upgraded...)
		f.move(f.new, storage[:4]...) // so that the new release has opened a disk that it wrote, and each has led
		f.move(f.old, upgraded...)
		f.finish()
	})
	t.Run("repair between releases", func(t *testing.T) {
		f := upOld(t, old)
		f.move(f.new, "leaf-0", "root-1", replicaA)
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

package replicas_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/format/writeproto"
)

// goBackToCopies leaves a stopped cluster whose three disks lack the write late. Its root was killed right after that 204.
func goBackToCopies(t *testing.T) *e2e.Cluster {
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0")
	c.Save(early)
	c.Down()
	var restores []func()
	for _, name := range replicas {
		restores = append(restores, copyDisk(t, c, name))
	}
	c.Up()
	c.Save(late)
	c.Kill("root-0")
	c.Down()
	for _, restore := range restores {
		restore()
	}
	return c
}

func TestCopiesOfAllDisksWaitForAnOverride(t *testing.T) {
	t.Parallel()
	c := goBackToCopies(t)
	c.Start("root-0") // a replica that asks before the root listens is not told of the later write
	c.AwaitReady("root-0")
	for _, n := range c.State().Nodes {
		if n.Name != "root-0" {
			c.Start(n.Name)
		}
	}
	awaitBlocked(t, c, "`sluice override`", replicas...)
	if status, text, err := post(t.Context(), c.URL, of("m", 2, -1)); status != http.StatusServiceUnavailable {
		t.Errorf("a write gets %d %s, %v", status, text, err)
	}
	c.Sluice("override", "--all", "--accept-data-loss").Succeeded()
	c.AwaitReady()
	c.Down()
	c.Up()
	c.RequireHolds(0, early)
}

func TestCopiesOfAllDisksStartOnceTheServersRecordsAreDeleted(t *testing.T) {
	t.Parallel()
	c := goBackToCopies(t)
	c.DeleteServerRecords()
	c.Up()
	c.RequireHolds(0, early)
	c.Save(late)
}

// spoilRecord saves early, and restarts root-0 with folders in the place of its record's files.
func spoilRecord(t *testing.T, c *e2e.Cluster) (files []string) {
	c.Save(early)
	c.Save(early)
	files, err := filepath.Glob(filepath.Join(c.Dir, "root-0@*.confirmed.json"))
	if err != nil || len(files) != 2 {
		t.Fatalf("the root has the files %v (%v)", files, err)
	}
	for _, file := range files { // the test may run as root, whom no file mode stops
		must(t, os.Remove(file))
		must(t, os.Mkdir(file, 0o750))
	}
	c.Restart("root-0")
	return files
}

func TestAnotherRootRecordsForAServerWhoseDiskHasFailed(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0", "--roots", "2")
	spoilRecord(t, c)
	c.Save(late)
	c.Kill("root-1")
	if files, err := filepath.Glob(filepath.Join(c.Dir, "root-1@*.confirmed.json")); err != nil || len(files) == 0 {
		t.Errorf("the write is confirmed, and the other root has no record (%v)", err)
	}
	header, body := e2e.Samples{{Name: "unrecorded", Time: time.Now().UnixMilli()}: 1}.RemoteWrite()
	if reply := e2e.Post(t, c.URL+writeproto.Path, header, body); reply.Status != http.StatusServiceUnavailable {
		t.Errorf("a write that no root can record gets %v", reply)
	}
	response, err := c.HTTP.Get(c.URL + "/-/ready")
	must(t, err)
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		t.Errorf("a root that answers queries is not ready: %s", response.Status)
	}
}

func TestARootThatRefusesWritesIsNotReadyBesideOneOfTheLastRelease(t *testing.T) {
	t.Parallel()
	c := e2e.UpRelease(t, e2e.LastRelease, "--shards", "1", "--leaves", "0", "--mids", "0", "--workers", "0", "--roots", "2")
	c.Restart("root-0")
	spoilRecord(t, c)
	header, body := late.RemoteWrite()
	if reply := e2e.Post(t, c.URL+writeproto.Path, header, body); reply.Status != http.StatusServiceUnavailable {
		t.Fatalf("a write that no root can record gets %v", reply)
	}
	e2e.Eventually(t, func() error {
		response, err := c.HTTP.Get(c.URL + "/-/ready")
		if err != nil {
			return err
		}
		if response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable {
			return fmt.Errorf("a proxy would keep its senders on that root, whose /-/ready gets %s", response.Status)
		}
		return nil
	})
}

func TestAServerAnswersNothingWithoutAWriteThatAnAbsentRootRecorded(t *testing.T) {
	t.Parallel()
	const lacksWrite = "an export is complete without a confirmed write"
	knownbug.Expect(t, lacksWrite, func(t *testing.T) {
		c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0", "--workers", "0", "--roots", "2")
		spoilRecord(t, c)
		c.Down()
		var restores []func()
		for _, name := range replicas {
			restores = append(restores, copyDisk(t, c, name))
		}
		c.Up()
		c.Save(late)
		c.Down()
		for _, restore := range restores {
			restore()
		}
		back := append([]string{"root-0"}, replicas...)
		for _, name := range back {
			c.Start(name)
		}
		c.AwaitReady(back...)
		if export := c.ExportFrom(0); export.Status == 0 {
			got, err := e2e.ParseSamples(export.Stdout)
			must(t, err)
			if err := got.Diff(early.With(late)); err != nil {
				t.Errorf("%s: %v", lacksWrite, err)
			}
		}
	})
}

func TestAServerThatCannotWriteItsRecordConfirmsNothingUntilItCan(t *testing.T) {
	t.Parallel()
	const unrecorded = "sluice_quorum_unrecorded_writes_total"
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0")
	files := spoilRecord(t, c)
	header, body := late.RemoteWrite()
	for range 2 { // the first finds the fault, and the second is refused for it
		if reply := e2e.Post(t, c.URL+writeproto.Path, header, body); reply.Status != http.StatusServiceUnavailable {
			t.Fatalf("a write that cannot be recorded gets %v", reply)
		}
	}
	if count := c.Metric("root-0", unrecorded); count == 0 || !strings.Contains(c.Log("root-0"), "--state-dir") {
		t.Errorf("%s is %v, and the log says:\n%s", unrecorded, count, c.Log("root-0"))
	}
	if shown := c.Sluice("status").Stdout; !strings.Contains(shown, "it refuses writes: this server cannot record") {
		t.Errorf("the status does not name the failure:\n%s", shown)
	}
	for _, file := range files {
		must(t, os.Remove(file))
	}
	e2e.Eventually(t, func() error {
		if reply := e2e.Post(t, c.URL+writeproto.Path, header, body); reply.Status != http.StatusNoContent {
			return fmt.Errorf("once the folder can be written, a write gets %v", reply)
		}
		return nil
	})
	c.RequireHolds(0, early.With(late))
}

// Either side may be of the last release.
func TestAMixedClusterNoticesALossAfterItsRootsCrash(t *testing.T) {
	t.Parallel()
	const last = e2e.LastRelease
	for name, upgraded := range map[string][]string{"a new root": {"root-0"}, "new replicas": replicas} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := e2e.UpRelease(t, last, "--shards", "1", "--leaves", "0", "--mids", "0", "--workers", "0")
			start := func(nodes ...string) {
				for _, node := range nodes {
					if slices.Contains(upgraded, node) {
						c.Start(node)
					} else {
						e2e.Finish(t, exec.Command(e2e.Release(t, last), "start", "--dir", c.Dir, node)).Succeeded()
					}
				}
			}
			c.Save(early)
			c.Down()
			var restores []func()
			for _, node := range replicas {
				restores = append(restores, copyDisk(t, c, node))
			}
			all := append([]string{"root-0"}, replicas...)
			start(all...)
			c.AwaitReady()
			c.Save(late)
			for _, node := range all {
				c.Kill(node)
			}
			for _, restore := range restores {
				restore()
			}
			start(all...)
			awaitBlocked(t, c, "`sluice override`", replicas...)
		})
	}
}

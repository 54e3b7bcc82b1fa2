package releases_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

const replicaA, replicaB, replicaC = "storage-0-a", "storage-0-b", "storage-0-c"

// A round deletes from the batches before it, writes one, and replaces samples of that and of the first.
type round int64

func (n round) replacement() e2e.Samples {
	return e2e.Samples{{Name: "dense", Time: newYear + day + int64(n)}: -1, {Name: "long", Time: newYear}: -2 - float64(n)}
}

// deletions are a whole series, and two days of another.
func (n round) deletions() (series string, start, end int64) {
	start = newYear + (2+3*int64(n))*day
	return fmt.Sprint("meter", n), start, start + 2*day - 1000
}

// edited returns what the archive of that name holds.
func (r release) edited() e2e.Samples {
	samples := e2e.Samples{}
	for n := range round(3) {
		if !r.isSince(second) {
			samples = samples.With(batch(int64(n)))
			continue
		}
		series, start, end := n.deletions()
		samples = samples.Only(func(p e2e.Point) bool {
			return p.Name != series && (p.Name != "long" || p.Time < start || p.Time > end)
		}).With(batch(int64(n))).With(n.replacement())
	}
	return samples
}

// withdrawn is the header of an attempt that was withdrawn in the archive "edited".
var withdrawn = http.Header{"X-Sluice-Attempt": {"held"}, "Content-Type": {"application/x-www-form-urlencoded"}}

// A deletion seals what came before it. The cluster crashes with the last batch and replacement in its logs.
func TestRecordEditedDisks(t *testing.T) {
	r := recording(t, first)
	c := upSmall(t, "2")
	for n := range round(3) {
		if series, start, end := n.deletions(); r.isSince(second) {
			c.Sluice("delete", "--match", series, "--all-time", "--yes").Succeeded()
			c.Sluice("delete", "--match", "long", "--start", fmt.Sprint(start/1000), "--end", fmt.Sprint(end/1000), "--yes").Succeeded()
		}
		if c.Save(batch(int64(n))); r.isSince(second) {
			header, body := n.replacement().RemoteWrite()
			requireStatus(t, e2e.Post(t, c.URL+"/api/v1/admin/replace", header, body), http.StatusNoContent)
		}
		if n == 0 {
			c.Down()
			c.Up()
		}
		if n == 1 && r.isSince(fourth) {
			requireStatus(t, e2e.Post(t, c.URL+"/api/v1/write/withdraw", nil, []byte(`{"attempt":"held"}`)), http.StatusNoContent)
		}
	}
	crash(c)
	r.pack(t, "edited", c)
	c.Down()
	c.Up()
	c.RequireHolds(allTime, r.edited())
}

// crash ends all running storage nodes at one moment, so that none reacts to the end of another.
func crash(c *e2e.Cluster, except ...string) {
	var names []string
	for _, node := range c.State().Nodes {
		if node.DataDir != "" && !slices.Contains(except, node.Name) {
			names = append(names, node.Name)
			c.Pause(node.Name)
		}
	}
	for _, name := range names {
		c.Kill(name)
	}
}

// requireWhole starts a recorded cluster, and requires that each pair of replicas has the samples, and takes more.
func requireWhole(c *e2e.Cluster, want e2e.Samples) {
	c.Up()
	c.RequireHolds(allTime, want)
	c.Save(batch(9))
	c.RequireEveryPairHolds(allTime, want.With(batch(9)))
	c.Down()
	c.Up()
	c.RequireHolds(allTime, want.With(batch(9)))
}

func TestEditedDisksOpenWhole(t *testing.T) {
	forEach(t, first, func(t *testing.T, r release) {
		c := r.unpack(t, "edited")
		requireWhole(c, r.edited())
		if r.isSince(fourth) {
			all := url.Values{"match[]": {`{__name__=~".+"}`}}.Encode()
			reply := e2e.Post(t, c.URL+"/api/v1/admin/tsdb/delete_series", withdrawn, []byte(all))
			if !strings.Contains(reply.Text, "withdrawn this request") {
				t.Errorf("a withdrawn deletion got %d %s", reply.Status, reply.Text)
			}
			c.RequireHolds(allTime, r.edited().With(batch(9)))
		}
	})
}

func TestEditedDisksRefillOneThatWasLostInTheStop(t *testing.T) {
	forEach(t, first, func(t *testing.T, r release) {
		c := r.unpack(t, "edited")
		must(t, os.RemoveAll(filepath.Join(c.Dir, replicaB)))
		requireWhole(c, r.edited())
	})
}

// A and B have saved the second batch with C fenced. Package upgrade has such disks of the first release.
func TestRecordFencedDisks(t *testing.T) {
	r := recording(t, second)
	c := upSmall(t, "1")
	c.Save(batch(0))
	c.Kill(replicaC)
	c.Save(batch(1))
	for _, name := range []string{replicaA, replicaB} {
		e2e.Eventually(t, func() error {
			if c.Metric(name, "sluice_replica_peer_fenced") == 0 {
				return fmt.Errorf("%s has not fenced its peer", name)
			}
			return nil
		})
	}
	c.Save(batch(2))
	crash(c, replicaC)
	r.pack(t, "fenced", c)
}

func TestFencedDisksOpenWhole(t *testing.T) {
	forEach(t, second, func(t *testing.T, r release) {
		requireWhole(r.unpack(t, "fenced"), batch(0).With(batch(1)).With(batch(2)))
	})
}

// Only C has the second batch, and an override gives it up. In "given-up" it has not run since,
// and in "rejoined" it has set its old disk aside.
func TestRecordOverriddenDisks(t *testing.T) {
	r := recording(t, second)
	c, copies, survivors := upSmall(t, "1"), t.TempDir(), []string{replicaA, replicaB}
	c.Save(batch(0))
	c.Down()
	for _, name := range survivors {
		must(t, os.CopyFS(filepath.Join(copies, name), os.DirFS(c.Node(name).DataDir)))
	}
	c.Up()
	c.Save(batch(1))
	c.RequireEveryPairHolds(allTime, batch(0).With(batch(1)))
	c.Down()
	for _, name := range survivors {
		c.Wipe(name)
		must(t, os.CopyFS(c.Node(name).DataDir, os.DirFS(filepath.Join(copies, name))))
		c.Start(name)
	}
	for _, node := range c.State().Nodes {
		if node.DataDir == "" {
			c.Start(node.Name)
		}
	}
	e2e.Eventually(t, func() error {
		if out := c.Sluice("override", "--all", "--accept-data-loss"); out.Status != 0 {
			return errors.New(out.Stderr)
		}
		return nil
	})
	c.AwaitReady(survivors...)
	c.Save(batch(2))
	c.RequireHolds(allTime, overridden())
	for _, name := range survivors {
		c.Pause(name)
	}
	r.pack(t, "given-up", c)
	for _, name := range survivors {
		c.Resume(name)
	}

	c.Start(replicaC)
	c.RequireEveryPairHolds(allTime, overridden())
	c.Down()
	r.pack(t, "rejoined", c)
}

func overridden() e2e.Samples { return batch(0).With(batch(2)) }

func requireOverriddenWhole(t *testing.T, c *e2e.Cluster) {
	requireWhole(c, overridden())
	if kept, _ := filepath.Glob(filepath.Join(c.Dir, replicaC, "overridden", "*")); len(kept) == 0 {
		t.Error("the disk that was given up is not kept")
	}
}

func TestDisksThatRejoinedAfterAnOverrideOpenWhole(t *testing.T) {
	forEach(t, second, func(t *testing.T, r release) { requireOverriddenWhole(t, r.unpack(t, "rejoined")) })
}

func TestOverriddenDisksOpenWholeBesideTheOneThatWasGivenUp(t *testing.T) {
	forEach(t, second, func(t *testing.T, r release) { requireOverriddenWhole(t, r.unpack(t, "given-up")) })
}

package upgrade_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

var record = flag.Bool("record", false, "write the old disks again; see the script beside them")

const (
	archives = "../../../storage/migrate/testdata"
	// clusterID is the cluster that the old disks belong to.
	clusterID = "upgrade"

	root             = "root-0"
	replicaA         = "storage-0-a"
	replicaB         = "storage-0-b"
	replicaC         = "storage-0-c"
	day        int64 = 24 * 60 * 60 * 1000
	newYear    int64 = 1767225600000
	allTime          = -400 * day
	rivalValue       = 110
)

var (
	replicas = []string{replicaA, replicaB, replicaC}
	// raced has the value 230 saved on B and C, and the rival value on A.
	raced = e2e.Point{Name: "raced", Time: newYear}
	// corrected had the rival value sealed on A, until a writer put 230 over it.
	corrected = e2e.Point{Name: "corrected", Time: newYear}
)

// batch has a series that is too long for one entry of an index, and one with several pieces a day.
func batch(n int64) e2e.Samples { return e2e.Interleaved(n, 40, 400, 500) }

func batches(count int64) e2e.Samples {
	all := e2e.Samples{}
	for n := range count {
		all = all.With(batch(n))
	}
	return all
}

// TestRecord runs the old release, and keeps the disks that it leaves.
func TestRecord(t *testing.T) {
	if !*record {
		t.Skip("it needs -record and the old release")
	}
	for name, script := range map[string]func(*testing.T, *e2e.Cluster){
		"differing": recordDiffering, "fenced": recordFenced, "contested": recordContested, "expired": recordExpired,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := blankCluster(t, "--hold-repair")
			e2e.Run(t, "init", "--topology", c.TopologyFile(), "--host", "127.0.0.1").Succeeded()
			c.Up()
			script(t, c)
			c.Down()
			disks := filepath.Dir(c.Node(replicaA).DataDir)
			pack := exec.Command("tar", "-czf", filepath.Join(archives, name+".tar.gz"), "-C", disks)
			pack.Args = append(pack.Args, replicas...)
			e2e.Finish(t, pack).Succeeded()
		})
	}
}

// recordDiffering saves 12 batches, of which each replica misses some. It ends in a crash.
func recordDiffering(t *testing.T, c *e2e.Cluster) {
	sendRivalToA(t, c, raced, corrected)
	for n := range int64(12) {
		if n == 8 {
			c.Save(e2e.Samples{corrected: 230})
		}
		without(c, replicas[n%4:min(n%4+1, 3)], func() {
			if c.Save(batch(n)); n == 0 {
				c.Save(e2e.Samples{raced: 230, corrected: 230})
			}
		})
	}
	for _, name := range replicas {
		c.Pause(name)
	}
	for _, name := range replicas {
		c.Kill(name)
	}
}

// recordFenced saves 4 batches, the last two after A and B have fenced C.
func recordFenced(t *testing.T, c *e2e.Cluster) {
	c.Save(batches(2))
	c.Kill(replicaC)
	for _, name := range replicas[:2] {
		e2e.Eventually(t, func() error {
			if !strings.Contains(c.Log(name), "holds all that was saved with a fenced peer") {
				return fmt.Errorf("%s has not fenced its peer", name)
			}
			return nil
		})
	}
	c.Save(batch(2).With(batch(3)))
}

// recordContested saves one batch, and loses the disk that had the deciding vote on the raced sample.
func recordContested(t *testing.T, c *e2e.Cluster) {
	sendRivalToA(t, c, raced)
	without(c, replicas[:1], func() { c.Save(e2e.Samples{raced: 230}) })
	c.Save(batch(0))
	c.Kill(replicaC)
	c.Wipe(replicaC)
	c.Start(replicaC)
	c.AwaitReady()
	c.ExportFrom(allTime).Exited(1, "contested")
}

// recordExpired saves 4 batches, and lets the days before 3 January expire. Then A alone, while its
// peers are down, gets a setting that expires 20 more.
func recordExpired(t *testing.T, c *e2e.Cluster) {
	expireBefore := func(cutoff int64) {
		editTopology(t, c, "retention", fmt.Sprint((time.Now().UnixMilli()-cutoff)/day, "d"))
	}
	for n := range int64(4) {
		c.Save(batch(n))
	}
	c.Down()
	expireBefore(newYear + 2*day)
	c.Up()
	c.Down()
	expireBefore(newYear + 22*day)
	c.Start(replicaA)
	e2e.Eventually(t, func() error {
		if !strings.Contains(c.Log(replicaA), "waits for") {
			return fmt.Errorf("%s has not opened its disk", replicaA)
		}
		return nil
	})
}

// sendRivalToA makes a write that reaches only A, and so fails.
func sendRivalToA(t *testing.T, c *e2e.Cluster, points ...e2e.Point) {
	var request prompb.WriteRequest
	for _, p := range points {
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
			Labels:  []prompb.Label{{Name: "__name__", Value: p.Name}},
			Samples: []prompb.Sample{{Timestamp: p.Time, Value: rivalValue}},
		})
	}
	message, err := request.Marshal()
	must(t, err)
	without(c, replicas[1:], func() {
		header := http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}}
		if reply := e2e.Post(t, c.URL+"/api/v1/write", header, snappy.Encode(nil, message)); reply.Status != 503 {
			t.Fatalf("a write to one replica got %d %s", reply.Status, reply.Text)
		}
	})
}

// without writes so that some replicas never get it. A new process cannot connect to a
// frozen node, and what it still owes that node dies with it.
func without(c *e2e.Cluster, names []string, write func()) {
	for _, name := range names {
		c.Pause(name)
	}
	c.Restart(root)
	write()
	c.Restart(root)
	for _, name := range names {
		c.Resume(name)
	}
}

// blankCluster returns a stopped cluster of one shard, without disks.
func blankCluster(t *testing.T, flags ...string) *e2e.Cluster {
	flags = append(flags, "--shards", "1", "--leaves", "0", "--mids", "0", "--storage-memory", "64MiB")
	c := e2e.Up(t, flags...)
	c.Down()
	editTopology(t, c, "cluster", clusterID)
	for _, name := range replicas {
		c.Wipe(name)
	}
	return c
}

func editTopology(t *testing.T, c *e2e.Cluster, field, value string) {
	text, err := os.ReadFile(c.TopologyFile())
	must(t, err)
	var topology map[string]any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	must(t, decoder.Decode(&topology))
	topology[field] = value
	text, err = json.Marshal(topology)
	must(t, err)
	must(t, os.WriteFile(c.TopologyFile(), text, 0o644))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

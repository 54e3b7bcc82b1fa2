package upgrade_test

import (
	"encoding/json"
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
	"kestrelgrid.example/sluice/internal/model/series"
)

// wideShards is just above the count up to which every query reads all shards.
const wideShards = 34

// A wideCluster is one whose first root prunes the shards of small queries. Its second root takes the writes.
type wideCluster struct {
	*e2e.Cluster
	t *testing.T
	// saved has one sample for each series, at newYear.
	saved e2e.Samples
}

var wideShape = []string{
	"--shards", fmt.Sprint(wideShards), "--leaves", "2", "--mids", "2", "--roots", "2", "--storage-memory", "128MiB",
}

// addSeries saves a new series in each of some shards, and returns the last.
func (c *wideCluster) addSeries(shards ...int) (p e2e.Point) {
	c.t.Helper()
	for _, shard := range shards {
		p = c.freePoint(shard)
		c.saved[p] = float64(len(c.saved))
		if reply := e2e.Send(c.t, c.Node("root-1").URL+"/api/v1/write", e2e.Samples{p: c.saved[p]}); reply.Status != http.StatusNoContent {
			c.t.Fatalf("a write gets %d %s", reply.Status, reply.Text)
		}
	}
	return p
}

// freePoint returns a point of a series that a shard would hold, and does not have yet.
func (c *wideCluster) freePoint(shard int) e2e.Point {
	for n := 0; ; n++ {
		p := e2e.Point{Name: fmt.Sprint("meter", n), Time: newYear}
		key, err := series.KeyFromMap(map[string]string{"__name__": p.Name})
		must(c.t, err)
		if _, isTaken := c.saved[p]; !isTaken && (series.Placement{Shards: wideShards}).Shard(key) == shard {
			return p
		}
	}
}

func (c *wideCluster) query(p e2e.Point, shardWait string) e2e.Reply {
	form := url.Values{"query": {p.Name}, "time": {fmt.Sprint(p.Time / 1000)}, "shard_wait": {shardWait}}
	return e2e.Post(c.t, c.URL+"/api/v1/query?"+form.Encode(), nil, nil)
}

// findAll requires the right answer to a query for each series, and returns how many shards a query has read on average.
func (c *wideCluster) findAll() float64 {
	c.t.Helper()
	counts := func() (queries, shards float64) {
		return c.Metric("root-0", "sluice_pruned_queries_total"), c.Metric("root-0", "sluice_pruned_query_shards_total")
	}
	queriesBefore, shardsBefore := counts()
	for p, want := range c.saved {
		reply := c.query(p, e2e.Patience.String())
		var answer struct {
			Data struct{ Result []struct{ Value [2]any } }
		}
		err := json.Unmarshal([]byte(reply.Text), &answer)
		if found := answer.Data.Result; err != nil || len(found) != 1 || found[0].Value[1] != fmt.Sprint(want) {
			c.t.Fatalf("the query for %s gets %d %s, want the value %v", p.Name, reply.Status, reply.Text, want)
		}
	}
	queries, shards := counts()
	unpruned := float64(len(c.saved)) - (queries - queriesBefore)
	return (shards - shardsBefore + unpruned*wideShards) / float64(len(c.saved))
}

// awaitPruning repeats findAll until the queries read few shards. On a busy machine, late replicas make them read more.
func (c *wideCluster) awaitPruning() {
	c.t.Helper()
	e2e.Eventually(c.t, func() error {
		if read := c.findAll(); read >= 2 {
			return fmt.Errorf("a query reads %.1f shards", read)
		}
		return nil
	})
}

// move restarts some nodes with a program, and only then waits for them.
func (c *wideCluster) move(program string, names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.Kill(name)
		e2e.Finish(c.t, exec.Command(program, "start", "--dir", c.Dir, name)).Succeeded()
	}
	c.AwaitReady()
}

// ofEveryShard names the replicas that have a letter.
func ofEveryShard(letter string) (names []string) {
	for shard := range wideShards {
		names = append(names, fmt.Sprintf("storage-%d-%s", shard, letter))
	}
	return names
}

func TestPruningBesideNodesOfTheLastRelease(t *testing.T) {
	t.Parallel()
	c := &wideCluster{e2e.UpRelease(t, e2e.LastRelease, append(slices.Clone(wideShape), "--workers", "0")...), t, e2e.Samples{}}
	for i, nodes := range [][]string{{"root-0"}, {"mid-0", "leaf-0"}, ofEveryShard("a"), ofEveryShard("b")} {
		t.Logf("step %d upgrades %v", i, nodes)
		c.move(e2e.Program(t), nodes...)
		c.addSeries(i, 10+i, 20+i, wideShards-1-i)
		c.awaitPruning()
	}
	c.RequireAlive()
}

// The filters of an empty replica, and of one that is behind, both rule out a series that their shard has.
func TestPruningBesideARefill(t *testing.T) {
	t.Parallel()
	const shard, whole, emptied, behind = 3, "storage-3-a", "storage-3-b", "storage-3-c"
	c := &wideCluster{e2e.Up(t, append(slices.Clone(wideShape), "--workers", "0")...), t, e2e.Samples{}}
	c.addSeries(0, shard, wideShards-1)
	c.awaitPruning()

	// A deletion has the logs trimmed, so that an empty replica needs a copy of the store.
	deleted := c.addSeries(shard)
	c.Sluice("delete", "--match", deleted.Name, "--all-time", "--yes").Succeeded()
	delete(c.saved, deleted)
	for _, name := range []string{whole, behind} {
		e2e.Eventually(t, func() error {
			if _, err := os.Stat(filepath.Join(c.Node(name).DataDir, "log", "00000001.log")); err == nil {
				return fmt.Errorf("the log of %s is still whole", name)
			}
			return nil
		})
	}

	c.Kill(behind)
	missed := c.addSeries(shard, shard) // the first has the name that was deleted
	c.Pause(whole)
	c.Kill(emptied)
	c.Wipe(emptied)
	c.Start(emptied)
	c.Start(behind)
	for range 5 {
		if reply := c.query(missed, "200ms"); reply.Status != http.StatusServiceUnavailable {
			t.Fatalf("while its only copy is frozen, the query for %s gets %d %s", missed.Name, reply.Status, reply.Text)
		}
	}

	c.Resume(whole)
	e2e.Eventually(t, func() error {
		c.findAll()
		c.addSeries(shard)
		if !strings.Contains(c.Log(emptied), "refilled the store") {
			return fmt.Errorf("%s is not refilled", emptied)
		}
		return nil
	})
	c.AwaitReady()
	c.Kill(whole) // so that the filters of the copy count
	c.addSeries(shard)
	c.awaitPruning()
}

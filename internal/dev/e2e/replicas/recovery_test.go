package replicas_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestWritesAndExportsGoOnWithOneReplicaOfEveryShardDown(t *testing.T) {
	t.Parallel()
	const shards, minutes = 2, 30
	c := e2e.Up(t, "--shards", "2", "--leaves", "2", "--mids", "1")
	// Each replica in turn is down for a third of the writes, and comes back empty.
	for i, replica := range "abc" {
		for _, name := range storage(shards, replica) {
			c.Kill(name)
			c.Wipe(name)
		}
		end := (i + 1) * minutes / 3
		writeGrid(t, c.URL, end, func(_, m int) bool { return m >= i*minutes/3 })
		requireGrid(t, c, gridReference(end))
		for _, name := range storage(shards, replica) {
			c.Start(name)
		}
		c.AwaitReady()
	}
	c.Down()
	c.Up()
	requireGrid(t, c, gridReference(minutes))
}

func TestRollingRestartOfStorageFailsNoWrite(t *testing.T) {
	t.Parallel()
	c := upOneShard(t)
	stop, done := make(chan struct{}), make(chan struct{})
	all := of("rolling")
	go func() {
		defer close(done)
		for n := 0.0; ; n++ {
			select {
			case <-stop:
				return
			default:
			}
			one := of("rolling", n, n)
			if status, text, err := post(t.Context(), c.URL, one); status != http.StatusNoContent {
				t.Errorf("write %v: %d %s, %v", n, status, text, err)
				return
			}
			all.Samples = append(all.Samples, one.Samples...)
		}
	}()
	// Beside deletions, a write fails if the outcome of any of its attempts is unknown.
	var deleter sync.WaitGroup
	deleter.Go(func() {
		for !flow.IsClosed(stop) {
			response, err := c.HTTP.Post(c.URL+"/api/v1/admin/tsdb/delete_series?match[]=other", "", nil)
			if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusNoContent {
				t.Errorf("a deletion: %v, %v", response, err)
				return
			}
			time.Sleep(20 * time.Millisecond)
		}
	})
	func() {
		defer func() { close(stop); <-done; deleter.Wait() }()
		for _, replica := range "abcacb" {
			name := storage(1, replica)[0]
			c.Stop(name)
			c.Start(name)
			c.AwaitReady(name)
		}
	}()
	requireExport(t, c, reference(termOf(all)),
		"--match", "rolling", "--start", "0", "--end", "86400", "--format", "none")
}

func TestOverrideEndsTheWaitOfManyShards(t *testing.T) {
	t.Parallel()
	const shards = 2
	c := e2e.Up(t, "--shards", "2", "--leaves", "1", "--mids", "1")
	without(c, storage(shards, 'b'), func(url string) { writeGrid(t, url, 2, everything) })
	c.Sluice("override", "--all", "--accept-data-loss").Exited(1, "nothing was overridden")
	lost := append(storage(shards, 'a'), storage(shards, 'b')...)
	for _, name := range lost {
		c.Kill(name)
		c.Wipe(name)
	}
	for _, name := range lost {
		c.Start(name)
	}
	e2e.Eventually(t, func() error {
		out := c.Sluice("status").Stdout
		for shard := range shards {
			if !strings.Contains(out, fmt.Sprintf("storage-%d-a and storage-%[1]d-b have empty or old disks", shard)) {
				return fmt.Errorf("status does not say what shard %d waits for:\n%s", shard, out)
			}
		}
		return nil
	})
	c.Sluice("override", "--all").Exited(2, "--accept-data-loss")
	c.Sluice("override", "--shards", "2", "--accept-data-loss").Exited(1, "there is no shard 2")
	c.Sluice("override", "--shards", "0,1", "--accept-data-loss").Succeeded()
	c.AwaitReady()
	requireGrid(t, c, gridReference(2))
}

// BenchmarkCatchUp times a replica from its start until it is ready, and then
// checks it through an export. For a store of a billion samples:
//
//	go test ./internal/dev/e2e/replicas -run - -bench CatchUp -benchtime 3x -series 700000 -timeout 30m
func BenchmarkCatchUp(b *testing.B) {
	const name = "storage-0-a"
	c := e2e.Up(b, "--shards", "1", "--leaves", "1", "--mids", "1", "--storage-memory", "2GiB")
	minutes := dayMinutes
	writeGrid(b, c.URL, minutes, everything)
	measure := func(kind string, missed func() int, meanwhile func()) {
		b.Run(kind, func(b *testing.B) {
			var slowest time.Duration
			var fetched float64
			for b.Loop() {
				b.StopTimer()
				c.Kill(name)
				meanwhile()
				b.StartTimer()
				began := time.Now()
				c.Start(name)
				c.AwaitReady(name)
				slowest = max(slowest, time.Since(began))
				fetched += c.Metric(name, "sluice_replica_fetched_bytes_total")
			}
			b.ReportMetric(slowest.Seconds(), "slowest-s")
			b.ReportMetric(float64(b.N**seriesCount*missed())/1e6/b.Elapsed().Seconds(), "Msamples/s")
			b.ReportMetric(fetched/1e6/float64(b.N), "fetched-MB/op")
		})
	}
	measure("missed=nothing", func() int { return 0 }, func() {})
	measure("missed=minute", func() int { return 1 }, func() {
		minutes++
		writeGrid(b, c.URL, minutes, func(_, m int) bool { return m == minutes-1 })
	})
	measure("missed=all", func() int { return minutes }, func() { c.Wipe(name) })

	c.RequireAlive()
	c.Kill("storage-0-b") // so that the export reads the copy
	requireGrid(b, c, gridReference(minutes))
}

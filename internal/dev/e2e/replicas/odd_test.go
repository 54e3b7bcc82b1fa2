package replicas_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// As a stand-in for bad memory, A's store comes from a copy of the cluster that had another write in the same place of its log.
func TestASampleThatOneReplicaHoldsIsOutvotedBesideWrites(t *testing.T) {
	t.Parallel()
	c := upOneShard(t)
	c.Save(early)
	c.Down()
	var restores []func()
	for _, name := range replicas {
		restores = append(restores, copyDisk(t, c, name))
	}
	c.Up()
	odd := e2e.Samples{{Name: "m", Time: 999}: 999}
	c.Save(odd)
	c.RequireEveryPairHolds(0, early.With(odd))
	c.Down()
	store, oddStore := filepath.Join(c.Node(replicaA).DataDir, "store"), filepath.Join(t.TempDir(), "store")
	must(t, os.Rename(store, oddStore))
	for _, restore := range restores {
		restore()
	}
	c.DeleteServerRecords()
	c.Up()
	for range 50 { // until the log is longer than the copy's
		c.Save(early)
	}
	c.Kill(replicaA)
	must(t, os.RemoveAll(store))
	must(t, os.Rename(oddStore, store))
	c.Start(replicaA)
	c.AwaitReady()
	c.Save(late)

	var writer sync.WaitGroup
	done := make(chan struct{})
	writer.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
				_ = save(t.Context(), c.URL, of("m", 2, 2)) // it only moves the log on
			}
		}
	})
	defer writer.Wait()
	defer close(done)
	for range 30 { // without the vote, two exports in three have the sample
		got, err := e2e.ParseSamples(c.ExportFrom(0).Succeeded().Stdout)
		must(t, err)
		must(t, got.Diff(early.With(late)))
	}

	c.Kill(replicaC)
	c.Sluice("export", "--match", "m", "--all-time", "--shard-wait", "1s").
		Exited(1, replicaA+" has a sample of", "at 999 that "+replicaB+" lacks")
}

// The two replicas are read at different moments, so they differ in the newest samples, and in those that come and go.
func TestWritesAndDeletionsFailNoReadWhileAReplicaIsDown(t *testing.T) {
	t.Parallel()
	const meters = 2000
	c := upOneShard(t)
	round := func(at int64) (batch []prompb.TimeSeries) {
		for i := range meters {
			batch = append(batch, of(fmt.Sprint("m", i), float64(at), 1))
		}
		return batch
	}
	c.Kill(replicaC)

	var saved atomic.Int64 // rounds, but for the one that comes and goes
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	writers.Go(func() {
		for ctx.Err() == nil {
			if save(ctx, c.URL, round(2000+saved.Load())...) == nil {
				saved.Add(1)
			}
			time.Sleep(10 * time.Millisecond) // or each export would be much longer than the last
		}
	})
	writers.Go(func() {
		for ctx.Err() == nil {
			_ = save(ctx, c.URL, round(1000)...)
			c.Sluice("delete", "--match", `{__name__=~"m.+"}`, "--start", "1", "--end", "1", "--yes")
		}
	})
	for exports := 0; exports < 10 || c.Metric("leaf-0", "sluice_witness_fetches_total") == 0; exports++ {
		before := saved.Load()
		got, err := e2e.ParseSamples(c.ExportFrom(0).Succeeded().Stdout)
		must(t, err)
		if old := got.Only(func(p e2e.Point) bool { return 2000 <= p.Time && p.Time < 2000+before }); len(old) != meters*int(before) {
			t.Fatalf("the export has %d samples of %d rounds", len(old), before)
		}
	}
}

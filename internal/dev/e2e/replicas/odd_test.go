package replicas_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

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
	c.Up()
	for range 50 { // until the log is longer than the copy's
		c.Save(late)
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
	stop := sync.OnceFunc(func() { close(done); writer.Wait() })
	defer stop()
	// Without the vote, two exports in three have the sample. With it, one may only while a busy machine makes a replica count as away.
	var slow time.Time
	for right, end := 0, time.Now().Add(e2e.Patience); right < 30; {
		began := time.Now()
		got, err := e2e.ParseSamples(c.ExportFrom(0).Succeeded().Stdout)
		must(t, err)
		if time.Since(began) > 250*time.Millisecond {
			slow = time.Now()
		}
		if right++; got.Diff(early.With(late).With(odd)) == nil && time.Since(slow) < 3*time.Second && time.Now().Before(end) {
			right = 0
			continue
		}
		must(t, got.Diff(early.With(late)))
	}
	stop()

	c.Kill(replicaC) // to show that A has the sample, since a read of two keeps what either has
	c.RequireHolds(0, early.With(late).With(odd))
}

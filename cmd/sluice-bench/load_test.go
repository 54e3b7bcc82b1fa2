package main

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestALoadedShardTakesWritesAndRefillsAReplica(t *testing.T) {
	t.Parallel()
	c, data := e2e.New(t), " --series 3000 --day "+time.Now().UTC().Format(time.DateOnly)
	if _, err := run(t, "load --shards 1 --leaves 0 --mids 0 --other-minutes 60 --until 1439 --dir "+c.Dir+data); err != nil {
		t.Fatal(err)
	}
	c.Up()
	const emptied, metric = "storage-0-b", "sluice_stored_series"
	c.Kill(emptied)
	c.Wipe(emptied)
	c.Start(emptied)
	c.AwaitReady()
	if got, want := c.Metric(emptied, metric), c.Metric("storage-0-a", metric); got != want {
		t.Errorf("the emptied replica has %v series, and its peer %v", got, want)
	}
	for _, command := range []string{"send --from 1439", "check --from 1428"} {
		if _, err := run(t, command+" --to 1442 --server "+c.URL+data); err != nil {
			t.Error(err)
		}
	}
}

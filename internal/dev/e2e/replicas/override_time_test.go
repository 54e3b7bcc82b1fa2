package replicas_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// requireWarning checks whether an export from a time on warns of an override.
func requireWarning(t *testing.T, c *e2e.Cluster, start time.Time, want bool) {
	t.Helper()
	url := fmt.Sprintf("%s/api/v1/export?match[]=m&end=9999999999&start=%s", c.URL, start.UTC().Format(time.RFC3339Nano))
	reply := e2e.Post(t, url, nil, nil)
	if reply.Status != http.StatusOK || strings.Contains(reply.Text, "an override has accepted a loss on shards [0]") != want {
		t.Errorf("an export from %v on should warn: %v; it gets %d %s", start, want, reply.Status, reply.Text)
	}
}

// replaceDisks follows the manual, and reads nothing.
func replaceDisks(c *e2e.Cluster, names ...string) {
	for _, name := range names {
		c.Kill(name)
		c.Wipe(name)
		c.Start(name)
		c.AwaitReady()
	}
}

func TestTheTimeOfAnOverrideOutlivesAllDisks(t *testing.T) {
	t.Parallel()
	c := upOneShard(t)
	c.Save(early)
	before := time.Now()
	giveUpAll(t, c)
	replaceDisks(c, replicas...)
	requireWarning(t, c, before, true)
	requireWarning(t, c, time.Now(), false)
}

func TestADiskThatMissedASecondOverridePassesOnItsTime(t *testing.T) {
	t.Parallel()
	c := upOneShard(t)
	c.Save(early)
	giveUpAll(t, c)
	for _, name := range replicas {
		c.Kill(name)
	}
	between := time.Now()
	c.Start(replicaA)
	c.Start(replicaB)
	awaitBlocked(t, c, "waits for "+replicaC, replicaA, replicaB)
	c.Sluice("override", "--all", "--accept-data-loss").Succeeded()
	c.AwaitReady(replicaA, replicaB)
	c.Start(replicaC)
	c.AwaitReady()
	replaceDisks(c, replicaA, replicaB)
	requireWarning(t, c, between, true)
	requireWarning(t, c, time.Now(), false)
}

func TestDamageThatWasGivenUpIsNamed(t *testing.T) {
	t.Parallel()
	c := upOneShard(t)
	must(t, save(t.Context(), c.URL, of("amps", 1, 1), of("m", 1, 230)))
	c.Down()
	for _, name := range replicas {
		flipBit(t, c, name, 0) // in the chunk of amps
	}
	before := time.Now()
	c.Up("--wait", "0")
	c.AwaitReady("root-0", "mid-0", "leaf-0")
	e2e.Eventually(t, func() error {
		e2e.Post(t, c.URL+"/api/v1/export?match[]=amps&start=0&end=9999999999&shard_wait=1s", nil, nil) // which finds the damage
		if outcome := c.Sluice("override", "--all", "--accept-data-loss"); outcome.Status != 0 {
			return fmt.Errorf("the override says %s", outcome.Stdout)
		}
		return nil
	})
	awaitMended(t, c)
	c.AwaitReady()
	requireWarning(t, c, before, true)
	requireWarning(t, c, time.Now(), false)
}

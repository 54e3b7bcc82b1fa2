package replicas_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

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

func TestEveryRouteSaysThatItReadsTimeBeforeALoss(t *testing.T) {
	t.Parallel()
	const loss = "an override has accepted a loss on shards [0]"
	c := upOneShard(t)
	c.Save(early)
	before := time.Now().Add(-time.Hour)
	giveUpAll(t, c)
	for start, status := range map[time.Time]int{before: 3, time.Now().Add(2 * time.Hour): 0} {
		from, to := fmt.Sprint(start.Unix()), fmt.Sprint(start.Unix()+60)
		file := filepath.Join(t.TempDir(), "out.ndjson")
		said := map[string]string{
			"the command": c.Sluice("export", "--match", "m", "--start", from, "--end", to, "--out", file, "--quiet").Exited(status).Stderr,
		}
		e2e.Run(t, "verify", file).Succeeded()
		for _, path := range []string{"export?match[]=m", "series?match[]=m", "labels?", "label/__name__/values?", "query_range?query=m&step=60"} {
			said[path] = e2e.Post(t, c.URL+"/api/v1/"+path+"&start="+from+"&end="+to, nil, nil).Text
		}
		for _, kind := range []prompb.ReadRequest_ResponseType{prompb.ReadRequest_SAMPLES, prompb.ReadRequest_STREAMED_XOR_CHUNKS} {
			read, err := (&prompb.ReadRequest{AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{kind}, Queries: []*prompb.Query{{
				StartTimestampMs: start.UnixMilli(), EndTimestampMs: start.UnixMilli() + 1,
				Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "m"}},
			}}}).Marshal()
			must(t, err)
			said[kind.String()] = e2e.Post(t, c.URL+"/api/v1/read", nil, snappy.Encode(nil, read)).Header.Get("Sluice-Warning")
		}
		for route, text := range said {
			if strings.Contains(text, loss) != (status == 3) {
				t.Errorf("from %v, %s says %q", start, route, text)
			}
		}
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

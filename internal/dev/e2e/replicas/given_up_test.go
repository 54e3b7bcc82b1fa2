package replicas_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// giveUpAll loses all disks, overrides, and saves the late samples.
func giveUpAll(t *testing.T, c *e2e.Cluster) {
	t.Helper()
	for _, name := range replicas {
		c.Kill(name)
		c.Wipe(name)
	}
	for _, name := range replicas {
		c.Start(name)
	}
	awaitBlocked(t, c, "all three disks of its shard are empty", replicas...)
	c.Sluice("override", "--all", "--accept-data-loss").Succeeded()
	c.AwaitReady()
	c.Save(late)
}

func TestAnExportNamesWhatAnOverrideGaveUp(t *testing.T) {
	t.Parallel()
	const named = "an override has accepted a loss on shards [0]"
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0")
	c.Save(early)
	if said := c.ExportFrom(0).Succeeded().Stderr; strings.Contains(said, named) {
		t.Errorf("a new cluster's export says %s", said)
	}
	giveUpAll(t, c)
	for _, name := range replicas {
		c.Restart(name)
		c.AwaitReady()
	}

	if said := c.ExportFrom(0).Succeeded().Stderr; !strings.Contains(said, named) {
		t.Errorf("an export to a pipe says %s", said)
	}
	out := filepath.Join(t.TempDir(), "backup.csv")
	c.Sluice("export", "--match", `{__name__=~".+"}`, "--all-time", "--out", out).Exited(3, named)
	manifest, err := os.ReadFile(out + ".manifest.json")
	if err != nil || !strings.Contains(string(manifest), named) {
		t.Errorf("the manifest is %s, %v", manifest, err)
	}
	if said := c.ExportFrom(time.Now().UnixMilli()).Succeeded().Stderr; strings.Contains(said, named) {
		t.Errorf("an export of later times says %s", said)
	}
}

func TestAnHTTPExportNamesAnOverride(t *testing.T) {
	t.Parallel()
	const named = "an override has accepted a loss on shards [0]"
	c := upOneShard(t)
	c.Save(early)
	giveUpAll(t, c)
	after := strconv.FormatInt(time.Now().Add(2*time.Hour).Unix(), 10)
	requireNamed := func() {
		t.Helper()
		for path, want := range map[string]bool{
			"export?match[]=m&start=0&end=9999999999":                                     true,
			"export?match[]=lost&start=0&end=9999999999":                                  true,
			"export/trailer?match[]=m&start=0&end=9999999999":                             true,
			"export?match[]=m&end=9999999999&start=" + after:                              false,
			"export?match[]=m&step=1h&end=" + after + "&start=" + after:                   false,
			"export?match[]=m&step=1h&lookback_delta=3h&end=" + after + "&start=" + after: true,
			"query_range?query=sum(m)&start=0&end=60&step=60":                             true,
			"query?query=rate(m[1m])&time=" + after:                                       false,
			"query?query=rate(m[1m]+offset+1d)&time=" + after:                             true,
		} {
			reply := e2e.Post(t, c.URL+"/api/v1/"+path, nil, nil)
			if reply.Status != http.StatusOK || strings.Contains(reply.Text, named) != want || strings.Contains(reply.Text, "partial") {
				t.Errorf("%s: %d %s", path, reply.Status, reply.Text)
			}
		}
	}
	requireNamed()

	program, err := client.New(client.Config{Servers: []string{c.URL}})
	must(t, err)
	defer program.Close()
	trailer, err := program.Export(t.Context(), client.Query{Match: []string{"m"}}, func(client.Series) error { return nil })
	if err != nil || len(trailer.Warnings) != 1 || !strings.Contains(trailer.Warnings[0], named) {
		t.Errorf("the Go client gets %+v, %v", trailer, err)
	}

	// A new disk learns the time from its peers, so that queries of later times stay without a warning.
	c.Kill(replicaA)
	c.Wipe(replicaA)
	c.Start(replicaA)
	c.AwaitReady()
	if c.Disk(replicaA).Log.Overridden == 0 {
		t.Error("the new disk is ready without the time of the override")
	}
	c.Kill(replicaB)
	requireNamed()
}

func TestALossIsNoticedWhicheverServerConfirmedTheWrite(t *testing.T) {
	t.Parallel()
	for _, server := range []string{"mid-0", "leaf-0"} {
		t.Run(server, func(t *testing.T) {
			t.Parallel()
			c := upOneShard(t)
			if reply := e2e.Send(t, c.Node(server).URL+"/api/v1/write", early); reply.Status != http.StatusNoContent {
				t.Fatalf("remote write: %d %s", reply.Status, reply.Text)
			}
			for _, name := range replicas {
				c.Kill(name)
			}
			for _, name := range replicas {
				c.Wipe(name)
				e2e.Run(t, "init", "--topology", c.TopologyFile(), "--name", name).Succeeded()
				c.Start(name)
			}
			awaitBlocked(t, c, "no log has all that the shard has saved", replicas...)
		})
	}
}

// The record in the map is all of an override. The replicas hear of it from there.
func TestAnOverrideOutlastsACrashOfItsRoot(t *testing.T) {
	t.Parallel()
	c := upOneShard(t)
	c.Save(early)
	awaitInStep(t, c, replicaB)
	c.Pause(replicaC)
	c.Kill(replicaA)
	c.Wipe(replicaA)
	c.Start(replicaA)
	awaitBlocked(t, c, replicaC, replicaA)
	c.Sluice("override", "--all", "--accept-data-loss").Succeeded()
	c.Kill("root-0")
	c.Start("root-0")
	c.AwaitReady("root-0", replicaA, replicaB)
	for _, name := range []string{replicaA, replicaB} {
		if c.Disk(name).Log.Overridden == 0 {
			t.Errorf("%s has no time of an override", name)
		}
	}
}

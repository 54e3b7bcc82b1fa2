package replicas_test

import (
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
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
	c.Sluice("export", "--match", `{__name__=~".+"}`, "--all-time", "--out", out).Succeeded()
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
	const silent = "the response says nothing of the saved write that it lacks"
	knownbug.Expect(t, silent, func(t *testing.T) {
		c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0")
		c.Save(early)
		giveUpAll(t, c)
		query := url.Values{"match[]": {`{__name__=~".+"}`}, "start": {"0"}, "end": {"9999999999"}, "format": {"ndjson"}}
		response, err := c.HTTP.Get(c.URL + "/api/v1/export?" + query.Encode())
		must(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		must(t, err)
		if strings.Contains(string(body), "complete") && !strings.Contains(string(body), "override") {
			t.Fatal(silent)
		}
	})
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

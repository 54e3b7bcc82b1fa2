package releases_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// All disks have gone back to copies, so only the root's record tells of the second batch.
func TestRecordRolledBackDisks(t *testing.T) {
	r := recording(t, seventh)
	c, copies, replicas := upSmall(t, "1"), t.TempDir(), []string{replicaA, replicaB, replicaC}
	c.Save(batch(0))
	c.Down()
	for _, name := range replicas {
		must(t, os.CopyFS(filepath.Join(copies, name), os.DirFS(c.Node(name).DataDir)))
	}
	c.Up()
	c.Save(batch(1))
	c.Down()
	for _, name := range replicas {
		c.Wipe(name)
		must(t, os.CopyFS(c.Node(name).DataDir, os.DirFS(filepath.Join(copies, name))))
	}
	r.pack(t, "rolled-back", c)
}

func TestAServersRecordStillShowsThatTheDisksHaveGoneBack(t *testing.T) {
	forEach(t, seventh, func(t *testing.T, r release) {
		c := r.unpack(t, "rolled-back")
		c.Up("--wait", "0")
		e2e.Eventually(t, func() error {
			if status := c.Sluice("status").Stdout; !strings.Contains(status, "sluice override") {
				return errors.New(status)
			}
			return nil
		})
		header, body := batch(9).RemoteWrite()
		requireStatus(t, e2e.Post(t, c.URL+"/api/v1/write", header, body), http.StatusServiceUnavailable)
		c.Sluice("override", "--all", "--accept-data-loss").Succeeded()
		c.AwaitReady()
		c.RequireHolds(allTime, batch(0))
	})
}

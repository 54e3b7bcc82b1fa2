package teams_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func (r *rig) requireSecureWithoutTheLastStart() {
	r.Down()
	r.must(os.Remove(filepath.Join(r.Dir, "cluster.json")))
	if r.Up(); !strings.HasPrefix(r.URL, "https:") {
		r.t.Error("the cluster runs without TLS")
	}
}

func TestAClusterKeepsItsOwnCredentialsWithoutTheRecordOfItsLastStart(t *testing.T) {
	up(t).requireSecureWithoutTheLastStart()
}

func TestAClusterKeepsOutsideCredentialsWithoutTheRecordOfItsLastStart(t *testing.T) {
	outside := filepath.Join(t.TempDir(), "credentials")
	r := up(t)
	r.Down()
	r.must(os.Rename(r.path(""), outside))
	r.Up("--credentials", outside)
	r.requireSecureWithoutTheLastStart()
}

func TestARevocationOutlastsAReturnToCopiesOfAllDisks(t *testing.T) {
	r, copies := up(t), "COPIES="+t.TempDir()
	leaked := r.add("leaked", "read")
	r.Down()
	e2e.Shell(t, r.Dir, `cp -a storage-0-? "$COPIES"`, copies).Succeeded()
	r.Up()
	r.revoke("leaked")
	r.await(leaked, r.URL+constant, http.StatusServiceUnavailable, http.StatusUnauthorized)
	r.Down()
	e2e.Shell(t, r.Dir, `rm -r storage-0-? && cp -a "$COPIES"/* .`, copies).Succeeded()
	r.Up()
	r.await(leaked, r.URL+smallRead, http.StatusServiceUnavailable, http.StatusUnauthorized)
}

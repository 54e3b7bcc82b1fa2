package teams_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/model/token"
)

// hangUp sends every node SIGHUP, and waits until each has logged the outcome once more.
func hangUp(t *testing.T, c *e2e.Cluster, outcome string, except ...string) {
	t.Helper()
	for _, n := range c.State().Nodes {
		if slices.Contains(except, n.Name) {
			continue
		}
		before := strings.Count(c.Log(n.Name), outcome)
		c.Signal(n.Name, syscall.SIGHUP)
		e2e.Eventually(t, func() error {
			if strings.Count(c.Log(n.Name), outcome) == before {
				return fmt.Errorf("%s does not log %q", n.Name, outcome)
			}
			return nil
		})
	}
}

const reloaded = "the credentials are reloaded"

func TestAllCredentialsChangeUnderLoad(t *testing.T) {
	r := up(t)
	sender := r.startPrometheus(r.add("prometheus", "write"))
	awaitLoad := r.load(r.add("steady", "read,write"))

	leaked := r.add("leaked", "read")
	r.expect(http.StatusOK, leaked, "root-0", "root-1", "leaf-0")
	r.revoke("leaked").Succeeded()
	r.expect(http.StatusUnauthorized, leaked, "root-0", "root-1", "leaf-0")

	certs := func(flag string) e2e.Outcome {
		return e2e.Run(t, "certs", "--topology", r.TopologyFile(), "--out", r.path(""), flag)
	}
	oldAuthority := r.read(auth.CAFile)
	for _, step := range []string{"--renew", "--renew-authority", "--renew", "--drop-old-authority"} {
		if certs(step).Succeeded(); step == "--renew-authority" {
			certs("--drop-old-authority").Exited(1, "first run `sluice certs --renew`")
		}
		hangUp(t, r.Cluster, reloaded)
		awaitLoad()
	}
	if strings.Contains(r.read(auth.CAFile), oldAuthority) {
		t.Error("the old authority is still trusted")
	}
	sender.awaitDelivery()
	r.RequireAlive()

	// Only a new link shows what the running nodes trust and present when they dial.
	r.Stop("storage-0-b")
	r.Start("storage-0-b")
	r.AwaitReady()
	e2e.Eventually(t, func() error {
		if said := r.as(r.admin, "status").Succeeded().Stdout; strings.Contains(said, "is unreachable") {
			return errors.New(said)
		}
		return nil
	})
}

func TestGrantsAreReloadedUnlessAFileIsBad(t *testing.T) {
	r := up(t)
	write := func(file, text string) { r.must(os.WriteFile(r.path(file), []byte(text), 0o600)) }
	reader, grants := r.read(auth.TokenFile(auth.Reader)), fmt.Sprintln("read", token.HashOf("fresh"))
	write(auth.GrantsFile, grants)
	for _, bad := range [][2]string{{auth.GrantsFile, grants + "root 12"}, {auth.GrantsFile, ""}, {auth.CAFile, "-----BEGIN"}} {
		good := r.read(bad[0])
		write(bad[0], bad[1])
		hangUp(t, r.Cluster, "the old ones stay")
		write(bad[0], good)
		r.expect(http.StatusOK, reader, "root-0")
		r.expect(http.StatusUnauthorized, "fresh", "root-0")
	}
	hangUp(t, r.Cluster, reloaded)
	r.expect(http.StatusUnauthorized, reader, "root-0", "leaf-0")
	r.expect(http.StatusOK, "fresh", "root-0", "leaf-0")
}

func TestAClusterWithoutCredentials(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0")
	hangUp(t, c, "SIGHUP changes nothing")
	e2e.Run(t, "token", "add", "idle", "--can", "read", "--server", c.URL).Exited(1, "without credentials")
	c.RequireAlive()
}

func TestOpenLinksEndWithTheirAuthority(t *testing.T) {
	r := up(t)
	r.expect(http.StatusOK, r.admin, "root-1")
	r.renewAuthority("root-1") // which keeps the old key, as a thief would
	read, err := http.NewRequest(http.MethodGet, r.Node("root-1").URL+smallRead, nil)
	r.must(err)
	read.Header.Set("Authorization", "Bearer "+r.admin)
	e2e.Eventually(t, func() error {
		answer, err := r.HTTP.Do(read) // that client still trusts the old authority
		r.must(err)
		if answer.Body.Close(); answer.StatusCode != http.StatusServiceUnavailable {
			return fmt.Errorf("a read through the old key gets %s", answer.Status)
		}
		return nil
	})
	r.expect(http.StatusOK, r.admin, "root-0")
}

func (r *rig) renewAuthority(except ...string) {
	for _, step := range []string{"--renew-authority", "--renew", "--drop-old-authority"} {
		e2e.Run(r.t, "certs", "--topology", r.TopologyFile(), "--out", r.path(""), step).Succeeded()
		hangUp(r.t, r.Cluster, reloaded, except...)
	}
}

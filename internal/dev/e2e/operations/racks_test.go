package operations

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

// Four loopback addresses stand for machines in three racks, so the first and the last share one.
func TestTheCheckFailsForTwoReplicasInOneRack(t *testing.T) {
	t.Parallel()
	const symptom = "one rack holds two replicas, and the check passes"
	knownbug.Expect(t, symptom, func(t *testing.T) {
		hosts := []string{"127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5"}
		if l, err := net.Listen("tcp", hosts[0]+":0"); err != nil {
			t.Skipf("this system has one loopback address: %v", err)
		} else {
			l.Close()
		}
		dir := t.TempDir()
		file, credentials := filepath.Join(dir, "fleet.json"), filepath.Join(dir, "credentials")
		_, port, _ := net.SplitHostPort(e2e.FreeAddress(t)) // and the rest of its block
		plan := []string{"topology", "--shards", "3", "--leaves", "0", "--mids", "0", "--out", file, "--data-dir", dir, "--base-port", port}
		e2e.Finish(t, exec.Command(e2e.Release(t, "a9136c6"), append(plan, hosts...)...)).Succeeded()
		e2e.Run(t, "certs", "--topology", file, "--out", credentials).Succeeded()
		var machines []*e2e.Cluster
		for _, host := range hosts {
			m := e2e.New(t)
			e2e.Run(t, "init", "--topology", file, "--host", host).Succeeded()
			e2e.Run(t, "up", "--dir", m.Dir, "--topology", file, "--host", host, "--credentials", credentials).Succeeded()
			machines = append(machines, m)
		}
		token, err := os.ReadFile(filepath.Join(credentials, "admin.token"))
		if err != nil {
			t.Fatal(err)
		}
		e2e.Eventually(t, func() error {
			check := e2e.Command(t, "status", "--check", "--server", machines[0].State().URL)
			check.Env = append(os.Environ(), "SLUICE_CA_FILE="+filepath.Join(credentials, "ca.pem"), "SLUICE_TOKEN="+string(token))
			switch outcome := e2e.Finish(t, check); {
			case outcome.Status == 0:
				t.Error(symptom)
			case !strings.Contains(outcome.Stdout+outcome.Stderr, " rack"):
				return errors.New(outcome.LastLine())
			}
			return nil
		})
	})
}

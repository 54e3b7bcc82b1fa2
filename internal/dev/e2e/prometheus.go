package e2e

import (
	"context"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// RunPrometheus returns the URL of a Prometheus that is killed when ctx ends.
func RunPrometheus(ctx context.Context, t *testing.T, config string, flags ...string) string {
	t.Helper()
	dir := t.TempDir()
	log, err := os.Create(filepath.Join(dir, "log"))
	if err := errors.Join(err, os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(config), 0o600)); err != nil {
		t.Fatal(err)
	}
	address := FreeAddress(t)

	cmd := exec.CommandContext(ctx, Tool(t, "prometheus"), "--web.listen-address", address, "--web.enable-remote-write-receiver")
	cmd.Args = append(cmd.Args, flags...)
	cmd.Dir, cmd.Stderr = dir, log
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_, _ = cmd.Wait(), log.Close() // the test's context has killed it
		if text, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("Prometheus's log ends:\n%s", text[max(0, len(text)-3000):])
		}
	})
	Eventually(t, func() error {
		response, err := http.Get("http://" + address + "/-/ready")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return errors.New(response.Status)
		}
		return nil
	})
	return "http://" + address
}

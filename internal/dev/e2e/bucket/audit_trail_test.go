package bucket_test

import (
	"strings"
	"testing"
)

func TestARestoreThatReplacesNamesItsClientAndToken(t *testing.T) {
	r := newRig(t, "--secure")
	r.environment = append(r.environment, r.token("admin"))
	r.save(meterDays(today()-oneDay, 1, 1, 1))
	r.backUp().Succeeded()
	secret := r.run("token", "add", "fixer", "--can", "admin").Succeeded().Stdout
	r.environment = append(r.environment, "SLUICE_TOKEN="+strings.TrimSpace(secret))
	const edits = "sluice_token_edits_total" // of all tokens
	before := r.Metric("root-0", edits)
	r.restore(r.Cluster, "--replace").Succeeded()
	_, rest, _ := strings.Cut(r.Log("root-0"), "has a worker replace samples")
	if line, _, _ := strings.Cut(rest, "\n"); !strings.Contains(line, "fixer") || !strings.Contains(line, "127.0.0.1:") {
		t.Errorf("the root logs %q", line)
	}
	if r.Metric("root-0", edits) == before {
		t.Error("the token has no edit")
	}
}

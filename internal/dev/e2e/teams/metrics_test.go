package teams_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/httpapi/admin"
	"kestrelgrid.example/sluice/internal/httpapi/export"
)

// idOf returns what stands for a token's name in the metrics of a stranger.
func (r *rig) idOf(name string) string {
	r.t.Helper()
	var listed []admin.ListedToken
	r.must(json.Unmarshal([]byte(r.as(r.admin, "token", "list", "--json").Succeeded().Stdout), &listed))
	for _, t := range listed {
		if t.Name == name && t.ID != "" {
			return t.ID
		}
	}
	r.t.Fatalf("the list has no ID for %s: %v", name, listed)
	return ""
}

func (r *rig) runJob(secret, name string, flags ...string) string {
	r.t.Helper()
	return r.as(secret, append([]string{"export", "--match", "kw", "--all-time", "--out", r.t.TempDir() + "/out", "--name", name}, flags...)...).Stderr
}

func TestMetricsNameNoTokenToAStranger(t *testing.T) {
	r := up(t)
	reader, writer := r.add("takeover", "read"), r.add("sender", "write")
	r.await(reader, r.URL+constant, http.StatusServiceUnavailable, http.StatusOK)
	r.runJob(reader, "takeover-night")
	lines := func(name string) []string {
		return []string{fmt.Sprintf(`sluice_token_exports_total{token=%q}`, name), fmt.Sprintf(`%s{name="%s-night"}`, export.LastSuccessMetric, name)}
	}
	for _, secret := range []string{"", "wrong", "sluice_UNKNOWN", writer} {
		text := r.send(secret, r.URL+"/metrics", nil).Text
		if r.requireIn(text, lines(r.idOf("takeover"))...); strings.Contains(text, "takeover") {
			t.Errorf("the metrics name a token to %.10q", secret)
		}
	}
	for _, secret := range []string{reader, r.admin} {
		r.requireIn(r.send(secret, r.URL+"/metrics", nil).Text, lines("takeover")...)
	}
	r.requireIn(r.as(r.admin, "token", "list").Succeeded().Stdout, r.idOf("takeover"))
}

func TestAReaderCannotCompleteAnothersJob(t *testing.T) {
	r := up(t)
	owner, other := r.add("planning", "read"), r.add("other", "read")
	r.await(owner, r.URL+constant, http.StatusServiceUnavailable, http.StatusOK)
	const neverSucceeded = export.LastSuccessMetric + `{name="planning-night"} 0` + "\n"
	metrics := func() string { return r.send(r.admin, r.URL+"/metrics", nil).Text }

	r.runJob(owner, "planning-night", "--min-series", "1") // which fails
	r.requireIn(r.runJob(other, "planning-night", "--quiet"), "belongs to another token")
	r.requireIn(r.runJob(other, "night", "--quiet"), `use --name "other-night"`)
	if text := metrics(); !strings.Contains(text, neverSucceeded) || strings.Contains(text, `name="night"`) {
		t.Error("a job that has only failed shows a success, or a reader has reported a job that is not its own")
	}
	r.runJob(owner, "planning-night")
	if text := metrics(); strings.Contains(text, neverSucceeded) || !strings.Contains(text, `{name="planning-night"}`) {
		t.Error("the owner's success does not show")
	}
}

package operations

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/link/auth"
)

func TestCredentials(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "1", "--synthetic-series", "100", "--secure")
	dir := filepath.Join(c.Dir, "credentials")
	tokens := map[auth.Role]string{"none": "", "unknown": "unknown"}
	for _, role := range []auth.Role{auth.Reader, auth.Writer, auth.Admin} {
		token, err := os.ReadFile(filepath.Join(dir, auth.TokenFile(role)))
		if err != nil {
			t.Fatal(err)
		}
		tokens[role] = strings.TrimSpace(string(token))
	}

	const everyone = "none unknown read write admin"
	storage := c.Node("storage-0-a").URL
	for _, route := range []struct {
		method, url, allowed string
		status               int
	}{
		{"GET", c.URL + "/-/ready", everyone, 200},
		{"GET", storage + "/metrics", everyone, 200},
		{"GET", c.URL + "/", everyone, 200},
		{"GET", c.URL + exportURL, "read admin", 200},
		{"GET", c.URL + "/api/v1/labels?start=" + start + "&end=" + end, "read admin", 200},
		{"POST", c.URL + "/api/v1/write", "write admin", 204},
		{"POST", c.URL + "/api/v1/admin/replace", "admin", 204},
		{"POST", c.URL + "/api/v1/admin/tsdb/delete_series?match[]=none", "admin", 204},
		{"PUT", c.URL + "/api/v1/admin/tsdb/delete_series?match[]=none", "admin", 204},
		{"GET", c.URL + "/api/v1/status", "admin", 200},
		{"GET", c.URL + "/api/v1/%73tatus", "admin", 200},
		{"POST", c.URL + "/api/v1/admin/cancel?id=x", "admin", 400},
		{"POST", c.URL + "/api/v1/%61dmin/override", "admin", 400},
		{"GET", c.URL + "/debug/pprof/heap", "admin", 200},
		{"GET", c.URL + "/page/../debug/pprof/heap", "admin", 200},
		{"GET", storage + "/debug/pprof/heap", "admin", 200},
		{"GET", storage + "/internal/link", "", 0},
	} {
		var body []byte
		if route.status == http.StatusNoContent && !strings.Contains(route.url, "delete_series") {
			body = writeBody(t, "secure", 3)
		}
		for role, token := range tokens {
			want := http.StatusUnauthorized
			if slices.Contains(strings.Fields(route.allowed), string(role)) {
				want = route.status
			}
			status, answer, err := send(c.HTTP, route.method, route.url, token, body)
			if status != want || want == http.StatusUnauthorized && !strings.Contains(answer, `"code":"unauthorized"`) {
				t.Errorf("%s with the token %q: got %d %.100q %v, want %d", route.url, role, status, answer, err, want)
			}
		}
	}
	if status, _, _ := send(http.DefaultClient, "GET", strings.Replace(c.URL, "https", "http", 1)+exportURL, tokens[auth.Admin], nil); status == http.StatusOK {
		t.Error("an export was served without TLS")
	}

	as := func(role auth.Role, command string, args ...string) e2e.Outcome {
		cmd := e2e.Command(t, append([]string{command, "--server", c.URL}, args...)...)
		cmd.Env = append(os.Environ(), "SLUICE_TOKEN="+tokens[role], "SLUICE_CA_FILE="+filepath.Join(dir, auth.CAFile))
		return e2e.Finish(t, cmd)
	}
	if got, want := as(auth.Reader, "export", query(generated, "--format", "none")...).Succeeded().LastLine(), reference(t, "100"); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	as(auth.Writer, "export", query(generated, "--format", "none")...).Exited(1, "needs the read token")
	as(auth.Reader, "status").Exited(1, "needs the admin token")
	as(auth.Admin, "status").Succeeded()
	c.Sluice("status").Exited(1, "certificate")
}

// Overload is refused in the same place as a missing token, before any route's handler.
func TestARefusalComesInTheEnvelopeOfItsRoute(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "0", "--secure")
	const prometheus, own = `{"status":"error","errorType":"unauthorized"`, `{"error":{"code":"unauthorized"`
	for route, want := range map[string]string{
		"GET query": prometheus, "POST query_range": prometheus, "GET series": prometheus, "GET labels": prometheus,
		"GET label/job/values": prometheus, "GET metadata": prometheus, "GET status/buildinfo": prometheus,
		"POST admin/tsdb/delete_series": prometheus, "GET export": own, "GET status": own,
	} {
		method, path, _ := strings.Cut(route, " ")
		status, answer, err := send(c.HTTP, method, c.URL+"/api/v1/"+path, "unknown", nil)
		if status != http.StatusUnauthorized || !strings.HasPrefix(answer, want) {
			t.Errorf("%s: got %d %.100q %v, want it to begin with %s", route, status, answer, err, want)
		}
	}
}

func TestRefusalsToStart(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "1")
	run := func(command, name string, more ...string) e2e.Outcome {
		return e2e.Run(t, append([]string{command, "--topology", c.TopologyFile(), "--name", name}, more...)...)
	}
	run("storage", "storage-0-a").Exited(1, "address already in use")
	run("query", "root-0", "--listen", ":0").Exited(1, "beyond loopback", "--credentials", "--trusted-network")
	run("storage", "storage-0-a", "--listen", "0.0.0.0:0").Exited(1, "beyond loopback")
	run("query", "root-0", "--credentials", t.TempDir()).Exited(1, auth.CAFile)
	run("query", "root-9").Exited(1, `no node "root-9"`)
	run("query", "storage-0-a").Exited(2, "is a storage node")
	c.AwaitReady()
}

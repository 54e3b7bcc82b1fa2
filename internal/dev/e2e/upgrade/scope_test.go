package upgrade_test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestNoNodeOfTheLastReleaseServesALimitedToken(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--secure", "--shards", "1", "--leaves", "0", "--mids", "0", "--roots", "2", "--workers", "0", "--synthetic-series", "100")
	admin, err := os.ReadFile(filepath.Join(c.State().Credentials, "admin.token"))
	must(t, err)
	token := func(root string, args ...string) e2e.Outcome {
		cmd := e2e.Command(t, append([]string{"token"}, args...)...)
		cmd.Env = append(os.Environ(), "SLUICE_SERVER="+c.Node(root).URL, "SLUICE_TOKEN="+string(admin), "SLUICE_CA_FILE="+filepath.Join(c.State().Credentials, "ca.pem"))
		return e2e.Finish(t, cmd)
	}
	limited := []string{"add", "north", "--can", "read", "--match", `{region="north"}`}
	startOld := func() {
		e2e.Finish(t, exec.Command(e2e.Release(t, e2e.LastRelease), "start", "--dir", c.Dir, "root-1")).Succeeded()
		c.AwaitReady("root-1")
	}

	c.Stop("root-1")
	startOld()
	for _, root := range []string{"root-0", "root-1"} {
		token(root, limited...).Exited(1, "upgrade every node first")
	}

	c.Stop("root-1") // so nobody can tell its release
	secret := strings.TrimSpace(token("root-0", limited...).Succeeded().Stdout)
	startOld()
	token("root-1", "add", "other", "--can", "read").Succeeded() // for which it rewrites all tokens
	for root, want := range map[string]int{"root-0": http.StatusOK, "root-1": http.StatusUnauthorized} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Node(root).URL+"/api/v1/labels", nil)
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+secret)
		response, err := c.HTTP.Do(request)
		must(t, err)
		if response.Body.Close(); response.StatusCode != want {
			t.Errorf("%s answers %s, want %d", root, response.Status, want)
		}
	}
	if list := token("root-0", "list").Succeeded().Stdout; !strings.Contains(list, `{region="north"}`) {
		t.Errorf("the token has lost its limit:\n%s", list)
	}
}

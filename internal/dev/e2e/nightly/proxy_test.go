package nightly_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/s3test"
)

// nginxFrame surrounds what belongs in nginx's http block. It runs as one process, and writes only to its prefix.
const nginxFrame = `user root; daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
http {
	access_log off;
	client_body_temp_path body; proxy_temp_path proxy;
	fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	%s
}`

// A proxy is a program with its settings, in which the addresses are those of the manual.
type proxy struct{ name, program, settings string }

func proxies(t *testing.T) []proxy {
	// The default version of HTTP towards servers differs between releases of nginx.
	bare := "server { listen 8080; location / { proxy_pass http://10.0.0.1:9400; proxy_http_version %s; } }"
	return []proxy{
		{"nginx with HTTP 1.0", "nginx", fmt.Sprintf(bare, "1.0")},
		{"nginx with HTTP 1.1", "nginx", fmt.Sprintf(bare, "1.1")},
		{"nginx as in the manual", "nginx", e2e.Snippets(t, "docs/proxies.md", "nginx")[0].Text},
		{"HAProxy as in the manual", "haproxy", e2e.Snippets(t, "docs/proxies.md", "haproxy")[0].Text},
	}
}

// start runs p in front of the cluster's two roots, and returns its URL.
func (p proxy) start(t *testing.T, c *e2e.Cluster) string {
	program, dir := e2e.Tool(t, p.program), t.TempDir()
	address := e2e.FreeAddress(t)
	settings := strings.NewReplacer(
		"listen 8080", "listen "+address, "bind :8080", "bind "+address,
		"10.0.0.1:9400", strings.TrimPrefix(c.Node("root-0").URL, "http://"),
		"10.0.0.2:9400", strings.TrimPrefix(c.Node("root-1").URL, "http://"),
	).Replace(p.settings)
	if strings.Contains(settings, "10.0.0.") || !strings.Contains(settings, address) {
		t.Fatalf("the settings name other addresses:\n%s", settings)
	}
	path := filepath.Join(dir, "proxy.conf")
	args := []string{"-db", "-f", path}
	if p.program == "nginx" {
		settings, args = fmt.Sprintf(nginxFrame, settings), []string{"-p", dir, "-e", "stderr", "-c", path}
	}
	must(t, os.WriteFile(path, []byte(settings), 0o666))
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Stderr = t.Output()
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	e2e.Eventually(t, func() error {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			conn.Close()
		}
		return err
	})
	return "http://" + address
}

func TestTheClientWorksBehindProxies(t *testing.T) {
	t.Parallel()
	for _, p := range proxies(t) {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			store := httptest.NewServer(new(s3test.Memory))
			t.Cleanup(store.Close)
			c := upNoisy(t, "20000", "--shards", "2", "--roots", "2", "--export-to", store.URL)
			url := p.start(t, c)
			export := func(more ...string) []string {
				return slices.Concat([]string{"export", "--server", url}, generated(more...))
			}
			want := c.Sluice("export", generated("--format", "none")...).Succeeded().LastLine()
			for _, parallel := range []string{"1", "4"} {
				got := e2e.Run(t, export("--format", "none", "--split-after=0", "--parallel", parallel)...).Succeeded().LastLine()
				if got != want {
					t.Errorf("--parallel %s gives %s, want %s", parallel, got, want)
				}
			}
			e2e.Run(t, export("--estimate")...).Succeeded()
			driver := e2e.Command(t, export("--in-cluster", "--out", "s3://lake/night", "--step", "10m")...)
			driver.Env = append(os.Environ(), s3test.Environment(store.URL)...)
			stepped := c.Sluice("export", generated("--format", "none", "--step", "10m")...).Succeeded().LastLine()
			if got := e2e.Finish(t, driver).Succeeded().LastLine(); got != stepped {
				t.Errorf("--in-cluster gives %s, want %s", got, stepped)
			}

			// The roots die in the middle of two exports, and come back.
			cmd := e2e.Command(t, export("--format", "native")...)
			cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
			sluice := hold(t, cmd)
			curl := hold(t, exec.CommandContext(t.Context(), e2e.Tool(t, "curl"), "-sS", "--fail", "--noproxy", "*",
				url+"/api/v1/export", "-d", `match[]={source="synthetic"}&start=0&end=1799020799`))
			c.Restart("root-0")
			c.Restart("root-1")
			if exit, _ := curl.finish(); exit == 0 {
				t.Error("curl takes a cut export for whole")
			}
			if exit, got := sluice.finish(); exit != 0 || got != want {
				t.Errorf("exit status %d after %s, want %s", exit, got, want)
			}

			// The wait for a shard lasts far longer than a client with a spare bears silence.
			c.Kill("storage-1-a")
			c.Kill("storage-1-b")
			wait := []string{"--format", "none", "--server", url, "--shard-wait", "2s", "--retry-for", "1s"}
			e2e.Run(t, export(wait...)...).Exited(1, "shard_unavailable")
			e2e.Run(t, export(append(wait, "--split-after=0", "--parallel", "2")...)...).Exited(1, "shard_unavailable")
			e2e.Run(t, export(append(wait, "--split-after=0", "--parallel", "2", "--allow-partial")...)...).Exited(3, `"shard":1`)
		})
	}
}

func TestNginxLeavesAFrozenRoot(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "nginx stays with the frozen root", func(t *testing.T) {
		c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0", "--roots", "2")
		url := proxy{program: "nginx", settings: e2e.Snippets(t, "docs/proxies.md", "nginx")[0].Text}.start(t, c)
		var answering struct{ Server string }
		must(t, json.Unmarshal([]byte(e2e.Run(t, "status", "--server", url, "--json").Succeeded().Stdout), &answering))
		c.Pause(answering.Server)
		defer c.Resume(answering.Server)
		curl := exec.CommandContext(t.Context(), e2e.Tool(t, "curl"), "-sS", "--fail", "--noproxy", "*",
			"--max-time", "2", "--retry", "2", "--retry-delay", "1", url+"/api/v1/labels")
		if output, err := curl.CombinedOutput(); err != nil {
			t.Errorf("nginx stays with the frozen root: %s", output)
		}
	})
}

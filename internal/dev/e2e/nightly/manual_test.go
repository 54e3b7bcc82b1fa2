package nightly_test

import (
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/s3test"
)

// runNights runs a job's command on two earlier nights, and twice today. Its settings are the manual's, in a file
// whose path it gets. What the manual leaves to the machine is set so that AWS's library looks nowhere else.
func runNights(t *testing.T, command func(settings string) string) (said string) {
	bucket := new(s3test.Memory)
	store := httptest.NewServer(bucket)
	t.Cleanup(store.Close)
	c := up(t, "--secure", "--roots", "2", "--synthetic-series", "50000", "--export-to", store.URL+"/lake/")
	credentials, settings := filepath.Join(c.Dir, "credentials"), filepath.Join(t.TempDir(), "env")
	token, err := os.ReadFile(filepath.Join(credentials, "read.token"))
	must(t, err)
	text := strings.NewReplacer(
		"https://root-0.example.net:9400", c.URL, "https://root-1.example.net:9400", c.Node("root-1").URL,
		"/etc/sluice/", credentials+"/", "THE_READ_TOKEN", strings.TrimSpace(string(token)), "https://s3.example.net", store.URL,
	).Replace(e2e.Snippets(t, "docs/nightly.md", "ini")[0].Text)
	line := strings.ReplaceAll(command(settings), "/usr/local/bin/sluice", e2e.Program(t))
	if strings.Contains(text, "example.net") || strings.Contains(line, "%") {
		t.Fatalf("the job is %s, with %s", line, text)
	}
	must(t, os.WriteFile(settings, []byte(text), 0o600))
	run := func(line string) e2e.Outcome {
		cmd := exec.CommandContext(t.Context(), "/bin/sh", "-c", line)
		cmd.Env = append(s3test.Environment(store.URL), "PATH=/usr/bin:/bin")
		return e2e.Finish(t, cmd).Succeeded()
	}
	for _, day := range []string{"2027-01-02", "2027-01-03", "yesterday", "yesterday"} {
		out := run(strings.Replace(line, "yesterday", day, 1))
		said += out.Stdout + out.Stderr
	}
	nights := 0
	for key := range bucket.Objects() {
		if night, ok := strings.CutSuffix(key, "/_manifest.json"); ok {
			nights++
			if got := trailerOf(t, run(e2e.Program(t)+" verify s3://lake/"+night).Stdout); got.Series != 1000 {
				t.Errorf("%s holds %+v", night, got)
			}
		}
	}
	if tasks := c.Metric("worker-0", "sluice_export_tasks_total") + c.Metric("worker-1", "sluice_export_tasks_total"); nights < 2 || tasks == 0 {
		t.Errorf("the job has left %d nights, in %v tasks", nights, tasks)
	}
	return said
}

func TestTheCrontabWorksEveryNight(t *testing.T) {
	t.Parallel()
	command := strings.SplitN(strings.TrimSpace(e2e.Snippets(t, "docs/nightly.md", "crontab")[0].Text), " ", 6)[5]
	said := runNights(t, func(settings string) string { return strings.Replace(command, "/etc/sluice-export.env", settings, 1) })
	if said != "" {
		t.Errorf("cron would mail %s", said)
	}
}

func TestTheServicesCommandWorksEveryNight(t *testing.T) {
	t.Parallel()
	unit := e2e.RepositoryFile(t, "deploy/sluice-export.service")
	command := regexp.MustCompile(`(?m)^EnvironmentFile=/etc/sluice-export.env\nExecStart=([^$]*?)$`).FindStringSubmatch(unit)[1]
	runNights(t, func(settings string) string { return "set -a; . " + settings + "; " + command })
}

func TestTheManualsCurlChecksTheTrailer(t *testing.T) {
	t.Parallel()
	e2e.Tool(t, "curl")
	c := up(t, "--synthetic-series", "500")
	script := e2e.Snippets(t, "docs/proxies.md", "sh")[0].Text
	out := e2e.Shell(t, t.TempDir(), script, "URL="+c.URL, "no_proxy=*").Succeeded()
	if got := trailerOf(t, out.Stdout); got.Series != 10 {
		t.Errorf("got %+v", got)
	}
}

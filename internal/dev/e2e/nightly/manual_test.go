package nightly_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// runNights runs a job that exports yesterday to dir: on two earlier nights, and twice today.
func runNights(t *testing.T, dir string, run func(day string)) {
	for _, day := range []string{"2027-01-02", "2027-01-03", "yesterday", "yesterday"} {
		run(day)
	}
	nights, _ := filepath.Glob(filepath.Join(dir, "*"))
	if len(nights) < 2 || !exists(filepath.Join(dir, "2027-01-02")) {
		t.Fatalf("the job has left %q", nights)
	}
	for _, night := range nights {
		if got := verified(t, night); got.Series != 1000 {
			t.Errorf("%s holds %+v", night, got)
		}
	}
}

func upSecure(t *testing.T) (c *e2e.Cluster, credentials string) {
	c = up(t, "--secure", "--roots", "2", "--synthetic-series", "50000")
	return c, filepath.Join(c.Dir, "credentials")
}

func TestTheCrontabWorksEveryNight(t *testing.T) {
	t.Parallel()
	c, credentials := upSecure(t)
	dir := t.TempDir()
	crontab := strings.NewReplacer(
		"https://root-0.example.net:9400", c.URL, "https://root-1.example.net:9400", c.Node("root-1").URL,
		"/etc/sluice", credentials, "/usr/local/bin/sluice", e2e.Program(t), "/srv/exports", dir,
	).Replace(e2e.Snippets(t, "docs/nightly.md", "crontab")[0].Text)
	if strings.Contains(crontab, "%") || strings.Contains(crontab, "example.net") {
		t.Fatalf("the crontab is %s", crontab)
	}
	lines := strings.Split(strings.TrimSpace(crontab), "\n")
	command := strings.SplitN(lines[len(lines)-1], " ", 6)[5]
	runNights(t, dir, func(day string) {
		cmd := exec.CommandContext(t.Context(), "/bin/sh", "-c", strings.Replace(command, "yesterday", day, 1))
		cmd.Env = append([]string{"PATH=/usr/bin:/bin"}, lines[:len(lines)-1]...)
		if out := e2e.Finish(t, cmd).Succeeded(); out.Stdout+out.Stderr != "" {
			t.Errorf("cron would mail %s%s", out.Stdout, out.Stderr)
		}
	})
}

func TestTheServicesCommandWorksEveryNight(t *testing.T) {
	t.Parallel()
	c, credentials := upSecure(t)
	token, err := os.ReadFile(filepath.Join(credentials, "read.token"))
	must(t, err)
	unit, dir := e2e.RepositoryFile(t, "deploy/sluice-export.service"), t.TempDir()
	command := regexp.MustCompile(`(?m)^ExecStart=/usr/local/bin/([^%$]*?)$`).FindStringSubmatch(unit)[1]
	runNights(t, dir, func(day string) {
		e2e.Shell(t, dir, strings.Replace(command, "yesterday", day, 1),
			"SLUICE_SERVER="+c.URL, "SLUICE_CA_FILE="+credentials+"/ca.pem", "SLUICE_TOKEN="+string(token)).Succeeded()
	})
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

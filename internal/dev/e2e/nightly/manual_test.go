package nightly_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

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

// These are the procedures of docs/backup.md.
func TestBackupRestoreAndMove(t *testing.T) {
	t.Parallel()
	snippets := e2e.Snippets(t, "docs/backup.md", "sh")
	full, daily, restore, move, compare := snippets[0], snippets[1], snippets[2], snippets[3], snippets[4]
	old, dir := up(t, "--retention", "30d"), t.TempDir()
	run := func(snippet e2e.Snippet, target *e2e.Cluster) e2e.Outcome {
		t.Helper()
		return e2e.Shell(t, dir, snippet.Text, "OLD="+old.URL, "NEW="+target.URL)
	}
	today := time.Now().Truncate(24 * time.Hour).UnixMilli()
	early := sample("a", today-20*day).With(sample("b", today-2*day)).With(sample("a", today-day))
	late := sample("a", today-1).With(sample("c", today-2))
	old.Save(early)
	run(full, old).Succeeded()
	run(daily, old).Succeeded()
	old.Save(late)
	run(daily, old).Succeeded()

	restored := up(t, "--shards", "2")
	for range 2 {
		run(restore, restored).Succeeded()
		restored.RequireHolds(0, early.With(late))
	}

	// A cluster that keeps less stands for a restore on a later day.
	later := up(t, "--retention", "10d")
	e2e.Eventually(t, func() error {
		if later.ExportFrom(1000).Status == 0 {
			return errors.New("the new cluster has no cutoff yet")
		}
		return nil
	})
	run(restore, later).Exited(0, "skipped")
	later.RequireHolds(0, early.With(late).Only(func(p e2e.Point) bool { return p.Time > today-10*day }))

	larger := up(t, "--shards", "3", "--retention", "30d")
	run(compare, larger).Exited(1)
	run(move, larger).Succeeded()
	run(compare, larger).Succeeded()
}

// CSV has no trailer, so a reader of a pipe cannot tell that it was cut.
func TestTheManualsPipesFailWhenTheExportIsCut(t *testing.T) {
	t.Parallel()
	source, target := up(t), up(t)
	samples := e2e.Samples{}
	for i := range int64(50) {
		samples[e2e.Point{Name: "m", Time: midnight + i}] = 1
	}
	source.Save(samples)
	move := e2e.Snippets(t, "docs/backup.md", "sh")[3].Text
	cut := strings.Replace(move, "| sluice import", "| sed '$d' | sluice import", 1)
	e2e.Shell(t, t.TempDir(), cut, "OLD="+source.URL, "NEW="+target.URL).Exited(1, "sluice import")

	pages, _ := filepath.Glob("../../../../docs/*.md")
	piped := regexp.MustCompile(`sluice export [^|\n]*\| *(sluice|python)`)
	withTrailer := regexp.MustCompile(`--format (native|ndjson|arrow)`)
	for _, page := range pages {
		for _, pipe := range piped.FindAllString(e2e.RepositoryFile(t, page), -1) {
			if !withTrailer.MatchString(pipe) {
				t.Errorf("%s has the pipe %s", page, pipe)
			}
		}
	}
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

package upgrade_test

import (
	"errors"
	"net/http"
	"net/url"
	"os/exec"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestQueriesReachPastTheCutoffAtEachStageOfAnUpgrade(t *testing.T) {
	t.Parallel()
	c, old := e2e.New(t), e2e.Release(t, lastRelease)
	e2e.Finish(t, exec.Command(old, "up", "--dir", c.Dir, "--wait", e2e.Patience.String(),
		"--shards", "2", "--leaves", "0", "--mids", "0", "--storage-memory", "64MiB", "--retention", "30d")).Succeeded()
	c.URL, c.HTTP = c.State().URL, http.DefaultClient
	now := time.Now().UnixMilli()
	c.Save(e2e.Samples{{Name: "m", Time: now - 5*day}: 3, {Name: "m", Time: now - 4*day}: 4})
	e2e.Eventually(t, func() error {
		if !strings.Contains(c.ExportFrom(now-40*day).Stderr, "the earliest start is") {
			return errors.New("there is no cutoff")
		}
		return nil
	})
	const query = "sum_over_time(m[1y])"
	export := []string{"export", "--server", c.URL, "--query", query, "--step", "1d", "--day", "yesterday"}
	check := func() {
		t.Helper()
		answers := []string{
			e2e.Run(t, export...).Succeeded().Stdout,
			e2e.Finish(t, exec.Command(old, export...)).Succeeded().Stdout,
		}
		for _, answer := range answers {
			if !strings.Contains(answer, "[7]") {
				t.Errorf("the export is %s", answer)
			}
		}
		if answer := e2e.Post(t, c.URL+"/api/v1/query?query="+url.QueryEscape(query), nil, nil).Text; !strings.Contains(answer, `"7"`) {
			t.Errorf("the answer is %s", answer)
		}
		c.Sluice("export", "--match", "m", "--all-time").Exited(0, "have expired, and are skipped")
	}
	check()
	c.Restart(root)
	c.AwaitReady()
	check()
}

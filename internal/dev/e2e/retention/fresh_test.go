package retention_test

import (
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestExpiredNightsAreLeftAlone(t *testing.T) {
	c, dir := up(t), t.TempDir()
	c.Save(daily(2, 6))
	yesterday := time.UnixMilli(daysAgo(1)).UTC().Format(time.DateOnly)
	refresh := func(last string, job ...string) string {
		return c.Sluice("export", append(job, "--match", "*", "--day", yesterday, "--last", last, "--if-changed")...).Succeeded().Stderr
	}
	raw, steps := []string{"--out", dir + "/raw/{day}"}, []string{"--out", dir + "/steps/{day}", "--step", "1h", "--lookback", "20h"}
	refresh("6", raw...)
	refresh("6", steps...)
	before := e2e.Run(t, "verify", dir).Succeeded().Stdout
	retain(t, c, 0, 3)
	for fresh, job := range map[int][]string{3: raw, 2: steps} { // the oldest day's steps look back at expired time
		said := refresh("8", job...)
		if strings.Count(said, "is fresh") != fresh || strings.Count(said, "is left as it is") != 6-fresh || strings.Count(said, "is not exported") != 2 {
			t.Errorf("%q says %s", job, said)
		}
	}
	c.Sluice("export", append(steps, "--match", "*", "--day", yesterday, "--last", "3", "--if-changed", "--plain-values")...).
		Exited(1, "1 of 3 days", "look back at time that has now expired")
	if after := e2e.Run(t, "verify", "--server", c.URL, dir).Exited(0, "is not compared").Stdout; after != before {
		t.Errorf("the nights were %s, and are %s", before, after)
	}
}

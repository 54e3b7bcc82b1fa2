package retention_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/files"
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
	oldest, _ := filepath.Glob(dir + "/raw/*/*.parquet")
	must(t, os.Remove(oldest[0]))
	c.Sluice("export", append(raw, "--match", "*", "--day", yesterday, "--last", "6", "--if-changed")...).Exited(1, "has lost a file")
}

func TestANightThatLooksFarBackGetsItsCorrections(t *testing.T) {
	c, dir := up(t), t.TempDir()
	c.Save(e2e.Samples{{Name: "load", Time: daysAgo(2)}: 1, {Name: "rating", Time: daysAgo(6)}: 10})
	yesterday := time.UnixMilli(daysAgo(1)).UTC().Format(time.DateOnly)
	refresh := func(name string, more ...string) e2e.Outcome {
		return c.Sluice("export", append(more, "--query", "sum_over_time("+name+"[1y]) or "+name+" offset 2y",
			"--step", "1h", "--day", yesterday, "--if-changed", "--out", dir+"/"+name)...)
	}
	refresh("load").Succeeded()
	refresh("rating").Succeeded()
	retain(t, c, 0, 3)
	refresh("load").Exited(0, "is fresh")
	refresh("rating").Exited(0, "is left as it is")

	c.Save(e2e.Samples{{Name: "load", Time: daysAgo(2) + 1}: 2, {Name: "rating", Time: daysAgo(1)}: 20})
	e2e.Run(t, "verify", "--server", c.URL, dir).Exited(4, "load is stale", "rating is stale")
	refresh("load").Succeeded()
	refresh("rating").Exited(1, "may be the better copy", "--overwrite")
	refresh("rating", "--overwrite").Succeeded()
	refresh("load").Exited(0, "is fresh")
	refresh("rating").Exited(0, "is fresh")
}

func TestALateReadingThatChangedNothingStaysHarmlessAsTheLookBackExpires(t *testing.T) {
	c, dir := up(t), t.TempDir()
	c.Save(e2e.Samples{{Name: "kw", Time: daysAgo(6)}: 10})
	retain(t, c, 0, 9)
	yesterday := time.UnixMilli(daysAgo(1)).UTC().Format(time.DateOnly)
	refresh := func() e2e.Outcome {
		return c.Sluice("export", "--query", "max_over_time(kw[7d])", "--step", "1h", "--day", yesterday, "--if-changed", "--out", dir+"/night")
	}
	refresh().Succeeded()
	parts, _ := filepath.Glob(dir + "/night/*.parquet")
	c.Save(e2e.Samples{{Name: "kw", Time: daysAgo(1)}: 1})
	refresh().Exited(0, "is fresh")
	refresh().Exited(0, "is fresh\n")
	if m, err := files.LoadManifest(files.ManifestPath(dir + "/night")); err != nil || m.Cluster == "" {
		t.Errorf("the new manifest names no cluster: %v", err)
	}
	retain(t, c, 0, 3)
	refresh().Exited(0, "is left as it is")
	e2e.Run(t, "verify", dir).Succeeded()
	if _, err := os.Stat(parts[0]); err != nil {
		t.Errorf("the night's file has not stayed: %v", err)
	}
}

func TestANightOfTheFifthReleaseGetsItsDailyInputUnlessItsHistoryIsInDoubt(t *testing.T) {
	c := up(t)
	c.Save(e2e.Samples{{Name: "kw", Time: daysAgo(6)}: 10})
	retain(t, c, 0, 9)
	yesterday := time.UnixMilli(daysAgo(1)).UTC().Format(time.DateOnly)
	for _, isInDoubt := range []bool{false, true} {
		out := t.TempDir()
		refresh := func() *files.Manifest {
			c.Sluice("export", "--query", "max_over_time(kw[7d])", "--step", "1h", "--day", yesterday, "--if-changed", "--out", out).Succeeded()
			m, err := files.LoadManifest(files.ManifestPath(out))
			must(t, err)
			return m
		}
		old := refresh()
		old.DailyInput, old.History.RolledBack = nil, isInDoubt
		must(t, old.Save(files.ManifestPath(out)))
		if now := refresh(); (now.DailyInput == nil) != isInDoubt || now.History.RolledBack != isInDoubt {
			t.Errorf("in doubt: %t; the manifest has %v and %+v", isInDoubt, now.DailyInput, now.History)
		}
	}
}

package nightly_test

import (
	"path/filepath"
	"testing"
)

func TestSeveralDatesOfAnotherZoneNeedOverwrite(t *testing.T) {
	t.Parallel()
	c := up(t, "--synthetic-series", "2")
	job := []string{"--match", "*", "--start", "2027-01-01", "--end", "2027-01-03", "--out", filepath.Join(t.TempDir(), "sums")}
	c.Sluice("export", job...).Succeeded()
	c.Sluice("export", append(job, "--tz", "UTC")...).Succeeded()
	c.Sluice("export", append(job, "--tz", "Europe/Oslo")...).Exited(1, "another time zone")
	c.Sluice("export", append(job, "--tz", "Europe/Oslo", "--overwrite")...).Succeeded()
}

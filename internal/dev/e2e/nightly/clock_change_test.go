package nightly_test

import (
	"os"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestAClockChangeFailsOnlyItsOwnNight(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a night of 24 hours is missing", func(t *testing.T) {
		server, dir := apitest.Serve(t, apitest.Options{}), t.TempDir()
		job := []string{"export", "--server", server.URL, "--match", "*", "--last", "2", "--out", dir + "/{day}"}
		job = append(job, "--tz", "Europe/Oslo", "--step", "2h", "--agg", "sum", "--day")
		e2e.Run(t, append(job, "2025-10-20")...).Succeeded()
		said := e2e.Run(t, append(job, "2025-10-27")...).Stderr
		if _, err := os.Stat(dir + "/2025-10-27"); err != nil {
			t.Errorf("a night of 24 hours is missing: %s", said)
		}
	})
}

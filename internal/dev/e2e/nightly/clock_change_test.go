package nightly_test

import (
	"os"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestAClockChangeFailsOnlyItsOwnNight(t *testing.T) {
	t.Parallel()
	server := apitest.Serve(t, apitest.Options{})
	for newest, sound := range map[string]string{"2025-10-27": "2025-10-27", "2025-10-26": "2025-10-25"} {
		dir := t.TempDir()
		ended := e2e.Run(t, "export", "--server", server.URL, "--match", "*", "--last", "2", "--out", dir+"/{day}",
			"--tz", "Europe/Oslo", "--step", "2h", "--agg", "sum", "--day", newest)
		_, soundErr := os.Stat(dir + "/" + sound)
		_, longErr := os.Stat(dir + "/2025-10-26")
		if ended.Status != 1 || soundErr != nil || longErr == nil || !strings.Contains(ended.Stderr, "whole steps") {
			t.Errorf("up to %s: exit status %d, the day of 24 hours: %v, that of 25: %v\n%s", newest, ended.Status, soundErr, longErr, ended.Stderr)
		}
	}
}

package bucket_test

import (
	"errors"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// Without the logs at its start, a backup cannot tell an edit from before it from one that it ran across.
func TestABackupInABucketNotesTheLogsAtItsStart(t *testing.T) {
	r := newRig(t)
	r.Save(e2e.Samples{{Name: "a", Time: midnight}: 2, {Name: "b", Time: midnight}: 3})
	r.run("export", "--match", "*", "--all-time", "--out", r.url("1.native")).Succeeded()
	r.run("delete", "--match", "b", "--all-time", "--yes").Succeeded()
	// An export waits only a second for the logs, which a busy machine may miss.
	e2e.Eventually(t, func() error {
		r.run("export", "--match", "*", "--all-time", "--out", r.url("2.native")).Succeeded()
		said := r.run("import", "--dry-run", r.url("*.native")).Succeeded()
		if text := said.Stdout + said.Stderr; strings.Contains(text, "may show an edit") {
			return errors.New(text)
		}
		return nil
	})
}

package upload

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestARestoreAsksAboutACorrectionThatWasLost(t *testing.T) {
	const undone = "the restore undoes the correction without a word"
	knownbug.Expect(t, undone, func(t *testing.T) {
		// The first value was corrected, and then an override went back to a disk from before that.
		paths := []string{exported(t, 10, "a@1=999", nil), exported(t, 20, "a@1=1", nil), exported(t, 30, "a@1=999", formattedAt(25))}
		if _, _, err := DryRun(t.Context(), Config{Paths: paths}); err != nil {
			return
		}
		if got, _ := restored(t, Config{Paths: paths}); got != "a@1=1" {
			t.Errorf("%s: %s", undone, got)
		}
	})
}

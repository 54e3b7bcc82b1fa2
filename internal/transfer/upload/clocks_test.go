package upload

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

// The same two files come from a right clock and a sample that was written late, which must be restored without a flag.
func TestAWrongClockDoesNotOrderBackupsOfEarlierReleases(t *testing.T) {
	knownbug.Expect(t, "got the error <nil>", func(t *testing.T) {
		beforeDeletion, afterDeletion := exported(t, 20, "a@1=1 b@1=1", withoutLineage), exported(t, 10, "a@1=1", withoutLineage)
		requireAsks(t, Config{Paths: []string{beforeDeletion, afterDeletion}}, beforeDeletion)
	})
}

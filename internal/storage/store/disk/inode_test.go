package disk

import (
	"errors"
	"syscall"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestADamagedInodeCountsAsDamage(t *testing.T) {
	knownbug.Expect(t, "does not count as damage", func(t *testing.T) {
		if err := ReadError("segment", syscall.EBADMSG); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%q does not count as damage", err)
		}
	})
}

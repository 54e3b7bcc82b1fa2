package disk

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

func TestADamagedInodeCountsAsDamage(t *testing.T) {
	for errno, isDamage := range map[syscall.Errno]bool{
		syscall.EBADMSG: true, errUnclean: true, syscall.EIO: true,
		syscall.EMFILE: false, syscall.ENOMEM: false, syscall.EACCES: false,
	} {
		if err := ReadError("segment", &os.PathError{Op: "open", Err: errno}); errors.Is(err, ErrCorrupt) != isDamage {
			t.Errorf("%q counts as damage: %t", err, !isDamage)
		}
	}
}

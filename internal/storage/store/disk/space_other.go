//go:build !linux

package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func punchHole(uintptr, int64) error { return errors.ErrUnsupported }

// CopiesOnWrite is true only for a file system of Linux.
func CopiesOnWrite(vfs.File) bool { return false }

func stopCopyOnWrite(vfs.File) bool { return true }

// AllocatedEnd returns offset, since only Linux tells more.
func AllocatedEnd(_ vfs.File, offset int64) int64 { return offset }

//go:build !linux

package disk

import "errors"

func punchHole(uintptr, int64) error { return errors.ErrUnsupported }

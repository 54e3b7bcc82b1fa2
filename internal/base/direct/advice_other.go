//go:build !linux

package direct

import "os"

func preferHugePages([]byte) {}

// BypassCache does nothing here.
func BypassCache(*os.File) {}

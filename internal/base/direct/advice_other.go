//go:build !linux

package direct

import "os"

func preferHugePages([]byte) {}

func bypassCache(*os.File) {}

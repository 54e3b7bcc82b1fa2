//go:build !linux

package priority

import (
	"runtime"
	"syscall"
	"time"
)

// Lower gives the calling process a small share of busy cores, and says for the log how it has done so.
func Lower() (how string, err error) {
	return "at nice 10", syscall.Setpriority(syscall.PRIO_PROCESS, 0, 10)
}

func yield() time.Duration {
	runtime.Gosched()
	return 0
}

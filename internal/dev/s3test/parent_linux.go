package s3test

import (
	"os/exec"
	"syscall"
)

// dieWithParent ends cmd even if the test is killed, or runs out of time.
func dieWithParent(cmd *exec.Cmd) { cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"kestrelgrid.example/sluice/internal/base/cgroup"
	"kestrelgrid.example/sluice/internal/launch/logfile"
)

// A pidFile tells whether a node runs, and as which process.
//
// The process inherits a lock on the file, so the lock lasts exactly as long as
// the process does. A recorded pid alone could be a zombie's, or a stranger's by now.
type pidFile string

const pidSuffix = ".pid"

func (p pidFile) node() string { return strings.TrimSuffix(filepath.Base(string(p)), pidSuffix) }

// holder returns the pid of the running process, or 0.
func (p pidFile) holder() (int, error) {
	f, err := os.Open(string(p))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer f.Close()
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_SH|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
		return 0, err
	}
	var pid int
	if _, err := fmt.Fscan(f, &pid); err != nil || pid <= 1 {
		return 0, fmt.Errorf("%s runs, but %s does not hold its pid", p.node(), p)
	}
	return pid, nil
}

// isHeldBy reports whether the process that has the pid here is the one with the lock.
// A pid that was recorded in another PID namespace, or on another machine that shares
// the folder, names a stranger or nobody.
func (p pidFile) isHeldBy(pid int) bool {
	if runtime.GOOS != "linux" {
		return true // there are no PID namespaces, and no /proc to ask
	}
	if self, _ := os.Readlink("/proc/self"); self != strconv.Itoa(os.Getpid()) {
		return false // this /proc shows another namespace's pids
	}
	// A node inherits the lock as descriptor 3.
	theirs, openErr := os.Stat(fmt.Sprintf("/proc/%d/fd/3", pid))
	ours, statErr := os.Stat(string(p))
	return openErr == nil && statErr == nil && os.SameFile(theirs, ours)
}

// signal sends signals to the process, if it runs.
func (p pidFile) signal(signals ...syscall.Signal) error {
	pid, err := p.holder()
	if pid == 0 {
		return err
	}
	// On Linux this is a pidfd, which cannot come to mean another process. So it is taken before the check.
	process, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	defer func() { _ = process.Release() }() // it only closes the descriptor
	if !p.isHeldBy(pid) {
		return fmt.Errorf("%s runs, but pid %d here is not that process; run this command as the user, "+
			"and in the container or PID namespace, that started it", p.node(), pid)
	}
	for _, sig := range signals {
		if err := process.Signal(sig); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return fmt.Errorf("signalling %s (pid %d): %w", p.node(), pid, err)
		}
	}
	return nil
}

// awaitExit waits up to patience for the process to end, and returns its pid if it still runs.
func (p pidFile) awaitExit(ctx context.Context, patience time.Duration) (pid int, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	poll(ctx, func() bool {
		pid, err = p.holder()
		return pid == 0
	})
	return pid, err
}

// A launch is everything that decides how a node's process starts.
type launch struct {
	argv       []string
	schedule   schedule
	cgroup     cgroup.Group
	pidFile    pidFile
	log        string
	ownSession bool
}

// launchScript enters the cgroup before the program is loaded, so that all of its
// memory counts; Go has no hook between fork and exec that could. It also closes
// what the caller's shell had open, such as a lock that a node must not keep.
const launchScript = `trap '' HUP
if [ -n "$1" ]; then echo 0 >"$1" || exit; fi
if [ "$2" != 0 ] && [ -w /proc/self/timerslack_ns ]; then echo "$2" >/proc/self/timerslack_ns; fi
shift 2
exec "$@" 4>&- 5>&- 6>&- 7>&- 8>&- 9>&-`

// start starts a process that outlives the caller, and returns its pid.
func (l launch) start() (int, error) {
	log, err := os.OpenFile(l.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	lock, err := os.OpenFile(string(l.pidFile), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	if err := errors.Join(syscall.Flock(int(lock.Fd()), syscall.LOCK_EX), lock.Truncate(0)); err != nil {
		return 0, err
	}

	var joinFile string
	if l.cgroup != "" {
		joinFile = l.cgroup.JoinFile()
	}
	cmd := exec.Command("/bin/sh", "-c", launchScript, "sh", joinFile, fmt.Sprint(l.schedule.slack.Nanoseconds()))
	cmd.Args = append(cmd.Args, l.argv...)
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = log, log, []*os.File{lock}
	cmd.Env = append(os.Environ(), logfile.Variable+"="+l.log)
	if l.schedule.procs > 0 {
		cmd.Env = append(cmd.Env, "GOMAXPROCS="+strconv.Itoa(min(l.schedule.procs, runtime.GOMAXPROCS(0))))
	}
	// A process group keeps the terminal's Ctrl-C away. A session would too, but
	// Linux shares the processors between sessions first, which would give a crowd of nodes the whole machine.
	// A worker needs one for that very reason, and lowers its weight. It then yields to nodes of any shell.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: !l.ownSession, Setsid: l.ownSession}
	if err := cmd.Start(); err != nil {
		return 0, err
	}
	pid := cmd.Process.Pid
	if _, err := fmt.Fprintln(lock, pid); err != nil {
		return 0, errors.Join(err, cmd.Process.Kill())
	}
	return pid, cmd.Process.Release()
}

// logTail returns the end of a log.
func logTail(path string) string {
	const window, lines = 4 << 10, 3
	f, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer f.Close()
	_, _ = f.Seek(-window, io.SeekEnd) // a shorter log is read from its start
	text, _ := io.ReadAll(f)
	all := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}

// poll calls done, ever less often, until it returns true or ctx ends. It returns the last answer.
func poll(ctx context.Context, done func() bool) bool {
	for pause := time.Millisecond; !done(); pause = min(pause*3/2, 100*time.Millisecond) {
		select {
		case <-ctx.Done():
			return done()
		case <-time.After(pause):
		}
	}
	return true
}

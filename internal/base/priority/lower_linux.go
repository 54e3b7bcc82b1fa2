package priority

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"kestrelgrid.example/sluice/internal/base/cgroup"
)

const (
	// sessionNice gives a session the weight 36, against the usual 1,024.
	sessionNice = 15
	// threadNice gives a thread the weight 110. It competes with each of the others' threads, and not with their sum.
	threadNice = 10
)

// Lower gives the calling process a small share of busy cores, and says for the log how it has done so.
//
// Linux divides the cores among scheduling groups first, by their weights, and only then among a group's threads
// (see "The nice value and group scheduling" in sched(7)). A group is a cgroup with the cpu controller, or else, with
// autogroups on, a session. So a thread's policy and nice value count for nothing against another group.
//
// A process that is a group by itself gets its share from the group's weight. Its threads then take SCHED_IDLE, by which
// the kernel treats their cores as free when it places a thread that wakes. A process that shares its group must not take
// SCHED_IDLE: against busy threads it would stand still for seconds, and could not even end a cancelled task.
func Lower() (how string, err error) {
	attr := unix.SchedAttr{Policy: unix.SCHED_IDLE}
	group, err := cgroup.OwnCPU()
	switch {
	case err == nil && group.HasOnlyCaller():
		how = "by its cgroup's CPU weight, which should be a tenth of the other nodes' or less"
	case (err != nil || group.IsTop()) && hasOwnAutogroup():
		how = fmt.Sprintf("as a session at nice %d", sessionNice)
		if err := renice(); err != nil {
			return "", err
		}
	default:
		how = fmt.Sprintf("at nice %d, which ranks it only within its own session and cgroup", threadNice)
		attr = unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: threadNice}
	}
	return how, setOnAllThreads(attr)
}

// hasOwnAutogroup reports whether autogroups are on, and the process has begun a session.
func hasOwnAutogroup() bool {
	enabled, _ := os.ReadFile("/proc/sys/kernel/sched_autogroup_enabled") // a kernel without the file has none
	session, _ := unix.Getsid(0)
	return strings.TrimSpace(string(enabled)) == "1" && session == os.Getpid()
}

// renice lowers the session's weight. Without privileges, the whole machine may do that once in 100 ms.
func renice() (err error) {
	for range 100 {
		if err = os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(sessionNice)), 0); !errors.Is(err, syscall.EAGAIN) {
			break
		}
		time.Sleep(50 * time.Millisecond)
	}
	return err
}

// setOnAllThreads goes round until it finds no new thread. Later ones inherit their creator's attributes.
func setOnAllThreads(attr unix.SchedAttr) error {
	for done, hasFound := map[int]bool{}, true; hasFound; {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		hasFound = false
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if done[id] {
				continue
			}
			done[id], hasFound = true, true
			own, err := unix.SchedGetAttr(id, 0)
			if err == nil && own.Policy != unix.SCHED_IDLE { // what the operator has made lower stays so
				err = unix.SchedSetAttr(id, &unix.SchedAttr{Policy: attr.Policy, Nice: max(attr.Nice, own.Nice)}, 0)
			}
			if err != nil && !errors.Is(err, syscall.ESRCH) {
				return os.NewSyscallError("sched_setattr", err)
			}
		}
	}
	return nil
}

package priority

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// yield returns how long the kernel has let other threads run.
func yield() time.Duration {
	awaitNetworkPoll()
	began := time.Now()
	// This is no blocking call, so Go need not hand the processor to another thread.
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	return time.Since(began)
}

// idleEvents holds the event descriptors that no goroutine is waiting for.
var idleEvents = make(chan *os.File, 64)

// awaitNetworkPoll parks the goroutine until Go next polls the network, which it does once nothing else can run.
// So requests that have arrived are read. runtime.Gosched would not do: the scheduler takes a goroutine that has
// yielded before it polls. This one instead waits for an event that it has just signalled itself.
func awaitNetworkPoll() {
	var event *os.File
	select {
	case event = <-idleEvents:
	default:
		fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
		if err != nil {
			return
		}
		event = os.NewFile(uintptr(fd), "eventfd")
	}
	raw, _ := event.SyscallConn() // it fails only for nil
	isSignalled := false
	// Go polls for edges, and each write is one. So the counter need not be read.
	_ = raw.Read(func(fd uintptr) (isDone bool) {
		if isSignalled {
			return true
		}
		one := uint64(1)
		_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
		isSignalled = errno == 0
		return !isSignalled
	})
	select {
	case idleEvents <- event:
	default:
		_ = event.Close()
	}
}

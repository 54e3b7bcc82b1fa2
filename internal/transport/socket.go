package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// unsentBytes caps what the kernel holds beyond the data in flight. That memory
// counts against the process, and an urgent message cannot overtake it.
const unsentBytes = 256 << 10

func limitUnsent(conn net.Conn) {
	for {
		wrapper, ok := conn.(interface{ NetConn() net.Conn })
		if !ok {
			break
		}
		conn = wrapper.NetConn()
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil { // a closed socket fails at its first read
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
		})
	}
}

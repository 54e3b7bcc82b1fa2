// Package socket caps what the kernel holds for a connection, which counts against
// the process's memory. Its functions do nothing to a closed or a simulated one.
//
// It also has what else only the kernel knows of a connection. For example, a server that has been frozen calls
// [HasHungUp] before it carries out a request whose client may have left long ago.
package socket

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// LimitUnsent caps the bytes that wait to be sent. Those in flight stay as many as
// the path needs, where SO_SNDBUF would cap the rate.
func LimitUnsent(conn net.Conn, bytes int) {
	control(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}

// LimitSent caps those in flight too, and with them the rate on a long path.
func LimitSent(conn net.Conn, bytes int) {
	// Linux doubles the figure.
	control(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, bytes/2) })
}

// LimitReceived caps the bytes that wait to be read, and with them the rate on a long path.
func LimitReceived(conn net.Conn, bytes int) {
	// Linux doubles the figure.
	control(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, bytes/2) })
}

// NearRoundTrip is the limit below which a path is so short that a small buffer keeps it full.
const NearRoundTrip = 500 * time.Microsecond

// IsNear reports whether the path is known to be that short.
func IsNear(conn net.Conn) bool {
	roundTrip := RoundTrip(conn)
	return roundTrip > 0 && roundTrip < NearRoundTrip
}

// Pending reports whether a read would return at once.
func Pending(conn net.Conn) (ok bool) {
	control(conn, func(fd int) {
		_, _, err := unix.Recvfrom(fd, make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
		ok = !errors.Is(err, unix.EAGAIN)
	})
	return ok
}

// Peek fills buffer with bytes that have arrived, without waiting or consuming them, and returns that part of it.
func Peek(conn net.Conn, buffer []byte) []byte {
	var n int
	control(conn, func(fd int) { n, _, _ = unix.Recvfrom(fd, buffer, unix.MSG_PEEK|unix.MSG_DONTWAIT) })
	return buffer[:max(n, 0)]
}

// control runs f on the descriptor below conn and its TLS, if there is one.
func control(conn any, f func(fd int)) {
	switch c := conn.(type) {
	case interface{ NetConn() net.Conn }:
		control(c.NetConn(), f)
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { f(int(fd)) })
		}
	}
}

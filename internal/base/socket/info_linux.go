package socket

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Age returns how long a socket that has sent nothing has been connected.
func Age(conn net.Conn) time.Duration {
	if info := tcpInfo(conn); info != nil {
		return time.Duration(info.Last_data_sent) * time.Millisecond
	}
	return 0
}

// SinceReceived returns how long ago the last bytes have arrived, whether or not they are read.
func SinceReceived(conn net.Conn) time.Duration {
	if info := tcpInfo(conn); info != nil {
		return time.Duration(info.Last_data_recv) * time.Millisecond
	}
	return 0
}

// HasHungUp reports whether the peer has closed or reset the connection, even if its bytes are still unread.
func HasHungUp(conn net.Conn) bool {
	info := tcpInfo(conn)
	return info != nil && (info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE)
}

// RoundTrip returns the shortest that the kernel has seen, which no busy process lengthens, or zero.
func RoundTrip(conn net.Conn) time.Duration {
	if info := tcpInfo(conn); info != nil {
		return time.Duration(info.Min_rtt) * time.Microsecond
	}
	return 0
}

// RetransmitSooner lowers TCP's least timeout from 200 ms to just above a delayed acknowledgement.
// Each loss of the same packet doubles that wait, and an ordered stream waits with it.
// Kernels before 6.15 keep their default.
func RetransmitSooner(conn net.Conn) {
	const least = 50 * time.Millisecond
	control(conn, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(least.Microseconds()))
	})
}

// LimitBackoff makes TCP try again every second, so that a connection goes on as soon as a cut has ended. Otherwise it may
// stay silent for as long again as the cut has lasted. TCP then gives up after 15 s without an acknowledgement.
// Kernels before 6.15 keep their default.
func LimitBackoff(conn net.Conn) {
	control(conn, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(time.Second.Milliseconds()))
	})
}

// SkipLocalPacing gives a connection within one machine the congestion control that every kernel has, and that does not pace.
// There is no path to measure there. BBR would still hold bursts back, and a small query would wait behind them.
func SkipLocalPacing(conn net.Conn) {
	control(conn, func(fd int) {
		near, _ := conn.LocalAddr().(*net.TCPAddr)
		if far, ok := conn.RemoteAddr().(*net.TCPAddr); ok && (far.IP.IsLoopback() || far.IP.Equal(near.IP)) {
			_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		}
	})
}

// Backlog returns how many connections wait for a listener to accept them.
func Backlog(listener net.Listener) int {
	if info := tcpInfo(listener); info != nil {
		return int(info.Unacked) // which has this meaning for a listener; see tcp_get_info in the kernel
	}
	return 0
}

// Unread returns how many bytes have arrived, and wait to be read.
func Unread(conn net.Conn) (bytes int) {
	control(conn, func(fd int) { bytes, _ = unix.IoctlGetInt(fd, unix.SIOCINQ) })
	return bytes
}

func tcpInfo(conn any) (info *unix.TCPInfo) {
	control(conn, func(fd int) {
		if got, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = got
		}
	})
	return info
}

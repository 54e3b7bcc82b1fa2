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

// shortestRoundTrip is the kernel's figure, which no busy process lengthens. It is zero where it is not kept.
func shortestRoundTrip(conn net.Conn) (_ time.Duration, known bool) {
	if info := tcpInfo(conn); info != nil && info.Min_rtt > 0 {
		return time.Duration(info.Min_rtt) * time.Microsecond, true
	}
	return 0, false
}

func tcpInfo(conn net.Conn) (info *unix.TCPInfo) {
	control(conn, func(fd int) {
		if got, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = got
		}
	})
	return info
}

package gate

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// age returns how long a socket that has sent nothing has been connected.
func age(socket *net.TCPConn) (d time.Duration) {
	control(socket, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			d = time.Duration(info.Last_data_sent) * time.Millisecond
		}
	})
	return d
}

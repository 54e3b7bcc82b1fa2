//go:build !linux

package gate

import (
	"net"
	"time"
)

// age is zero: only Linux tells how long a socket lay in the backlog.
func age(*net.TCPConn) time.Duration { return 0 }

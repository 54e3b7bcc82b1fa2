//go:build !linux

package socket

import (
	"net"
	"time"
)

// Age is zero: only Linux tells how long a socket lay in the backlog.
func Age(net.Conn) time.Duration { return 0 }

func shortestRoundTrip(net.Conn) (_ time.Duration, known bool) { return 0, false }

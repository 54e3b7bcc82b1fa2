//go:build !linux

package socket

import (
	"net"
	"time"
)

// Age is known only on Linux.
func Age(net.Conn) time.Duration { return 0 }

// RoundTrip is known only on Linux.
func RoundTrip(net.Conn) time.Duration { return 0 }

// RetransmitSooner is possible only on Linux.
func RetransmitSooner(net.Conn) {}

//go:build !linux

package socket

import (
	"net"
	"time"
)

// Age is zero: only Linux tells how long a socket lay in the backlog.
func Age(net.Conn) time.Duration { return 0 }

// SinceReceived is known only on Linux.
func SinceReceived(net.Conn) time.Duration { return 0 }

// HasHungUp is known only on Linux.
func HasHungUp(net.Conn) bool { return false }

// RoundTrip is known only on Linux.
func RoundTrip(net.Conn) time.Duration { return 0 }

// RetransmitSooner is possible only on Linux.
func RetransmitSooner(net.Conn) {}

// LimitBackoff is possible only on Linux.
func LimitBackoff(net.Conn) {}

// SkipLocalPacing does nothing: only Linux lets a socket choose.
func SkipLocalPacing(net.Conn) {}

// Backlog is known only on Linux.
func Backlog(net.Listener) int { return 0 }

// Unread is known only on Linux.
func Unread(net.Conn) int { return 0 }

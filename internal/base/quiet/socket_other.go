//go:build !linux

package quiet

import "net"

// wrapSocket returns conn as it is: only Linux has stable raw system calls.
func wrapSocket(conn net.Conn) Conn { return ordinary{conn} }

// WakeMonitor has nothing to do, since every read and write wakes the monitor.
func WakeMonitor() {}

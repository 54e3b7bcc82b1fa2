//go:build !linux

package operator

import "net/netip"

// IsOwnNode is false, since only Linux tells which process holds a socket.
func (*Token) IsOwnNode(_, _ netip.AddrPort) bool { return false }

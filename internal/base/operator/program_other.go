//go:build !linux

package operator

import (
	"errors"
	"net/netip"
)

func checkProgram(_, _ netip.AddrPort) error {
	return errors.New("this system does not say which program has sent it")
}

package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"syscall"
)

// listen opens the node's one port, unless that would expose it unprotected.
func listen(cfg Config) (net.Listener, error) {
	name, text := cfg.Self.Name, cmp.Or(cfg.Listen, cfg.Self.Address)
	address, err := net.ResolveTCPAddr("tcp", text)
	if err != nil {
		return nil, fmt.Errorf("%s cannot listen on %s: %w", name, text, err)
	}
	if !address.IP.IsLoopback() && cfg.Credentials == "" && !cfg.TrustedNetwork {
		return nil, fmt.Errorf("%s will not listen on %s, beyond loopback, without TLS and tokens: pass --credentials "+
			"(`sluice certs` makes them), or --trusted-network if all who can reach it may read and write", name, text)
	}
	listener, err := net.ListenTCP("tcp", address)
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return nil, fmt.Errorf("%s cannot listen on %s: address already in use, by another program or a second copy of this node", name, text)
	case errors.Is(err, syscall.EADDRNOTAVAIL):
		return nil, fmt.Errorf("%s cannot listen on %s, which is no address of this machine: check --name, or pass --listen", name, text)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return listener, nil
}

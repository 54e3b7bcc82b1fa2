package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"syscall"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// listen opens the node's one port, unless that would expose it unprotected.
func listen(cfg Config) (net.Listener, error) {
	name, text := cfg.Self.Name, cmp.Or(cfg.Listen, cfg.Self.Address)
	address, err := net.ResolveTCPAddr("tcp", text)
	if err != nil {
		return nil, fmt.Errorf("%s cannot listen on %s: %w", name, text, err)
	}
	// Debian's /etc/hosts maps a machine's own name to 127.0.1.1, where no other machine reaches it.
	host := cfg.Self.Host()
	isMachineName := host != "localhost" && net.ParseIP(host) == nil
	if cfg.Listen == "" && isMachineName && address.IP.IsLoopback() {
		if spansMachines(cfg.Topology) {
			cfg.Log.Info("listening on all addresses, because the host's name means loopback here", "host", host)
			address.IP = nil
		} else {
			cfg.Log.Warn("the host's name means loopback here; for other machines, pass --listen", "host", host)
		}
	}
	if !address.IP.IsLoopback() && cfg.Credentials == "" && !cfg.TrustedNetwork {
		return nil, fmt.Errorf("%s will not listen on %s, beyond loopback, without TLS and tokens: pass --credentials "+
			"(`sluice certs` makes them), or --trusted-network if all who can reach it may read and write", name, text)
	}
	listener, err := net.ListenTCP("tcp", address)
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return nil, fmt.Errorf("%s cannot listen on %s: address already in use, by another program "+
			"or a second copy of this node", name, text)
	case errors.Is(err, syscall.EADDRNOTAVAIL):
		return nil, fmt.Errorf("%s cannot listen on %s, which is no address of this machine: check --name, "+
			"or pass --listen", name, text)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return listener, nil
}

// spansMachines reports whether any node's host is unknown here, or lies beyond loopback.
func spansMachines(t *topology.Topology) bool {
	for _, n := range t.Nodes {
		address, err := net.ResolveIPAddr("ip", n.Host())
		if err != nil || !address.IP.IsLoopback() {
			return true
		}
	}
	return false
}

package operator

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
)

// searching is held while a list of all the machine's sockets takes memory.
var searching sync.Mutex

// relays are common proxies and tunnels. By its sockets, one that listens only on loopback looks like a script
// with a port of its own, and one that listens nowhere like a script with a second connection.
var relays = []string{
	"apache2", "caddy", "envoy", "haproxy", "httpd", "lighttpd", "nginx", "squid", "traefik", "varnishd",
	"chisel", "cloudflared", "dbclient", "dropbear", "frpc", "ngrok", "rinetd", "socat", "ssh", "sshd", "sshd-session",
	"stunnel", "stunnel4", "tailscaled",
}

// checkProgram fails unless the program that has connected from client to server is known to serve no other machine.
// A node can look only into the programs of its own user, unless that is root.
func checkProgram(client, server netip.AddrPort) error {
	searching.Lock()
	defer searching.Unlock()
	inode, serving, err := findSockets(client, server)
	if err == nil && inode == 0 { // a list can miss a socket while others close
		inode, serving, err = findSockets(client, server)
	}
	if err == nil {
		err = addUnixServers(serving)
	}
	if err != nil {
		return fmt.Errorf("listing the machine's sockets: %w", err)
	}
	programs, err := procfs.AllProcs()
	if err != nil {
		return err
	}
	for _, program := range slices.Backward(programs) { // most likely, it has just been started
		sockets := socketsOf(program)
		if !slices.Contains(sockets, inode) {
			continue
		}
		if slices.ContainsFunc(sockets, func(inode uint32) bool { return serving[inode] }) {
			return errors.New("the program that has sent it listens beyond loopback or on a Unix socket, as a proxy does")
		}
		name, err := program.Comm()
		if slices.Contains(relays, name) {
			return fmt.Errorf("%s has passed it on", name)
		}
		return err
	}
	return errors.New("the program that has sent it is not one of the node's user")
}

// findSockets returns the inode of the client's socket, or 0, and those of all TCP sockets that listen beyond loopback,
// or were accepted by such a one. A proxy that forks for each client keeps only the latter.
func findSockets(client, server netip.AddrPort) (inode uint32, serving map[uint32]bool, err error) {
	serving = make(map[uint32]bool)
	listening := make(map[netip.AddrPort]bool)
	err = eachSocket(func(s socket) {
		if s.listens && !s.local.Addr().IsLoopback() {
			listening[s.local] = true
		}
		if listening[s.local] || listening[netip.AddrPortFrom(netip.Addr{}, s.local.Port())] {
			serving[s.inode] = true
		}
		if s.local == canonical(client) && s.remote == canonical(server) {
			inode = s.inode
		}
	})
	return inode, serving, err
}

// addUnixServers adds the inodes of the Unix sockets that listen, and of those that they have accepted, which have their path.
func addUnixServers(serving map[uint32]bool) error {
	table, err := os.ReadFile("/proc/net/unix")
	if err != nil {
		return err
	}
	// The columns of proc_net(5). Package procfs fails on the whole table if any program's path has a newline.
	const flags, inode, path, listens = 3, 6, 7, "00010000"
	named, listening := make(map[uint32]string), make(map[string]bool)
	for line := range strings.Lines(string(table)) {
		row := strings.Fields(line)
		if len(row) <= path {
			continue
		}
		if number, err := strconv.ParseUint(row[inode], 10, 32); err == nil {
			name := strings.Join(row[path:], " ")
			named[uint32(number)], listening[name] = name, listening[name] || row[flags] == listens
		}
	}
	for number, name := range named {
		if listening[name] {
			serving[number] = true
		}
	}
	return nil
}

// socketsOf returns the inodes of a program's sockets, or none if it has ended or is closed to this one.
func socketsOf(program procfs.Proc) (inodes []uint32) {
	targets, _ := program.FileDescriptorTargets()
	for _, target := range targets {
		if number, isSocket := strings.CutPrefix(target, "socket:["); isSocket {
			if inode, err := strconv.ParseUint(strings.TrimSuffix(number, "]"), 10, 32); err == nil {
				inodes = append(inodes, uint32(inode))
			}
		}
	}
	return inodes
}

package operator

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestOnlyANodeOfTheTokensOwnerIsItsOwn(t *testing.T) {
	dir := t.TempDir()
	token := draw(t, dir)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer listener.Close()
	isOwn := func() bool { return token.IsOwnNode(listener.Addr().(*net.TCPAddr).AddrPort(), netip.AddrPort{}) }
	if isOwn() {
		t.Error("a program that is no node passes")
	}

	socket, err := listener.File()
	must(t, err)
	defer socket.Close()
	must(t, os.WriteFile(filepath.Join(dir, "storage"), []byte("echo; read line"), 0o600))
	node := exec.CommandContext(t.Context(), "sh", "storage")
	node.Dir, node.ExtraFiles = dir, []*os.File{socket}
	input, err := node.StdinPipe()
	must(t, err)
	output, err := node.StdoutPipe()
	must(t, err)
	must(t, node.Start())
	defer func() { _, _ = input.Close(), node.Wait() }()
	_, err = output.Read(make([]byte, 1))
	if must(t, err); !isOwn() {
		t.Error("the owner's node does not pass")
	}

	if err := os.Chown(token.File, os.Getuid()+1, -1); err != nil {
		t.Skip("only root can give the token another owner:", err)
	}
	if isOwn() {
		t.Error("another user's node passes")
	}
}

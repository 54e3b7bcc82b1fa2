package socket

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAConnectionWithinOneMachineIsNotPaced(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	control(conn, func(fd int) { _ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") }) // if the kernel has it

	SkipLocalPacing(conn)
	var name string
	control(conn, func(fd int) { name, err = unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
	if name != "reno" {
		t.Errorf("the connection uses %q (%v)", name, err)
	}
}

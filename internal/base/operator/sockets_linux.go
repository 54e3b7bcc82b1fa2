package operator

import (
	"encoding/binary"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// A socket is one of TCP. An address that stands for all is the zero Addr.
type socket struct {
	local, remote netip.AddrPort
	listens       bool
	inode         uint32
}

// The messages of sock_diag(7).
type (
	diagRequest struct {
		Header                 unix.NlMsghdr
		Family, Protocol, _, _ uint8
		States                 uint32
		_                      diagID
	}
	diagID struct {
		LocalPort, RemotePort [2]byte
		Local, Remote         [16]byte
		_                     [3]uint32
	}
	diagReply struct {
		Family, State, _, _ uint8
		ID                  diagID
		_                   [4]uint32
		Inode               uint32
	}
)

// eachSocket visits the machine's open TCP sockets. Those that listen come before those that they have accepted.
// /proc/net/tcp has the same, but takes far longer where many connections have lately closed.
func eachSocket(visit func(socket)) error {
	link, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return err
	}
	defer unix.Close(link)
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		request := diagRequest{Family: family, Protocol: unix.IPPROTO_TCP, States: ^uint32(1 << unix.BPF_TCP_TIME_WAIT)}
		request.Header = unix.NlMsghdr{
			Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP,
		}
		message, _ := binary.Append(nil, binary.NativeEndian, request) // its size is fixed
		if _, err := unix.Write(link, message); err != nil {
			return err
		}
		if err := readSockets(link, visit); err != nil {
			return err
		}
	}
	return nil
}

func readSockets(link int, visit func(socket)) error {
	for buffer := make([]byte, 32<<10); ; {
		n, err := unix.Read(link, buffer)
		if err != nil {
			return err
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:n])
		if err != nil {
			return err
		}
		for _, m := range messages {
			if m.Header.Type == unix.NLMSG_DONE || m.Header.Type == unix.NLMSG_ERROR {
				if code := int32(binary.NativeEndian.Uint32(m.Data)); code != 0 {
					return syscall.Errno(-code)
				}
				return nil
			}
			var r diagReply
			if _, err := binary.Decode(m.Data, binary.NativeEndian, &r); err != nil {
				return err
			}
			visit(socket{
				local: r.address(r.ID.Local, r.ID.LocalPort), remote: r.address(r.ID.Remote, r.ID.RemotePort),
				listens: r.State == unix.BPF_TCP_LISTEN, inode: r.Inode,
			})
		}
	}
}

func (r *diagReply) address(ip [16]byte, port [2]byte) netip.AddrPort {
	address := netip.AddrFrom16(ip)
	if r.Family == unix.AF_INET {
		address = netip.AddrFrom4([4]byte(ip[:4]))
	}
	return canonical(netip.AddrPortFrom(address, binary.BigEndian.Uint16(port[:])))
}

// canonical makes the addresses of the two families comparable.
func canonical(a netip.AddrPort) netip.AddrPort {
	if a.Addr().IsUnspecified() {
		return netip.AddrPortFrom(netip.Addr{}, a.Port())
	}
	return netip.AddrPortFrom(a.Addr().Unmap(), a.Port())
}

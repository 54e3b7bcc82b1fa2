package quiet

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// WakeMonitor wakes the monitor, which stays awake until the process is idle.
func WakeMonitor() { _, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0) }

func wrapSocket(conn net.Conn) Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return ordinary{conn}
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return ordinary{conn} // whose first use reports it
	}
	s := &rawSocket{Conn: conn, raw: raw}
	s.in.try, s.out.try = s.in.read, s.out.write
	return s
}

// A rawSocket keeps each direction's arguments and results in itself, since a
// closure for each call would be garbage for each message.
type rawSocket struct {
	net.Conn
	raw syscall.RawConn
	in  reading
	out writing

	// mu guards these, since TLS sends its alerts from any goroutine.
	mu        sync.Mutex
	isEager   bool
	unwritten []byte
}

type reading struct {
	try    func(fd uintptr) bool
	dst    []byte
	n      int
	errno  syscall.Errno
	waited bool
}

func (s *rawSocket) Read(dst []byte) (int, error) {
	if len(dst) == 0 {
		return 0, nil
	}
	r := &s.in
	r.dst, r.waited = dst, false
	err := s.raw.Read(r.try)
	r.dst = nil
	switch {
	case err != nil:
		return 0, err
	case r.errno != 0:
		return 0, os.NewSyscallError("read", r.errno)
	case r.n == 0:
		return 0, io.EOF
	}
	return r.n, nil
}

func (r *reading) read(fd uintptr) (done bool) {
	if r.waited {
		notePoll()
	}
	r.n, r.errno = transfer(unix.SYS_READ, fd, unsafe.Pointer(&r.dst[0]), len(r.dst))
	r.waited = r.errno == unix.EAGAIN
	return !r.waited
}

type writing struct {
	try    func(fd uintptr) bool
	rest   net.Buffers
	errno  syscall.Errno
	waits  bool // for room in the socket
	vector [4]unix.Iovec
	single [1][]byte // the parts of a Write
}

func (s *rawSocket) Write(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	s.out.single[0] = p
	parts := net.Buffers(s.out.single[:])
	err := s.WriteBuffers(&parts)
	s.out.single[0] = nil
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

func (s *rawSocket) WriteBuffers(parts *net.Buffers) error {
	KeepMonitorAwake()
	s.mu.Lock()
	if !s.isEager {
		s.mu.Unlock()
		_, err := s.write(*parts, true)
		return err
	}
	defer s.mu.Unlock()
	rest, err := *parts, error(nil)
	if len(s.unwritten) == 0 {
		rest, err = s.write(rest, false)
	}
	for _, part := range rest {
		s.unwritten = append(s.unwritten, part...)
	}
	return err
}

func (s *rawSocket) beginEager() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isEager = true
}

func (s *rawSocket) endEager() (rest []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rest, s.unwritten, s.isEager = s.unwritten, nil, false
	return rest
}

func (s *rawSocket) writeRest(rest []byte) error {
	_, err := s.Conn.Write(rest)
	return err
}

// write returns what is left of parts, which is nothing if it waits.
func (s *rawSocket) write(parts net.Buffers, waits bool) (rest net.Buffers, err error) {
	w := &s.out
	w.rest, w.errno, w.waits = parts, 0, waits
	err = s.raw.Write(w.try)
	rest, w.rest = w.rest, nil
	clear(w.vector[:])
	if err == nil && w.errno != 0 && w.errno != unix.EAGAIN {
		err = os.NewSyscallError("writev", w.errno)
	}
	return rest, err
}

func (w *writing) write(fd uintptr) (done bool) {
	for len(w.rest) > 0 {
		vector := w.vector[:min(len(w.rest), len(w.vector))]
		for i := range vector {
			vector[i].Base = &w.rest[i][0]
			vector[i].SetLen(len(w.rest[i]))
		}
		n, errno := transfer(unix.SYS_WRITEV, fd, unsafe.Pointer(&vector[0]), len(vector))
		if w.errno = errno; errno != 0 {
			return errno != unix.EAGAIN || !w.waits
		}
		w.advance(n)
	}
	return true
}

func (w *writing) advance(n int) {
	for len(w.rest) > 0 && n >= len(w.rest[0]) {
		n, w.rest = n-len(w.rest[0]), w.rest[1:]
	}
	if n > 0 {
		w.rest[0] = w.rest[0][n:]
	}
}

// transfer makes a call that takes a descriptor and an array.
func transfer(call, fd uintptr, array unsafe.Pointer, length int) (int, syscall.Errno) {
	for {
		if n, _, errno := unix.RawSyscall(call, fd, uintptr(array), uintptr(length)); errno != unix.EINTR {
			return int(n), errno
		}
	}
}

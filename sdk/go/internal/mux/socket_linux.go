package mux

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// shortenQueue keeps unsent bytes out of the kernel, where nothing could overtake them (T-41).
func shortenQueue(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		// A kernel that lacks the option costs only latency.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 128<<10)
	})
}

// timeReads returns nil for anything but a TCP socket.
func timeReads(socket net.Conn) timedReader {
	if tcp, ok := socket.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &timedSocket{tcp: tcp, raw: raw}
		}
	}
	return nil
}

type timedSocket struct {
	tcp       *net.TCPConn
	raw       syscall.RawConn
	isNoting  bool
	arrivedAt int64
	control   struct { // the one control message that the socket gives
		header unix.Cmsghdr
		time   unix.Timeval
	}
}

func (s *timedSocket) arrived() int64 { return s.arrivedAt }

func (s *timedSocket) noteArrivals() bool {
	_ = s.raw.Control(func(fd uintptr) {
		s.isNoting = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) == nil
	})
	return s.isNoting
}

func (s *timedSocket) Read(p []byte) (int, error) {
	if !s.isNoting {
		return s.tcp.Read(p)
	}
	var n, controlSize int
	var failure error
	control := unsafe.Slice((*byte)(unsafe.Pointer(&s.control)), unsafe.Sizeof(s.control))
	err := s.raw.Read(func(fd uintptr) bool {
		for failure = unix.EINTR; failure == unix.EINTR; {
			n, controlSize, _, _, failure = unix.Recvmsg(int(fd), p, control, 0)
		}
		return failure != unix.EAGAIN
	})
	s.arrivedAt = 0
	switch {
	case err != nil:
		return 0, err
	case failure != nil:
		return 0, os.NewSyscallError("recvmsg", failure)
	case n == 0:
		return 0, io.EOF
	case n < len(p) && controlSize > 0 && s.control.header.Type == unix.SCM_TIMESTAMP:
		// After a full read the time may be that of later bytes: the kernel keeps one for many packets.
		s.arrivedAt = s.control.time.Nano() / 1000
	}
	return n, nil
}

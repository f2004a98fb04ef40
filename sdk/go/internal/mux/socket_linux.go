package mux

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// shortenQueue keeps unsent bytes out of the kernel, where nothing could overtake them (T-41).
func shortenQueue(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		// A kernel that lacks the option costs only latency.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 128<<10)
	})
}

// Package socket reads and writes TCP sockets without telling Go's scheduler.
//
// An ordinary system call wakes the runtime's monitor thread, in case the call
// blocks, and that thread then polls until the process is idle again. For a
// member that wakes to answer one request, this costs more than the request.
// Go's sockets never block, so there is nothing for the monitor to do.
package socket

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// Quiet returns conn with such reads and writes, if it is a TCP connection.
func Quiet(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return quiet{conn, raw}
		}
	}
	return conn
}

type quiet struct {
	net.Conn
	raw syscall.RawConn
}

func (q quiet) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	count, err := transfer(q.raw.Read, syscall.SYS_READ, buffer)
	if count == 0 && err == nil {
		err = io.EOF
	}
	return count, err
}

func (q quiet) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		var count int
		count, err = transfer(q.raw.Write, syscall.SYS_WRITE, data[written:])
		written += count
	}
	return written, err
}

// transfer makes the call once the socket is ready for it.
func transfer(whenReady func(func(uintptr) bool) error, call uintptr, data []byte) (int, error) {
	var count uintptr
	errno := syscall.EINTR
	err := whenReady(func(fd uintptr) bool {
		for errno = syscall.EINTR; errno == syscall.EINTR; {
			// The kernel is done with data when the call returns.
			count, _, errno = syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
		}
		return errno != syscall.EAGAIN
	})
	if err != nil {
		return 0, err
	}
	if errno != 0 {
		return 0, os.NewSyscallError("socket", errno)
	}
	return int(count), nil
}

//go:build !linux

package mux

import (
	"net"
	"syscall"
)

func shortenQueue(_, _ string, _ syscall.RawConn) error { return nil }

func timeReads(net.Conn) timedReader { return nil }

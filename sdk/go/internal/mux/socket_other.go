//go:build !linux

package mux

import "syscall"

func shortenQueue(_, _ string, _ syscall.RawConn) error { return nil }

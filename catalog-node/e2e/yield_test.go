package e2e

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"keelhaul/catalog-node/internal/clients"
)

// oneCommit is a request of the batch protocol: no checks, and k set to v.
const oneCommit = "\x00\x00\x00\x13\x03" + "\x00\x00\x00\x00" + "\x00\x00\x00\x01" + "\x00\x00\x00\x01k\x00\x00\x00\x01v"

// delayed is a writer that first waits for as long as it is told.
type delayed struct {
	io.Writer
	pause func() time.Duration
}

func (d delayed) Write(data []byte) (int, error) {
	time.Sleep(d.pause())
	return d.Writer.Write(data)
}

// relay returns an address that leads to target, with a pause before each answer.
func relay(t *testing.T, target string, pause func() time.Duration) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	pass := func(near net.Conn) {
		defer near.Close()
		if far, err := net.Dial("tcp", target); err == nil {
			defer far.Close()
			go func() { _, _ = io.Copy(far, near) }()
			_, _ = io.Copy(delayed{near, pause}, far)
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go pass(near)
		}
	}()
	return listener.Addr().String()
}

func TestALeaderOnASlowLinkHandsOver(t *testing.T) {
	s := newShard(t)
	var slow atomic.Pointer[node]
	s.route = func(from, to *node) string {
		return relay(t, to.peer, func() time.Duration {
			if slow.Load() == from || slow.Load() == to {
				return 80 * time.Millisecond // Far too little for an election.
			}
			return 0
		})
	}
	s.configure()
	s.start(s.members...)
	leader, _, _ := s.roles()
	asGateway := s.ca.dialAs("gateway", "test")
	asGateway.NextProtos = []string{clients.Protocol}
	conn := must(tls.Dial("tcp", leader.client, asGateway))
	defer conn.Close()

	slow.Store(leader)
	s.eventually("another member leads", func() bool {
		must(conn.Write([]byte(oneCommit)))
		must(conn.Read(make([]byte, 1024)))
		now, _, _ := s.roles()
		return now != leader
	})
}

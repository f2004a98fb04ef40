// Package clients is a member's client port.
//
// The cluster's nodes speak a protocol of whole batches, one at a time on each
// connection. One goroutine reads a request, serves it and writes the answer, so
// a read wakes one thread once. etcd's gRPC is on the same port, for its tools.
package clients

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"keelhaul/catalog-node/internal/batch"
	"keelhaul/catalog-node/internal/engine"
	"keelhaul/catalog-node/internal/socket"
)

const (
	handshakeTimeout = 10 * time.Second
	acceptPause      = 10 * time.Millisecond
	// A connection keeps a buffer for its next request only up to this size.
	keptBufferBytes = 64 << 10
)

// Runs returns this process's run, and then those that it accepts as its peers.
type Runs func() [3]uint64

// Port serves one member's clients.
type Port struct {
	engine *engine.Engine
	runs   Runs
	tls    *tls.Config
	grpc   *grpc.Server
	// open is held for reading by each request, and for ever by Stop.
	open sync.RWMutex
}

// NewPort returns a port that admits those whom tlsConfig does.
func NewPort(etcd *engine.Engine, runs Runs, tlsConfig *tls.Config) *Port {
	tlsConfig = tlsConfig.Clone()
	tlsConfig.NextProtos = []string{Protocol, "h2"}
	tlsConfig.DynamicRecordSizingDisabled = true
	return &Port{engine: etcd, runs: runs, tls: tlsConfig, grpc: etcd.GRPCServer()}
}

// Serve answers clients until the listener is closed.
func (p *Port) Serve(listener net.Listener) error {
	tools := newHandOff(listener.Addr())
	go func() { _ = p.grpc.Serve(tools) }() // It ends only with Stop.
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		} else if err != nil {
			time.Sleep(acceptPause) // Out of descriptors, most likely.
			continue
		}
		go p.greet(tls.Server(socket.Quiet(conn), p.tls), tools)
	}
}

// Stop refuses further requests, and waits for those that are under way.
func (p *Port) Stop() {
	p.open.Lock()
	p.grpc.GracefulStop()
}

func (p *Port) greet(conn *tls.Conn, tools *handOff) {
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	err := conn.HandshakeContext(ctx)
	cancel()
	if err == nil && conn.ConnectionState().NegotiatedProtocol != Protocol {
		tools.pass(conn)
		return
	}
	defer conn.Close()
	for buffers := new(buffers); err == nil; {
		err = p.exchange(conn, buffers)
	}
}

type buffers struct{ request, response []byte }

func (p *Port) exchange(conn net.Conn, b *buffers) error {
	b.request = resized(b.request, 4)
	if _, err := io.ReadFull(conn, b.request); err != nil {
		return err
	}
	length := binary.BigEndian.Uint32(b.request)
	if length == 0 || length > maxRequestBytes {
		return batch.ErrMalformed
	}
	b.request = resized(b.request, int(length))
	if _, err := io.ReadFull(conn, b.request); err != nil {
		return err
	}

	// Both are taken after the request has arrived, and before any key is read.
	standing, runs := p.engine.Standing(), p.runs()
	b.response = resized(b.response, headBytes)
	outcome, err := refused, errors.New("the member is stopping")
	if p.open.TryRLock() {
		defer p.open.RUnlock()
		outcome, err = p.answer(b.request[0], b.request[1:], standing, &b.response)
	}
	if err != nil {
		b.response = append(b.response[:headBytes], err.Error()...)
	}
	fillHead(b.response, outcome, standing, runs)
	_, err = conn.Write(b.response)
	b.response = resized(b.response, 0)
	return err
}

func resized(buffer []byte, length int) []byte {
	if cap(buffer) > keptBufferBytes {
		buffer = nil
	}
	return slices.Grow(buffer[:0], length)[:length]
}

// answer appends the response's body to out.
func (p *Port) answer(kind byte, body []byte, standing engine.Standing, out *[]byte) (outcome byte, err error) {
	if standing.Role == engine.Leaderless && kind != askStanding {
		return refused, errors.New("its shard has no leader")
	}
	switch kind {
	case askStanding:
		return done, nil
	case askRead, askConfirmedRead:
		queries, err := batch.DecodeQueries(body)
		if err != nil {
			return refused, err
		}
		outcome = done
		if kind == askRead && p.engine.HoldsAllOf(standing.Term) {
			outcome = needsWitness
		} else if err := p.engine.Confirm(); err != nil {
			return refused, err
		}
		if *out, err = p.engine.Look(queries, *out); err != nil {
			return refused, err
		}
		return outcome, nil
	case askCommit:
		commits, err := batch.DecodeCommits(body)
		if err != nil {
			return refused, err
		}
		verdicts, err := p.engine.Commit(commits)
		if err != nil {
			return unknown, err
		}
		for _, applied := range verdicts {
			*out = append(*out, flag(applied))
		}
		return done, nil
	default:
		return refused, batch.ErrMalformed
	}
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// handOff is a listener whose connections were accepted elsewhere.
type handOff struct {
	address net.Addr
	conns   chan net.Conn
	closed  context.Context
	close   context.CancelFunc
}

func newHandOff(address net.Addr) *handOff {
	closed, cancel := context.WithCancel(context.Background())
	return &handOff{address, make(chan net.Conn), closed, cancel}
}

func (h *handOff) pass(conn net.Conn) {
	select {
	case h.conns <- conn:
	case <-h.closed.Done():
		conn.Close()
	}
}

func (h *handOff) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.closed.Done():
		return nil, net.ErrClosed
	}
}

func (h *handOff) Close() error {
	h.close()
	return nil
}

func (h *handOff) Addr() net.Addr { return h.address }

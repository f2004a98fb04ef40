package mux

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/sdk/go/internal/budget"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
)

const (
	alpn        = "keelhaul/1"
	gatewayName = "gateway.keelhaul"
)

// Connect makes the socket for a connection.
func Connect(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{Control: shortenQueue}).DialContext(ctx, "tcp", address)
}

// Greet shakes hands with a gateway (T-1 to T-3), or closes the socket. It returns the payload of WELCOME.
// A gateway's refusal is a *Closed.
func Greet(ctx context.Context, raw net.Conn, roots *x509.CertPool, hello []byte, memory *budget.Budget) (*Conn, []byte, error) {
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	timed, source := timeReads(raw), io.Reader(raw)
	if timed != nil {
		source = timed
	}
	socket := &batchingSocket{Conn: raw, in: bufio.NewReaderSize(source, 128<<10)}
	link := secureLink{socket: socket, Conn: tls.Client(socket, &tls.Config{
		RootCAs:                     roots,
		ServerName:                  gatewayName,
		NextProtos:                  []string{alpn},
		MinVersion:                  tls.VersionTLS13,
		DynamicRecordSizingDisabled: true,
	})}
	welcome, err := link.greet(hello)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		raw.Close()
		return nil, nil, err
	}
	c := newConn(link, memory)
	socket.listener.Store(c)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.times.socket = timed
	c.timePing() // Lag compares with the best round trip, so it needs one from before any trouble
	return c, welcome, nil
}

// secureLink is a TLS connection on which one Write is one system call.
type secureLink struct {
	*tls.Conn
	socket *batchingSocket
}

func (l secureLink) greet(hello []byte) ([]byte, error) {
	if err := l.Handshake(); err != nil {
		return nil, err
	}
	if l.ConnectionState().NegotiatedProtocol != alpn {
		return nil, errors.New("the server does not speak " + alpn)
	}
	if _, err := l.Write(frame.Frame{Type: frame.Hello, Bytes: hello}.Append(nil)); err != nil {
		return nil, err
	}
	for page := new(budget.Page); ; {
		switch f, err := frame.Read(l, page[:]); {
		case err != nil:
			return nil, err
		case f.Type == frame.Welcome:
			return f.Bytes, nil
		case f.Type == frame.GoAway:
			return nil, &Closed{uint16(f.B), f.Bytes}
		case f.Type < frame.Optional:
			return nil, frame.UnexpectedFrame
		}
	}
}

func (l secureLink) Write(p []byte) (int, error) {
	l.socket.hold()
	n, err := l.Conn.Write(p)
	return n, errors.Join(err, l.socket.flush())
}

// Close does not wait to send a TLS alert: frames, not the link, say what is complete.
func (l secureLink) Close() error { return l.socket.Close() }

// batchingSocket gathers TLS records, which crypto/tls would read and write one at a time.
type batchingSocket struct {
	net.Conn
	in       *bufio.Reader
	listener atomic.Pointer[Conn]

	mu      sync.Mutex // crypto/tls also writes while it reads, to answer a key update
	holding bool
	out     []byte
}

func (s *batchingSocket) Read(p []byte) (int, error) {
	isNews := s.in.Buffered() == 0
	n, err := s.in.Read(p)
	if c := s.listener.Load(); c != nil && isNews && n > 0 {
		c.onBytes()
	}
	return n, err
}

func (s *batchingSocket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.holding {
		return s.Conn.Write(p)
	}
	s.out = append(s.out, p...)
	return len(p), nil
}

func (s *batchingSocket) hold() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holding = true
}

func (s *batchingSocket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.Conn.Write(s.out)
	s.holding, s.out = false, s.out[:0]
	return err
}

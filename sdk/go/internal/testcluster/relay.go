package testcluster

import (
	"crypto/tls"
	"net"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
)

// Tap sees a frame on its way, and may change it. If it returns false, the connection is cut
// instead. It is called from several goroutines.
type Tap func(fromClient bool, f *frame.Frame) bool

// Relay stands in front of a real gateway until the test ends, and returns its own address.
func (c *Cluster) Relay(t testing.TB, gateway string, tap Tap) string {
	t.Helper()
	folder := filepath.Join(c.Dir, "nodes", "gateway-0")
	identity, err := tls.LoadX509KeyPair(filepath.Join(folder, "node.pem"), filepath.Join(folder, "node.key"))
	if err != nil {
		t.Fatal(err)
	}
	alpn := []string{"keelhaul/1"}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{identity}, NextProtos: alpn})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := tls.Dial("tcp", gateway, &tls.Config{InsecureSkipVerify: true, NextProtos: alpn})
			if err != nil {
				client.Close()
				continue
			}
			go forward(client, server, func(f *frame.Frame) bool { return tap(true, f) })
			go forward(server, client, func(f *frame.Frame) bool { return tap(false, f) })
		}
	}()
	return listener.Addr().String()
}

func forward(from, to net.Conn, pass func(*frame.Frame) bool) {
	defer from.Close()
	defer to.Close()
	var out []byte
	payload := make([]byte, frame.MaxPayload)
	for {
		f, err := frame.Read(from, payload)
		if err != nil || !pass(&f) {
			return
		}
		out = f.Append(out[:0])
		if _, err := to.Write(out); err != nil {
			return
		}
	}
}

// Package testgateway stands in for gateways inside a synctest bubble, where only sleeps and timers take
// time. It is for tests of the client's clocks, which a real cluster on a busy machine would upset.
//
// It serves puts, gets, stats, follows, trials and probes. It has one bucket, makes no checkpoints, and shows a follower
// nothing before the commit.
package testgateway

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
)

// A Tap sees a frame on its way to or from an address, and may change or delay it. If it returns false,
// the connection is cut instead. It is called from several goroutines.
type Tap func(address string, fromClient bool, f *frame.Frame) bool

// Gateways answer at every address, and share their objects.
type Gateways struct {
	CA []byte

	tap     Tap
	tls     *tls.Config
	objects sync.Map
}

// New makes gateways that hold no objects.
func New(t testing.TB, tap Tap) *Gateways {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{DNSNames: []string{"gateway.keelhaul"}, NotAfter: time.Now().AddDate(1, 0, 0)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	return &Gateways{
		CA:  pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		tap: tap,
		tls: &tls.Config{
			Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
			NextProtos:             []string{"keelhaul/1"},
			SessionTicketsDisabled: true,
		},
	}
}

// Connect takes the place of TCP.
func (g *Gateways) Connect(_ context.Context, address string) (net.Conn, error) {
	near, far := net.Pipe()
	c := &connection{Gateways: g, address: address, pipe: far, link: tls.Server(far, g.tls), uploads: map[uint32]*upload{}}
	go c.serve()
	return near, nil
}

// Put makes an object with no client's help.
func (g *Gateways) Put(name string, data []byte) { g.objects.Store(name, data) }

func (g *Gateways) object(name string) (data []byte, exists bool) {
	found, exists := g.objects.Load(name)
	data, _ = found.([]byte)
	return data, exists
}

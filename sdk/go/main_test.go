package keelhaul_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"strings"
	"testing"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/testcluster"
)

const (
	block = 16 << 10
	mib   = 1 << 20
)

var cluster testcluster.Cluster

func TestMain(m *testing.M) { cluster.Main(m) }

// must is for steps that only set a test up.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// store is a client, and a bucket of the test's own.
type store struct {
	*keelhaul.Client
	t      testing.TB
	bucket string
}

func newStore(t testing.TB, tune ...func(*keelhaul.Config)) store {
	s := store{t: t, bucket: strings.ToLower(rand.Text())}.with()
	must(s.CreateBucket(t.Context(), s.bucket, nil))
	if len(tune) > 0 {
		return s.with(tune...)
	}
	return s
}

// with makes another client for the same bucket, which must hold no memory when the test ends.
func (s store) with(tune ...func(*keelhaul.Config)) store {
	config := must(keelhaul.LoadConfig(""))
	for _, change := range tune {
		change(&config)
	}
	s.Client = must(keelhaul.New(config))
	s.t.Cleanup(func() {
		if used, _ := s.MemoryUsage(); used != 0 && !s.t.Failed() {
			s.t.Errorf("%d bytes were never given back", used)
		}
		s.Close()
	})
	return s
}

func oneConnection(config *keelhaul.Config) { config.Connections = 1 }

func memory(bytes int64) func(*keelhaul.Config) {
	return func(config *keelhaul.Config) { config.Memory = bytes }
}

func through(t testing.TB, tap testcluster.Tap) func(*keelhaul.Config) {
	return func(config *keelhaul.Config) {
		config.Gateways, config.NoDiscovery = []string{cluster.Relay(t, config.Gateways[0], tap)}, true
	}
}

func (s store) put(name string, data []byte) keelhaul.ObjectInfo {
	s.t.Helper()
	info, err := s.PutBytes(s.t.Context(), s.bucket, name, data, nil)
	if err != nil {
		s.t.Fatal(err)
	}
	return info
}

func (s store) expect(name string, want []byte) {
	s.t.Helper()
	got, _, err := s.GetBytes(s.t.Context(), s.bucket, name, nil)
	if err != nil || !bytes.Equal(got, want) {
		s.t.Fatalf("%s: got %d bytes that are not the %d written: %v", name, len(got), len(want), err)
	}
}

func expectFailure(t testing.TB, err, cause error) {
	t.Helper()
	if !errors.Is(err, cause) || !errors.Is(err, keelhaul.ErrFailed) || errors.Is(err, keelhaul.ErrOutcomeUnknown) {
		t.Errorf("got %v, not the definite failure %q", err, cause)
	}
}

func errorOf[T any](_ T, err error) error { return err }

func random(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

// pipe hides that a reader can seek.
func pipe(r io.Reader) io.Reader { return struct{ io.Reader }{r} }

// sources are the two kinds of body that an upload treats differently.
var sources = map[string]func(io.Reader) io.Reader{"seekable": func(r io.Reader) io.Reader { return r }, "pipe": pipe}

// tripwire is a seekable source that calls trip once, when it has been read up to a point.
type tripwire struct {
	io.ReadSeeker
	left int
	trip func() error
}

func (w *tripwire) Read(p []byte) (int, error) {
	if trip := w.trip; w.left <= 0 && trip != nil {
		if w.trip = nil; trip() != nil {
			return 0, io.ErrUnexpectedEOF
		}
	}
	n, err := w.ReadSeeker.Read(p)
	w.left -= n
	return n, err
}

// oneGateway leaves a late call nowhere else to go.
func oneGateway(c *keelhaul.Config) { c.Gateways, c.NoDiscovery = c.Gateways[:1], true }

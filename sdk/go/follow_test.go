//go:build unix

package keelhaul_test

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

func (s store) goLive(name string) *keelhaul.Writer {
	options := &keelhaul.PutOptions{Live: true, Metadata: keelhaul.Metadata{ContentType: "a/b"}}
	w := s.Create(s.t.Context(), s.bucket, name, options)
	s.t.Cleanup(w.Abort)
	return w
}

func (s store) follow(name string, offset int64) *keelhaul.Follower {
	f := must(s.Follow(s.t.Context(), s.bucket, name, &keelhaul.FollowOptions{Offset: offset, Wait: time.Minute}))
	s.t.Cleanup(func() { f.Close() })
	return f
}

// passOn writes pieces of these sizes, and has the follower read each before the next is written.
func passOn(t *testing.T, w io.Writer, f io.Reader, sizes ...int) (all []byte) {
	t.Helper()
	for _, size := range sizes {
		piece, got := random(size), make([]byte, size)
		must(w.Write(piece))
		if _, err := io.ReadFull(f, got); err != nil || !bytes.Equal(got, piece) {
			t.Fatalf("the follower did not get a piece of %d bytes: %v", size, err)
		}
		all = append(all, piece...)
	}
	return all
}

func TestAFollowerHasEachWriteBeforeTheCommit(t *testing.T) {
	s := newStore(t, memory(2*mib))
	w, f, late := s.goLive("a"), s.follow("a", 0), s.follow("a", block+7)
	data := passOn(t, w, f, 1, 300, block-301, block, 5, 3*mib, 9)
	expectFailure(t, errorOf(s.Get(t.Context(), s.bucket, "a", nil)), keelhaul.ErrNotFound)
	if _, saved := f.Info(); saved || f.Metadata().ContentType != "a/b" {
		t.Errorf("before the commit: %v, %v", saved, f.Metadata())
	}
	must(0, w.Close())
	for follower, want := range map[*keelhaul.Follower][]byte{f: nil, late: data[block+7:], s.follow("a", 0): data} {
		got, err := io.ReadAll(follower)
		if info, _ := follower.Info(); err != nil || !bytes.Equal(got, want) || info.Version != w.Info().Version {
			t.Errorf("got %d bytes of %d, and %v: %v", len(got), len(want), info, err)
		}
	}
}

func TestP2cAFollowFailsIfItsUploadIsAborted(t *testing.T) {
	s := newStore(t)
	w, f := s.goLive("a"), s.follow("a", 0)
	passOn(t, w, f, 10)
	w.Abort()
	expectFailure(t, errorOf(io.ReadAll(f)), keelhaul.ErrUploadAborted)
}

func TestAFollowOutlastsTheGatewayOfEachSide(t *testing.T) {
	writing := newStore(t, oneConnection)
	reading := writing.with(oneConnection)
	w, f := writing.goLive("a"), reading.follow("a", 0)
	for side, s := range map[string]store{"writer": writing, "follower": reading} {
		t.Run(side, func(t *testing.T) {
			passOn(t, w, f, 2*block+10)
			cluster.Kill(t, s.gateway())
			passOn(t, w, f, 10, block)
		})
	}
	must(0, w.Close())
	if rest, err := io.ReadAll(f); err != nil || len(rest) > 0 {
		t.Fatalf("%d more bytes: %v", len(rest), err)
	}
}

func TestP4AFollowerTakesNoDamagedBlockAndNoOtherObject(t *testing.T) {
	var blocks atomic.Int32
	writing := newStore(t)
	reading := writing.with(through(t, func(fromClient bool, f *frame.Frame) bool {
		var object pb.ObjectInfo
		switch {
		case fromClient:
		case f.Type == frame.Data && blocks.Add(1) == 2:
			f.Bytes[0]++
		case f.Type == frame.Close && f.A == 0 && proto.Unmarshal(f.Bytes, &object) == nil && object.Size == 60:
			object.Checksum++
			f.Bytes = must(proto.Marshal(&object))
		}
		return true
	}))
	w, f := writing.goLive("a"), reading.follow("a", 0)
	passOn(t, w, f, 10, 20, 30)
	must(0, w.Close())
	expectFailure(t, errorOf(io.ReadAll(f)), keelhaul.ErrCorrupt)
}

func TestO167FollowersWaitForAWriterThatIsSlowToChangeItsGateway(t *testing.T) {
	var opens atomic.Int32
	var hasLeft atomic.Bool
	asleep, wake := context.WithCancel(t.Context())
	defer wake()
	reading := newStore(t)
	writing := reading.with(func(c *keelhaul.Config) {
		// It turns the first attempt down, so the writer leaves the second as soon as it can.
		lacking := cluster.Relay(t, c.Gateways[0], func(fromClient bool, f *frame.Frame) bool {
			if requestIn(f) != nil && opens.Add(1) == 1 {
				f.Bytes = nil
			} else if f.Type == frame.Close && !fromClient {
				f.A, f.Bytes = uint64(keelhaul.ErrUnavailable), nil
			}
			return true
		})
		slow := cluster.Relay(t, c.Gateways[1], func(_ bool, f *frame.Frame) bool {
			if <-asleep.Done(); requestIn(f) != nil && !hasLeft.Load() {
				time.Sleep(3500 * time.Millisecond)
				hasLeft.Store(true)
			}
			return true
		})
		c.Gateways, c.NoDiscovery, c.Connections, c.Timeout = []string{lacking, slow}, true, 2, 2*time.Minute
	})
	w, f := writing.goLive("a"), reading.follow("a", 0)
	wake()
	waitUntil(t, "the writer has moved", hasLeft.Load)
	passOn(t, w, f, 10)
}

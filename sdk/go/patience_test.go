package keelhaul_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// soon is a context that only a hang outlasts.
func soon(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func TestIdleFollowsGiveUpTheirLastPages(t *testing.T) {
	writing := newStore(t)
	s, w := writing.with(memory(16*block)), writing.goLive("live")
	defer w.Abort()
	writing.put("a", []byte("small"))
	ctx, cancel := context.WithCancel(soon(t))
	var follows errgroup.Group
	for range 20 {
		f := must(s.Follow(ctx, s.bucket, "live", &keelhaul.FollowOptions{Wait: time.Minute}))
		follows.Go(func() error { io.Copy(io.Discard, f); return f.Close() })
	}
	for range 10 {
		must(w.Write(random(3 * block)))
		time.Sleep(100 * time.Millisecond)
	}
	if _, _, err := s.GetBytes(ctx, s.bucket, "a", nil); err != nil {
		t.Error(err)
	}
	cancel()
	follows.Wait()
}

func TestWritersThatWaitForSlotsLeaveMemoryToThoseThatHaveThem(t *testing.T) {
	s := newStore(t, oneConnection, memory(64*block), func(c *keelhaul.Config) { c.Timeout = time.Hour })
	puts, ctx := errgroup.WithContext(soon(t))
	for n := range 300 {
		puts.Go(func() error {
			return errorOf(s.Put(ctx, s.bucket, fmt.Sprint(n), pipe(bytes.NewReader(make([]byte, 4*block))), nil))
		})
	}
	if err := puts.Wait(); err != nil {
		t.Error(err)
	}
}

func TestP4dAPausedDownloadThatHasLostItsStreamOpensOneForItsVersion(t *testing.T) {
	var isDown atomic.Bool
	standIns := make(chan uint64, 100)
	s := newStore(t, oneConnection, through(t, func(_ bool, f *frame.Frame) bool {
		var request pb.Request
		if f.Type == frame.Open && f.B == 0 && proto.Unmarshal(f.Bytes, &request) == nil && request.GetGet() != nil {
			standIns <- request.GetGet().GetVersion()
		}
		return !isDown.Swap(false)
	}))
	body := random(4 * mib)
	version := s.put("a", body).Version
	r := must(s.Get(t.Context(), s.bucket, "a", nil))
	defer r.Close()
	isDown.Store(true)
	select {
	case kept := <-standIns:
		if kept != version || !bytes.Equal(must(io.ReadAll(r)), body) {
			t.Errorf("it kept version %d, or then gave other bytes", kept)
		}
	case <-soon(t).Done():
		t.Error("nothing keeps its version")
	}
}

func TestO112HundredsOfRestingReadersKeepTheirVersionsWithNoStreams(t *testing.T) {
	const readers = 300
	kept := make(chan string, 100*readers)
	var streams atomic.Int32
	s := newStore(t, oneConnection, through(t, func(_ bool, f *frame.Frame) bool {
		var request pb.Request
		if f.Type != frame.Open || proto.Unmarshal(f.Bytes, &request) != nil {
			return true
		}
		if request.GetProbe().GetKeep() != 0 {
			kept <- request.GetProbe().Name
		} else if f.B == 0 && request.GetGet().GetVersion() != 0 {
			streams.Add(1)
		}
		return true
	}))
	waiting := map[string]bool{}
	for i := range readers {
		name := strconv.Itoa(i)
		s.put(name, random(10))
		defer must(s.Get(t.Context(), s.bucket, name, nil)).Close()
		waiting[name] = true
	}
	for limit := soon(t); len(waiting) > 0; {
		select {
		case name := <-kept:
			delete(waiting, name)
		case <-limit.Done():
			t.Fatalf("nothing keeps %d versions", len(waiting))
		}
	}
	if streams.Load() > 0 {
		t.Errorf("%d were kept by streams", streams.Load())
	}
}

func TestP4dAPausedFollowThatHasLostItsStreamOpensOneForItsVersion(t *testing.T) {
	var isDown atomic.Bool
	standIns := make(chan []byte, 100)
	s := newStore(t, oneConnection, through(t, func(_ bool, f *frame.Frame) bool {
		var request pb.Request
		if f.Type == frame.Open && f.B == 0 && proto.Unmarshal(f.Bytes, &request) == nil && request.GetFollow() != nil {
			standIns <- request.GetFollow().Upload
		}
		return !isDown.Swap(false)
	}))
	body := random(4 * mib)
	s.put("a", body)
	r := must(s.Follow(t.Context(), s.bucket, "a", nil))
	defer r.Close()
	isDown.Store(true)
	select {
	case kept := <-standIns:
		if len(kept) == 0 || !bytes.Equal(must(io.ReadAll(r)), body) {
			t.Error("it named no upload, or then gave other bytes")
		}
	case <-soon(t).Done():
		t.Error("nothing keeps its version")
	}
}

func TestP4dAPausedFollowThatHasHadAllOfItsObjectAsksForNothingMore(t *testing.T) {
	s := newStore(t)
	for _, size := range []int{0, 5} {
		version, own := s.put("a", random(size)).Version, s.with()
		f := must(own.Follow(t.Context(), s.bucket, "a", nil))
		must(io.ReadFull(f, make([]byte, size)))
		f.ShedAsIfStalled()
		// Any request would now fail, as one for a version that has gone does.
		own.Close()
		_, err := f.Read(make([]byte, 1))
		if info, _ := f.Info(); err != io.EOF || info.Version != version {
			t.Errorf("a follow of %d bytes ended with %v", size, err)
		}
	}
}

func TestP4dAPausedDownloadWhoseBytesHaveAllComeKeepsItsVersion(t *testing.T) {
	standIns := make(chan uint64, 100)
	s := newStore(t, through(t, func(_ bool, f *frame.Frame) bool {
		var request pb.Request
		if f.Type == frame.Open && proto.Unmarshal(f.Bytes, &request) == nil && request.GetProbe().GetKeep() != 0 {
			standIns <- request.GetProbe().GetKeep()
		}
		return true
	}))
	version := s.put("a", random(block)).Version
	defer must(s.Get(t.Context(), s.bucket, "a", nil)).Close()
	select {
	case kept := <-standIns:
		if kept != version {
			t.Errorf("it kept version %d", kept)
		}
	case <-soon(t).Done():
		t.Error("nothing keeps its version")
	}
}

func TestP4dADownloadGoesOnThoughItsVersionHasBeenGivenAnotherNumber(t *testing.T) {
	var isDown atomic.Bool
	s := newStore(t, oneConnection, through(t, func(bool, *frame.Frame) bool { return !isDown.Swap(false) }))
	must(0, s.KeepOld(t.Context(), s.bucket, keelhaul.Forever, nil))
	body := random(24 * mib)
	s.put("a", body)
	r := must(s.Get(t.Context(), s.bucket, "a", nil))
	defer r.Close()
	must(s.DeleteVersion(t.Context(), s.bucket, "a", s.put("a", nil).Version, nil))
	isDown.Store(true)
	if !bytes.Equal(must(io.ReadAll(r)), body) {
		t.Error("it gave other bytes")
	}
}

func TestAWriteWhoseOwnKeyHasExpiredUnusedTakesAnother(t *testing.T) {
	var hasRefused atomic.Bool
	s := newStore(t, through(t, func(fromClient bool, f *frame.Frame) bool {
		if f.Type == frame.Close && !fromClient && !hasRefused.Swap(true) {
			f.A, f.Bytes = uint64(keelhaul.ErrKeyExpired), nil
		}
		return true
	}))
	if _, err := s.Delete(t.Context(), s.bucket, "a", nil); err != nil {
		t.Error(err)
	}
}

func TestO14NoStepOfARepeatSaysThatItHasFailed(t *testing.T) {
	s := newStore(t)
	upload := must(s.CreateMultipart(t.Context(), s.bucket, "a", nil))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	source := iotest.ErrReader(errorOf(s.Get(ctx, s.bucket, "a", nil)))
	for _, err := range []error{
		errorOf(upload.Finish(ctx, 1, nil)),
		errorOf(s.Put(t.Context(), s.bucket, "a", source, &keelhaul.PutOptions{Key: keelhaul.Key{ID: "job"}})),
	} {
		if !errors.Is(err, keelhaul.ErrOutcomeUnknown) || errors.Is(err, keelhaul.ErrFailed) {
			t.Error(err)
		}
	}
}

func TestTheAuthorityIsReadAgainFromWhereTheConfigWas(t *testing.T) {
	s, folder := newStore(t), t.TempDir()
	right, ca := must(keelhaul.LoadConfig("")), filepath.Join(folder, "ca.pem")
	text := fmt.Sprintf("gateways = [%q]\nca = \"ca.pem\"\ntoken = %q\n", right.Gateways[0], right.Token)
	must(0, os.WriteFile(filepath.Join(folder, "client.toml"), []byte(text), 0o600))
	must(0, os.WriteFile(ca, must(os.ReadFile(filepath.Join(cluster.Dir, "nodes/storage-0/node.pem"))), 0o600))
	t.Chdir(folder)
	client := must(keelhaul.Open("client.toml"))
	defer client.Close()
	t.Chdir(t.TempDir())
	must(0, os.WriteFile(ca, right.CA, 0o600))
	if _, err := client.PutBytes(t.Context(), s.bucket, "a", nil, nil); err != nil {
		t.Error(err)
	}
}

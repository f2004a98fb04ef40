//go:build unix

package keelhaul_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
	"github.com/keelhaul/keelhaul/sdk/go/internal/testcluster"
)

// gateway returns the node at the end of the store's one connection.
func (s store) gateway() testcluster.Node { return cluster.Node(s.t, s.Addresses()[0]) }

func TestP3hAGatewayIsKilledInMidUpload(t *testing.T) {
	data := random(24*mib + 5)
	for kind, source := range sources {
		t.Run(kind, func(t *testing.T) {
			// The pipe is far larger than the memory, so it can go on only from a checkpoint.
			s := newStore(t, oneConnection, memory(8*mib))
			kill := func() error { cluster.Kill(t, s.gateway()); return nil }
			if _, err := s.Put(t.Context(), s.bucket, "a", source(&tripwire{bytes.NewReader(data), 20 * mib, kill}), nil); err != nil {
				t.Fatal(err)
			}
			s.expect("a", data)
		})
	}
}

func TestP4dAGatewayFailsInMidDownload(t *testing.T) {
	data := random(24*mib + 5)
	for kind, fail := range map[string]func(*testing.T, testcluster.Node){
		"killed": func(t *testing.T, node testcluster.Node) { cluster.Kill(t, node) },
		"silent": func(t *testing.T, node testcluster.Node) { cluster.Pause(t, node) },
	} {
		t.Run(kind, func(t *testing.T) {
			// The client knows of the other gateway only from this one.
			s := newStore(t, oneConnection, func(c *keelhaul.Config) { c.Gateways = c.Gateways[:1] })
			s.put("a", data)
			r, got := must(s.Get(t.Context(), s.bucket, "a", nil)), new(bytes.Buffer)
			defer r.Close()
			must(io.CopyN(got, r, mib+3))
			s.put("a", []byte("replaced"))
			fail(t, s.gateway())
			if _, err := io.Copy(got, r); err != nil || !bytes.Equal(got.Bytes(), data) {
				t.Fatalf("got %d bytes that are not the first version: %v", got.Len(), err)
			}
		})
	}
}

func TestO30AnUploadGoesOnFromItsCheckpoint(t *testing.T) {
	data := random(40 * mib)
	for name, second := range map[string][]byte{"the same bytes": data, "other bytes": data[1:]} {
		t.Run(name, func(t *testing.T) {
			var sent atomic.Int64
			saved := make(chan struct{}, 1)
			s := newStore(t, through(t, func(fromClient bool, f *frame.Frame) bool {
				if fromClient && f.Type == frame.Data {
					sent.Add(int64(len(f.Bytes)))
				} else if !fromClient && f.Type == frame.Note && len(saved) == 0 {
					saved <- struct{}{}
				}
				return true
			}))
			options := &keelhaul.PutOptions{Key: keelhaul.Key{ID: "k"}}
			dying := &tripwire{bytes.NewReader(data), 39 * mib, func() error { <-saved; return io.ErrUnexpectedEOF }}
			if _, err := s.Put(t.Context(), s.bucket, "a", dying, options); !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("got %v", err)
			}
			expectFailure(t, errorOf(s.Stat(t.Context(), s.bucket, "a", nil)), keelhaul.ErrNotFound)
			must(s.PutBytes(t.Context(), s.bucket, "a", second, options))
			if resumed := sent.Load() < 60*mib; resumed != (len(second) == len(data)) {
				t.Errorf("%d bytes were sent", sent.Load())
			}
			s.with().expect("a", second)
		})
	}
}

func TestP3dAPipeThatDiffersFromACheckpointLeavesItsKeyUsable(t *testing.T) {
	data, saved := random(40*mib), make(chan struct{}, 1)
	s := newStore(t, through(t, func(fromClient bool, f *frame.Frame) bool {
		if !fromClient && f.Type == frame.Note && len(saved) == 0 {
			saved <- struct{}{}
		}
		return true
	}))
	options := &keelhaul.PutOptions{Key: keelhaul.Key{ID: "k"}}
	dying := &tripwire{bytes.NewReader(data), 39 * mib, func() error { <-saved; return io.ErrUnexpectedEOF }}
	if _, err := s.Put(t.Context(), s.bucket, "a", dying, options); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got %v", err)
	}
	// It cannot keep all the bytes that it compares with the checkpoint.
	short := s.with(memory(8 * mib))
	put := func(data []byte) error {
		return errorOf(short.Put(t.Context(), s.bucket, "a", pipe(bytes.NewReader(data)), options))
	}
	if err := put(data[1:]); !errors.Is(err, keelhaul.ErrCannotResume) {
		t.Fatalf("got %v", err)
	}
	must(0, put(data[1:]))
	expectFailure(t, put(data), keelhaul.ErrKeyReused)
	s.expect("a", data[1:])
}

// loseAnswers cuts the connection in place of each of the next so many answers.
func loseAnswers(count *atomic.Int32) testcluster.Tap {
	return func(fromClient bool, f *frame.Frame) bool {
		return fromClient || f.Type != frame.Close || count.Add(-1) < 0
	}
}

func TestP6dAPutWhoseAnswerIsLostDoesNotSendItsBytesAgain(t *testing.T) {
	for kind, source := range sources {
		t.Run(kind, func(t *testing.T) {
			var toLose, blocks atomic.Int32
			lose := loseAnswers(&toLose)
			s := newStore(t, through(t, func(fromClient bool, f *frame.Frame) bool {
				if fromClient && f.Type == frame.Data {
					blocks.Add(1)
				}
				return lose(fromClient, f)
			}))
			data := random(2*block + 5)
			toLose.Store(1)
			must(s.Put(t.Context(), s.bucket, "a", source(bytes.NewReader(data)), nil))
			if blocks.Load() != 3 || toLose.Load() >= 0 {
				t.Errorf("%d blocks were sent, and %d answers are yet to be lost", blocks.Load(), toLose.Load())
			}
			s.expect("a", data)
		})
	}
}

func TestP3hALostAnswerIsFetchedAgainWithTheSameKey(t *testing.T) {
	var toLose atomic.Int32
	s, ctx := newStore(t, through(t, loseAnswers(&toLose))), t.Context()
	create := &keelhaul.PutOptions{If: keelhaul.IfAbsent()}
	for _, source := range sources {
		for _, data := range [][]byte{random(100), random(3*mib + 1)} {
			small := s.with(through(t, loseAnswers(&toLose)), memory(mib))
			toLose.Store(1)
			info := must(small.Put(ctx, s.bucket, "a", source(bytes.NewReader(data)), create))
			toLose.Store(1)
			expectFailure(t, errorOf(small.Put(ctx, s.bucket, "a", source(bytes.NewReader(data)), create)), keelhaul.ErrConditionFailed)
			toLose.Store(1)
			if deleted := must(s.Delete(ctx, s.bucket, "a", nil)); deleted.Version != info.Version {
				t.Errorf("deleted %+v after writing %+v", deleted, info)
			}
		}
	}
	toLose.Store(1)
	if err := s.DeleteBucket(ctx, s.bucket, nil); err != nil {
		t.Error(err)
	}
	toLose.Store(1)
	must(s.CreateBucket(ctx, s.bucket, nil))
}

func TestO14AWriteWithNoAnswerIsUnknownAndItsKeySettlesIt(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	s := newStore(t)
	cut := s.with(through(t, func(fromClient bool, f *frame.Frame) bool {
		if !fromClient && f.Type == frame.Close {
			cancel()
		}
		return ctx.Err() == nil
	}))
	_, err := cut.PutBytes(ctx, s.bucket, "a", []byte("one"), nil)
	if !errors.Is(err, keelhaul.ErrOutcomeUnknown) || !errors.Is(err, context.Canceled) || errors.Is(err, keelhaul.ErrFailed) {
		t.Fatalf("got %v", err)
	}
	first := must(s.Stat(t.Context(), s.bucket, "a", nil))
	failure, _ := errors.AsType[*keelhaul.Error](err)
	if again := must(s.PutBytes(t.Context(), s.bucket, "a", []byte("one"), &keelhaul.PutOptions{Key: failure.Key})); again.Version != first.Version {
		t.Errorf("the write was applied again, as version %d", again.Version)
	}
}

func TestP2bAFileThatGrewAfterALostAnswerIsNotReportedAsUnsaved(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	must(0, os.WriteFile(path, []byte("one"), 0o600))
	var lost atomic.Bool
	s := newStore(t, through(t, func(fromClient bool, f *frame.Frame) bool {
		if fromClient || f.Type != frame.Close || lost.Swap(true) {
			return true
		}
		must(0, os.WriteFile(path, []byte("one, two"), 0o600))
		return false
	}))
	file := must(os.Open(path))
	defer file.Close()
	if _, err := s.Put(t.Context(), s.bucket, "a", file, nil); !errors.Is(err, keelhaul.ErrOutcomeUnknown) {
		t.Errorf("got %v, although the first attempt was saved", err)
	}
	s.expect("a", []byte("one"))
}

func TestAWriteThatWasNeverSentHasFailed(t *testing.T) {
	s := newStore(t, func(c *keelhaul.Config) { c.Gateways, c.Timeout = []string{"127.0.0.1:1"}, 200*time.Millisecond })
	expectFailure(t, errorOf(s.PutBytes(t.Context(), s.bucket, "a", nil, nil)), keelhaul.ErrTimeout)
	s.Close()
	expectFailure(t, errorOf(s.Delete(t.Context(), s.bucket, "a", nil)), keelhaul.ErrClosed)
}

func TestP4fP4gDamageNeverReachesTheCaller(t *testing.T) {
	s, data := newStore(t), random(10*block)
	s.put("a", data)
	for name, damage := range map[string]func(*frame.Frame){
		"a flipped bit":  func(f *frame.Frame) { f.Bytes[9] ^= 1 },
		"an early CLOSE": func(f *frame.Frame) { *f = frame.Frame{Type: frame.Close, Stream: f.Stream} },
	} {
		// The fifth block is damaged twice, and then as often as last says.
		relay := func(last func() (again bool), options ...func(*keelhaul.Config)) store {
			var times atomic.Int32
			return s.with(append(options, through(t, func(_ bool, f *frame.Frame) bool {
				if f.Type == frame.Data && bytes.HasPrefix(f.Bytes, data[4*block:][:32]) && (times.Add(1) <= 2 || last()) {
					damage(f)
				}
				return true
			}))...)
		}
		relay(func() bool { return false }).expect("a", data)

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		got, err := io.ReadAll(must(relay(func() bool { cancel(); return true }).Get(ctx, s.bucket, "a", nil)))
		if expectFailure(t, err, context.Canceled); len(got) > 4*block || !bytes.HasPrefix(data, got) {
			t.Errorf("%s: %d bytes were handed over", name, len(got))
		}

		// Damage that never stops must end the download, with nobody to cancel it.
		impatient := func(c *keelhaul.Config) { c.Timeout = 3 * time.Second }
		_, _, err = relay(func() bool { return true }, impatient).GetBytes(t.Context(), s.bucket, "a", nil)
		expectFailure(t, err, keelhaul.ErrTimeout)
	}
}

func TestTransfersSurviveConnectionsThatKeepBreaking(t *testing.T) {
	var blocks, cuts atomic.Int32
	s := newStore(t, memory(4*mib), through(t, func(_ bool, f *frame.Frame) bool {
		return f.Type != frame.Data || blocks.Add(1)%300 != 0 || cuts.Add(1) > 20
	}))
	var workers sync.WaitGroup
	for kind, source := range sources {
		for _, size := range []int{1, 5 * block, mib - 1, 3 * mib, 6*mib + 1} {
			workers.Go(func() {
				name := fmt.Sprint(kind, size)
				for range 2 {
					data := random(size)
					info, putErr := s.Put(t.Context(), s.bucket, name, source(bytes.NewReader(data)), nil)
					got, read, getErr := s.GetBytes(t.Context(), s.bucket, name, nil)
					if putErr != nil || getErr != nil || !bytes.Equal(got, data) || read.Version != info.Version {
						t.Errorf("%s: wrote %+v, %v; read %+v, %v", name, info, putErr, read, getErr)
					}
				}
			})
		}
	}
	if workers.Wait(); cuts.Load() < 10 {
		t.Errorf("only %d connections were cut", cuts.Load())
	}
}

func TestO14TheResendOfASavedWriteIsUnknownUntilTheCatalogHasAnswered(t *testing.T) {
	s, ctx, key := newStore(t), t.Context(), keelhaul.Key{ID: "k"}
	options := &keelhaul.PutOptions{Key: key}
	must(s.PutBytes(ctx, s.bucket, "a", []byte("one"), options))
	for _, obstacle := range []func(*keelhaul.Config){
		func(c *keelhaul.Config) { c.Gateways, c.Timeout = []string{"127.0.0.1:1"}, 200*time.Millisecond },
		func(c *keelhaul.Config) { c.Token = "forged" },
	} {
		cut := s.with(obstacle)
		for _, err := range []error{
			errorOf(cut.PutBytes(ctx, s.bucket, "a", []byte("one"), options)),
			errorOf(cut.PutParallel(ctx, s.bucket, "b", bytes.NewReader(random(4*part)), 4*part, options)),
			errorOf(cut.Delete(ctx, s.bucket, "c", &keelhaul.DeleteOptions{Key: key})),
		} {
			if !errors.Is(err, keelhaul.ErrOutcomeUnknown) || errors.Is(err, keelhaul.ErrFailed) {
				t.Errorf("got %v", err)
			}
		}
	}
	expectFailure(t, errorOf(s.PutBytes(ctx, "nowhere", "a", nil, options)), keelhaul.ErrBucketNotFound)
}

// lateReader calls before when it is first read.
type lateReader struct {
	io.ReadSeeker
	before func()
}

func (r lateReader) Read(p []byte) (int, error) {
	r.before()
	return r.ReadSeeker.Read(p)
}

func TestP2eNoEarlierCallTakesEffectAfterItsBucketWasNotFound(t *testing.T) {
	s, ctx, key := newStore(t), t.Context(), keelhaul.Key{ID: "k"}
	options, data := &keelhaul.PutOptions{Key: key}, random(4*part)
	body := lateReader{bytes.NewReader(data[:1]), sync.OnceFunc(func() {
		if err := s.DeleteBucket(ctx, s.bucket, nil); err != nil {
			t.Fatal(err)
		}
		expectFailure(t, errorOf(s.PutBytes(ctx, s.bucket, "a", data[:1], options)), keelhaul.ErrBucketNotFound)
		expectFailure(t, errorOf(s.PutParallel(ctx, s.bucket, "b", bytes.NewReader(data), 4*part, options)), keelhaul.ErrBucketNotFound)
		expectFailure(t, errorOf(s.Delete(ctx, s.bucket, "c", &keelhaul.DeleteOptions{Key: key})), keelhaul.ErrBucketNotFound)
		must(s.CreateBucket(ctx, s.bucket, nil))
	})}
	expectToMeetALaterBucket(t, errorOf(s.Put(ctx, s.bucket, "a", body, options)))
	expectFailure(t, errorOf(s.Stat(ctx, s.bucket, "a", nil)), keelhaul.ErrNotFound)
	must(s.PutBytes(ctx, s.bucket, "a", data[:1], options))
	must(s.PutParallel(ctx, s.bucket, "b", bytes.NewReader(data), 4*part, options))
	must(s.Delete(ctx, s.bucket, "c", &keelhaul.DeleteOptions{Key: key}))
}

// Such a call has no effect, but cannot speak for the other calls with its key (O-14).
func expectToMeetALaterBucket(t *testing.T, err error) {
	t.Helper()
	if it, _ := errors.AsType[*keelhaul.Error](err); it == nil || !it.Unknown || !errors.Is(it.Err, keelhaul.ErrBucketNotFound) {
		t.Errorf("got %v, not an unknown outcome for want of the bucket", err)
	}
}

func TestP2eACallWhoseFirstRequestIsHeldUpDoesNotGoOnAfterItsResendHasFailed(t *testing.T) {
	s, ctx := newStore(t), t.Context()
	bucket, options := s.bucket+"-late", &keelhaul.PutOptions{Key: keelhaul.Key{ID: "k"}}
	resend := sync.OnceFunc(func() {
		expectFailure(t, errorOf(s.PutBytes(ctx, bucket, "a", nil, options)), keelhaul.ErrBucketNotFound)
		must(s.CreateBucket(ctx, bucket, nil))
	})
	earlier := s.with(oneConnection, func(c *keelhaul.Config) {
		held := cluster.Relay(t, c.Gateways[0], func(fromClient bool, f *frame.Frame) bool {
			if fromClient && f.Type == frame.Open {
				resend()
			}
			return true
		})
		c.Gateways, c.NoDiscovery = []string{held}, true
	})
	expectToMeetALaterBucket(t, errorOf(earlier.PutBytes(ctx, bucket, "a", nil, options)))
	expectFailure(t, errorOf(s.Stat(ctx, bucket, "a", nil)), keelhaul.ErrNotFound)
	must(earlier.PutBytes(ctx, bucket, "a", nil, options))
}

func TestO75TheQuestionThatBindsAKeySaysHowLongItWillWait(t *testing.T) {
	var timeLeftMs atomic.Uint32
	s := newStore(t, func(c *keelhaul.Config) {
		relay := cluster.Relay(t, c.Gateways[0], func(fromClient bool, f *frame.Frame) bool {
			var request pb.Request
			if fromClient && f.Type == frame.Open && proto.Unmarshal(f.Bytes, &request) == nil &&
				request.GetPut().GetKey().GetGeneration() == math.MaxUint64 {
				timeLeftMs.Store(request.TimeLeftMs)
			}
			return true
		})
		c.Gateways, c.NoDiscovery = []string{relay}, true
	})
	must(s.PutBytes(t.Context(), s.bucket, "a", nil, &keelhaul.PutOptions{Key: keelhaul.Key{ID: "k"}}))
	if timeLeftMs.Load() == 0 {
		t.Error("a gateway that lacks its shard would hold it for all of a short timeout")
	}
}

func TestP2eAnObstacleThatCanPassSaysNothingOfAnEarlierCall(t *testing.T) {
	s, ctx, key := newStore(t), t.Context(), keelhaul.Key{ID: "k"}
	upload := must(s.CreateMultipart(ctx, s.bucket, "a", nil))
	err := errorOf(upload.Complete(ctx, []keelhaul.Part{{Number: 1}}, &keelhaul.CompleteOptions{Key: key}))
	if it, _ := errors.AsType[*keelhaul.Error](err); it == nil || !it.Unknown || !errors.Is(it.Err, keelhaul.ErrPartMismatch) {
		t.Errorf("got %v, not an unknown outcome", err)
	}
	expectFailure(t, errorOf(s.PutBytes(ctx, "nowhere", "a", nil, nil)), keelhaul.ErrBucketNotFound)
	expectFailure(t, errorOf(s.Copy(ctx, s.bucket, "b", "nowhere", "a", &keelhaul.CopyOptions{Key: key})), keelhaul.ErrBucketNotFound)
	expectFailure(t, s.Multipart("nowhere", "a", upload.ID()).Abort(ctx, &keelhaul.AbortOptions{Key: key}), keelhaul.ErrBucketNotFound)
}

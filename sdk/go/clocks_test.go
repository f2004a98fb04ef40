//go:build unix

package keelhaul_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
	"github.com/keelhaul/keelhaul/sdk/go/internal/testgateway"
)

// simulated is newStore for a synctest bubble. Its client has one connection, to the gateway "a".
func simulated(t *testing.T, timeout time.Duration, tap testgateway.Tap, tune ...func(*keelhaul.Config)) store {
	return clientOf(t, testgateway.New(t, tap), timeout, tune...)
}

func clientOf(t *testing.T, gateways *testgateway.Gateways, timeout time.Duration, tune ...func(*keelhaul.Config)) store {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for the connections' goroutines to end
	s := store{t: t, bucket: "bucket"}.with(slices.Insert(tune, 0, func(c *keelhaul.Config) {
		*c = keelhaul.Config{Gateways: []string{"a:1"}, CA: gateways.CA, Token: "any", Connections: 1, Timeout: timeout, NoDiscovery: true}
	})...)
	s.ConnectBy(gateways.Connect)
	return s
}

func twoGateways(c *keelhaul.Config) { c.Gateways = []string{"a:1", "b:1"} }

func untouched(string, bool, *frame.Frame) bool { return true }

// rewrite changes the message in a frame.
func rewrite[M proto.Message](f *frame.Frame, message M, change func(M)) {
	must(0, proto.Unmarshal(f.Bytes, message))
	change(message)
	f.Bytes = must(proto.Marshal(message))
}

func TestAnUploadThatWaitsForItsWriterDoesNotAddUpItsLostConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cutAt atomic.Pointer[time.Time]
		var cuts atomic.Int32
		const losses = 40
		s := simulated(t, 5*time.Second, func(_ string, _ bool, f *frame.Frame) bool {
			if requestIn(f) != nil && cuts.Load() < losses {
				cutAt.Store(new(time.Now().Add(time.Second)))
			} else if at := cutAt.Load(); at != nil && time.Now().After(*at) && cutAt.CompareAndSwap(at, nil) {
				cuts.Add(1)
				return false
			}
			return true
		})
		w, data := s.Create(t.Context(), s.bucket, "a", nil), random(18*block)
		defer w.Abort()
		must(w.Write(data))
		waitUntil(t, "it has lost many connections", func() bool { return cuts.Load() == losses || errorOf(w.Write(nil)) != nil })
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
		s.expect("a", data)
	})
}

func TestAGatewayThatWasCutOffIsDialledAtOnceWhenNoConnectionIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var own atomic.Pointer[string]
		var welcomes atomic.Int32
		var isDead, isCut, isRedialled atomic.Bool
		s := simulated(t, time.Second, func(gateway string, fromClient bool, f *frame.Frame) bool {
			switch address := own.Load(); {
			case address == nil:
			case gateway == *address && isDead.Load():
				return false
			case isDead.Load() && !isRedialled.Load(): // the connection for the trials is lost too
				isRedialled.Store(f.Type == frame.Hello)
				return f.Type == frame.Hello
			case gateway == *address && !fromClient && f.Type == frame.Close:
				f.A, f.Bytes = uint64(keelhaul.ErrUnavailable), nil
			case gateway == *address && f.Type == frame.Pong && !isCut.Swap(true):
				*f = frame.Frame{Type: frame.CutOff}
			case gateway != *address && f.Type == frame.Welcome && welcomes.Add(1) == 2: // the first is for the trials
				rewrite(f, new(pb.Welcome), func(welcome *pb.Welcome) { welcome.CutOff = true })
			}
			return true
		}, twoGateways)
		s.put("a", nil)
		own.Store(&s.Addresses()[0])
		waitUntil(t, "it has sought a better connection", func() bool { return welcomes.Load() == 2 })
		synctest.Wait()
		isDead.Store(true)
		s.expect("a", nil)
	})
}

// pausing is a context that holds up whoever waits on it, as a pause of the process would.
type pausing struct {
	context.Context
	until atomic.Pointer[time.Time]
}

func (p *pausing) Done() <-chan struct{} {
	if until := p.until.Load(); until != nil {
		time.Sleep(time.Until(*until))
	}
	return p.Context.Done()
}

func TestAPauseOfTheProcessDuringADialIsNotTheGatewaysFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := &pausing{Context: t.Context()}
		s := simulated(t, 5*time.Second, func(_ string, _ bool, f *frame.Frame) bool {
			if f.Type == frame.Hello {
				ctx.until.Store(new(time.Now().Add(time.Minute / 8)))
				time.Sleep(time.Minute / 8)
			}
			return true
		})
		must(s.PutBytes(ctx, s.bucket, "a", []byte("body"), nil))
	})
}

func TestAWriterThatHasMoreToGiveEndsAtItsTimeoutWhileItsClusterIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 3 * time.Second
		var isAway atomic.Bool
		s := simulated(t, timeout, func(string, bool, *frame.Frame) bool { return !isAway.Load() })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		w := s.Create(ctx, s.bucket, "a", nil)
		must(w.Write(random(2 * mib)))
		time.Sleep(time.Second)
		isAway.Store(true)
		time.Sleep(2 * timeout)
		s.within(timeout+2*time.Second, func() { expectFailure(t, errorOf(w.Write(random(2*mib))), keelhaul.ErrTimeout) })
	})
}

func TestAFollowOutlastsASilentWriterAndItsLostConnectionsDoNotAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isCut atomic.Bool
		s := simulated(t, 5*time.Second, func(string, bool, *frame.Frame) bool { return !isCut.Swap(false) })
		w, f := s.goLive("a"), s.follow("a", 0)
		var reading errgroup.Group
		reading.Go(func() error { return errorOf(io.ReadAll(f)) })
		for _, cut := range []bool{false, true, true, true} {
			isCut.Store(cut)
			time.Sleep(7 * time.Second)
		}
		if err := errors.Join(w.Close(), reading.Wait()); err != nil {
			t.Error(err)
		}
	})
}

func TestATransferWaitsForASlotWhileThoseThatHaveThemMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, writers := simulated(t, 6*time.Second, untouched), make([]*keelhaul.Writer, testgateway.Slots)
		for n := range writers {
			writers[n] = s.goLive(fmt.Sprint(n))
		}
		time.Sleep(time.Second)
		var waiting errgroup.Group
		waiting.Go(func() error { return errorOf(s.PutBytes(t.Context(), s.bucket, "waiting", random(mib), nil)) })
		for range 80 {
			must(writers[0].Write(random(block)))
			time.Sleep(100 * time.Millisecond)
		}
		writers[0].Abort()
		if err := waiting.Wait(); err != nil {
			t.Error(err)
		}
	})
}

func TestO100AGetWaitsBeyondItsClientsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 2 * time.Second
		s := simulated(t, timeout, untouched)
		var late errgroup.Group
		late.Go(func() error {
			_, _, err := s.GetBytes(t.Context(), s.bucket, "late", &keelhaul.GetOptions{Wait: time.Minute})
			return err
		})
		began, wait := time.Now(), timeout+timeout/4
		expectFailure(t, errorOf(s.Get(t.Context(), s.bucket, "never", &keelhaul.GetOptions{Wait: wait})), keelhaul.ErrNotFound)
		if took := time.Since(began); took < wait {
			t.Errorf("it gave up after %v", took)
		}
		s.put("late", random(mib))
		if err := late.Wait(); err != nil {
			t.Error(err)
		}
	})
}

func TestP4dADownloadIsNotResumedInOtherBytesWithTheSameVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data := random(10 * block)
		var heads atomic.Int32
		s := simulated(t, 3*time.Second, func(_ string, fromClient bool, f *frame.Frame) bool {
			// From the second attempt on, the gateway describes what a restored catalog might hold.
			if !fromClient && f.Type == frame.Head && heads.Add(1) > 1 {
				rewrite(f, new(pb.GetStart), func(start *pb.GetStart) { start.Object.Checksum++ })
			}
			return fromClient || f.Type != frame.Data || heads.Load() > 1 || !bytes.HasPrefix(f.Bytes, data[4*block:][:32])
		})
		s.put("a", data)
		// A range, since the whole object has its checksum to give it away.
		_, _, err := s.GetBytes(t.Context(), s.bucket, "a", &keelhaul.GetOptions{Range: keelhaul.From(1)})
		expectFailure(t, err, keelhaul.ErrCorrupt)
	})
}

func TestP6cAGatewayThatIsAddedIsKnownWithinTwoMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isAdded atomic.Bool
		s := simulated(t, time.Minute, func(_ string, _ bool, f *frame.Frame) bool {
			if f.Type == frame.Welcome && isAdded.Load() {
				rewrite(f, new(pb.Welcome), func(welcome *pb.Welcome) { welcome.Gateways = []string{"a:1", "b:1"} })
			}
			return true
		}, func(c *keelhaul.Config) { c.NoDiscovery = false })
		s.put("a", nil)
		isAdded.Store(true)
		if time.Sleep(2*time.Minute + time.Second); s.KnownGateways() != 2 {
			t.Error("it has not asked")
		}
	})
}

func TestP4dALargeGetKeepsItsStreamUntilItsRangesHaveBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// A range waits for longer than the timeout, as one does that has no slot.
		s := simulated(t, 5*time.Second, func(_ string, _ bool, f *frame.Frame) bool {
			if requestIn(f).GetGet().GetVersion() != 0 {
				rewrite(f, new(pb.Request), func(it *pb.Request) { it.GetGet().Name, it.GetGet().WaitMs = "never", 60_000 })
			}
			return true
		}, func(c *keelhaul.Config) { c.Connections = 2 })
		data := random(32 * mib)
		s.put("a", data)
		if got, _, err := s.GetBytes(t.Context(), s.bucket, "a", nil); !bytes.Equal(got, data) {
			t.Error(err)
		}
	})
}

//go:build unix

package keelhaul_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
	"github.com/keelhaul/keelhaul/sdk/go/internal/testgateway"
)

// slowLink carries so many blocks a second each way, which all of its connections share.
type slowLink struct {
	rate          time.Duration
	directions    map[bool]chan struct{} // no mutexes, since a bubble's time stands still while one is waited for
	gateways      *testgateway.Gateways
	opens, hellos atomic.Int64
	isCut         atomic.Bool // the next block ends its connection
}

func (l *slowLink) tap(_ string, fromClient bool, f *frame.Frame) bool {
	switch f.Type {
	case frame.Hello:
		l.hellos.Add(1)
	case frame.Open, frame.OpenReserved:
		l.opens.Add(1)
	case frame.Data:
		l.directions[fromClient] <- struct{}{}
		time.Sleep(time.Second / l.rate)
		<-l.directions[fromClient]
		return !l.isCut.Swap(false)
	}
	return true
}

func (l *slowLink) store(t *testing.T, timeout time.Duration) store {
	l.directions = map[bool]chan struct{}{false: make(chan struct{}, 1), true: make(chan struct{}, 1)}
	l.gateways = testgateway.New(t, l.tap)
	return clientOf(t, l.gateways, timeout, twoGateways)
}

func TestP5jSmallTransfersThatShareASlowLinkAreEachMadeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 100
		link, data := &slowLink{rate: 40}, random(2*block)
		s := link.store(t, 2*time.Second)
		link.gateways.Put("a", data)
		var gets sync.WaitGroup
		for range count {
			gets.Go(func() {
				if got, _, err := s.GetBytes(t.Context(), s.bucket, "a", nil); err != nil || !bytes.Equal(got, data) {
					t.Error(err)
				}
			})
		}
		if gets.Wait(); link.opens.Load() != count {
			t.Errorf("%d attempts", link.opens.Load())
		}
	})
}

func TestT54AnUploadDoesNotTakeItsOwnQueueForASlowOrSilentGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &slowLink{rate: 12}
		if link.store(t, 20*time.Second).put("a", random(90*block)); link.opens.Load() != 1 {
			t.Errorf("%d attempts, over %d connections", link.opens.Load(), link.hellos.Load())
		}
	})
}

func TestP5jAnUploadThatIsInterruptedWhileItCatchesUpGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, data := &slowLink{rate: 50}, random(5*mib)
		s := link.store(t, 3*time.Second)
		// The second attempt spends more than the timeout on bytes that the first had sent.
		for _, at := range []time.Duration{5 * time.Second, 9 * time.Second} {
			defer time.AfterFunc(at, func() { link.isCut.Store(true) }).Stop()
		}
		s.put("a", data)
		s.expect("a", data)
	})
}

func TestACallThatGetsNoFurtherEndsAtItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 4 * time.Second
		var isCut atomic.Bool
		// No attempt is answered, and the first loses its connection late.
		s := simulated(t, timeout, func(_ string, fromClient bool, f *frame.Frame) bool {
			if !fromClient && f.Type == frame.Close {
				f.Type, f.A, f.Bytes = frame.Note, 0, nil
			}
			return !isCut.Swap(false)
		})
		time.AfterFunc(3*timeout/4, func() { isCut.Store(true) })
		began := time.Now()
		_, err := s.Stat(t.Context(), s.bucket, "a", nil)
		if took := time.Since(began); !errors.Is(err, keelhaul.ErrTimeout) || took > 13*timeout/10 {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestT41AStuckDownloadEndsOnTimeBesideNeighboursThatLeaveTheLinkIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 2 * time.Second
		// No whole block arrives, as if the gateway had none to send.
		s := simulated(t, timeout, func(_ string, fromClient bool, f *frame.Frame) bool {
			if !fromClient && f.Type == frame.Data && len(f.Bytes) == block {
				f.Type, f.A, f.Bytes = frame.Note, 0, nil
			}
			return true
		})
		s.put("film", random(4*mib))
		s.put("thumb", []byte("small"))
		stuck := make(chan error, 1)
		go func() {
			_, _, err := s.GetBytes(t.Context(), s.bucket, "film", nil)
			stuck <- err
		}()
		for range 12 {
			s.expect("thumb", []byte("small"))
			select {
			case err := <-stuck:
				expectFailure(t, err, keelhaul.ErrTimeout)
				return
			case <-time.After(timeout / 4):
			}
		}
		t.Error("it has outlasted its timeout")
	})
}

// slowFromTheStart has one connection, and the first gateway that it dials is slow to answer pings and trials.
func slowFromTheStart(t *testing.T) (s store, hasLeft func(addresses []string) bool, hasCompared *atomic.Bool) {
	var slow atomic.Pointer[string]
	hasCompared = new(atomic.Bool)
	s = simulated(t, 30*time.Second, func(address string, fromClient bool, f *frame.Frame) bool {
		if slow.CompareAndSwap(nil, &address); *slow.Load() != address {
			hasCompared.Store(true)
		} else if isProbe(fromClient, f) {
			time.Sleep(300 * time.Millisecond)
		}
		if !fromClient {
			time.Sleep(1 + rand.N(2*time.Millisecond)) // or no ping would be timed, and no stream be seen open
		}
		return true
	}, twoGateways)
	s.put("a", nil)
	return s, func(addresses []string) bool { return !slices.Contains(addresses, *slow.Load()) }, hasCompared
}

func TestALoneConnectionLeavesAGatewayThatWasSlowWhenItWasDialled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, hasLeft, _ := slowFromTheStart(t)
		began := time.Now()
		s.workUntil("the slow one is left", hasLeft)
		if took := time.Since(began); took > 20*time.Second {
			t.Errorf("it stayed for %v", took)
		}
	})
}

// It is never quiet for long enough to be pinged as idle, and is seldom caught with a stream open.
func TestAComparisonCountsThoughTheConnectionHasLittleWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, hasLeft, hasCompared := slowFromTheStart(t)
		s.repeatUntil(s.getUnraced, "the other is dialled", func([]string) bool { return hasCompared.Load() })
		for deadline := time.Now().Add(20 * time.Second); !hasLeft(s.Addresses()); time.Sleep(time.Second) {
			if time.Now().After(deadline) {
				t.Fatal("it has stayed")
			}
			s.getUnraced()
		}
	})
}

func TestAFirstBurstIsSpreadOverThePoolsConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var opens [2]atomic.Int32
		s := simulated(t, 30*time.Second, func(address string, _ bool, f *frame.Frame) bool {
			if i := int(address[0] - 'a'); f.Type == frame.Welcome {
				time.Sleep(time.Duration(300+200*i) * time.Millisecond)
			} else if f.Type == frame.Open {
				opens[i].Add(1)
			}
			return true
		}, twoGateways, func(c *keelhaul.Config) { c.Connections = 2 })
		var puts sync.WaitGroup
		for i := range 40 {
			puts.Go(func() { must(s.PutBytes(t.Context(), s.bucket, fmt.Sprint(i), random(20*block), nil)) })
		}
		if puts.Wait(); min(opens[0].Load(), opens[1].Load()) == 0 {
			t.Errorf("%d and %d streams", opens[0].Load(), opens[1].Load())
		}
	})
}

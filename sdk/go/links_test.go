//go:build unix

package keelhaul_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
)

// slowLink carries so many blocks a second each way, which all of its connections share.
type slowLink struct {
	rate          time.Duration
	directions    [2]sync.Mutex
	opens, hellos atomic.Int64
	isCut         atomic.Bool // the next block ends its connection
}

func (l *slowLink) tap(fromClient bool, f *frame.Frame) bool {
	switch f.Type {
	case frame.Hello:
		l.hellos.Add(1)
	case frame.Open, frame.OpenReserved:
		l.opens.Add(1)
	case frame.Data:
		direction := &l.directions[0]
		if fromClient {
			direction = &l.directions[1]
		}
		direction.Lock()
		defer direction.Unlock()
		time.Sleep(time.Second / l.rate)
		return !l.isCut.Swap(false)
	}
	return true
}

func (l *slowLink) store(t *testing.T, timeout time.Duration) store {
	return newStore(t, func(c *keelhaul.Config) {
		c.Gateways = []string{cluster.Relay(t, c.Gateways[0], l.tap), cluster.Relay(t, c.Gateways[1], l.tap)}
		c.NoDiscovery, c.Connections, c.Timeout = true, 1, timeout
	})
}

func TestP5jSmallTransfersThatShareASlowLinkAreEachMadeOnce(t *testing.T) {
	t.Parallel()
	const count = 100
	link, data := &slowLink{rate: 40}, random(2*block)
	s := link.store(t, 2*time.Second)
	s.with().put("a", data)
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
}

func TestT54AnUploadDoesNotTakeItsOwnQueueForASlowOrSilentGateway(t *testing.T) {
	t.Parallel()
	link := &slowLink{rate: 12}
	if link.store(t, 20*time.Second).put("a", random(90*block)); link.opens.Load() != 1 {
		t.Errorf("%d attempts, over %d connections", link.opens.Load(), link.hellos.Load())
	}
}

func TestP5jAnUploadThatIsInterruptedWhileItCatchesUpGoesOn(t *testing.T) {
	t.Parallel()
	link, data := &slowLink{rate: 50}, random(5*mib)
	s := link.store(t, 3*time.Second)
	// The second attempt spends more than the timeout on bytes that the first had sent.
	for _, at := range []time.Duration{5 * time.Second, 9 * time.Second} {
		defer time.AfterFunc(at, func() { link.isCut.Store(true) }).Stop()
	}
	s.put("a", data)
	s.with().expect("a", data)
}

func TestACallThatGetsNoFurtherEndsAtItsTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 4 * time.Second
	var isCut atomic.Bool
	// No attempt is answered, and the first loses its connection late.
	s := newStore(t, through(t, func(fromClient bool, f *frame.Frame) bool {
		if !fromClient && f.Type == frame.Close {
			f.Type, f.A, f.Bytes = frame.Note, 0, nil
		}
		return !isCut.Swap(false)
	}), func(c *keelhaul.Config) { c.Timeout = timeout })
	time.AfterFunc(3*timeout/4, func() { isCut.Store(true) })
	began := time.Now()
	_, err := s.Stat(t.Context(), s.bucket, "a", nil)
	if took := time.Since(began); !errors.Is(err, keelhaul.ErrTimeout) || took > 13*timeout/10 {
		t.Errorf("after %v: %v", took, err)
	}
}

func TestT41AStuckDownloadEndsOnTimeBesideNeighboursThatLeaveTheLinkIdle(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	// No whole block arrives, as if the gateway had none to send.
	s := newStore(t, through(t, func(fromClient bool, f *frame.Frame) bool {
		if !fromClient && f.Type == frame.Data && len(f.Bytes) == block {
			f.Type, f.A, f.Bytes = frame.Note, 0, nil
		}
		return true
	}), func(c *keelhaul.Config) { c.Connections, c.Timeout = 1, timeout })
	s.with().put("film", random(4*mib))
	s.with().put("thumb", []byte("small"))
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
}

// slowFromTheStart has one connection, and the first gateway that it dials is slow to answer pings.
func slowFromTheStart(t *testing.T) (s store, hasLeft func(addresses []string) bool, hasCompared *atomic.Bool) {
	var slow atomic.Pointer[string]
	hasCompared = new(atomic.Bool)
	s = newStore(t, func(c *keelhaul.Config) {
		relays := make([]string, 2)
		for i := range relays {
			relays[i] = cluster.Relay(t, c.Gateways[i], func(fromClient bool, f *frame.Frame) bool {
				if slow.CompareAndSwap(nil, &relays[i]); f.Type == frame.Pong && !fromClient && slow.Load() == &relays[i] {
					time.Sleep(300 * time.Millisecond)
				} else if slow.Load() != &relays[i] {
					hasCompared.Store(true)
				}
				return true
			})
		}
		c.Gateways, c.NoDiscovery, c.Connections = relays, true, 1
	})
	s.put("a", nil)
	return s, func(addresses []string) bool { return !slices.Contains(addresses, *slow.Load()) }, hasCompared
}

func TestALoneConnectionLeavesAGatewayThatWasSlowWhenItWasDialled(t *testing.T) {
	t.Parallel()
	s, hasLeft, _ := slowFromTheStart(t)
	began := time.Now()
	s.workUntil("the slow one is left", hasLeft)
	if took := time.Since(began); took > 20*time.Second {
		t.Errorf("it stayed for %v", took)
	}
}

// It is never quiet for long enough to be pinged as idle, and is seldom caught with a stream open.
func TestAComparisonCountsThoughTheConnectionHasLittleWork(t *testing.T) {
	t.Parallel()
	s, hasLeft, hasCompared := slowFromTheStart(t)
	s.workUntil("the other is dialled", func([]string) bool { return hasCompared.Load() })
	for deadline := time.Now().Add(20 * time.Second); !hasLeft(s.Addresses()); time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			t.Fatal("it has stayed")
		}
		must(s.Stat(t.Context(), s.bucket, "a", nil))
	}
}

func TestAFirstBurstIsSpreadOverThePoolsConnections(t *testing.T) {
	t.Parallel()
	var opens [2]atomic.Int32
	s := newStore(t, func(c *keelhaul.Config) {
		for i := range opens {
			c.Gateways[i] = cluster.Relay(t, c.Gateways[i], func(_ bool, f *frame.Frame) bool {
				if f.Type == frame.Welcome {
					time.Sleep(time.Duration(300+200*i) * time.Millisecond)
				} else if f.Type == frame.Open {
					opens[i].Add(1)
				}
				return true
			})
		}
		c.NoDiscovery, c.Connections = true, 2
	})
	var puts sync.WaitGroup
	for i := range 40 {
		puts.Go(func() { must(s.PutBytes(t.Context(), s.bucket, fmt.Sprint(i), random(20*block), nil)) })
	}
	if puts.Wait(); min(opens[0].Load(), opens[1].Load()) == 0 {
		t.Errorf("%d and %d streams", opens[0].Load(), opens[1].Load())
	}
}

//go:build unix

package keelhaul_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
)

// workUntil keeps every connection busy, since the pool dials only when there is work.
func (s store) workUntil(what string, holds func(addresses []string) bool) {
	s.t.Helper()
	s.repeatUntil(func() { must(s.Stat(s.t.Context(), s.bucket, "a", nil)) }, what, holds)
}

// getUnraced is a call that gets no rival, since it may be waiting for a write. So it casts no doubt on a gateway.
func (s store) getUnraced() {
	_, _, err := s.GetBytes(s.t.Context(), s.bucket, "a", &keelhaul.GetOptions{Wait: time.Minute})
	must(0, err)
}

func (s store) repeatUntil(call func(), what string, holds func(addresses []string) bool) {
	s.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(s.Addresses()); {
		if time.Now().After(deadline) {
			s.t.Fatalf("gave up waiting until %s: %v", what, s.Addresses())
		}
		var calls sync.WaitGroup
		for range 8 {
			calls.Go(call)
		}
		calls.Wait()
		time.Sleep(10 * time.Millisecond)
	}
}

func spread(addresses []string) bool { return len(addresses) == 2 && addresses[0] != addresses[1] }

func TestDownloadsLeaveAGatewayThatStaysSlow(t *testing.T) {
	var isSlow atomic.Bool
	var relay string
	s, data := newStore(t, func(c *keelhaul.Config) {
		relay = cluster.Relay(t, c.Gateways[1], func(fromClient bool, _ *frame.Frame) bool {
			if !fromClient && isSlow.Load() {
				time.Sleep(200 * time.Millisecond) // too short for it to seem silent
			}
			return true
		})
		c.Gateways, c.NoDiscovery, c.Connections = []string{c.Gateways[0], relay}, true, 2
	}), random(24*mib)
	s.put("a", data)
	s.workUntil("both gateways are used", spread)
	// Each goes to the connection with fewer streams.
	downloads := []*keelhaul.Reader{must(s.Get(t.Context(), s.bucket, "a", nil)), must(s.Get(t.Context(), s.bucket, "a", nil))}
	isSlow.Store(true)
	s.workUntil("the slow one is left", func(addresses []string) bool { return !slices.Contains(addresses, relay) })
	for _, download := range downloads { // through the relay, this would take five minutes
		limit := time.AfterFunc(30*time.Second, func() { download.Close() })
		if got, err := io.ReadAll(download); !limit.Stop() || !bytes.Equal(got, data) {
			t.Errorf("got %d bytes: %v", len(got), err)
		}
	}
}

func TestAGatewayThatStaysSlowIsLeftThoughItsConnectionIsIdle(t *testing.T) {
	var isSlow atomic.Bool
	var relay string
	s := newStore(t, func(c *keelhaul.Config) {
		relay = cluster.Relay(t, c.Gateways[1], func(fromClient bool, _ *frame.Frame) bool {
			if !fromClient && isSlow.Load() {
				time.Sleep(200 * time.Millisecond)
			}
			return true
		})
		c.Gateways, c.NoDiscovery, c.Connections = []string{c.Gateways[0], relay}, true, 2
	})
	s.put("a", nil)
	s.workUntil("both gateways are used", spread)
	isSlow.Store(true)
	// After their first slow answers, the stats pass it over.
	s.workUntil("the slow one is left", func(addresses []string) bool { return !slices.Contains(addresses, relay) })
}

// isProbe holds for a ping's answer, and for a trial. A gateway that delays only the first passes any trial that
// falls between two pings, and is rightly kept (O-81).
func isProbe(fromClient bool, f *frame.Frame) bool {
	return (!fromClient && f.Type == frame.Pong) || requestIn(f).GetTrial() != nil
}

func TestAGatewayThatWasSlowWhenItWasDialledIsLeftToo(t *testing.T) {
	var relay string
	s := newStore(t, func(c *keelhaul.Config) {
		relay = cluster.Relay(t, c.Gateways[1], func(fromClient bool, f *frame.Frame) bool {
			if isProbe(fromClient, f) {
				time.Sleep(300 * time.Millisecond)
			}
			return true
		})
		c.Gateways, c.NoDiscovery, c.Connections = []string{c.Gateways[0], relay}, true, 2
	})
	s.put("a", nil)
	s.repeatUntil(s.getUnraced, "both gateways are used", spread)
	s.repeatUntil(s.getUnraced, "the slow one is left", func(addresses []string) bool { return !slices.Contains(addresses, relay) })
}

func TestP6cAGatewayThatReturnsGetsItsShareBack(t *testing.T) {
	s := newStore(t, func(c *keelhaul.Config) { c.Connections = 2 })
	s.put("a", nil)
	s.workUntil("both gateways are used", spread)
	t.Run("while it is dead", func(t *testing.T) {
		cluster.Kill(t, s.gateway())
		s.workUntil("the other has both", func(addresses []string) bool { return len(addresses) == 2 && !spread(addresses) })
	})
	s.workUntil("its share is back", spread)
}

func TestP6cAClientThatMakesOneCallAtATimeReturnsToAGateway(t *testing.T) {
	s := newStore(t, func(c *keelhaul.Config) { c.Connections = 2 })
	s.put("a", nil)
	s.workUntil("both gateways are used", spread)
	callUntil := func(isSpread bool) {
		for deadline := time.Now().Add(30 * time.Second); spread(s.Addresses()) != isSpread; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("its connections still lead to %v", s.Addresses())
			}
			must(s.Stat(t.Context(), s.bucket, "a", nil))
		}
	}
	t.Run("while it is dead", func(t *testing.T) {
		cluster.Kill(t, s.gateway())
		callUntil(false)
	})
	callUntil(true)
}

// On busy cores a real gateway is itself slow, and then rightly shares the work.
func TestSmallOperationsPassOverAGatewayThatIsSlowToServeThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isSlow atomic.Bool
		var served atomic.Int64
		s := simulated(t, 30*time.Second, func(gateway string, fromClient bool, f *frame.Frame) bool {
			// The second answers pings promptly, and is never ejected.
			if !fromClient && f.Type == frame.Close {
				took := time.Millisecond
				if gateway == "b:1" {
					if served.Add(1); isSlow.Load() {
						took = 20 * time.Millisecond
					}
				}
				time.Sleep(took)
			}
			return true
		}, twoGateways, func(c *keelhaul.Config) { c.Connections = 2 })
		s.put("a", nil)
		s.workUntil("both gateways are used", spread)
		// If only their streams counted, each connection would get one of a pair.
		statPairsUntil := func(what string, inARow int, isUsed bool) {
			for deadline, count := time.Now().Add(30*time.Second), 0; count < inARow; {
				if time.Now().After(deadline) {
					t.Fatalf("gave up waiting until %s", what)
				}
				before := served.Load()
				var stats sync.WaitGroup
				for range 2 {
					stats.Go(func() { must(s.Stat(t.Context(), s.bucket, "a", nil)) })
				}
				stats.Wait()
				if count++; (served.Load() != before) != isUsed {
					count = 0
				}
			}
		}
		isSlow.Store(true)
		statPairsUntil("it is passed over", 50, false)
		isSlow.Store(false)
		statPairsUntil("it is used again", 5, true)
	})
}

func TestARetryPrefersASlowGatewayToOneThatLacksWhatItNeeds(t *testing.T) {
	var hasBegun atomic.Bool
	s := newStore(t, func(c *keelhaul.Config) {
		lacking := cluster.Relay(t, c.Gateways[0], func(fromClient bool, f *frame.Frame) bool {
			if !fromClient && f.Type == frame.Close && hasBegun.Load() {
				f.A, f.Bytes = uint64(keelhaul.ErrUnavailable), nil
			}
			return true
		})
		slow := cluster.Relay(t, c.Gateways[1], func(fromClient bool, f *frame.Frame) bool {
			if !fromClient && (f.Type == frame.Close || f.Type == frame.Pong) && hasBegun.Load() {
				time.Sleep(120 * time.Millisecond) // it is ejected, and its pool looks at it meanwhile
			}
			return true
		})
		c.Gateways, c.NoDiscovery, c.Connections = []string{lacking, slow}, true, 2
	})
	s.put("a", nil)
	s.workUntil("both gateways are used", spread)
	hasBegun.Store(true)
	for range 20 {
		if _, err := s.Stat(t.Context(), s.bucket, "a", nil); err != nil {
			t.Fatal(err)
		}
	}
}

func TestARetryThatHadToGoBackToAGatewayLeavesItWhenItCan(t *testing.T) {
	var hasBegun atomic.Bool
	var answers atomic.Int32
	asleep, wake := context.WithCancel(t.Context())
	defer wake()
	s := newStore(t, func(c *keelhaul.Config) {
		lacking := cluster.Relay(t, c.Gateways[0], func(fromClient bool, f *frame.Frame) bool {
			if fromClient || f.Type != frame.Close || !hasBegun.Load() {
				return true
			}
			f.A, f.Bytes = uint64(keelhaul.ErrUnavailable), nil
			if answers.Add(1) > 1 { // it turns the first attempt down, and never answers the rest
				f.Type, f.A = frame.Note, 0
				wake()
			}
			return true
		})
		silent := cluster.Relay(t, c.Gateways[1], func(bool, *frame.Frame) bool {
			<-asleep.Done()
			return true
		})
		c.Gateways, c.NoDiscovery, c.Connections = []string{lacking, silent}, true, 2
	})
	s.put("a", nil)
	hasBegun.Store(true)
	// The client's own timeout, after which it would move anyway, is longer than this.
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := s.Copy(ctx, s.bucket, "b", s.bucket, "a", nil); err != nil {
		t.Fatal(err)
	}
}

// No gateway can be ejected so soon. A busy machine may spoil many tries, so one is enough.
func TestP6aASmallOperationLeavesAPausedGatewayBeforeThatIsEjected(t *testing.T) {
	for deadline, hasLeft := time.Now().Add(time.Minute), false; !hasLeft; {
		if time.Now().After(deadline) {
			t.Fatal("no operation has left early")
		}
		t.Run("try", func(t *testing.T) {
			s := newStore(t, func(c *keelhaul.Config) { c.Connections = 2 })
			s.put("a", nil)
			s.workUntil("both gateways are used", spread)
			cluster.Pause(t, s.gateway())
			began := time.Now()
			must(s.Stat(t.Context(), s.bucket, "a", nil))
			took := time.Since(began) // one that took less went to the other gateway at once
			hasLeft = took > 100*time.Millisecond && took < 240*time.Millisecond
		})
	}
}

func TestO2AClientLeavesNoConnectionAtTheGatewayThatAssignedItElsewhere(t *testing.T) {
	s, used := newStore(t), map[string]int{}
	s.put("a", nil)
	for range 4 {
		one := s.with(oneConnection, func(c *keelhaul.Config) { c.Gateways = c.Gateways[:1] })
		must(one.Stat(t.Context(), s.bucket, "a", nil))
		used[one.Addresses()[0]]++
	}
	if len(used) != 2 {
		t.Errorf("the connections lead to %v", used)
	}
}

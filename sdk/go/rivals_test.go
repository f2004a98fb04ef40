//go:build unix

package keelhaul_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// halfWorking is a client of two gateways. Once it has struck, the first answers pings and nothing else.
type halfWorking struct {
	store
	own      string
	isStruck atomic.Bool
	// answerWith, unless it is 0, replaces the other's answers.
	answerWith atomic.Uint64

	mu   sync.Mutex
	keys map[string]int // how often each has been sent
}

func newHalfWorking(t *testing.T) *halfWorking {
	h := &halfWorking{keys: map[string]int{}}
	h.store = simulated(t, 5*time.Second, func(gateway string, fromClient bool, f *frame.Frame) bool {
		var request pb.Request
		switch {
		case !h.isStruck.Load():
		case fromClient && f.Type == frame.Open && proto.Unmarshal(f.Bytes, &request) == nil && request.GetPut() != nil:
			h.mu.Lock()
			defer h.mu.Unlock()
			h.keys[string(encodeKey(request.GetPut().Key))]++
		case !fromClient && gateway == h.own && (f.Type == frame.Head || f.Type == frame.Data || f.Type == frame.Close):
			f.Type, f.A, f.Bytes = frame.Note, 0, nil
		case !fromClient && f.Type == frame.Close && h.answerWith.Load() != 0:
			f.A, f.Bytes = h.answerWith.Load(), nil
		}
		return true
	}, twoGateways)
	h.put("a", []byte("old"))
	h.own = h.Addresses()[0]
	return h
}

func encodeKey(key *pb.IdempotencyKey) []byte { return must(proto.Marshal(key)) }

func (s store) within(limit time.Duration, call func()) {
	s.t.Helper()
	began := time.Now()
	if call(); time.Since(began) > limit {
		s.t.Errorf("it took %v", time.Since(began))
	}
}

func TestO80ALateCallIsAnsweredByAnotherGateway(t *testing.T) {
	calls := map[string]func(h *halfWorking){
		"stat": func(h *halfWorking) { must(h.Stat(h.t.Context(), h.bucket, "a", nil)) },
		"get": func(h *halfWorking) {
			if got, _, err := h.GetBytes(h.t.Context(), h.bucket, "a", nil); string(got) != "old" {
				h.t.Errorf("got %q: %v", got, err)
			}
		},
		"put": func(h *halfWorking) {
			h.put("a", []byte("new"))
			for _, sent := range h.keys {
				if len(h.keys) != 1 || sent != 2 {
					h.t.Errorf("two attempts should have had one key: %v", h.keys)
				}
			}
		},
	}
	for name, call := range calls {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newHalfWorking(t)
				h.isStruck.Store(true)
				h.within(250*time.Millisecond, func() { call(h) })
			})
		})
	}
}

func TestO80AWriteWhoseRivalFailsIsNotSaidToHaveFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHalfWorking(t)
		h.isStruck.Store(true)
		h.answerWith.Store(uint64(keelhaul.ErrStorageFull))
		if _, err := h.PutBytes(t.Context(), h.bucket, "a", []byte("new"), nil); !errors.Is(err, keelhaul.ErrOutcomeUnknown) {
			t.Errorf("its first attempt has taken effect: %v", err)
		}
	})
}

func TestO80ADownloadGoesOnWhereItsNextBlockComesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, data := newHalfWorking(t), random(12*mib)
		h.put("a", data)
		download, first := must(h.Get(t.Context(), h.bucket, "a", nil)), make([]byte, 100)
		must(io.ReadFull(download, first))
		h.isStruck.Store(true)
		h.within(time.Second, func() {
			if rest, err := io.ReadAll(download); !bytes.Equal(append(first, rest...), data) {
				t.Errorf("got %d more bytes: %v", len(rest), err)
			}
		})
	})
}

func TestO80ADownloadThatGetsNoHeadAsksAnotherGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHalfWorking(t)
		h.isStruck.Store(true)
		h.within(time.Second, func() { must(h.Follow(t.Context(), h.bucket, "a", nil)).Close() })
	})
}

func TestO81AnUploadStaysOnAGatewayWhereADownloadWasOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var own atomic.Pointer[string]
		var puts atomic.Int32
		var upload atomic.Uint32
		// Its bulk waits, and it answers every small call.
		s := simulated(t, 10*time.Second, func(gateway string, fromClient bool, f *frame.Frame) bool {
			if address := own.Load(); address == nil {
			} else if requestIn(f).GetPut() != nil {
				puts.Add(1)
				upload.Store(f.Stream)
			} else if gateway == *address && !fromClient && (f.Type == frame.Data || (f.Type == frame.Close && f.Stream == upload.Load())) {
				f.Type, f.A, f.Bytes = frame.Note, 0, nil
			}
			return true
		}, twoGateways)
		s.put("old", random(12*mib))
		download := must(s.Get(t.Context(), s.bucket, "old", nil))
		own.Store(&s.Addresses()[0])
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var reading sync.WaitGroup
		reading.Go(func() { must(io.ReadAll(download)) })
		s.PutBytes(ctx, s.bucket, "new", random(mib), nil)
		if reading.Wait(); puts.Load() != 1 {
			t.Errorf("%d attempts", puts.Load())
		}
	})
}

func TestO80AnUploadThatStandsStillLeavesAGatewayThatACallHasOutrun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHalfWorking(t)
		h.isStruck.Store(true)
		h.within(time.Second, func() {
			var both sync.WaitGroup
			both.Go(func() { must(h.Stat(t.Context(), h.bucket, "a", nil)) })
			both.Go(func() { h.put("b", random(mib)) })
			both.Wait()
		})
	})
}

func TestO81AnUploadWithNoCallBesideItHasItsGatewayTried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHalfWorking(t)
		h.isStruck.Store(true)
		h.within(time.Second, func() { h.put("b", random(mib)) })
	})
}

func TestO81AnUploadStaysOnAGatewayThatPassesItsTrials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var puts, trials atomic.Int32
		var upload atomic.Uint32
		s := simulated(t, 10*time.Second, func(_ string, fromClient bool, f *frame.Frame) bool {
			if request := requestIn(f); request.GetPut() != nil {
				puts.Add(1)
				upload.Store(f.Stream)
			} else if request.GetTrial().GetName() == "a" {
				trials.Add(1)
			} else if !fromClient && f.Type == frame.Close && f.Stream == upload.Load() { // as behind a disk that hangs
				f.Type, f.A, f.Bytes = frame.Note, 0, nil
			}
			return true
		}, twoGateways)
		ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
		defer cancel()
		if _, err := s.PutBytes(ctx, s.bucket, "a", random(mib), nil); err == nil || puts.Load() != 1 || trials.Load() < 2 || trials.Load() > 8 {
			t.Errorf("%d attempts and %d trials: %v", puts.Load(), trials.Load(), err)
		}
	})
}

// threeGateways has one connection. A gateway that has been struck answers pings and nothing else.
type threeGateways struct {
	store
	struck, cutOff sync.Map // by address; one that is cut off says so in its welcome
	hellos         atomic.Int32
}

func newThreeGateways(t *testing.T) *threeGateways {
	g := new(threeGateways)
	g.store = simulated(t, 30*time.Second, func(gateway string, fromClient bool, f *frame.Frame) bool {
		_, isStruck := g.struck.Load(gateway)
		_, isCutOff := g.cutOff.Load(gateway)
		switch {
		case f.Type == frame.Hello:
			g.hellos.Add(1)
		case f.Type == frame.Welcome:
			rewrite(f, new(pb.Welcome), func(welcome *pb.Welcome) { welcome.CutOff = isCutOff })
		case !fromClient && isStruck && f.Type == frame.Close:
			f.Type, f.A, f.Bytes = frame.Note, 0, nil
		}
		return true
	}, func(c *keelhaul.Config) { c.Gateways = allThree })
	g.put("a", nil)
	return g
}

var allThree = []string{"a:1", "b:1", "c:1"}

// strikeOwn returns the gateway of the client's connection, and the others.
func (g *threeGateways) strikeOwn() (own string, others []string) {
	own = g.Addresses()[0]
	g.struck.Store(own, true)
	return own, slices.DeleteFunc(slices.Clone(allThree), func(it string) bool { return it == own })
}

func (g *threeGateways) stat() { must(g.Stat(g.t.Context(), g.bucket, "a", nil)) }

// eachChoice repeats a test in which the client chooses among gateways at random.
func eachChoice(t *testing.T, test func(g *threeGateways)) {
	for range 12 {
		synctest.Test(t, func(t *testing.T) { test(newThreeGateways(t)) })
	}
}

func TestO80ACallLeavesTheGatewayThatItsClientAndItsDetourHaveFledTo(t *testing.T) {
	eachChoice(t, func(g *threeGateways) {
		first, _ := g.strikeOwn()
		g.within(250*time.Millisecond, g.stat)
		waitUntil(g.t.(*testing.T), "it has moved", func() bool { return !slices.Contains(g.Addresses(), first) })
		g.strikeOwn()
		g.within(250*time.Millisecond, g.stat)
	})
}

func TestO79ADetourPassesOverAGatewayThatIsCutOff(t *testing.T) {
	eachChoice(t, func(g *threeGateways) {
		_, others := g.strikeOwn()
		g.cutOff.Store(others[0], true)
		g.within(250*time.Millisecond, g.stat)
	})
}

func TestO79TheSearchForADetourBeginsQuicklyAndSlowsDown(t *testing.T) {
	for outage, limit := range map[time.Duration]time.Duration{300 * time.Millisecond: time.Second, 15 * time.Second: 25 * time.Second} {
		eachChoice(t, func(g *threeGateways) {
			_, others := g.strikeOwn()
			g.cutOff.Store(others[0], true)
			g.cutOff.Store(others[1], true)
			time.AfterFunc(outage, g.cutOff.Clear)
			if g.within(limit, g.stat); g.hellos.Load() > 16 {
				g.t.Errorf("it dialled %d times", g.hellos.Load())
			}
		})
	}
}

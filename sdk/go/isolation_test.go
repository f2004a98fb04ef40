package keelhaul_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// expectBounded checks the budget's own count, and the heap, which does not take its word for it.
func (s store) expectBounded(limit, heapBefore int64) {
	s.t.Helper()
	const overhead = 4 * mib // a connection's buffers, and a block for each open upload
	_, peak := s.MemoryUsage()
	if grown := liveHeap() - heapBefore; peak > limit || grown > limit+overhead {
		s.t.Errorf("with a budget of %d, the peak was %d and the heap grew by %d", limit, peak, grown)
	}
}

func TestP5d127StalledDownloadsHoldBackNothing(t *testing.T) {
	// With little memory the stalled streams are dropped. With enough, they keep 127 of 128 slots.
	for _, limit := range []int64{mib, 128 * mib} {
		s, data := newStore(t, oneConnection, memory(limit)), random(2*mib)
		s.put("a", data)
		before := liveHeap()
		stalled := make([]*keelhaul.Reader, 127)
		for i := range stalled {
			stalled[i] = must(s.Get(t.Context(), s.bucket, "a", nil))
			must(io.ReadFull(stalled[i], make([]byte, 100)))
		}
		s.put("a", []byte("replaced")) // P4.d
		s.put("b", data)
		s.expect("b", data)
		s.expectBounded(limit, before)

		var readers sync.WaitGroup
		for i, r := range stalled {
			readers.Go(func() {
				defer r.Close()
				want := data[100 : 20*block]
				if i%16 == 0 {
					want = data[100:]
				}
				got := make([]byte, len(want))
				if _, err := io.ReadFull(r, got); err != nil || !bytes.Equal(got, want) {
					t.Errorf("stalled download %d went on wrongly: %v", i, err)
				}
			})
		}
		readers.Wait()
	}
}

func TestP5g127StalledUploadsHoldBackNothing(t *testing.T) {
	const limit = 4 * mib
	s, data := newStore(t, oneConnection, memory(limit)), random(8*block)
	before := liveHeap()
	stalled := make([]*keelhaul.Writer, 127)
	each := func(step func(i int)) {
		var all sync.WaitGroup
		for i := range stalled {
			all.Go(func() { step(i) })
		}
		all.Wait()
	}
	each(func(i int) {
		stalled[i] = s.Create(t.Context(), s.bucket, fmt.Sprint(i), nil)
		must(stalled[i].Write(data[:6*block+1]))
	})
	must(s.Put(t.Context(), s.bucket, "a", pipe(bytes.NewReader(data)), nil))
	s.expect("a", data)
	s.expectBounded(limit, before)
	each(func(i int) {
		must(stalled[i].Write(data[6*block+1:]))
		must(0, stalled[i].Close())
	})
	s.expect("126", data)
}

func TestP5mSmallOperationsPassWhenSlowStreamsWantMoreSlotsThanThereAre(t *testing.T) {
	const slots, slowStreams = 128, 150
	s := newStore(t, oneConnection, oneGateway, memory(128*mib))
	s.put("large", random(2*mib))

	ctx, stop := context.WithCancel(t.Context())
	var slow sync.WaitGroup
	defer slow.Wait()
	defer stop()
	opened := make(chan struct{}, slowStreams)
	for range slowStreams {
		slow.Go(func() {
			if unread, err := s.Get(ctx, s.bucket, "large", nil); err == nil {
				opened <- struct{}{}
				<-ctx.Done()
				unread.Close()
			}
		})
	}
	for range slots {
		<-opened
	}

	for i := range 20 {
		data := random(1 + i*13_000)
		s.put("small", data)
		s.expect("small", data)
		must(s.Stat(t.Context(), s.bucket, "small", nil))
		must(s.ListPage(t.Context(), s.bucket, nil))
		must(s.Delete(t.Context(), s.bucket, "small", nil))
	}
	if len(opened) > 0 {
		t.Errorf("%d large downloads have kept a reserved slot", len(opened))
	}
}

func TestP5cCancelsLeaveTheConnectionSound(t *testing.T) {
	s, data := newStore(t), random(mib)
	s.put("a", data)
	s = s.with(oneConnection, through(t, func(_ bool, f *frame.Frame) bool {
		if f.Type == frame.GoAway && f.B>>8 == 4 {
			t.Errorf("violation %#x", f.B)
		}
		return true
	}))
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() {
			for i := range 60 {
				r := must(s.Get(t.Context(), s.bucket, "a", nil))
				must(io.CopyN(io.Discard, r, int64(i%20*block)))
				r.Close()
				ctx, cancel := context.WithCancel(t.Context())
				w := s.Create(ctx, s.bucket, "a", nil)
				must(w.Write(data[:(17+i%20)*block]))
				cancel()
				w.Abort()
			}
		})
	}
	workers.Wait()
	s.expect("a", data)
}

func TestSmallOperationsTakeOneRoundTrip(t *testing.T) {
	var waits atomic.Int32
	s := newStore(t, oneConnection, through(t, func(fromClient bool, f *frame.Frame) bool {
		if f.Stream != 0 && (f.Type == frame.Want || f.Type == frame.WindowUpdate) {
			waits.Add(1)
		}
		return true
	}))
	must(s.ListPage(t.Context(), s.bucket, nil)) // by now the opening allowance has come
	data := random(2*block + 1)
	s.put("a", data)
	s.expect("a", data)
	if waits.Load() != 0 {
		t.Errorf("credit was asked for or granted %d times", waits.Load())
	}
}

func TestABusyClientSpreadsOverGatewaysThatItDiscovers(t *testing.T) {
	s := newStore(t, func(c *keelhaul.Config) { c.Gateways = c.Gateways[:1] })
	s.put("a", random(mib))
	var open []*keelhaul.Reader
	for len(s.Addresses()) < 4 { // a connection is added whenever none is idle
		if open = append(open, must(s.Get(t.Context(), s.bucket, "a", nil))); len(open) > 16 {
			open[0].Close()
			open = open[1:]
		}
	}
	for _, r := range open {
		r.Close()
	}
	if addresses := s.Addresses(); len(slices.Compact(slices.Sorted(slices.Values(addresses)))) != 2 {
		t.Errorf("connected to %v", addresses)
	}
}

func TestOneCallBringsUpAllTheConnectionsThatALaterBurstNeeds(t *testing.T) {
	s := newStore(t, func(c *keelhaul.Config) { c.Gateways, c.NoDiscovery = c.Gateways[:1], true })
	s.put("a", nil)
	for deadline := time.Now().Add(30 * time.Second); len(s.Addresses()) < 4; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("connected to %v", s.Addresses())
		}
	}
}

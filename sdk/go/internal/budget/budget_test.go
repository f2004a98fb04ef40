package budget

import (
	"testing"
	"testing/synctest"
)

func TestSurplusLeavesAQuarterForThoseWhoHoldNothing(t *testing.T) {
	b := New(16)
	if first, more := b.Take(100, 0), b.Take(100, 12); first != 12 || more != 0 {
		t.Fatalf("took %d and %d", first, more)
	}
	for _, want := range []int{1, 1, 1, 1, 0} {
		if got := b.Take(100, 0); got != want {
			t.Fatalf("a newcomer got %d, not %d", got, want)
		}
	}
}

type hoarder struct{ budget *Budget }

func (h hoarder) Shed() { h.budget.Release(1) }

func TestWaitersAreServedInOrderByWhatHoldersShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, served, cancel := New(2), make(chan int), make(chan struct{})
		b.Wait(nil)
		b.Wait(nil)
		b.Join(hoarder{b})
		for i, stop := range []chan struct{}{nil, cancel, nil} {
			go func() {
				if b.Wait(stop) {
					served <- i
				}
			}()
			synctest.Wait()
		}
		close(cancel)
		if first, second := <-served, <-served; first != 0 || second != 2 {
			t.Errorf("served %d and then %d", first, second)
		}
		if used, peak := b.Usage(); used != 2 || peak != 2 {
			t.Errorf("used %d, peak %d", used, peak)
		}
	})
}

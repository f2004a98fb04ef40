// Package budget bounds the memory that a client's transfers hold, in pages of one block each.
//
// A transfer that holds nothing gets one page in the end, in order of arrival. Anything more is
// surplus, which never comes from the last quarter of the budget. Whenever somebody goes short,
// every holder is asked to shed what it is not using.
package budget

import (
	"slices"
	"sync"
	"time"
)

// shedInterval is how often holders are asked to shed while memory is short.
const shedInterval = 50 * time.Millisecond

// Holder is a transfer that may hold pages.
type Holder interface {
	// Shed starts to give back what the transfer can do without. It must not wait for the network.
	Shed()
}

// Budget counts pages. It does not allocate them.
type Budget struct {
	limit int

	mu      sync.Mutex
	used    int
	peak    int
	waiters []chan struct{} // not empty only while every page is used
	holders map[Holder]struct{}
	shedDue bool
}

// New makes a budget of so many pages.
func New(pages int) *Budget {
	return &Budget{limit: pages, holders: map[Holder]struct{}{}}
}

// Take returns up to want pages, without waiting, to a transfer that has held already.
func (b *Budget) Take(want, held int) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	got := min(want, b.surplus()-b.used)
	if b.used+got > b.limit/2 {
		got = min(got, b.share()-held)
	}
	got = max(got, 0)
	if got == 0 && want > 0 && held == 0 && b.used < b.limit {
		got = 1
	}
	if got < want {
		b.scheduleShed()
	}
	b.used += got
	b.peak = max(b.peak, b.used)
	return got
}

// TakeSurplus is Take of one page, for a transfer that could not give it back soon.
func (b *Budget) TakeSurplus(held int) bool { return b.Take(1, max(held, 1)) == 1 }

// HasWaiters reports whether some transfer has no page at all.
func (b *Budget) HasWaiters() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.waiters) > 0
}

// Wait gets one page for a transfer that holds none. It returns false if cancel closes first.
func (b *Budget) Wait(cancel <-chan struct{}) bool {
	b.mu.Lock()
	if b.used < b.limit {
		b.used++
		b.peak = max(b.peak, b.used)
		b.mu.Unlock()
		return true
	}
	granted := make(chan struct{})
	b.waiters = append(b.waiters, granted)
	b.scheduleShed()
	b.mu.Unlock()

	select {
	case <-granted:
		return true
	case <-cancel:
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.Index(b.waiters, granted); i >= 0 {
		b.waiters = slices.Delete(b.waiters, i, i+1)
	} else {
		b.release(1) // the page came at the same moment
	}
	return false
}

// Release gives pages back.
func (b *Budget) Release(pages int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.release(pages)
}

func (b *Budget) release(pages int) {
	for ; pages > 0 && len(b.waiters) > 0; pages-- {
		close(b.waiters[0])
		b.waiters = b.waiters[1:]
	}
	b.used -= pages
}

// Join counts h among those who share the budget, and who are asked to shed.
func (b *Budget) Join(h Holder) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.holders[h] = struct{}{}
}

// Leave undoes Join.
func (b *Budget) Leave(h Holder) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.holders, h)
}

// Share is how many pages one holder may keep while memory is short.
func (b *Budget) Share() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.share()
}

// HasRoomForStripes reports whether uploads may hold more than their shares to gather a stripe each.
// That stops short of the surplus, so that other transfers always have some.
func (b *Budget) HasRoomForStripes() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used < b.limit/8*5
}

// Spare is how many more pages can be taken before anyone is held to a share.
func (b *Budget) Spare() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return max(0, b.limit/2-b.used)
}

// Usage returns how many pages are in use, and the most that ever were.
func (b *Budget) Usage() (used, peak int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used, b.peak
}

func (b *Budget) surplus() int { return b.limit - b.limit/4 }

func (b *Budget) share() int { return max(1, b.surplus()/max(1, len(b.holders))) }

func (b *Budget) scheduleShed() {
	if !b.shedDue {
		b.shedDue = true
		time.AfterFunc(shedInterval, b.askToShed)
	}
}

func (b *Budget) askToShed() {
	b.mu.Lock()
	holders := make([]Holder, 0, len(b.holders))
	for h := range b.holders {
		holders = append(holders, h)
	}
	b.shedDue = false
	if len(b.waiters) > 0 {
		b.scheduleShed()
	}
	b.mu.Unlock()
	for _, h := range holders {
		h.Shed()
	}
}

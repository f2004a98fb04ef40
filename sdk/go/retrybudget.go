package keelhaul

import (
	"sync"
	"time"
)

const (
	successesPerRetry = 10
	retryBurst        = 500
)

// retryBudget keeps a client's retries from multiplying the load on an overloaded cluster (O-77).
// Its zero value is full.
type retryBudget struct {
	mutex     sync.Mutex
	spent     int // counted in successes
	nextProbe time.Time
}

// earn counts a success. A retry that succeeds pays for two more, so that when an overload ends,
// the operations that are waiting all go within a second or so.
func (b *retryBudget) earn(wasRetried bool) {
	amount := 1
	if wasRetried {
		amount += 2 * successesPerRetry
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spent = max(0, b.spent-amount)
}

// trySpend pays for one retry, if it can.
func (b *retryBudget) trySpend() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.spent+successesPerRetry <= retryBurst*successesPerRetry {
		b.spent += successesPerRetry
		return true
	}
	now := time.Now()
	if now.Before(b.nextProbe) {
		return false
	}
	// A few retries go unpaid. They find out that an overload is over.
	b.nextProbe = now.Add(pollPeriod)
	return true
}

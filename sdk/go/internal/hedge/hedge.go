// Package hedge says when a late attempt gets a rival at another gateway, and which answer ends their
// race (O-80). It follows crates/client/src/hedge, which says what each number trades, and the cases of
// docs/spec/vectors/hedges.json. It does no I/O and reads no clock.
package hedge

import (
	"sync"
	"time"
)

const (
	// LeastDelay is the time within which no call is late.
	LeastDelay         = 100 * time.Millisecond
	leastTransferDelay = 500 * time.Millisecond

	samples       = 32
	callsPerRival = 50
	burst         = 256
)

// A Step is a kind of wait whose times are alike.
type Step int

const (
	None Step = iota // it gets no rival
	Read
	Write
	Page     // a read whose answer is a document
	Transfer // a large download's head, a transfer's next block, or a large upload's commit
	Trial    // a gateway's trial, which waits for no disk
)

// Elsewhere is what is known of the best connection to a gateway that has no attempt of the call.
type Elsewhere struct {
	RoundTrip time.Duration
	// Waiting is the mean age of the small calls that it has yet to answer.
	Waiting time.Duration
}

// Hedges is what all of a client's races share. It is safe for concurrent use, and its zero value has a
// full budget.
type Hedges struct {
	mu    sync.Mutex
	usual [Trial + 1]usual
	spent int // counted in calls
}

type usual struct{ mean, deviation time.Duration }

func (u usual) delay() time.Duration { return max(2*u.mean+6*u.deviation, LeastDelay) }

// Record notes that an attempt has been answered.
func (h *Hedges) Record(step Step, took time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if u := &h.usual[step]; step != Transfer {
		took = min(took, 2*u.delay())
		u.deviation += ((took - u.mean).Abs() - u.deviation) / samples
		u.mean += (took - u.mean) / samples
	}
	h.spent = max(h.spent-1, 0)
}

// Patience is how long the latest attempt may go unanswered before another is sent.
func (h *Hedges) Patience(step Step, elsewhere Elsewhere) time.Duration {
	least := LeastDelay
	if step == Transfer {
		least = leastTransferDelay
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return max(least+2*elsewhere.RoundTrip, h.usual[step].delay(), 2*elsewhere.Waiting)
}

// TrySpend pays for one rival, if it can.
func (h *Hedges) TrySpend() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	canPay := h.spent+callsPerRival <= burst*callsPerRival
	if canPay {
		h.spent += callsPerRival
	}
	return canPay
}

// Refund gives one rival's price back.
func (h *Hedges) Refund() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.spent = max(h.spent-callsPerRival, 0)
}

// HasOutrun reports whether a rival that answered in took has shown that a gateway which had waited is at fault.
func HasOutrun(took, waited time.Duration) bool { return 2*took <= waited }

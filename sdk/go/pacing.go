package keelhaul

import (
	"context"
	"math/rand/v2"
	"time"
)

// Interrupted transfers resume one after another, the more slowly the longer pings and small operations
// take. The policy and its numbers are those of crates/client/src/pool/pacing.rs, which says what each trades.
const (
	turnBurst        = 16
	timesTheDelay    = 2
	leastTurnSpacing = 5 * time.Millisecond
)

// turns has an element for each turn that has been taken, and not yet given out again.
type turns chan struct{}

// take waits for a turn, but leaves the transfer time before its limit.
func (t turns) take(ctx, life context.Context, limit time.Time) {
	select {
	case t <- struct{}{}:
	case <-time.After(time.Duration(float64(time.Until(limit)) * (0.3 + 0.3*rand.Float64()))):
	case <-ctx.Done():
	case <-life.Done():
	}
}

// giveOut gives none while there is no connection, when they would only pile up.
func (t turns) giveOut(life context.Context, delay func() (delay time.Duration, isConnected bool)) {
	for waitFor(life, t) {
		for isConnected := false; !isConnected; {
			spacing := pollPeriod
			if delay, ok := delay(); ok {
				spacing, isConnected = min(max(timesTheDelay*delay, leastTurnSpacing), pollPeriod), true
			}
			if !waitFor(life, time.After(spacing)) {
				return
			}
		}
	}
}

// delay is the latency of the quickest connection, beyond its link's own.
func (p *pool) delay() (least time.Duration, isConnected bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	least = pollPeriod
	for _, c := range p.open {
		if state := c.State(); state.Usable {
			least, isConnected = min(least, c.load.Latency(time.Now())-state.BestRoundTrip), true
		}
	}
	return least, isConnected
}

package mux

import "time"

// Clock is an operation's timeout, over all its attempts. It runs from when the operation last got
// further than ever before, and follows crates/client/src/retry.rs. It is not safe for concurrent use.
type Clock struct {
	Timeout time.Duration
	// WaitsUntil is how long the gateway may rightly be silent, since it is waiting for a write.
	WaitsUntil time.Time
	// Pulse, unless it is nil, excuses the time in which the process did not run.
	Pulse *Pulse

	progressAt time.Time
	// moving is how long the present attempt has moved without getting further: on what an earlier
	// one had sent, or behind other streams. It counts against the timeout only if this one fails too.
	moving time.Duration
}

// NewClock returns a clock that has just started.
func NewClock(timeout time.Duration) *Clock { return &Clock{Timeout: timeout, progressAt: time.Now()} }

// Limit is when the operation gives up, unless it makes progress first.
func (c *Clock) Limit() time.Time {
	since := later(c.progressAt, c.WaitsUntil)
	limit := since.Add(c.moving).Add(c.Timeout)
	if c.Pulse != nil && time.Since(since) >= shortestPause {
		return limit.Add(c.Pulse.pausedSince(since))
	}
	return limit
}

// Restart gives the operation its whole timeout again.
func (c *Clock) Restart() { c.progressAt, c.moving = time.Now(), 0 }

// Excuse leaves out the time since start, which was not spent on the gateway.
func (c *Clock) Excuse(start time.Time) {
	c.progressAt = c.progressAt.Add(time.Since(later(start, c.progressAt)))
}

// Allow gives the present attempt, but no later one, so much more time.
func (c *Clock) Allow(more time.Duration) { c.moving += more }

// Forgive leaves out for good the time for which the present attempt has moved.
func (c *Clock) Forgive() { c.progressAt, c.moving = c.progressAt.Add(c.moving), 0 }

// EndAttempt counts the time for which the present attempt has moved in vain.
func (c *Clock) EndAttempt() { c.moving = 0 }

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

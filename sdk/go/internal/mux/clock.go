package mux

import (
	"sync/atomic"
	"time"
)

// A wait is made of naps of at most longestNap. One that ends so much too late has met a pause of the process, and
// costs nothing.
const longestNap = time.Second

// Clock is an operation's timeout, over all its attempts (O-82). The operation has time left, and spends it only
// in Nap. It follows crates/client/src/clock.rs, and the cases of docs/spec/vectors/clock.json. It is not safe for
// concurrent use.
type Clock struct {
	timeout  time.Duration
	startsAt time.Time    // until then the operation has asked to wait for a write (O-101)
	rests    *atomic.Bool // while it is set, the operation is waiting for its application as well

	spent    time.Duration // by earlier attempts, since the operation last got further
	still    time.Duration // by this attempt, since its connection last moved
	refilled time.Duration // by this attempt before that; it has been given back
}

// NewClock returns a clock that has its whole timeout left.
func NewClock(timeout time.Duration) *Clock { return NewClockAfter(timeout, 0) }

// NewClockAfter returns a clock that starts only after a wait for a write.
func NewClockAfter(timeout, wait time.Duration) *Clock {
	const forever = 30 * 365 * 24 * time.Hour
	c := &Clock{timeout: min(timeout, forever)}
	if wait > 0 {
		c.startsAt = time.Now().Add(wait)
	}
	return c
}

// StopWhile makes naps cost nothing whenever rests is set. Any goroutine may change that.
func (c *Clock) StopWhile(rests *atomic.Bool) { c.rests = rests }

func (c *Clock) isStopped() bool { return c.rests != nil && c.rests.Load() }

// WaitLeft is what remains of the wait for a write.
func (c *Clock) WaitLeft() time.Duration {
	if c.startsAt.IsZero() {
		return 0
	}
	return max(time.Until(c.startsAt), 0)
}

// Left is how long the operation will still wait, if nothing moves.
func (c *Clock) Left() time.Duration { return max(c.timeout-c.spent-c.still, 0) + c.WaitLeft() }

// Allows reports whether a pause of that length would leave some time.
func (c *Clock) Allows(pause time.Duration) bool { return c.isStopped() || pause < c.Left() }

// Nap spends the time that sleep takes, which must not be meant to exceed longest. movedAt, unless it is nil,
// tells when a block last crossed the connection on which the operation takes turns.
func (c *Clock) Nap(sleep func(longest time.Duration), movedAt func() time.Time) {
	if wait := c.WaitLeft(); wait > 0 {
		sleep(wait)
		return
	} else if c.isStopped() {
		sleep(longestNap)
		return
	}
	began, length := time.Now(), min(c.Left(), longestNap)
	sleep(length)
	var cost time.Duration
	if took := time.Since(began); took < length+longestNap {
		cost = min(took, length)
	}
	if c.still += cost; movedAt == nil {
		return
	}
	if at := movedAt(); !at.Before(began) {
		still := max(cost-at.Sub(began), 0)
		c.still, c.refilled = still, c.refilled+c.still-still
	}
}

// GotFurther gives the operation its whole timeout again, since it has got further than ever before.
func (c *Clock) GotFurther() { c.spent, c.still, c.refilled, c.startsAt = 0, 0, 0, time.Time{} }

// EndAttempt is for the end of an attempt, or of a wait for a slot. One that the gateway has refused was not waiting
// its turn, and pays for all of its time.
func (c *Clock) EndAttempt(wasRefused bool) {
	if c.spent += c.still; wasRefused {
		c.spent += c.refilled
	}
	c.still, c.refilled = 0, 0
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// Package health is what the pool knows of its gateways: their load, what races and trials have shown, and
// for how long one is avoided. It follows crates/client/src/pool, which says what each number trades. It
// does no I/O and reads no clock.
package health

import "time"

const (
	shortestCooldown = 4 * settleTime
	longestCooldown  = 64 * time.Second
)

// Cooldown is a time for which no connection returns to a gateway. It is not safe for concurrent use.
type Cooldown struct {
	began  time.Time
	length time.Duration
}

// Begin begins one. It is twice the last if that ended less than its own length ago. One that is still
// active starts again, without doubling.
func (c *Cooldown) Begin(now time.Time) {
	switch since := now.Sub(c.began); {
	case since >= 2*c.length:
		c.length = shortestCooldown
	case since >= c.length:
		c.length = min(2*c.length, longestCooldown)
	}
	c.began = now
}

// BeginFor begins one of this length.
func (c *Cooldown) BeginFor(length time.Duration, now time.Time) { c.began, c.length = now, length }

// IsActive reports whether to use another gateway, if there is one.
func (c *Cooldown) IsActive(now time.Time) bool { return now.Sub(c.began) < c.length }

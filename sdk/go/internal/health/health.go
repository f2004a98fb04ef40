// Package health is the measure of a gateway's health: a latency estimate, and ejection of an
// outlier for a cooldown. It follows crates/mux/src/health.rs, which says what each number trades.
// It does no I/O and reads no clock.
package health

import "time"

const (
	strikesIfLate    = 4
	strikeLimit      = 3 * strikesIfLate
	shortestCooldown = time.Second
	longestCooldown  = 64 * shortestCooldown
)

// Health is what one peer's answers have shown. It is not safe for concurrent use.
type Health struct {
	latency   time.Duration
	sampledAt time.Time
	strikes   int
	ejectedAt time.Time
	cooldown  time.Duration
}

// Record notes how long an answer took, and whether other peers were much sooner.
func (h *Health) Record(took time.Duration, late bool, now time.Time) {
	if h.sampledAt.IsZero() {
		h.latency = took
	}
	h.latency, h.sampledAt = h.latency+(took-h.latency)/8, now
	if !late {
		h.strikes = max(h.strikes-1, 0)
	} else if h.strikes = min(h.strikes+strikesIfLate, strikeLimit); h.strikes == strikeLimit {
		h.Eject(0, now)
	}
}

// Latency is the estimate, or zero if there has been no sample within maxAge.
func (h *Health) Latency(maxAge time.Duration, now time.Time) time.Duration {
	if now.Sub(h.sampledAt) > maxAge {
		return 0
	}
	return h.latency
}

// Eject begins a cooldown of atLeast or more. It is twice the last one if that ended less than its
// own length ago. One that is still active starts again, without doubling.
func (h *Health) Eject(atLeast time.Duration, now time.Time) {
	switch since := now.Sub(h.ejectedAt); {
	case since >= 2*h.cooldown:
		h.cooldown = shortestCooldown
	case since >= h.cooldown:
		h.cooldown = min(2*h.cooldown, longestCooldown)
	}
	h.ejectedAt, h.cooldown = now, max(h.cooldown, atLeast)
}

// Ejected reports whether to use another peer, if there is one.
func (h *Health) Ejected(now time.Time) bool { return now.Sub(h.ejectedAt) < h.cooldown }

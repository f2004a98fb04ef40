package keelhaul

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// The pool judges its gateways by their pings. Small operations leave an ejected gateway at once, and
// the connection is replaced only if that gateway is silent, stays slow or says that it is cut off.
// The policy and its numbers are those of crates/client/src/pool/monitor.rs, which says what each trades.
const (
	lateLag   = 50 * time.Millisecond
	lateRatio = 3
)

// status is the pool's judgement of a connection. Better is less.
type status int

const (
	good status = iota
	ejected
	slow
	cutOff
	silent
)

// monitor runs from the first connection until the client is closed.
func (p *pool) monitor() {
	ticker := time.NewTicker(pollPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-p.life.Done():
			return
		case <-ticker.C:
		}
		p.mu.Lock()
		p.judge(time.Now())
		p.moveWork(time.Now())
		p.mu.Unlock()
	}
}

// judge gives each gateway's health its worst ping since the last check, and sets every status.
func (p *pool) judge(now time.Time) {
	const noPing = -1
	lags := map[*gateway]time.Duration{}
	// By its own best, a gateway that was slow from the start would never seem so.
	best := time.Duration(math.MaxInt64)
	for _, c := range p.open {
		best = min(best, cmp.Or(c.State().BestRoundTrip, best))
	}
	for _, c := range p.open {
		if _, seen := lags[c.gateway]; !seen {
			lags[c.gateway] = noPing
		}
		if lag, ok := c.Lag(best, pollPeriod); ok {
			lags[c.gateway] = max(lags[c.gateway], lag)
			c.load.Record(lag, now) // so that no request has to find out that it is still slow
			if lag > lateLag {
				c.Probe() // small operations now pass it over, and an idle one has too few pings to be judged
			}
		}
	}
	least, ejections := time.Duration(math.MaxInt64), 0
	for g, lag := range lags {
		least = min(least, max(lag, g.health.Latency(settleTime, now)))
	}
	for g, lag := range lags {
		if lag != noPing {
			g.health.Record(lag, lag > lateLag+lateRatio*least, now)
		}
		if g.health.Ejected(now) {
			ejections++
		}
	}
	for _, c := range p.open {
		health := &c.gateway.health
		// If most are ejected, it is an overload, which moving connections would add to.
		if !health.Ejected(now) || health.Latency(settleTime, now) < 3*lateLag || 2*ejections > len(lags) {
			c.promptAt = now
		}
		switch state := c.State(); {
		case state.Silent:
			c.status = silent
		case state.CutOff:
			c.status = cutOff
		case now.Sub(c.promptAt) >= settleTime && !c.replacesSlow:
			c.status = slow
			health.Eject(4*settleTime, now)
		case health.Ejected(now):
			c.status = ejected
		default:
			c.status = good
		}
	}
}

// moveWork takes work away from the connections that are not good, if there is somewhere better.
func (p *pool) moveWork(now time.Time) {
	alternative := slices.ContainsFunc(p.open, func(c *connection) bool { return c.status == good && c.State().Usable })
	for _, c := range p.open {
		if !alternative || c.status != cutOff {
			c.usefulAt = now
		}
		dead := c.status == silent || now.Sub(c.usefulAt) >= settleTime
		switch usable := c.State().Usable; {
		case alternative && dead && !usable:
			c.Close()
		case alternative && c.status != good:
			c.GiveUp(false)
		}
		if c.status >= slow && c.State().Usable {
			p.grow(nil)
		}
	}
}

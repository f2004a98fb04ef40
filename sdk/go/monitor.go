package keelhaul

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// The pool judges its gateways by their pings, which takes no call from any: one that is late gets a rival.
// New calls avoid an ejected gateway at once, and the connection is replaced only if that gateway is silent,
// stays slow or says that it is cut off.
// The policy and its numbers are those of crates/client/src/pool/monitor.rs, which says what each trades.
const (
	lateLag      = 50 * time.Millisecond
	lateRatio    = 3
	slowLag      = 3 * lateLag
	queueBytes   = 64 << 10
	queueShare   = 8
	compareEvery = time.Minute
	// comparisonLasts is how long another gateway's round trip is remembered.
	comparisonLasts = 5 * settleTime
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
		p.pulse.Beat()
		p.mu.Lock()
		p.judge(time.Now())
		p.moveWork(time.Now())
		p.compare(time.Now())
		p.mu.Unlock()
	}
}

// judge gives each gateway's health its worst ping since the last check, and sets every status.
func (p *pool) judge(now time.Time) {
	const noPing = -1
	lags, blamed := map[*gateway]time.Duration{}, map[*gateway]time.Duration{}
	// By its own best, a gateway that was slow from the start would never seem so.
	best, share := time.Duration(math.MaxInt64), queueBytes
	for _, c := range p.open {
		state := c.State()
		best, share = min(best, cmp.Or(state.BestRoundTrip, best)), max(share, state.MovingBytes/queueShare)
	}
	if other := p.compared; other.gateway != nil && now.Sub(other.at) < comparisonLasts {
		best, lags[other.gateway] = min(best, other.roundTrip), noPing
	}
	for _, c := range p.open {
		if _, seen := lags[c.gateway]; !seen {
			lags[c.gateway] = noPing
		}
		lag, isNews := c.Lag(best, pollPeriod)
		if isNews {
			lags[c.gateway] = max(lags[c.gateway], lag)
			if c.State().MovingBytes < share { // or else its pings wait in a queue of its own
				blamed[c.gateway] = max(blamed[c.gateway], lag)
			}
			c.load.Record(lag, now) // so that no request has to find out that it is still slow
		}
		// One with little work has too few pings to be judged, and a comparison may show that an old ping was late.
		if lag > lateLag {
			c.Probe()
		}
	}
	least, ejections := time.Duration(math.MaxInt64), 0
	for g, lag := range lags {
		least = min(least, max(lag, g.health.Latency(settleTime, now)))
	}
	for g, lag := range lags {
		if lag != noPing {
			g.health.Record(lag, blamed[g] > lateLag+lateRatio*least, now)
		}
		if g.health.Ejected(now) {
			ejections++
		}
	}
	for _, c := range p.open {
		health := &c.gateway.health
		// If most are ejected, it is an overload, which moving connections would add to.
		if !health.Ejected(now) || health.Latency(settleTime, now) < slowLag || 2*ejections > len(lags) {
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

// comparison is the round trip to a gateway that was dialled only to find that out.
type comparison struct {
	gateway   *gateway
	roundTrip time.Duration
	at        time.Time
}

// compare times another gateway now and then, if all connections lead to one that may be slow.
func (p *pool) compare(now time.Time) {
	connections, _ := p.usable()
	if len(connections) == 0 || slices.ContainsFunc(connections, func(c *connection) bool { return c.gateway != connections[0].gateway }) {
		return
	}
	c := connections[0]
	state := c.State()
	mayBeSlow := state.Streams > 0 && state.MovingBytes < queueBytes && state.BestRoundTrip+c.gateway.health.Latency(settleTime, now) >= slowLag
	if !mayBeSlow || len(p.gateways) < 2 || now.Sub(c.comparedAt) < compareEvery {
		return
	}
	c.comparedAt = now
	others := slices.DeleteFunc(slices.Clone(p.gateways), func(g *gateway) bool { return g == c.gateway })
	go p.time(others[rand.N(len(others))])
}

func (p *pool) time(g *gateway) {
	conn, welcome, err := p.visit(g)
	if err != nil {
		return
	}
	defer conn.Close()
	if waitFor(p.life, time.After(answerTime)) && !welcome.CutOff && conn.State().BestRoundTrip > 0 {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.compared = comparison{g, conn.State().BestRoundTrip, time.Now()}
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
		if alternative && dead && !c.State().Usable {
			c.Close()
		}
		p.moveStuckUploads(c, now)
		if c.status >= slow && c.State().Usable {
			p.grow(nil)
		}
	}
}

package keelhaul

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/health"
	"github.com/keelhaul/keelhaul/sdk/go/internal/hedge"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// The monitor looks for cause to doubt a gateway, which a trial then judges. The policy and its numbers are
// those of crates/client/src/pool/monitor.rs, which says what each trades.
const (
	lateLag      = hedge.LeastDelay / 2
	compareEvery = time.Minute
	// An upload that has stood still for doubtAfter has its gateway tried.
	doubtAfter = 250 * time.Millisecond
)

const (
	good    = health.Good
	ejected = health.Ejected
	slow    = health.Slow
	cutOff  = health.CutOff
	silent  = health.Silent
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
		p.lookForDoubt(time.Now())
		p.moveWork(time.Now())
		p.lookAtShares(time.Now())
		p.compare(time.Now())
		p.mu.Unlock()
	}
}

func (p *pool) lookForDoubt(now time.Time) {
	// By its own best, a gateway that was slow from the start would never seem so.
	best := time.Duration(math.MaxInt64)
	for _, c := range p.open {
		best = min(best, cmp.Or(c.State().BestRoundTrip, best))
	}
	for _, c := range p.open {
		lag, isNews := c.Lag(best, pollPeriod)
		if isNews {
			c.load.RecordLag(lag, now) // so that no request has to find out that it is still slow
		}
		// One with little work has too few pings for that, and a comparison may show that an old ping was late.
		if lag > lateLag {
			c.Probe()
		}
		c.judge(now)
		if bucket, name, isStuck := c.StuckUpload(doubtAfter); isStuck && !c.holdsCalls(c.isBusy()) {
			if !c.trickles() {
				p.doubt(c, &pb.Trial{Bucket: bucket, Name: name}, now)
			}
		} else if (isNews && lag > lateLag) || c.State().CutOff || c.status != good {
			p.doubt(c, &pb.Trial{}, now)
		}
	}
}

// judge brings the connection's status up to date.
func (c *connection) judge(now time.Time) {
	switch c.status = c.record.Status(now); {
	case c.State().Silent:
		c.status = silent
	case c.status == slow && (c.replacesSlow || c.doesItsPart):
		c.status = ejected
	case c.status >= slow:
		c.gateway.shunned.Begin(now)
	}
}

// compare dials another gateway now and then, if all connections lead to one whose best ping was so late that
// another could outrun it.
func (p *pool) compare(now time.Time) {
	connections, _ := p.usable()
	if len(connections) == 0 || slices.ContainsFunc(connections, func(c *connection) bool { return c.gateway != connections[0].gateway }) {
		return
	}
	c := connections[0]
	state := c.State()
	if state.Streams > 0 && state.MovingBytes < queueBytes && state.BestRoundTrip >= 3*lateLag && now.Sub(c.comparedAt) >= compareEvery {
		c.comparedAt = now
		p.dialDetour(c.gateway)
	}
}

// moveWork takes work away from the connections that are not good, if there is somewhere better.
func (p *pool) moveWork(now time.Time) {
	alternative := slices.ContainsFunc(p.open, func(c *connection) bool { return c.status == good && c.State().Usable })
	for _, c := range p.open {
		if alternative && c.status >= cutOff && !c.State().Usable {
			c.Close()
		}
		p.moveStuckUploads(c)
		if c.status >= slow && c.State().Usable {
			p.grow(nil)
		}
	}
}

package keelhaul

import (
	"cmp"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/health"
	"github.com/keelhaul/keelhaul/sdk/go/internal/hedge"
	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// What a late attempt asks of the pool. This follows crates/client/src/pool/rivals.rs.

const (
	// queueLag is the lag of a ping that has met a queue.
	queueLag = hedge.LeastDelay / 3
	// A connection that has lately carried queueBytes may have a queue of its own.
	queueBytes = 64 << 10
	// A gateway whose pings usually lag by busyLag is busy, and one ping in a hundred then lags by lateInLags times that.
	busyLag    = 10 * time.Millisecond
	lateInLags = 8
)

// whereIfLate pays for a rival and returns its connection, if an attempt that has waited since then is late.
// Otherwise it says when to ask again.
func (p *pool) whereIfLate(step hedge.Step, since time.Time, tried []*gateway, hasExcuse func() bool) (*connection, time.Duration) {
	waited := time.Since(since)
	early := p.hedges.Patience(step, hedge.Elsewhere{}) - waited
	// An excuse is looked for a little early, since that may take a ping.
	if early <= hedge.LeastDelay/2 && !hasExcuse() && early <= 0 {
		p.mu.Lock()
		conn, elsewhere := p.forRival(tried, step != hedge.Transfer)
		p.mu.Unlock()
		if conn != nil && waited >= p.hedges.Patience(step, elsewhere) && p.hedges.TrySpend() {
			return conn, 0
		}
	}
	return nil, max(early, lookAgain, waited/looksPerDoubling)
}

// forRival returns the best connection that has a slot and leads to none of tried. If all lead to the last
// of those, it dials another.
func (p *pool) forRival(tried []*gateway, small bool) (*connection, hedge.Elsewhere) {
	now, last := time.Now(), tried[len(tried)-1]
	others := slices.DeleteFunc(slices.Clone(p.open), func(c *connection) bool {
		return c.gateway == last || !c.State().Usable || (c.spareFor != noTransfer && c.spareFor != detouring)
	})
	if len(others) == 0 {
		p.dialDetour(last)
	}
	others = slices.DeleteFunc(others, func(c *connection) bool {
		state := c.State()
		return slices.Contains(tried, c.gateway) || c.status > slow || !(state.HasSlot || (small && state.HasReserved))
	})
	if len(others) == 0 {
		return nil, hedge.Elsewhere{}
	}
	cost := func(c *connection) time.Duration {
		if c.isInTrouble() {
			return time.Hour + c.load.Cost(now)
		}
		return c.load.Cost(now)
	}
	best := slices.MinFunc(others, func(a, b *connection) int { return cmp.Compare(cost(a), cost(b)) })
	return best, hedge.Elsewhere{RoundTrip: best.State().BestRoundTrip, Waiting: best.load.Waiting(now)}
}

// roomBeyond returns a connection to another gateway that has a slot for a small stream, if there is one.
func (p *pool) roomBeyond(avoid avoidance, own *gateway) *connection {
	p.mu.Lock()
	defer p.mu.Unlock()
	conn, _ := p.forRival([]*gateway{avoid.lacking, own}, true)
	return conn
}

// isQueued reports whether a stream may only be waiting behind the bytes that its connection is carrying.
func (p *pool) isQueued(c *connection, stream *mux.Stream) bool {
	bytes := c.State().MovingBytes
	if bytes > 0 && stream.WaitsItsTurn(hedge.LeastDelay) || p.awaitsItsTurn(c, stream) {
		return true
	} else if bytes < queueBytes {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, each := range p.open { // the answers are for the next time that this is asked
		each.Ping()
	}
	return p.hasOwnQueue(c)
}

// awaitsItsTurn reports whether a transfer is only waiting for its turn on a full network, as it would at
// another gateway (T-72).
func (p *pool) awaitsItsTurn(c *connection, stream *mux.Stream) bool {
	isSlow := func(it *connection) bool { return it.State().TurnWait >= hedge.LeastDelay }
	if !isSlow(c) || !stream.IsWithinTurn() {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.open, func(other *connection) bool { return other.gateway != c.gateway && isSlow(other) })
}

// hasOwnQueue reports whether this client's own bytes may be what delays c. A slow link at this end delays all
// connections that are busy. If another gateway's is as busy and has no queue, the fault is at the far end.
func (p *pool) hasOwnQueue(c *connection) bool {
	bytes := c.State().MovingBytes
	isWitness := func(other *connection) bool {
		return other.gateway != c.gateway && 2*other.State().MovingBytes >= bytes && !other.lags()
	}
	return bytes >= queueBytes && c.lags() && !slices.ContainsFunc(p.open, isWitness)
}

// isAsBusyAsOthers reports whether c is carrying blocks, and lags no more than is to be expected while every other
// gateway's does.
func (p *pool) isAsBusyAsOthers(c *connection, now time.Time) bool {
	var lags []time.Duration
	for _, other := range p.open {
		if other.gateway != c.gateway && other.State().Usable {
			lags = append(lags, other.load.UsualLag(now))
		}
	}
	if len(lags) == 0 {
		return false
	}
	state, least := c.State(), slices.Min(lags)
	lag, known := c.Lag(state.BestRoundTrip, answerTime)
	return least >= busyLag && state.MovingBytes >= queueBytes && known && lag < lateInLags*least && !state.CutOff
}

// wasOutrun notes that a small call at g has lost a race by far.
func (p *pool) wasOutrun(g *gateway) { p.blame(g, health.Unanswered) }

// wasOvertaken has c's gateway tried, since a download has moved from it. That proves nothing: new streams go first, so
// a rival wins wherever bulk takes turns.
func (p *pool) wasOvertaken(c *connection, bucket, name string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.doubt(c, &pb.Trial{Bucket: bucket, Name: name}, time.Now())
}

func (p *pool) blame(g *gateway, loss health.Loss) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.open {
		if c.gateway == g {
			c.record.WasOutrun(loss, time.Now())
			c.judge(time.Now())
		}
	}
}

// isInTrouble reports whether there is lately some sign that its gateway cannot serve.
func (c *connection) isInTrouble() bool { return c.status != good }

// holdsCalls reports whether what stands still on it would probably move on another, if it isBusy or if it is not.
func (c *connection) holdsCalls(isBusy bool) bool {
	return c.status >= cutOff || c.record.HoldsCalls(isBusy, time.Now())
}

// isBusy reports whether blocks are crossing it, or its gateway says that it holds them back (T-72).
func (c *connection) isBusy() bool {
	state := c.State()
	return state.TurnWait > 0 || time.Since(state.MovedAt) < doubtAfter+state.Slack
}

// lags reports whether its latest ping has met a queue.
func (c *connection) lags() bool {
	lag, known := c.Lag(c.State().BestRoundTrip, answerTime)
	return known && lag >= queueLag
}

// trickles reports whether it lags while its gateway is being heard, and moves too little to tell whose link is
// the cause. Blocks that have left long ago may still be in a router's queue.
func (c *connection) trickles() bool {
	state := c.State()
	return state.MovingBytes < queueBytes && state.IsHeard && c.lags()
}

// moveStuckUploads takes from c the uploads that stand still, if its gateway has lost a race and another has not.
// They cannot race themselves, and a slow disk stops them on any gateway.
func (p *pool) moveStuckUploads(c *connection) {
	if _, _, isStuck := c.StuckUpload(answerTime); !isStuck || !c.holdsCalls(c.isBusy()) || c.trickles() {
		return
	}
	if other, elsewhere := p.forRival([]*gateway{c.gateway}, false); other != nil && !other.holdsCalls(false) {
		c.GiveUpStuckUploads(p.hedges.Patience(hedge.Transfer, elsewhere), p.hedges.TrySpend)
	}
}

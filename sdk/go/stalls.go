package keelhaul

import (
	"slices"
	"time"
)

// Small operations leave a gateway that has stopped long before the monitor would move them. The policy
// and its numbers are those of crates/client/src/pool/stalls.rs, which says what each trades.
const (
	stallCheckEvery = 25 * time.Millisecond
	timesTheSlack   = 4
)

// beginSmall counts a small operation in the load of its connection.
func (p *pool) beginSmall(c *connection, at time.Time) {
	c.load.Begin(at)
	select {
	case p.smallBegan <- struct{}{}:
	default:
	}
}

// watchForStalls sleeps unless a small operation is outstanding.
func (p *pool) watchForStalls() {
	for waitFor(p.life, p.smallBegan) {
		for asleepAt := time.Now(); waitFor(p.life, time.After(stallCheckEvery)); asleepAt = time.Now() {
			// After a pause of this process, answers may be waiting unread.
			if time.Since(asleepAt) < 2*stallCheckEvery && !p.checkForStalls() {
				break
			}
		}
	}
}

func (p *pool) checkForStalls() (anyOutstanding bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	busy := func(c *connection) bool { return c.load.Outstanding() > 0 }
	leastSlack := time.Hour
	for _, c := range p.open {
		leastSlack = min(leastSlack, c.Quiet().Slack)
	}
	slackOf := func(c *connection) time.Duration { return min(c.Quiet().Slack, leastSlack+4*c.State().BestRoundTrip) }
	anyLate := slices.ContainsFunc(p.open, func(c *connection) bool { return busy(c) && c.Quiet().Silence > slackOf(c) })
	for _, c := range p.open {
		quiet := c.Quiet()
		// The others are pinged to show that the trouble is not at this end.
		if (anyLate || busy(c)) && quiet.Unheard >= stallCheckEvery+slackOf(c) {
			c.Ping()
		}
		answers := func(other *connection) bool {
			return other.gateway != c.gateway && other.status == good && other.State().Usable && other.Quiet().Unheard < quiet.Silence/2
		}
		if slack := timesTheSlack * slackOf(c); quiet.Silence > slack && slices.ContainsFunc(p.open, answers) {
			c.load.Record(quiet.Silence, time.Now())
			if quiet.Silence >= pollPeriod+slack {
				c.GiveUp(false)
			}
		}
	}
	return slices.ContainsFunc(p.open, busy)
}

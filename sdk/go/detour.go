package keelhaul

import (
	"math/rand/v2"
	"slices"
	"time"
)

// A detour is one more connection, when all the others lead to one gateway. This follows
// crates/client/src/pool/detour.rs, which gives the reasons.

// detourSearch is guarded by pool.mu.
type detourSearch struct {
	isDialling bool
	refused    *gateway      // the last of an unbroken run that gave no detour
	pause      time.Duration // what would follow one more of those
	notBefore  time.Time
}

// dialDetour sees to it that a detour will lead to another gateway than own.
func (p *pool) dialDetour(own *gateway) {
	search, now := &p.detour, time.Now()
	at := slices.IndexFunc(p.open, func(c *connection) bool { return c.spareFor == detouring && c.State().Usable })
	if search.isDialling || now.Before(search.notBefore) || (at >= 0 && p.open[at].gateway != own) {
		return
	}
	if now.Sub(search.notBefore) > settleTime {
		*search = detourSearch{}
	}
	others := slices.DeleteFunc(slices.Clone(p.gateways), func(g *gateway) bool { return g == own || now.Before(g.notBefore) })
	if len(others) == 0 {
		return
	}
	trusted := slices.DeleteFunc(slices.Clone(others), func(g *gateway) bool {
		return g == search.refused || (search.refused == nil && (g.failures > 0 || g.shunned.IsActive(now)))
	})
	if len(trusted) > 0 {
		others = trusted
	}
	if at >= 0 { // the other connections have followed it, and now its own gateway is in trouble
		p.open[at].Retire()
	}
	search.isDialling = true
	go p.tryDetour(others[rand.N(len(others))])
}

func (p *pool) tryDetour(g *gateway) {
	conn, welcome, err := p.connect(g.address, encode(p.hello()), settleTime)
	if err == nil && welcome.CutOff {
		conn.Close()
		err = errNoAnswer
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if err == nil {
		p.detour = detourSearch{notBefore: time.Now().Add(pollPeriod)} // it may be lost at once
		go p.retireWhenIdle(p.addSpare(detouring, g, conn, welcome), 5*settleTime)
		return
	}
	pause := p.detour.pause
	p.detour = detourSearch{
		refused:   g,
		pause:     min(max(2*pause, pollPeriod), settleTime),
		notBefore: time.Now().Add(pause + rand.N(pause+1)),
	}
}

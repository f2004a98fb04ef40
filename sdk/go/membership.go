package keelhaul

import (
	"math/rand/v2"
	"slices"
	"time"
)

// askEvery is that of crates/client/src/pool/membership.rs, which says what it trades.
const askEvery = time.Minute

// askForGateways shakes hands now and then, since only a welcome tells of gateways that have joined.
func (p *pool) askForGateways() {
	for !p.config.NoDiscovery && waitFor(p.life, time.After(askEvery+rand.N(askEvery))) {
		p.mu.Lock()
		sound := slices.DeleteFunc(slices.Clone(p.open), func(c *connection) bool { return c.status != good })
		p.mu.Unlock()
		if len(sound) == 0 {
			continue
		}
		if conn, welcome, err := p.visit(sound[0].gateway); err == nil {
			conn.Close()
			p.mu.Lock()
			p.learn(welcome.Gateways)
			p.mu.Unlock()
		}
	}
}

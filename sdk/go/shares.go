package keelhaul

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/health"
	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
)

// A connection whose transfers wait for its gateway, while another's do not, is relieved by one to another gateway.
// Its streams go on. This follows leave_behind in crates/client/src/pool/connector.rs.
const (
	// A connection is looked at, and its gateway then avoided, for one to two of these.
	lookAtShares = 2 * settleTime / 3
	relief       = 32 * time.Second
)

// share is what a connection has delivered, and what has followed from that. It is guarded by pool.mu.
type share struct {
	delivery    health.Delivery
	lot         health.Lot
	lookAt      time.Time
	doesItsPart bool        // so its gateway is only busy, if it loses its trials
	isBehind    bool        // it is to be relieved
	relief      *connection // which has relieved it
	isRelief    bool        // it has relieved another
}

func (p *pool) lookAtShares(now time.Time) {
	for _, c := range p.open {
		down, up := c.Flows()
		c.delivery.Add(health.Delivery{Streams: float64(c.State().Streams), Down: flowOf(down), Up: flowOf(up)})
	}
	connections, _ := p.usable()
	for _, c := range connections {
		if c.doesItsPart = c.delivery.DoesItsPart(deliveriesBeside(c, connections)); now.Before(c.lookAt) {
			continue
		}
		chance := c.lot.Chance(c.delivery.Shortfall(deliveriesBeside(c, connections)))
		c.lookAt = now.Add(lookAtShares + rand.N(lookAtShares))
		// One that has left a gateway stays where it is: its own work may be the cause. A stalled stream can keep a
		// retired connection for ever, so their number is bounded, and the return needs one too.
		mayLeave := !c.replacesSlow && !c.isRelief && len(p.open)+1 < 2*p.config.Connections
		c.isBehind = mayLeave && rand.Float64() < chance
		if c.isBehind {
			c.gateway.shunned.BeginFor(relief+rand.N(relief), now)
		}
	}
	if slices.ContainsFunc(connections, func(c *connection) bool { return c.isBehind }) {
		p.grow(nil)
	}
}

// deliveriesBeside is what the connections to other gateways than c's deliver.
func deliveriesBeside(c *connection, connections []*connection) (others []health.Delivery) {
	for _, other := range connections {
		if other.gateway != c.gateway {
			others = append(others, other.delivery)
		}
	}
	return others
}

func flowOf(f mux.Flow) health.Flow {
	return health.Flow{Bytes: float64(f.Bytes), Waiting: float64(f.Waiting)}
}

// reliefOf returns the connection that has relieved c, if that is well and has a slot.
func (p *pool) reliefOf(c *connection) *connection {
	p.mu.Lock()
	defer p.mu.Unlock()
	if it := c.relief; it != nil && it.status == good && it.State().Usable && it.State().HasSlot {
		return it
	}
	return nil
}

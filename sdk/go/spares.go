package keelhaul

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/health"
	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// Spare connections are for transfers that wait for slots whose holders may be waiting for them (P5.j).
// The policy is that of crates/client/src/pool/spares.rs, which gives the reasons.

// transfer is a kind of stream that has a spare of its own.
type transfer int

const (
	noTransfer transfer = iota
	uploading
	downloading
	resuming  // a download that has lost its stream
	detouring // no transfer, but what is late at the only gateway that the pool is connected to
)

type spares struct {
	uploads, downloads atomic.Int32              // how many streams are open
	openedAt           atomic.Pointer[time.Time] // when one that is not small last got a slot
	dialling           [resuming + 1]bool        // guarded by pool.mu
}

// counts returns how many streams are open in the direction of t, and in the other.
func (s *spares) counts(t transfer) (own, opposite *atomic.Int32) {
	if t == uploading {
		return &s.uploads, &s.downloads
	}
	return &s.downloads, &s.uploads
}

func (o *operation) transfer() transfer {
	switch {
	case o.request.GetPut() != nil:
		return uploading
	case o.request.GetGet() == nil && o.request.GetFollow() == nil:
		return noTransfer
	case o.isResumed:
		return resuming
	}
	return downloading
}

// spare returns the spare for t, if there is one. If not, it may dial, so that the next answer is another.
func (p *pool) spare(t transfer) *connection {
	_, opposite := p.spares.counts(t)
	// Transfers that move say nothing: one of them may go on for ever beside those that wait for each other.
	openedAt := p.spares.openedAt.Load()
	isStuck := opposite.Load() > 0 && (openedAt == nil || time.Since(*openedAt) >= settleTime)
	p.mu.Lock()
	defer p.mu.Unlock()
	if i := slices.IndexFunc(p.open, func(c *connection) bool { return c.spareFor == t && c.status == good && c.State().Usable }); i >= 0 {
		return p.open[i]
	}
	if beside, _ := p.choose(avoidance{}, false); isStuck && beside != nil && beside.status == good && !p.spares.dialling[t] {
		p.spares.dialling[t] = true
		go p.keepSpare(t, beside.gateway)
	}
	return nil
}

// keepSpare dials a spare, and retires it once it has no stream.
func (p *pool) keepSpare(t transfer, g *gateway) {
	defer func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.spares.dialling[t] = false
	}()
	conn, welcome, err := p.connect(g.address, encode(p.hello()), dialTimeout)
	if err != nil {
		waitFor(p.life, time.After(settleTime+rand.N(settleTime)))
		return
	}
	p.mu.Lock()
	added := p.addSpare(t, g, conn, welcome)
	p.mu.Unlock()
	p.retireWhenIdle(added, settleTime)
}

// addSpare needs pool.mu.
func (p *pool) addSpare(t transfer, g *gateway, conn *mux.Conn, welcome *pb.Welcome) *connection {
	added := &connection{Conn: conn, gateway: g, origin: welcome.Origin, load: health.NewLoad(time.Now()), spareFor: t}
	p.open = append(p.open, added)
	go p.supervise(added)
	return added
}

// retireWhenIdle keeps c for at least so long, and until it has no stream.
func (p *pool) retireWhenIdle(c *connection, least time.Duration) {
	for pause := least; waitFor(p.life, time.After(pause)); pause = settleTime {
		if state := c.State(); !state.Usable || state.Streams == 0 {
			break
		}
	}
	c.Retire()
}

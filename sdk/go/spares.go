package keelhaul

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/health"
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
	dialling           [detouring + 1]bool       // guarded by pool.mu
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
	conn, welcome, err := p.connect(g.address, encode(p.hello()))
	if err == nil && t == detouring && welcome.CutOff {
		conn.Close()
		err = errNoAnswer
	}
	if err != nil {
		waitFor(p.life, time.After(settleTime+rand.N(settleTime)))
		return
	}
	now := time.Now()
	added := &connection{Conn: conn, gateway: g, origin: welcome.Origin, load: health.NewLoad(now), spareFor: t}
	p.mu.Lock()
	p.open = append(p.open, added)
	p.mu.Unlock()
	go p.supervise(added)
	for waitFor(p.life, time.After(settleTime)) {
		isYoung := t == detouring && time.Since(now) < 5*settleTime
		if state := conn.State(); !state.Usable || (state.Streams == 0 && !isYoung) {
			break
		}
	}
	conn.Retire()
}

package mux

import (
	"sync"
	"time"
)

// These numbers are those of crates/client/src/pool/pulse.rs.
const (
	shortestPause = time.Second
	pausesKept    = 16
)

// Pulse tells of the time in which the process did not run, by the gaps between its beats.
type Pulse struct {
	mu     sync.Mutex
	ranAt  time.Time // zero until the first beat
	pauses []pause
}

type pause struct{ start, end time.Time }

// Beat must be called several times a second, once it has been.
func (p *Pulse) Beat() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.noteRunning()
	p.ranAt = time.Now()
}

func (p *Pulse) noteRunning() {
	if now := time.Now(); !p.ranAt.IsZero() && now.Sub(p.ranAt) >= shortestPause {
		p.pauses = append(p.pauses[max(len(p.pauses)+1-pausesKept, 0):], pause{p.ranAt, now})
		p.ranAt = now
	}
}

func (p *Pulse) pausedSince(since time.Time) (total time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.noteRunning() // the caller may have woken before the next beat
	for _, pause := range p.pauses {
		total += max(pause.end.Sub(later(pause.start, since)), 0)
	}
	return total
}

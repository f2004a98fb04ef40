package health

import (
	"math"
	"sync"
	"time"
)

const (
	halfLife = time.Second
	// Longest is the most that one request counts for.
	Longest = 500 * time.Millisecond

	lagSamples     = 32
	lagsPerRequest = 8
	// So many outstanding requests double the cost.
	crowd = 8
)

// Load is how long a small operation should expect to wait on one connection: by a latency that rises at
// once and falls slowly, or by the usual lag of its pings, and by the requests that are outstanding. It follows
// crates/client/src/pool/load.rs, and is safe for concurrent use.
type Load struct {
	epoch time.Time // the other times are counted from it

	mu           sync.Mutex
	peak, peakAt time.Duration
	lag, lags    time.Duration // the usual one, and of how many pings it is the mean
	outstanding  int
	starts       time.Duration // the sum of the times at which those began
}

// NewLoad returns the load of a connection that has just been made.
func NewLoad(now time.Time) *Load { return &Load{epoch: now} }

// Record notes how long an answer took.
func (l *Load) Record(took time.Duration, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.record(took, now)
}

// RecordLag notes by how much a ping was late, or is.
func (l *Load) RecordLag(lag time.Duration, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lags = min(l.lags+1, lagSamples)
	l.lag = (l.usualLag(now)*(l.lags-1) + min(lag, Longest)) / l.lags
	l.record(lag, now)
}

// UsualLag is the mean of its latest pings' lags.
func (l *Load) UsualLag(now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.usualLag(now)
}

// usualLag fades with the peak, or a gateway would be passed over for a minute after one bad second.
func (l *Load) usualLag(now time.Time) time.Duration { return min(l.lag, l.faded(now)) }

func (l *Load) record(took time.Duration, now time.Time) {
	l.peak, l.peakAt = max(l.faded(now), min(took, Longest)), now.Sub(l.epoch)
}

// Begin counts a request as outstanding, until End is given the same start.
func (l *Load) Begin(start time.Time) { l.count(1, start) }

// End notes that a request is over, whether or not it was answered.
func (l *Load) End(start, now time.Time) {
	l.count(-1, start)
	l.Record(now.Sub(start), now)
}

// Waiting is the mean age of the requests that have begun and not ended.
func (l *Load) Waiting(now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.waiting(now)
}

func (l *Load) waiting(now time.Time) time.Duration {
	if l.outstanding == 0 {
		return 0
	}
	return now.Sub(l.epoch) - l.starts/time.Duration(l.outstanding)
}

// Cost is that of one more request. The age of those that are outstanding counts as a latency too,
// so a gateway that has stopped answering is noticed before any request has ended.
func (l *Load) Cost(now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(l.latency(now), lagsPerRequest*l.usualLag(now)) * time.Duration(crowd+l.outstanding) / crowd
}

// Latency is the longest that an answer or a ping has lately taken, or that answers are taking.
func (l *Load) Latency(now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.latency(now)
}

func (l *Load) latency(now time.Time) time.Duration {
	return max(l.faded(now), min(l.waiting(now), Longest))
}

func (l *Load) count(change int, start time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.outstanding += change
	l.starts += time.Duration(change) * start.Sub(l.epoch)
}

func (l *Load) faded(now time.Time) time.Duration {
	age := max(now.Sub(l.epoch)-l.peakAt, 0)
	return time.Duration(float64(l.peak) * math.Exp2(-float64(age)/float64(halfLife)))
}

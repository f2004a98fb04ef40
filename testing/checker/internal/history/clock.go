package history

import (
	"cmp"
	"maps"
	"slices"
	"sort"
)

// Clock is the clock of one process. Finish moves every time on to the reference clock, which is
// that of a run's first part: a start to the earliest that it can have been, and an end to the latest.
type Clock struct {
	Part int
	// Bounds are in order of time. With none, the clock is taken to be the reference.
	Bounds []Bounds
	// Widest is the most doubt about the start of any call. Finish sets it.
	Widest int64

	// follows are the clocks of sections that had ended before this clock's first began.
	follows []*Clock
	calls   []*Call
	readers []*Reader
	lastEnd int64
}

// Bounds say that when a clock showed At, it was ahead of the reference by Low to High.
type Bounds struct {
	At   int64 `json:"at_ns"`
	Low  int64 `json:"low_ns"`
	High int64 `json:"high_ns"`
}

// Before its first measurement and after its last, a clock may drift by one part in so many. That
// is twice the fastest that NTP slews one.
const driftDivisor = 1000

// Clocks returns the clock of each process.
func (h *History) Clocks() []*Clock {
	byPart := func(a, b *Clock) int { return a.Part - b.Part }
	return slices.SortedFunc(maps.Values(h.clocks), byPart)
}

func (h *History) clockNamed(name string) *Clock {
	if h.clocks[name] == nil {
		h.clocks[name] = &Clock{}
	}
	return h.clocks[name]
}

// offset bounds how far ahead the clock was when it showed t. Between two measurements it may have
// drifted or jumped at any moment, so both count.
func (c *Clock) offset(t int64) (low, high int64) {
	if len(c.Bounds) == 0 {
		return 0, 0
	}
	next := sort.Search(len(c.Bounds), func(i int) bool { return c.Bounds[i].At >= t })
	a, b := c.Bounds[max(next-1, 0)], c.Bounds[min(next, len(c.Bounds)-1)]
	drift := max(a.At-t, t-b.At, 0) / driftDivisor
	return min(a.Low, b.Low) - drift, max(a.High, b.High) + drift
}

func (h *History) alignClocks() {
	// Whatever a clock follows, it follows all that that follows too. So this puts it later.
	clocks := h.Clocks()
	slices.SortFunc(clocks, func(a, b *Clock) int { return len(a.follows) - len(b.follows) })
	for _, clock := range clocks {
		slices.SortFunc(clock.Bounds, func(a, b Bounds) int { return cmp.Compare(a.At, b.At) })
		clock.align()
	}
}

func (c *Clock) align() {
	// A read-back has no measurements. If its clock says that it came too soon, its clock is behind.
	var followed, behind int64
	for _, earlier := range c.follows {
		followed = max(followed, earlier.lastEnd)
	}
	for _, call := range c.calls {
		if followed > 0 {
			behind = max(behind, followed+1-call.Start())
		}
	}
	earliest := func(t int64) int64 { _, high := c.offset(t); return t - high + behind }
	latest := func(t int64) int64 { low, _ := c.offset(t); return t - low + behind }
	for _, call := range c.calls {
		for i := range call.Attempts {
			attempt := &call.Attempts[i]
			c.Widest = max(c.Widest, latest(attempt.Start)-earliest(attempt.Start))
			attempt.Start, attempt.End = earliest(attempt.Start), latest(attempt.End)
		}
		if call.WaitsUntil != 0 {
			call.WaitsUntil = earliest(call.WaitsUntil)
		}
		call.Result.End = latest(call.Result.End)
		c.lastEnd = max(c.lastEnd, call.Result.End)
	}
	for _, reader := range c.readers {
		for i := range reader.Pages {
			page := &reader.Pages[i]
			page.Start, page.End = earliest(page.Start), latest(page.End)
		}
	}
	c.calls, c.readers = nil, nil
}

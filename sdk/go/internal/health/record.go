package health

import "time"

const (
	settleTime   = 2 * time.Second
	shortestRest = 125 * time.Millisecond
	longestRest  = settleTime
)

// Status is the pool's judgement of a connection. Better is less.
type Status int

const (
	Good    Status = iota
	Ejected        // its gateway has lately lost a race, so new calls avoid it
	Slow           // it has lost every trial for a while, so it is replaced, and its downloads move
	CutOff         // the same, and it could not serve at all, so its uploads move too
	Silent
)

// Verdict is how a trial has ended.
type Verdict int

const (
	NotHeld Verdict = iota // there was no slot for it
	Cleared                // no other gateway did far better
	Outrun
	Failed // it was outrun, and could not serve though its link is well
)

// Loss is what became of an attempt that has lost a race by far. Worse is more.
type Loss int

const (
	Late       Loss = iota
	Unanswered      // it has been given up, or has had long enough
	Unserved        // it is a trial, and the gateway could not serve it though its link is well
)

// Record is what races and trials have shown of one connection's gateway. It is not safe for concurrent use.
type Record struct {
	outrunAt     time.Time
	unansweredAt time.Time
	unservedAt   time.Time
	losingSince  time.Time // zero unless it has lost its latest trial
	earned       Status    // by that run of losses
	isOnTrial    bool
	restsFrom    time.Time
	rest         time.Duration
}

// Status is never Silent.
func (r *Record) Status(now time.Time) Status {
	switch {
	case !r.losingSince.IsZero():
		return r.earned
	case now.Sub(r.outrunAt) < settleTime:
		return Ejected
	}
	return Good
}

// WasOutrun notes that an attempt at the gateway has lost a race by far.
func (r *Record) WasOutrun(loss Loss, now time.Time) {
	if r.outrunAt = now; loss >= Unanswered {
		r.unansweredAt = now
	}
	if loss == Unserved {
		r.unservedAt = now
	}
}

// HoldsCalls reports whether the gateway has lately left a call unanswered that another has answered. One that
// isBusy does that now and then, so it must have failed a trial.
func (r *Record) HoldsCalls(isBusy bool, now time.Time) bool {
	if isBusy {
		return now.Sub(r.unservedAt) < settleTime
	}
	return now.Sub(r.unansweredAt) < settleTime
}

// BeginTrial reports whether a trial may begin now. If so, EndTrial must follow.
func (r *Record) BeginTrial(now time.Time) bool {
	isDue := !r.isOnTrial && now.Sub(r.restsFrom) >= r.rest
	r.isOnTrial = r.isOnTrial || isDue
	return isDue
}

// EndTrial returns the rest that follows it. Only trials that are general, and so about no name, can cost a
// gateway its connection.
func (r *Record) EndTrial(verdict Verdict, isGeneral bool, began, ended time.Time) time.Duration {
	isLost := verdict >= Outrun
	if r.rest = min(2*r.rest, longestRest); isLost || began.Sub(r.restsFrom) >= 2*longestRest {
		r.rest = shortestRest
	}
	r.restsFrom, r.isOnTrial = ended, false
	switch {
	case !isGeneral || verdict == NotHeld:
	case !isLost:
		r.losingSince = time.Time{}
	case r.losingSince.IsZero(): // gateways that all lose the catalog do so at different moments
		r.losingSince, r.earned = began, Ejected
	case ended.Sub(r.losingSince) < settleTime:
	case verdict == Failed:
		r.earned = CutOff
	default:
		r.earned = Slow
	}
	return r.rest
}

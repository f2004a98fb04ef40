package keelhaul

import "time"

// The few times from which the pool and the retries take their timers. They are those of
// crates/client/src/timing.rs, which says what each trades.
const (
	// pollPeriod is how often the client checks what it cannot be told of.
	pollPeriod = 100 * time.Millisecond
	// answerTime is the longest that a working gateway should take over a step that needs no storage.
	answerTime = 500 * time.Millisecond
	// settleTime is how long a gateway's state must have lasted before a connection moves because of it.
	settleTime = 2 * time.Second
)

package mux

import (
	"errors"
	"time"
)

// MaxRivals is how many other streams a stream may race.
const MaxRivals = 2

// ErrLate means that a stream has had nothing for as long as its reader would wait. It is still open.
var ErrLate = errors.New("the next block is late")

// A Goal is what a stream must bring, unless it ends first.
type Goal int

const (
	GoalAnswer Goal = iota
	GoalHead
	GoalBlock
)

// race is what else may end a stream's wait. Only the goroutine that waits uses it.
type race struct {
	until         time.Time
	rivals        [MaxRivals]<-chan struct{}
	isInterrupted bool
}

func (r *race) sleep(changed <-chan struct{}, longest time.Duration) {
	limit := time.Now().Add(longest)
	if !r.until.IsZero() && r.until.Before(limit) {
		limit = r.until
	}
	timer := time.NewTimer(time.Until(limit))
	defer timer.Stop()
	select {
	case <-changed:
	case <-r.rivals[0]:
		r.isInterrupted = true
	case <-r.rivals[1]:
		r.isInterrupted = true
	case <-timer.C:
		r.isInterrupted = limit.Equal(r.until)
	}
}

// Await reports whether the stream has reached goal. It waits for that until one of rivals has news, or
// for as long as patience, unless that is 0.
func (s *Stream) Await(goal Goal, patience time.Duration, rivals ...*Stream) bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.awaitGoal(goal, patience, rivals)
}

func (s *Stream) awaitGoal(goal Goal, patience time.Duration, rivals []*Stream) bool {
	if patience > 0 {
		s.race.until = time.Now().Add(patience)
	}
	for i, rival := range rivals {
		s.race.rivals[i] = rival.changed
	}
	s.awaitGranting(func() bool { return s.has(goal) || s.race.isInterrupted })
	s.race = race{}
	return s.has(goal)
}

// Has reports whether the stream has reached goal, and gives it the credit that is due.
func (s *Stream) Has(goal Goal) bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.topUp()
	return s.has(goal)
}

func (s *Stream) has(goal Goal) bool {
	return s.ended || (goal == GoalHead && s.head != nil) || (goal == GoalBlock && len(s.inbox) > 0)
}

// Failure is the error with which the stream has ended before its goal, if it has.
func (s *Stream) Failure(goal Goal) error {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if (goal == GoalHead && s.head != nil) || (goal == GoalBlock && len(s.inbox) > 0) {
		return nil
	}
	return s.err
}

// WaitsItsTurn reports whether the stream's body is in a queue that has moved within so long, beyond the
// link's slack.
func (s *Stream) WaitsItsTurn(within time.Duration) bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return time.Since(s.lastMoved()) < within+s.conn.flow.slack()
}

// IsWithinTurn reports whether the answer has begun, and its next block may only be behind those of others.
func (s *Stream) IsWithinTurn() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.hasBegun() && s.awaitsTurn()
}

// HasCreditOut reports whether the gateway may send a block.
func (s *Stream) HasCreditOut() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.recv.available() > 0
}

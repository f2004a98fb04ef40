package mux

import (
	"encoding/json"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

type clockStep struct {
	Do, Then string
	Ms       time.Duration
	MovesAt  []time.Duration  `json:"moves_at_ms"`
	Paused   [2]time.Duration `json:"paused_ms"`
}

// take reports whether the operation goes on.
func (step clockStep) take(clock *Clock, rests *atomic.Bool) bool {
	began := time.Now()
	at := func(offset time.Duration) time.Time { return began.Add(offset * ms) }
	sleep := func(longest time.Duration) {
		time.Sleep(min(longest, time.Until(at(step.Ms))))
		if time.Now().After(at(step.Paused[0])) {
			time.Sleep(time.Until(at(step.Paused[1])))
		}
	}
	movedAt := func() (last time.Time) {
		for _, offset := range step.MovesAt {
			if !at(offset).After(time.Now()) {
				last = at(offset)
			}
		}
		return last
	}
	if rests.Store(step.Do == "rest"); step.Do == "be away" {
		time.Sleep(step.Ms * ms)
	}
	for time.Now().Before(at(step.Ms)) {
		if !clock.Allows(0) {
			return false
		}
		clock.Nap(sleep, movedAt)
	}
	if rests.Store(false); step.Then == "further" {
		clock.GotFurther()
	} else if step.Then != "" {
		clock.EndAttempt(step.Then == "refused")
	}
	return true
}

func TestO82TheSharedCasesOfTheClock(t *testing.T) {
	var table struct {
		Cases []struct {
			Why     string
			Timeout time.Duration `json:"timeout_ms"`
			Wait    time.Duration `json:"waits_for_a_write_ms"`
			Steps   []clockStep
			Left    time.Duration `json:"left_ms"`
		}
	}
	text, err := os.ReadFile("../../../../docs/spec/vectors/clock.json")
	if err != nil || json.Unmarshal(text, &table) != nil || len(table.Cases) == 0 {
		t.Fatal("the table cannot be read: ", err)
	}
	for _, c := range table.Cases {
		synctest.Test(t, func(t *testing.T) {
			clock, rests := NewClockAfter(c.Timeout*ms, c.Wait*ms), new(atomic.Bool)
			clock.StopWhile(rests)
			for _, step := range c.Steps {
				if !step.take(clock, rests) {
					t.Errorf("it has ended early: %s", c.Why)
				}
			}
			stepsEnded := time.Now()
			for clock.Allows(0) {
				clock.Nap(time.Sleep, nil)
			}
			if left := time.Since(stepsEnded); left != c.Left*ms {
				t.Errorf("%v was left: %s", left, c.Why)
			}
		})
	}
}

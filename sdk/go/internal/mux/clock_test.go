package mux

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyTheTimeInWhichTheProcessRanCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := NewClock(time.Second)
		clock.Pulse = new(Pulse)
		for _, gap := range []time.Duration{tick, time.Hour, tick} {
			clock.Pulse.Beat()
			time.Sleep(gap)
		}
		if left := time.Until(clock.Limit()); left != time.Second-2*tick {
			t.Errorf("%v is left", left)
		}
	})
}

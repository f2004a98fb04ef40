package health

import (
	"testing"
	"time"
)

func TestACooldownDoublesOnlyWhileTheTroubleKeepsComingBack(t *testing.T) {
	c, now := Cooldown{}, time.Unix(1, 0)
	for _, step := range [][2]time.Duration{{0, 8}, {7, 16}, {0, 32}, {32, 8}} {
		healthy, cooldown := step[0]*time.Second, step[1]*time.Second
		now = now.Add(healthy)
		for range 10 {
			c.Begin(now)
		}
		if now = now.Add(cooldown); !c.IsActive(now.Add(-time.Millisecond)) || c.IsActive(now) {
			t.Fatalf("after %v of health, the cooldown was not %v", healthy, cooldown)
		}
	}
}

func TestLoadCountsOutstandingRequestsAndRemembersItsPeak(t *testing.T) {
	start := time.Now()
	load, now := NewLoad(start), start.Add(20*time.Millisecond)
	expect := func(at time.Time, want time.Duration) {
		t.Helper()
		if got := load.Cost(at); got != want {
			t.Errorf("the cost is %v, not %v", got, want)
		}
	}
	load.Begin(start)
	load.Begin(now)
	expect(now, 3*10*time.Millisecond)
	load.End(start, now)
	load.End(now, now)
	expect(now, 20*time.Millisecond)
	expect(now.Add(2*halfLife), 5*time.Millisecond)
}

package health

import (
	"testing"
	"time"
)

func TestAPeerIsEjectedOnlyIfItIsLateMoreThanOneTimeInFive(t *testing.T) {
	for every, want := range map[int]bool{6: false, 3: true} {
		h, now := Health{}, time.Unix(1, 0)
		for i := range 600 {
			h.Record(time.Millisecond, i%every == 0, now)
		}
		if h.Ejected(now) != want {
			t.Errorf("late one time in %d: ejected is %v", every, !want)
		}
	}
}

func TestACooldownDoublesOnlyWhileTheTroubleKeepsComingBack(t *testing.T) {
	h, now := Health{}, time.Unix(1, 0)
	for _, step := range [][2]time.Duration{{0, 1000}, {900, 2000}, {0, 4000}, {4000, 1000}} {
		healthy, cooldown := step[0]*time.Millisecond, step[1]*time.Millisecond
		now = now.Add(healthy)
		for range 10 {
			h.Record(time.Second, true, now)
		}
		if now = now.Add(cooldown); !h.Ejected(now.Add(-time.Millisecond)) || h.Ejected(now) {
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

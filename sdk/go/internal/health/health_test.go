package health

import (
	"encoding/json"
	"math"
	"os"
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
	expect(now, 10*time.Millisecond*(crowd+2)/crowd)
	load.End(start, now)
	load.End(now, now)
	expect(now, 20*time.Millisecond)
	expect(now.Add(2*halfLife), 5*time.Millisecond)
}

func TestPingsThatAlwaysLagCostMoreThanOneSlowAnswerAndAreSoonForgotten(t *testing.T) {
	now := time.Now()
	sound, slow := NewLoad(now), NewLoad(now)
	for range 50 {
		now = now.Add(100 * time.Millisecond)
		sound.RecordLag(5*time.Millisecond, now)
		slow.RecordLag(20*time.Millisecond, now)
	}
	if sound.Record(100*time.Millisecond, now); slow.Cost(now) < sound.Cost(now)*5/4 {
		t.Errorf("the slow one costs %v, and the other %v", slow.Cost(now), sound.Cost(now))
	}
	if later := now.Add(8 * halfLife); slow.Cost(later) > time.Millisecond {
		t.Errorf("it still costs %v", slow.Cost(later))
	}
}

func TestO80TheSharedCasesOfShortfalls(t *testing.T) {
	var table struct {
		Shortfalls []struct {
			Why       string
			Own       Delivery
			Others    []Delivery
			Busy      bool
			Shortfall float64
		}
	}
	text, _ := os.ReadFile("../../../../docs/spec/vectors/shares.json")
	if err := json.Unmarshal(text, &table); err != nil || len(table.Shortfalls) == 0 {
		t.Fatal("there are no cases: ", err)
	}
	for _, it := range table.Shortfalls {
		own, others := Delivery{}, make([]Delivery, len(it.Others))
		for range 200 {
			own.Add(it.Own)
			for i, other := range it.Others {
				others[i].Add(other)
			}
		}
		if got := own.Shortfall(others); !(math.Abs(got-it.Shortfall) < 0.01) || own.DoesItsPart(others) != it.Busy {
			t.Errorf("%v: %s", got, it.Why)
		}
	}
}

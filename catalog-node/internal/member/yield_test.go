package member

import (
	"testing"
	"time"

	"keelhaul/catalog-node/internal/peers"
)

func TestOnlyALeaderThatIsItselfTheSlowOneYields(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name             string
		own, a, b        time.Duration // syncs
		toA, toB, across time.Duration
		want             string
	}{
		{"its disk", 50, 2, 1, 1, 1, 1, "b"},
		{"its link", 1, 1, 2, 30, 30, 1, "a"},
		{"a follower's disk", 1, 50, 1, 1, 1, 1, ""},
		{"a follower's link", 1, 1, 1, 30, 1, 30, ""},
		{"every disk", 50, 40, 30, 1, 1, 1, ""},
		{"its disk and another", 50, 1, 50, 1, 1, 1, ""},
		{"every link", 1, 1, 1, 30, 30, 30, ""},
		{"too little to matter", 9, 1, 1, 0, 0, 0, ""},
	} {
		followers := [2]peers.Speed{
			{Name: "a", Sync: c.a * ms, Here: c.toA * ms, Across: c.across * ms},
			{Name: "b", Sync: c.b * ms, Here: c.toB * ms, Across: c.across * ms},
		}
		if got := betterLeader(c.own*ms, followers); got != c.want {
			t.Errorf("%s: the heir is %q, and should be %q", c.name, got, c.want)
		}
	}
}

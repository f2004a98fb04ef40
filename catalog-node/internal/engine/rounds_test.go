package engine

import (
	"cmp"
	"slices"
	"strconv"
	"testing"
)

func TestABatchJoinsNoRoundThatWritesItsKeysOrHasLeft(t *testing.T) {
	batch := func(check, write string) []Commit {
		return []Commit{{Checks: []Entry{{Key: []byte(check)}}, Writes: []Entry{{Key: []byte(write)}}}}
	}
	var rs rounds
	expect := func(place int, batch []Commit, why string) *round {
		t.Helper()
		r, at := rs.join(batch, false)
		if at != place {
			t.Fatalf("a batch that %s got place %d, not %d", why, at, place)
		}
		return r
	}
	expect(0, batch("guard", "a"), "is the first")
	expect(1, batch("guard", "b"), "shares only a check")
	expect(0, batch("a", "c"), "checks a written key")
	rs.seal(expect(0, batch("guard", "c"), "writes a written key"))
	expect(0, batch("guard", "d"), "comes too late")
	expect(0, batch("guard", string(make([]byte, fullRoundBytes))), "is too large")
}

func TestP3c_RivalsShareAnEntryAndAreJudgedInOrder(t *testing.T) {
	change := func(from, to []byte) []Commit {
		return []Commit{{Checks: []Entry{{Key: []byte("k"), Value: from}}, Writes: []Entry{{Key: []byte("k"), Value: to}}}}
	}
	a, b, c := []byte("a"), []byte("b"), []byte{}
	var rs rounds
	for _, rival := range [][]Commit{change(b, c), change(nil, a), change(nil, b), change(b, c), change(a, nil), change(a, b), change(nil, c)} {
		rs.join(rival, true)
	}
	store := newStore(t)
	verdicts := store.commitAll(rs.open.commits)
	if want := []bool{false, true, false, false, true, false, true}; !slices.Equal(verdicts, want) || !rs.open.hasRivals {
		t.Fatalf("the verdicts are %v, and should be %v", verdicts, want)
	}
	if !store.commit(change(c, nil)[0]) {
		t.Fatal("the last write is not what is kept")
	}
}

func TestTheFullestRoundIsApplied(t *testing.T) {
	var rs rounds
	var first *round
	for i := 0; first == nil || rs.open == first; i++ {
		rs.join([]Commit{{Writes: []Entry{{Key: []byte(strconv.Itoa(i)), Value: []byte("v")}}}}, true)
		first = cmp.Or(first, rs.open)
	}
	if verdicts := newStore(t).commitAll(first.commits); len(verdicts) != fullRoundOperations || slices.Contains(verdicts, false) {
		t.Fatalf("not all of %d commits were applied", len(first.commits))
	}
}

package engine

import "testing"

func TestABatchJoinsNoRoundThatWritesItsKeysOrHasLeft(t *testing.T) {
	batch := func(check, write string) []Commit {
		return []Commit{{Checks: []Entry{{Key: []byte(check)}}, Writes: []Entry{{Key: []byte(write)}}}}
	}
	var rs rounds
	expect := func(place int, batch []Commit, why string) *round {
		t.Helper()
		r, at := rs.join(batch)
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

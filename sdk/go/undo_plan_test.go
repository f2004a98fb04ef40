package keelhaul

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

func TestAnUndoDoesNotTakeAFastClockForALaterWriteOrASlowOneForAnEarlier(t *testing.T) {
	for _, c := range []struct {
		own, number, modifiedMs uint64
		want                    UndoOutcome
	}{{0, 7, 30000, Restored}, {7, 6, 30000, Restored}, {7, 7, 30000, WrittenMeanwhile}, {7, 8, 1000, WrittenMeanwhile}} {
		u := &undo{UndoOptions: UndoOptions{Version: 1}, beganMs: 5000, endedMs: 6000, number: c.own}
		u.plan(&pb.VersionPage{Entries: []*pb.VersionEntry{
			{Name: "a", Object: &pb.ObjectInfo{Version: 2, ModifiedMs: c.modifiedMs}, UndoNumber: c.number},
			{Name: "a", Object: &pb.ObjectInfo{Version: 1}, ReplacedMs: &c.modifiedMs},
		}})
		if got := u.steps[0].Outcome; got != c.want {
			t.Errorf("%v: %v", c, got)
		}
	}
}

func TestAnUndoSparesWhatWasWrittenSinceItBegan(t *testing.T) {
	for _, c := range []struct {
		modifiedMs uint64
		want       UndoOutcome
	}{{49_900, Restored}, {50_100, WrittenMeanwhile}} {
		page := &pb.VersionPage{TimeMs: 51_000, Entries: []*pb.VersionEntry{
			{Name: "a", Object: &pb.ObjectInfo{Version: 2, ModifiedMs: c.modifiedMs}},
			{Name: "a", Object: &pb.ObjectInfo{Version: 1}, ReplacedMs: &c.modifiedMs},
		}}
		// It began a second before it asked for this page, which has taken no time.
		u, asked := &undo{UndoOptions: UndoOptions{Version: 1}}, time.Now().Add(time.Hour)
		if err := u.dateStart(t.Context(), "a", page, asked.Add(-time.Second), asked); err != nil {
			t.Fatal(err)
		}
		if u.plan(page); u.steps[0].Outcome != c.want {
			t.Errorf("%v: %v", c, u.steps[0].Outcome)
		}
	}
}

func TestADoubtfulDateStopsAnUndoOnlyWhereItDecides(t *testing.T) {
	const then = 5000
	// Each version has a gateway's date and a shard's. The newest comes first.
	for _, c := range []struct {
		dates     [][2]uint64
		isRefused bool
	}{
		{[][2]uint64{{3000, 7000}}, false},
		{[][2]uint64{{4000, 4000}, {9000, 1000}}, false},
		{[][2]uint64{{3000, 7000}, {1000, 1000}}, true},
		{[][2]uint64{{9000, 9000}, {3000, 7000}}, true},
	} {
		page := &pb.VersionPage{}
		for _, it := range c.dates {
			info := &pb.ObjectInfo{ModifiedMs: it[0], Past: &pb.Past{CommittedMs: &it[1]}}
			page.Entries = append(page.Entries, &pb.VersionEntry{Name: "a", Object: info})
		}
		u := &undo{UndoOptions: UndoOptions{Time: time.UnixMilli(then)}}
		if doubt := u.plan(page); (doubt != "") != c.isRefused {
			t.Errorf("%v: %q", c.dates, doubt)
		}
	}
}

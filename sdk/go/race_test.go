package keelhaul

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/health"
	"github.com/keelhaul/keelhaul/sdk/go/internal/hedge"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

func readVectors(t *testing.T, name string, into any) {
	text, err := os.ReadFile("../../docs/spec/vectors/" + name)
	if err := cmp.Or(err, json.Unmarshal(text, into)); err != nil {
		t.Fatal(err)
	}
}

func TestO80TheSharedHedges(t *testing.T) {
	const ms = time.Millisecond
	var outcomes struct{ Codes map[string]Code }
	var table struct {
		Lateness []struct {
			Why       string
			Transfer  bool
			Earlier   []struct{ Count, Ms time.Duration } `json:"earlier_calls"`
			RoundTrip time.Duration                       `json:"round_trip_ms"`
			Waiting   time.Duration                       `json:"waiting_ms"`
			LateAfter [2]time.Duration                    `json:"late_after_ms"`
		}
		Endings []struct {
			Why, Race      string
			Calls, Endings []string
		}
		Blame []struct {
			Why    string
			Winner time.Duration `json:"winner_ms"`
			Loser  time.Duration `json:"loser_ms"`
			Blamed bool
		}
	}
	readVectors(t, "outcomes.json", &outcomes)
	readVectors(t, "hedges.json", &table)
	if len(table.Lateness) == 0 || len(table.Endings) == 0 || len(table.Blame) == 0 {
		t.Fatal("no cases")
	}

	for _, c := range table.Lateness {
		hedges, step := new(hedge.Hedges), map[bool]hedge.Step{false: hedge.Read, true: hedge.Transfer}[c.Transfer]
		for _, run := range c.Earlier {
			for range run.Count {
				hedges.Record(step, run.Ms*ms)
			}
		}
		got := hedges.Patience(step, hedge.Elsewhere{RoundTrip: c.RoundTrip * ms, Waiting: c.Waiting * ms})
		if got < c.LateAfter[0]*ms || got > c.LateAfter[1]*ms {
			t.Errorf("late after %v: %s", got, c.Why)
		}
	}

	keys := map[string]*pb.IdempotencyKey{"question": {Id: []byte("k")}, "write": {Id: []byte("k"), IssuedMs: 1}}
	sequels := map[sequel]string{raceEnds: "ends", raceGoesOn: "goes on", raceGoesOnAlone: "goes on alone"}
	for _, c := range table.Endings {
		for _, ending := range c.Endings {
			err := errors.New(ending)
			if code, isCode := outcomes.Codes[ending]; isCode {
				err = &verdict{code: code}
			} else if ending != "lost" {
				t.Fatalf("%s is no ending", ending)
			}
			for _, call := range c.Calls {
				o := &operation{request: &pb.Request{}, key: keys[call]}
				if got := sequels[o.sequelOf(err)]; got != c.Race {
					t.Errorf("%s, %s: the race %s: %s", call, ending, got, c.Why)
				}
			}
		}
	}

	for _, c := range table.Blame {
		if hedge.HasOutrun(c.Winner*ms, c.Loser*ms) != c.Blamed {
			t.Error(c.Why)
		}
	}
}

func TestO81TheSharedUploads(t *testing.T) {
	var table struct {
		Uploads []struct {
			Why, Loss    string
			Ago          time.Duration `json:"ago_ms"`
			Busy, Leaves bool
		}
	}
	if readVectors(t, "hedges.json", &table); len(table.Uploads) == 0 {
		t.Fatal("no cases")
	}
	losses := map[string]health.Loss{"late": health.Late, "unanswered": health.Unanswered, "failed": health.Unserved}
	for _, c := range table.Uploads {
		record, lostAt := health.Record{}, time.Now()
		if record.WasOutrun(losses[c.Loss], lostAt); record.HoldsCalls(c.Busy, lostAt.Add(c.Ago*time.Millisecond)) != c.Leaves {
			t.Error(c.Why)
		}
	}
}

func TestO81TheSharedTrials(t *testing.T) {
	var table struct {
		Trials []struct {
			Why, Status string
			Rest        time.Duration `json:"rest_ms"`
			Trials      []struct {
				Verdict string
				Ms      time.Duration
				Count   int
				Named   bool
			}
		}
	}
	if readVectors(t, "hedges.json", &table); len(table.Trials) == 0 {
		t.Fatal("no cases")
	}
	verdicts := map[string]health.Verdict{"not held": health.NotHeld, "cleared": health.Cleared, "outrun": health.Outrun, "failed": health.Failed}
	statuses := map[health.Status]string{good: "Good", ejected: "Ejected", slow: "Slow", cutOff: "CutOff"}
	for _, c := range table.Trials {
		record, now, rest := health.Record{}, time.Unix(1, 0), time.Duration(0)
		for _, trial := range c.Trials {
			for range max(trial.Count, 1) {
				began := now.Add(rest)
				now = began.Add(trial.Ms * time.Millisecond)
				if !record.BeginTrial(began) || record.BeginTrial(began) {
					t.Errorf("one trial should have begun: %s", c.Why)
				}
				if rest = record.EndTrial(verdicts[trial.Verdict], !trial.Named, began, now); record.BeginTrial(now.Add(rest / 2)) {
					t.Errorf("it has had no rest: %s", c.Why)
				}
			}
		}
		if status := statuses[record.Status(now)]; status != c.Status || rest != c.Rest*time.Millisecond {
			t.Errorf("%s, and a rest of %v: %s", status, rest, c.Why)
		}
	}
}

package register

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"keelhaul/checker/internal/history"
)

// simulate records a true register. Each operation starts and ends up to `spread` turns from its
// effect, and one write in `doubt` gets no answer. A condition names a version that was told, or guesses one.
func simulate(dice *rand.Rand, turns, spread, doubt int) []Event {
	var events []Event
	var version, told uint64
	present := false
	for turn := range turns {
		now := int64(1000 + turn)
		e := Event{Start: now - dice.Int64N(int64(spread)), End: now + dice.Int64N(int64(spread))}
		e.Operation = &history.Operation{ID: fmt.Sprint(turn)}
		put, read := dice.IntN(3) > 0, dice.IntN(5) < 2
		if !read && dice.IntN(3) == 0 {
			if e.Condition.Version = told; put && (told == 0 || dice.IntN(2) == 0) {
				e.Condition = history.Condition{Absent: true}
			} else if dice.IntN(3) == 0 {
				e.Condition.Version = told + 1 + dice.Uint64N(2)
			}
		}
		inDoubt := !read && dice.IntN(doubt) == 0
		switch {
		case inDoubt && dice.IntN(2) == 0:
		case !(value{version: version, present: present}).meets(e.Condition):
			e.Kind = Refused
		case !read && put:
			version, present = version+1, true
			e.Kind, e.Version = Wrote, version
		case !present:
			e.Kind = SawNothing
		case read:
			e.Kind, e.Version = Saw, version
		default:
			e.Kind, e.Version, present = Removed, version, false
		}
		if inDoubt {
			if e.Kind, e.Version, e.End = MayRemove, 0, Never; put {
				e.Kind = MayWrite
			}
		}
		if e.Kind == Wrote {
			told = e.Version
		}
		events = append(events, e)
	}
	return events
}

// unpruned gives porcupine every event, and the model with no chains and no windows.
func unpruned(events []Event) bool {
	var operations []porcupine.Operation
	for i, e := range events {
		operations = append(operations, porcupine.Operation{Input: &events[i], Call: e.Start, Return: e.End})
	}
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{value{}} },
		Step: func(before, input, _ any) (states []any) {
			if after, ok := before.(value).after(input.(*Event)); ok {
				states = append(states, after)
			}
			if input.(*Event).isOptional() {
				states = append(states, before)
			}
			return states
		},
	}
	return porcupine.CheckOperations(model.ToModel(), operations)
}

func TestPruningAndWindowsChangeNoVerdict(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	verdicts := map[Verdict]int{}
	for round := range 10_000 {
		events := simulate(dice, 14, 1+dice.IntN(5), 6)
		for range dice.IntN(3) {
			e, shift := &events[dice.IntN(len(events))], dice.Int64N(17)-8
			if e.Start += shift; e.End != Never {
				e.End += shift
			}
		}
		verdict, _ := prune(events).search(2+dice.IntN(14), time.Now().Add(time.Hour))
		if want := unpruned(events); (verdict == Linearizable) != want {
			t.Fatalf("round %d: linearizable is %v, but the verdict is %v: %+v", round, want, verdict, events)
		}
		verdicts[verdict]++
	}
	if verdicts[Linearizable] < 1000 || verdicts[Impossible] < 1000 {
		t.Fatalf("the histories are too much alike: %v", verdicts)
	}
}

func TestATrueRegisterPasses(t *testing.T) {
	dice := rand.New(rand.NewPCG(9, 10))
	for round := range 10_000 {
		events := simulate(dice, 14, 1+dice.IntN(5), 3)
		if verdict, stuck := Check(events, time.Now().Add(time.Hour)); verdict != Linearizable {
			t.Fatalf("round %d: the verdict is %v, at %v: %+v", round, verdict, &stuck, events)
		}
	}
}

func TestAConditionMayNameAVersionThatOnlyAWriteInDoubtCanHaveMade(t *testing.T) {
	wrote := func(version, condition uint64, at int64) Event {
		return Event{Kind: Wrote, Version: version, Condition: history.Condition{Version: condition}, Start: at, End: at + 1}
	}
	doubt := func(kind Kind, condition uint64, at int64) Event {
		return Event{Kind: kind, Condition: history.Condition{Version: condition}, Start: at, End: Never}
	}
	first, inDoubt := wrote(1, 0, 0), doubt(MayWrite, 0, 10)
	sawNothing := Event{Kind: SawNothing, Start: 40, End: 41}
	for name, c := range map[string]struct {
		want   Verdict
		events []Event
	}{
		"it made it":               {Linearizable, []Event{first, inDoubt, wrote(3, 2, 20)}},
		"a delete in doubt met it": {Linearizable, []Event{first, inDoubt, doubt(MayRemove, 2, 20), sawNothing}},
		"nothing made it":          {Impossible, []Event{first, wrote(3, 2, 20)}},
		"it began too late":        {Impossible, []Event{first, wrote(3, 2, 5), inDoubt}},
		"it is not below the new":  {Impossible, []Event{first, inDoubt, wrote(3, 3, 20)}},
		"it had been passed":       {Impossible, []Event{wrote(3, 0, 0), inDoubt, wrote(5, 2, 20)}},
		"two writes met it":        {Impossible, []Event{first, inDoubt, doubt(MayWrite, 0, 11), wrote(3, 2, 20), wrote(5, 2, 20)}},
		"it was used again":        {Impossible, []Event{first, inDoubt, doubt(MayRemove, 4, 20), sawNothing, wrote(3, 0, 50)}},
	} {
		if verdict, _ := Check(c.events, time.Now().Add(time.Hour)); verdict != c.want {
			t.Errorf("%s: the verdict is %v", name, verdict)
		}
	}
}

func TestAHotKeyIsDecided(t *testing.T) {
	events := simulate(rand.New(rand.NewPCG(3, 4)), 30_000, 100, 500)
	if verdict, stuck := Check(events, time.Now().Add(5*time.Minute)); verdict != Linearizable {
		t.Fatalf("the verdict is %v, at %v", verdict, &stuck)
	}
}

func TestASearchThatRunsOutOfTimeIsUndecided(t *testing.T) {
	events := simulate(rand.New(rand.NewPCG(5, 6)), 30_000, 100, 500)
	if verdict, _ := Check(events, time.Now()); verdict != Undecided {
		t.Fatalf("the verdict is %v", verdict)
	}
}

func BenchmarkOneKey(b *testing.B) {
	for _, shape := range [][3]int{{1_000_000, 10, 1000}, {1_000_000, 100, 1000}} {
		b.Run(fmt.Sprintf("%d events, %d at once, 1 write in %d in doubt", shape[0], shape[1], shape[2]), func(b *testing.B) {
			events := simulate(rand.New(rand.NewPCG(7, 8)), shape[0], shape[1], shape[2])
			for b.Loop() {
				if verdict, _ := Check(events, time.Now().Add(time.Minute)); verdict != Linearizable {
					b.Fatalf("the verdict is %v", verdict)
				}
			}
		})
	}
}

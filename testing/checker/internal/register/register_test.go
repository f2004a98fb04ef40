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
		case !(exact{version, present}).meets(e.Condition):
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

// exact is the state of a true register. It shares no code with the checker's model.
type exact struct {
	version uint64
	present bool
}

func (r exact) meets(c history.Condition) bool {
	return (!c.Absent || !r.present) && (c.Version == 0 || r == exact{c.Version, true})
}

// after gives every state that can follow an event, with versions up to highest.
func (r exact) after(e *Event, highest uint64) (states []any) {
	if e.Kind == MayWrite || e.Kind == MayRemove || e.Kind == Refused && !r.meets(e.Condition) {
		states = append(states, r)
	}
	switch {
	case !r.meets(e.Condition):
	case e.Kind == Wrote && e.Version > r.version:
		states = append(states, exact{e.Version, true})
	case e.Kind == Saw && r == exact{e.Version, true}, e.Kind == SawNothing && !r.present:
		states = append(states, r)
	case e.Kind == Removed && r == exact{e.Version, true}, e.Kind == MayRemove && r.present:
		states = append(states, exact{r.version, false})
	case e.Kind == MayWrite:
		for version := r.version + 1; version <= highest; version++ {
			states = append(states, exact{version, true})
		}
	}
	return states
}

// unpruned gives porcupine every event, and tries every version for each put in doubt.
func unpruned(events []Event) bool {
	var operations []porcupine.Operation
	var highest, inDoubt uint64
	for i, e := range events {
		operations = append(operations, porcupine.Operation{Input: &events[i], Call: e.Start, Return: e.End})
		if highest = max(highest, e.Version, e.Condition.Version); e.Kind == MayWrite {
			inDoubt++
		}
	}
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{exact{}} },
		Step: func(before, input, _ any) []any { return before.(exact).after(input.(*Event), highest+inDoubt) },
	}
	return porcupine.CheckOperations(model.ToModel(), operations)
}

// invent makes a few events with no register behind them, so that most answers are wrong in some way.
func invent(dice *rand.Rand) []Event {
	kinds := []Kind{MayWrite, MayWrite, MayRemove, Refused, Refused, Refused, Wrote, Saw, Removed, SawNothing}
	events := make([]Event, 3+dice.IntN(5))
	for turn := range events {
		e := Event{Kind: kinds[dice.IntN(len(kinds))], Start: int64(10*turn) + dice.Int64N(10)}
		if e.End = e.Start + dice.Int64N(15); e.isOptional() {
			e.End = Never
		}
		if e.HasVersion() {
			e.Version = 1 + dice.Uint64N(3)
		}
		if e.Kind == Refused || e.Kind != Saw && dice.IntN(3) == 0 {
			e.Condition.Version = dice.Uint64N(4)
			e.Condition.Absent = e.Condition.Version == 0
		}
		events[turn] = e
	}
	return events
}

func TestInventedHistoriesAreJudgedAsATrueRegisterWould(t *testing.T) {
	dice := rand.New(rand.NewPCG(11, 12))
	for round := range 100_000 {
		events := invent(dice)
		verdict, _ := Check(events, time.Now().Add(time.Hour))
		if want := unpruned(events); (verdict == Linearizable) != want {
			t.Fatalf("round %d: linearizable is %v, but the verdict is %v: %+v", round, want, verdict, events)
		}
	}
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

func TestAVersionThatFailedAConditionIsNotThatVersion(t *testing.T) {
	at := func(e Event, start int64) Event {
		e.Start, e.End = start, start+1
		return e
	}
	refused := func(version uint64, start int64) Event {
		return at(Event{Kind: Refused, Condition: history.Condition{Version: version, Absent: version == 0}}, start)
	}
	// Only the put in doubt can have made the name exist, and it did not make version 1 or 3.
	scene := []Event{{Kind: MayWrite, End: Never}, refused(0, 10), refused(3, 20), refused(1, 30)}
	for name, c := range map[string]struct {
		want Verdict
		last Event
	}{
		"a read finds another":     {Linearizable, Event{Kind: Saw, Version: 2}},
		"a read finds the first":   {Impossible, Event{Kind: Saw, Version: 1}},
		"a read finds the second":  {Impossible, Event{Kind: Saw, Version: 3}},
		"a delete removes it":      {Impossible, Event{Kind: Removed, Version: 1}},
		"the same condition holds": {Impossible, Event{Kind: Wrote, Version: 4, Condition: history.Condition{Version: 3}}},
		"no other was left":        {Impossible, Event{Kind: Wrote, Version: 2}},
	} {
		if verdict, _ := Check(append(scene[:4:4], at(c.last, 40)), time.Now().Add(time.Hour)); verdict != c.want {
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

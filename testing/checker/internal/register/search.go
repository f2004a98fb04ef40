package register

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// Verdict is what a search found.
type Verdict int

const (
	// Linearizable means that an order was found.
	Linearizable Verdict = iota
	// Impossible means that there is none.
	Impossible
	// Undecided means that the search ran out of time or room.
	Undecided
)

// Porcupine's memory grows with the square of the number of operations, so it gets a window of
// them at a time, and never more than maxSteps.
const (
	windowSteps = 512
	maxSteps    = 50_000
)

// Check looks for an order of the events that respects real time and the model. If it finds none,
// it also returns the first event that could not be placed.
func Check(events []Event, deadline time.Time) (Verdict, Event) {
	return prune(events).search(windowSteps, deadline)
}

// search settles the first half of the order that it finds for each window, and carries the rest
// over. What is settled may turn out to be a dead end, so only a search from the very start can
// show that there is no order.
func (p *plan) search(window int, deadline time.Time) (Verdict, Event) {
	var settled state
	var pending []*step
	for taken := 0; taken < len(p.steps); {
		next := min(taken+window, len(p.steps))
		pending = append(pending, p.steps[taken:next]...)
		horizon := int64(Never - 1)
		if next < len(p.steps) {
			horizon = p.steps[next].Start
		}

		verdict, order := p.thriftyOrder(settled, pending, horizon, deadline)
		if verdict == Impossible && taken > 0 {
			if next > maxSteps {
				return Undecided, firstLeft(pending, order)
			}
			settled, pending = state{}, slices.Clone(p.steps[:next])
			verdict, order = p.order(state{allowance: maxSteps}, pending, horizon, deadline)
		}
		if verdict != Linearizable {
			return verdict, firstLeft(pending, order)
		}

		order = order[:max(0, len(order)-window/2)]
		for _, s := range order {
			settled.allowance = 1
			settled, _ = p.advance(settled, s)
		}
		pending, taken = without(pending, order), next
	}
	return Linearizable, Event{}
}

// thriftyOrder lets as few writes in doubt take effect as it can. Left to itself, porcupine spends
// them wherever they do no harm, and a later window may need them.
func (p *plan) thriftyOrder(from state, steps []*step, horizon int64, deadline time.Time) (Verdict, []*step) {
	optional := len(steps) - len(slices.DeleteFunc(slices.Clone(steps), (*step).isOptional))
	for from.allowance = 0; ; from.allowance += 1 + from.allowance/8 {
		verdict, order := p.order(from, steps, horizon, deadline)
		if verdict != Impossible || from.allowance >= optional {
			return verdict, order
		}
	}
}

func firstLeft(steps, order []*step) Event {
	return slices.MinFunc(without(steps, order), func(a, b *step) int { return byEnd(a.Event, b.Event) }).Event
}

func without(steps, unwanted []*step) []*step {
	drop := make(map[*step]bool, len(unwanted))
	for _, s := range unwanted {
		drop[s] = true
	}
	return slices.DeleteFunc(steps, func(s *step) bool { return drop[s] })
}

// state is a value, and how far each chain has got.
type state struct {
	value
	done [unchained]int32
	// now is the latest start of a step that has been taken.
	now int64
	// allowance is how many more writes in doubt may take effect.
	allowance int
	// pastHorizon lets every step pass: those that are left take effect later, or never.
	pastHorizon bool
}

// order returns an order that has every step which ends before the horizon, or failing that, the
// longest that it found.
func (p *plan) order(from state, steps []*step, horizon int64, deadline time.Time) (Verdict, []*step) {
	operations := make([]porcupine.Operation, 0, len(steps)+1)
	for _, s := range steps {
		operations = append(operations, porcupine.Operation{Input: s, Call: s.Start, Return: s.End})
	}
	operations = append(operations, porcupine.Operation{Call: horizon, Return: horizon})
	model := porcupine.Model{
		Init: func() any { return from },
		Step: func(before, input, _ any) (bool, any) {
			s, isStep := input.(*step)
			if !isStep || before.(state).pastHorizon {
				return true, state{pastHorizon: true}
			}
			if after, ok := p.advance(before.(state), s); ok {
				return true, after
			}
			return false, nil
		},
	}
	// Porcupine takes a timeout of zero to mean none.
	result, info := porcupine.CheckOperationsVerbose(model, operations, max(time.Until(deadline), 1))
	if result == porcupine.Unknown {
		return Undecided, nil
	}

	var longest []int
	for _, partial := range info.PartialLinearizations()[0] {
		if len(partial) > len(longest) {
			longest = partial
		}
	}
	var order []*step
	for _, i := range longest {
		if i == len(steps) {
			break
		}
		order = append(order, steps[i])
	}
	if result == porcupine.Illegal {
		return Impossible, order
	}
	return Linearizable, order
}

func (p *plan) advance(before state, s *step) (state, bool) {
	after := before
	if s.chain != unchained {
		if before.done[s.chain] != s.place {
			return before, false
		}
		after.done[s.chain]++
	}
	after.now = max(before.now, s.Start)
	if s.Kind == Inherited && before != (state{allowance: before.allowance}) || p.jumpsQueue(before, s) {
		return before, false
	}
	var ok bool
	if after.value, ok = before.after(&s.Event); !ok {
		return before, false
	}
	if !s.isOptional() {
		return after, true
	}
	after.allowance--
	return after, after.allowance >= 0 && p.leavesRoom(after)
}

// jumpsQueue says whether an observation that has started, and is true now, is still waiting. It
// changes nothing, so there is never a reason to put it off.
func (p *plan) jumpsQueue(before state, s *step) bool {
	for _, c := range []chain{absenceChain, presenceChain, outlivedChain} {
		if c == s.chain {
			break
		}
		if waiting := p.chains[c][before.done[c]:]; len(waiting) > 0 && waiting[0].Start < before.now {
			if _, holds := before.after(&waiting[0]); holds {
				return true
			}
		}
	}
	return false
}

// leavesRoom says whether the next event with a version is still possible. Where versions follow
// each other with no gap, this rules out every put in doubt at once.
func (p *plan) leavesRoom(s state) bool {
	if int(s.done[versionChain]) == len(p.chains[versionChain]) {
		return true
	}
	next := &p.chains[versionChain][s.done[versionChain]]
	return s.version < next.Version || s.version == next.Version && s.unnamed && next.Kind != Wrote
}

package register

import (
	"cmp"
	"slices"
	"sort"

	"keelhaul/checker/internal/history"
)

// A chain is a set of events whose order among themselves is fixed before the search. The search
// then has only to interleave a few chains, which takes polynomial time however many events
// overlap. No chain loses a linearization: the function that makes each says why.
type chain uint8

const (
	versionChain chain = iota
	absenceChain
	presenceChain
	outlivedChain
	openPutChain
	openCreateChain
	openDeleteChain
	unchained
)

// step is an event with its place in a chain.
type step struct {
	Event
	chain chain
	place int32
}

// plan is a key's events after pruning.
type plan struct {
	// steps are in order of their starts.
	steps  []*step
	chains [unchained + 1][]Event
}

func prune(events []Event) *plan {
	var chains [unchained + 1][]Event
	for _, event := range events {
		c := chainOf(&event)
		chains[c] = append(chains[c], event)
	}
	chains[versionChain] = narrow(inVersionOrder(chains[versionChain]))
	chains[absenceChain] = innermost(chains[absenceChain])
	chains[presenceChain] = innermost(chains[presenceChain])
	chains[outlivedChain], chains[unchained] = outliving(chains[unchained], chains[versionChain], firstDoubt(events))
	// Writes that may take effect at any later time differ only in their starts, so the earliest
	// will do for any other.
	for _, c := range []chain{openPutChain, openCreateChain, openDeleteChain} {
		slices.SortFunc(chains[c], byStart)
	}

	p := &plan{chains: chains}
	for c, events := range chains {
		for place, event := range events {
			p.steps = append(p.steps, &step{event, chain(c), int32(place)})
		}
	}
	slices.SortStableFunc(p.steps, func(a, b *step) int { return byStart(a.Event, b.Event) })
	return p
}

func chainOf(e *Event) chain {
	plain := e.Condition == history.Condition{}
	switch {
	case e.HasVersion():
		return versionChain
	case e.Kind == SawNothing && plain:
		return absenceChain
	case e.Kind == Refused && e.Condition.Absent:
		return presenceChain
	case e.Kind == MayWrite && plain:
		return openPutChain
	case e.Kind == MayWrite && e.Condition.Absent:
		return openCreateChain
	case e.Kind == MayRemove && plain:
		return openDeleteChain
	}
	return unchained
}

func byStart(a, b Event) int { return cmp.Compare(a.Start, b.Start) }
func byEnd(a, b Event) int   { return cmp.Compare(a.End, b.End) }

// inVersionOrder puts each version's write, reads and removal in that order. A version is current
// for one unbroken time, so if that time touches the read that ends first and the read that starts
// last, it touches them all, and only those two are kept.
func inVersionOrder(events []Event) []Event {
	slices.SortStableFunc(events, func(a, b Event) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Kind, b.Kind))
	})
	var kept []Event
	for len(events) > 0 {
		first, n := events[0], 1
		for n < len(events) && events[n].Version == first.Version && events[n].Kind == first.Kind {
			n++
		}
		if alike := events[:n]; first.Kind == Saw && n > 1 {
			kept = append(kept, slices.MinFunc(alike, byEnd), slices.MaxFunc(alike, byStart))
		} else {
			kept = append(kept, alike...)
		}
		events = events[n:]
	}
	return kept
}

// innermost takes events that all observe the same thing. One that spans another can share its
// instant, and is dropped. The rest start and end in the same order, so any two that took effect
// the other way round can swap instants.
func innermost(events []Event) []Event {
	slices.SortFunc(events, func(a, b Event) int { return cmp.Or(byEnd(a, b), byStart(b, a)) })
	var kept []Event
	for _, event := range events {
		if len(kept) == 0 || event.Start > kept[len(kept)-1].Start {
			kept = append(kept, event)
		}
	}
	return kept
}

// narrow shortens the intervals of events that come in this order to what the order allows.
func narrow(events []Event) []Event {
	for i := 1; i < len(events); i++ {
		events[i].Start = min(max(events[i].Start, events[i-1].Start), events[i].End)
	}
	for i := len(events) - 2; i >= 0; i-- {
		events[i].End = max(min(events[i].End, events[i+1].End), events[i].Start)
	}
	return events
}

// firstDoubt is the earliest time at which the key can have had a version that no answer reported.
func firstDoubt(events []Event) int64 {
	first := int64(Never)
	for _, event := range events {
		if event.Kind == MayWrite || event.Kind == Inherited {
			first = min(first, event.Start)
		}
	}
	return first
}

// outliving thins out the writes that were refused for want of some version. One that reaches
// outside the time in which that version can have been current needs no checking. One that starts
// when it had surely been reached says only that it was gone by the end. That stays true once it
// is true, so those may as well start early, and take effect in the order of their versions.
func outliving(events, versions []Event, firstDoubt int64) (picked, rest []Event) {
	from := func(version uint64, kind Kind) int {
		return sort.Search(len(versions), func(i int) bool {
			return versions[i].Version > version || versions[i].Version == version && versions[i].Kind >= kind
		})
	}
	for _, event := range events {
		wanted := event.Condition.Version
		first, gone := from(wanted, Wrote), from(wanted, Removed)
		isKnown := first < len(versions) && versions[first].Version == wanted
		// A put in doubt may have made it long before anyone saw it, or with nobody ever seeing it.
		earliest := firstDoubt
		if isKnown && versions[first].Kind == Wrote {
			earliest = versions[first].Start
		} else if first > 0 {
			earliest = max(earliest, versions[first-1].Start)
		}
		switch {
		case event.Kind != Refused || wanted == 0:
			rest = append(rest, event)
		case event.Start < earliest:
		case gone < len(versions) && event.End > versions[gone].End:
		case isKnown && event.Start > versions[first].End:
			event.Kind, event.Version, event.Start = outlived, wanted, versions[first].End
			picked = append(picked, event)
		default:
			rest = append(rest, event)
		}
	}
	slices.SortFunc(picked, func(a, b Event) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), byEnd(a, b))
	})
	return slices.CompactFunc(picked, func(a, b Event) bool { return a.Version == b.Version }), rest
}

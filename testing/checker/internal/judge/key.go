package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"keelhaul/checker/internal/history"
	"keelhaul/checker/internal/register"
)

// key is all that the history says about one name.
type key struct {
	name     string
	events   []register.Event
	versions map[uint64]*version
	// deliveries are the changes to it that each reader of the feed was given.
	deliveries map[*reader][]delivery
	written    bool
	// broken says that a rule has named what is wrong, so a search would add nothing.
	broken bool
}

type version struct {
	info history.Info
	// describer was told info, and witness showed that writer made the version.
	describer, writer, witness *history.Operation
}

func (k *key) version(number uint64) *version {
	if k.versions[number] == nil {
		k.versions[number] = &version{}
	}
	return k.versions[number]
}

func (j *judge) checkKey(k *key, deadline time.Time) {
	find := func(broken, message string, culprits ...*history.Operation) {
		k.broken = true
		j.find(broken, k.name, message, culprits...)
	}
	k.checkWriters(find)
	k.checkSizes(find, j.history.NewBucket)
	k.checkRemovals(find)
	k.allowExpiry(j.options.Expiry)
	if witnesses := k.checkWitnesses(find, j.history); witnesses > 0 {
		j.mutex.Lock()
		j.report.Witnesses += witnesses
		j.mutex.Unlock()
	}
	j.checkFeed(k, find)
	k.checkFreshness(find)
	if k.broken {
		return
	}
	if !j.history.NewBucket {
		k.events = append(k.events, register.Event{Kind: register.Inherited, End: register.Never})
	}
	switch verdict, stuck := register.Check(k.events, deadline); verdict {
	case register.Impossible:
		find("P4.b", fmt.Sprintf("not linearizable: no order has room for %v", &stuck), stuck.Operation)
	case register.Undecided:
		j.cannotTell("the search for an order of %s gave up at %v", k.name, &stuck)
	}
}

type finder func(broken, message string, culprits ...*history.Operation)

// checkWriters makes sure that each put which was seen could have been, and was seen as one
// version. A put in doubt that a read has named is no longer in doubt.
func (k *key) checkWriters(find finder) {
	puts := map[*history.Operation]*register.Event{}
	for i := range k.events {
		if event := &k.events[i]; event.Kind == register.Wrote || event.Kind == register.MayWrite {
			puts[event.Operation] = event
		}
	}
	for _, number := range slices.Sorted(maps.Keys(k.versions)) {
		v := k.versions[number]
		if v.writer == nil {
			continue
		}
		seen := fmt.Sprintf("%s saw put %s as v%d", v.witness.ID, v.writer.ID, number)
		switch put := puts[v.writer]; {
		case put == nil && !sentEndMark(v.writer):
			find("P2.c", seen+", though its end mark was never sent", v.writer, v.witness)
		case put == nil:
			find("P2.e", seen+", though it had definitely failed", v.writer, v.witness)
		case put.Kind == register.MayWrite:
			put.Kind, put.Version = register.Wrote, number
		case put.Version != number:
			find("P3.a", fmt.Sprintf("%s, and it also made v%d", seen, put.Version), v.writer, v.witness)
		}
	}
}

// checkSizes makes sure that each version is the whole of a put. One that only a head or a list
// has seen names no put, so any that is in doubt will do.
func (k *key) checkSizes(find finder, beganAbsent bool) {
	inDoubt := map[uint64]bool{}
	for _, event := range k.events {
		if event.Kind == register.MayWrite {
			inDoubt[event.Operation.Size] = true
		}
	}
	for _, number := range slices.Sorted(maps.Keys(k.versions)) {
		v := k.versions[number]
		if v.describer == nil {
			continue
		}
		seen := fmt.Sprintf("%s saw %d bytes in v%d", v.describer.ID, v.info.Size, number)
		if v.writer != nil && v.writer != v.describer && v.info.Size != v.writer.Size {
			find("P2.c", fmt.Sprintf("%s, of the %d that were put", seen, v.writer.Size), v.writer, v.describer)
		} else if v.writer == nil && beganAbsent && len(inDoubt) > 0 && !inDoubt[v.info.Size] {
			find("P2.c", seen+", and no put in doubt had so many", v.describer)
		}
	}
}

func sentEndMark(operation *history.Operation) bool {
	return slices.ContainsFunc(operation.Calls, func(call *history.Call) bool {
		return slices.ContainsFunc(call.Attempts, func(a history.Attempt) bool { return a.EndMark != 0 })
	})
}

func (k *key) checkRemovals(find finder) {
	removers := map[uint64]*history.Operation{}
	for _, event := range k.events {
		if event.Kind != register.Removed {
			continue
		}
		if other := removers[event.Version]; other != nil {
			find("P3.b", fmt.Sprintf("%v, and so did %s", &event, other.ID), other, event.Operation)
		}
		removers[event.Version] = event.Operation
	}
}

// checkFreshness compares each event with the newest state that anyone knew of when it started.
func (k *key) checkFreshness(find finder) {
	// known has the events that made news, in order of their ends.
	var known, deletes []*register.Event
	for i := range k.events {
		event := &k.events[i]
		if event.HasVersion() {
			known = append(known, event)
		}
		if event.Kind == register.Removed || event.Kind == register.MayRemove {
			deletes = append(deletes, event)
		}
	}
	known = records(known, func(e *register.Event) int64 { return e.End })
	deletes = records(deletes, func(e *register.Event) int64 { return e.Start })

	for i := range k.events {
		event := &k.events[i]
		newest := lastOf(known, func(e *register.Event) bool { return e.End < event.Start })
		if newest == nil {
			continue
		}
		stale := event.HasVersion() && rank(event) < rank(newest)
		if event.Kind == register.SawNothing {
			best := lastOf(deletes, func(e *register.Event) bool { return e.Start <= event.End })
			stale = best == nil || rank(best) < rank(newest)
		}
		if stale {
			gap := time.Duration(event.Start - newest.End).Round(time.Microsecond)
			message := fmt.Sprintf("%v began %v after %v", event, gap, newest)
			find(caseOfStale(event, newest), message, newest.Operation, event.Operation)
		}
	}
}

// rank orders the states that events leave: a version, its removal, the next version. A delete in
// doubt may remove any version that its condition allows.
func rank(event *register.Event) uint64 {
	switch {
	case event.Kind == register.MayRemove && event.Condition.Version == 0:
		return register.Never
	case event.Kind == register.MayRemove:
		return 2*event.Condition.Version + 1
	case event.Kind == register.Removed:
		return 2*event.Version + 1
	}
	return 2 * event.Version
}

// records sorts events by a time, and keeps those that outrank all before them.
func records(events []*register.Event, when func(*register.Event) int64) []*register.Event {
	slices.SortFunc(events, func(a, b *register.Event) int { return cmp.Compare(when(a), when(b)) })
	var kept []*register.Event
	for _, event := range events {
		if len(kept) == 0 || rank(event) > rank(kept[len(kept)-1]) {
			kept = append(kept, event)
		}
	}
	return kept
}

func lastOf(events []*register.Event, early func(*register.Event) bool) *register.Event {
	if n := sort.Search(len(events), func(i int) bool { return !early(events[i]) }); n > 0 {
		return events[n-1]
	}
	return nil
}

func caseOfStale(event, newest *register.Event) string {
	switch {
	case event.Operation.IsReadBack():
		return "P1.a"
	case event.Kind == register.Wrote:
		return "P4.c"
	case event.Kind == register.SawNothing:
		return "P4.a"
	case newest.Kind == register.Saw:
		return "P4.b"
	}
	return "P4.h"
}

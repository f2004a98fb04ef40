package judge

import (
	"fmt"
	"maps"
	"slices"

	"keelhaul/checker/internal/history"
)

// kept is a version that a name must have, unless its time has passed.
type kept struct {
	history.Version
	// since is the start of the step that replaced it, or if none has, of the one that made it.
	since int64
	// isCurrent is never true of a marker.
	isCurrent bool
}

// lineage is what one name's steps have left.
type lineage struct {
	// versions are oldest first.
	versions []kept
	highest  uint64
	// inDoubt says that an undo may have added a version.
	inDoubt bool
}

// breach is a broken case and its message, or else empty.
type breach struct{ broken, message string }

func breaks(broken, format string, arguments ...any) breach {
	return breach{broken, fmt.Sprintf(format, arguments...)}
}

// checkKeptVersions replays each name's steps, up to the first that breaks a promise.
func (j *judge) checkKeptVersions() {
	for _, name := range slices.Sorted(maps.Keys(j.history.Steps)) {
		var l lineage
		for i, step := range j.history.Steps[name] {
			if l.inDoubt && step.Op != "list" && step.Op != "get" {
				break
			}
			if b := l.take(step); b.broken != "" {
				j.find(b.broken, name, fmt.Sprintf("step %d (%s): %s", i+1, step.Op, b.message))
				break
			}
		}
	}
}

func (l *lineage) take(step history.Step) breach {
	switch {
	case step.Status == "unknown":
		l.inDoubt = true
		return breach{}
	case step.Op == "put" || step.Op == "delete":
		return l.add(step.Version, step)
	case step.Op == "list":
		return l.compare(step)
	}
	at := l.index(step.Source)
	switch {
	case step.Status == "gone":
		return l.expire(at, step)
	case step.Status == "locked" && !step.Locked:
		return breaks("V.b", "v%d cannot be removed, though there is no lock", step.Source)
	case step.Status != "ok" || l.inDoubt && step.Source > l.highest:
		return breach{}
	case at < 0:
		return breaks("V.b", "v%d is back, or was never written", step.Source)
	case step.Op == "remove":
		return l.remove(at, step)
	}
	return l.use(l.versions[at].Version, step)
}

// use judges a get, a set or an undo that has succeeded.
func (l *lineage) use(source history.Version, step history.Step) breach {
	latest := l.versions[len(l.versions)-1]
	switch {
	case step.IfLatest != 0 && step.IfLatest != latest.ID:
		return breaks("V.d", "it replaced v%d, which was written meanwhile", latest.ID)
	case step.Op != "undo" && step.Checksum != source.Checksum:
		return breaks("V.e", "it has other bytes than v%d", source.ID)
	case step.Op == "undo" && step.ID == 0 && (latest.Marker || latest.Checksum != source.Checksum):
		return breaks("V.e", "it did nothing, though the name is not as it was at v%d", source.ID)
	case step.ID == 0 || step.ID == source.ID:
		return breach{}
	}
	return l.add(history.Version{ID: step.ID, Checksum: source.Checksum}, step)
}

func (l *lineage) add(version history.Version, step history.Step) breach {
	if version.ID <= l.highest {
		return breaks("P4.c", "v%d comes after v%d", version.ID, l.highest)
	}
	if len(l.versions) > 0 {
		// A marker may have expired already, by its own age.
		if last := &l.versions[len(l.versions)-1]; !last.Marker {
			last.since, last.isCurrent = step.Start, false
		}
	}
	l.versions, l.highest = append(l.versions, kept{version, step.Start, !version.Marker}), version.ID
	return breach{}
}

func (l *lineage) remove(at int, step history.Step) breach {
	if step.Locked && !l.versions[at].Marker && !l.isDue(at, step) {
		return breaks("V.c", "v%d was removed before its time", step.Source)
	}
	l.versions = slices.Delete(l.versions, at, at+1)
	if at > 0 && at == len(l.versions) {
		l.versions[at-1].isCurrent = !l.versions[at-1].Marker
	}
	return breach{}
}

// expire takes note that a version was not found.
func (l *lineage) expire(at int, step history.Step) breach {
	if at < 0 {
		return breach{}
	}
	if !l.isDue(at, step) {
		return breaks("V.a", "v%d is lost", l.versions[at].ID)
	}
	l.versions = slices.Delete(l.versions, at, at+1)
	return breach{}
}

func (l *lineage) compare(list history.Step) breach {
	for i, listed := range list.Versions {
		at := l.index(listed.ID)
		switch {
		case i > 0 && listed.ID >= list.Versions[i-1].ID:
			return breaks("V.a", "v%d is out of order", listed.ID)
		case at < 0 && !(l.inDoubt && listed.ID > l.highest):
			return breaks("V.b", "v%d is back, or was never written", listed.ID)
		case at >= 0 && l.versions[at].Version != listed:
			return breaks("V.e", "v%d has changed", listed.ID)
		}
	}
	for at := len(l.versions) - 1; at >= 0; at-- {
		if !slices.Contains(list.Versions, l.versions[at].Version) {
			if b := l.expire(at, list); b.broken != "" {
				return b
			}
		}
	}
	return breach{}
}

// isDue says whether the version's time may have passed by the end of step.
func (l *lineage) isDue(at int, step history.Step) bool {
	isCurrent := l.versions[at].isCurrent && !l.inDoubt
	return step.Keep > 0 && !isCurrent && step.End >= l.versions[at].since+step.Keep
}

func (l *lineage) index(id uint64) int {
	return slices.IndexFunc(l.versions, func(version kept) bool { return version.ID == id })
}

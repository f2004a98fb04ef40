// Package register decides whether what happened to one key is linearizable.
//
// A key is a register that holds nothing, or a version, and its versions only rise. This file has
// that model. prune.go uses the versions to fix most of the order beforehand, and search.go has
// porcupine look for the rest.
package register

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"keelhaul/checker/internal/history"
)

// Never is the end of an operation whose outcome is unknown.
const Never = math.MaxInt64

// Kind is what an event claims.
type Kind uint8

const (
	// Wrote is a put that made Version.
	Wrote Kind = iota
	// Saw is a read that found Version.
	Saw
	// Removed is a delete that removed Version.
	Removed
	// SawNothing is a read or a delete that found no object.
	SawNothing
	// Refused is a write whose Condition was false.
	Refused
	// MayWrite is a put that got no answer, and that no read has named.
	MayWrite
	// MayRemove is a delete that got no answer.
	MayRemove
	// Inherited is whatever the key held before the history began.
	Inherited

	// outlived says that Version has been replaced or removed. Only pruning makes it.
	outlived
)

// Event takes effect at one instant from Start to End.
type Event struct {
	Kind       Kind
	Version    uint64
	Condition  history.Condition
	Start, End int64
	Operation  *history.Operation
}

// HasVersion says whether the event shows that its Version existed.
func (e *Event) HasVersion() bool { return e.Kind <= Removed }

func (e *Event) isOptional() bool {
	return e.Kind == MayWrite || e.Kind == MayRemove || e.Kind == Inherited
}

func (e *Event) String() string {
	if e.Operation == nil {
		return "what was there before"
	}
	outcome := "no answer"
	switch e.Kind {
	case Wrote, Saw:
		outcome = fmt.Sprintf("v%d", e.Version)
	case Removed:
		outcome = fmt.Sprintf("removed v%d", e.Version)
	case SawNothing:
		outcome = "no object"
	case Refused, outlived:
		outcome = "condition failed"
	}
	return fmt.Sprintf("%s %s%s (%s)", e.Operation.Op, e.Operation.ID, e.Condition, outcome)
}

// value is the state of a key.
type value struct {
	// version is the last that the key had. It is kept after a delete.
	version uint64
	present bool
	// unnamed says that nobody was told the version, which is then the least that it can be.
	unnamed bool
	// ruledOut has the versions that an unnamed one is not, since it failed a condition on each. They
	// are sorted words in a string, so that values can be compared.
	ruledOut string
}

// mayBe says whether the key can hold this version.
func (v value) mayBe(version uint64) bool {
	if !v.unnamed {
		return v.present && v.version == version
	}
	return version >= v.version && !slices.Contains(strings.Fields(v.ruledOut), strconv.FormatUint(version, 10))
}

// ruleOut notes that an unnamed version is not this one.
func (v value) ruleOut(version uint64) value {
	words := append(strings.Fields(v.ruledOut), strconv.FormatUint(version, 10))
	slices.Sort(words)
	v.ruledOut = strings.Join(words, " ")
	for !v.mayBe(v.version) {
		v.version++
	}
	return v
}

// after returns the state that follows an event, and whether the event can happen in this one.
func (v value) after(e *Event) (value, bool) {
	// A condition shows which version a write in doubt had made, or one that it had not.
	if e.Kind != outlived && v.unnamed && v.mayBe(e.Condition.Version) {
		if e.Kind == Refused {
			return v.ruleOut(e.Condition.Version), true
		}
		v = value{version: e.Condition.Version, present: true}
	}
	switch e.Kind {
	case Wrote:
		return value{version: e.Version, present: true}, e.Version > v.version && v.meets(e.Condition)
	case Saw, Removed:
		named := value{version: e.Version, present: true}
		return value{version: e.Version, present: e.Kind == Saw}, v.mayBe(e.Version) && named.meets(e.Condition)
	case SawNothing:
		return v, !v.present && v.meets(e.Condition)
	case Refused:
		return v, !v.meets(e.Condition)
	case MayWrite, Inherited:
		return value{version: v.version + 1, present: true, unnamed: true}, v.meets(e.Condition)
	case MayRemove:
		return value{version: v.version}, v.present && v.meets(e.Condition)
	default:
		return v, v.version > e.Version || v.version == e.Version && !v.present
	}
}

// meets says whether a condition is sure to hold. An unnamed version may always be another.
func (v value) meets(c history.Condition) bool {
	if c.Version != 0 {
		return v.present && !v.unnamed && v.version == c.Version
	}
	return !c.Absent || !v.present
}

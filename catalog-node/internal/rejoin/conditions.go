// Package rejoin decides what a member may do after it starts. It does no I/O.
//
// Raft assumes that a member remembers its votes and the entries that it
// acknowledged. No member can tell from its own disk that it does. But each
// such promise answered a request from one of the other two, and they still
// hold the term or the entry that they asked about. So their present state is
// an upper bound on all that this member may have forgotten: see [Settle]. A
// [Gate] then holds the member to that bound by dropping messages, which Raft
// always tolerates. journal/catalog-rejoin.md argues this in full.
package rejoin

import (
	"cmp"
	"fmt"
)

// Position is the end of a Raft log.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Compare orders logs as Raft's elections do.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Before reports whether p is less up to date than other.
func (p Position) Before(other Position) bool { return p.Compare(other) < 0 }

func (p Position) String() string { return fmt.Sprintf("entry %d of term %d", p.Index, p.Term) }

func later(a, b Position) Position {
	if a.Before(b) {
		return b
	}
	return a
}

func earlier(a, b Position) Position {
	if a.Before(b) {
		return a
	}
	return b
}

// Testimony is what a member tells another that has just started.
type Testimony struct {
	// Term is the highest term that the witness knows of.
	Term uint64 `json:"term"`
	// Log is the end of its durable log, which covers all that it has sent.
	Log Position `json:"log"`
	// Floor is set while the witness is itself catching up, and says to where.
	Floor Position `json:"floor"`
	// Lost means that its disk was empty or damaged, and that it has not yet
	// learned from the others what it may have forgotten.
	Lost bool `json:"lost"`
}

// Conditions are what a member must keep to until it has caught up.
type Conditions struct {
	// Term is the last term in which it may have voted or acknowledged.
	Term uint64
	// Floor is a log that holds every committed entry. No vote goes to less.
	Floor Position
	// VoteFrom is how far the member's own log must reach before it votes at
	// all: as far as the lesser witness's. The member that lags most thus never
	// votes, and after a power cut the second best can still elect the best.
	VoteFrom Position
	// Unproved means that these rest on an operator's word.
	Unproved bool
}

// Settle derives the conditions from both other members' testimony, given at
// any time after this member started. It holds if at most one of the three has
// forgotten anything, so it fails when two are known to have.
func Settle(selfLost bool, a, b Testimony) (conditions Conditions, proved bool) {
	if a.Lost && b.Lost || selfLost && (a.Lost || b.Lost) {
		return Conditions{}, false
	}
	return Conditions{
		Term:     max(a.Term, b.Term),
		Floor:    later(later(a.Log, a.Floor), later(b.Log, b.Floor)),
		VoteFrom: earlier(a.Log, b.Log),
	}, true
}

// WithoutProof is an operator's override: the best log among the witnesses at
// hand is taken to be complete.
func WithoutProof(witnesses ...Testimony) Conditions {
	conditions := Conditions{Unproved: true}
	for _, witness := range witnesses {
		conditions.Term = max(conditions.Term, witness.Term)
		conditions.Floor = later(conditions.Floor, witness.Log)
	}
	return conditions
}

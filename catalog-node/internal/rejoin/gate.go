package rejoin

import (
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
)

// Raft is what the gate needs from the local Raft node.
type Raft interface {
	// Log returns the end of the durable log.
	Log() Position
	// Committed returns the commit index. It may be slow.
	Committed() uint64
	// AskForNewTerm makes the leader of that term stand for election again.
	AskForNewTerm(leader, term uint64)
}

// Gate decides which messages reach the local Raft node. The node itself must
// already be at the conditions' Term, so that it ignores deposed leaders.
type Gate struct {
	raft       Raft
	conditions atomic.Pointer[Conditions]
}

// NewGate returns a gate that enforces the conditions.
func NewGate(raft Raft, conditions Conditions) *Gate {
	gate := &Gate{raft: raft}
	gate.conditions.Store(&conditions)
	return gate
}

// Conditions returns those in force.
func (g *Gate) Conditions() Conditions { return *g.conditions.Load() }

// CaughtUp reports whether the member holds all that it may ever have acknowledged.
func (g *Gate) CaughtUp() bool { return !g.raft.Log().Before(g.Conditions().Floor) }

// Reconsider takes in a witness's newer testimony. If that witness has lost its
// log meanwhile, it is now the one that lags most, and our vote is needed.
func (g *Gate) Reconsider(witness Testimony) {
	conditions := g.Conditions()
	conditions.VoteFrom = earlier(conditions.VoteFrom, witness.Log)
	g.conditions.Store(&conditions)
}

// Override replaces the conditions, but never allows a second vote in a term.
func (g *Gate) Override(conditions Conditions) {
	conditions.Term = g.Conditions().Term
	g.conditions.Store(&conditions)
}

// Admit reports whether Raft may see the message.
func (g *Gate) Admit(m *raftpb.Message) bool {
	conditions := g.conditions.Load()
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		candidate := Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
		if m.GetType() == raftpb.MsgVote && m.GetTerm() == conditions.Term {
			return false // Raft refuses earlier terms itself, and tells the candidate.
		}
		return !candidate.Before(conditions.Floor) && !g.raft.Log().Before(conditions.VoteFrom)

	case raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
		// Only these two make a member a candidate, which is a vote for itself.
		return g.CaughtUp()

	case raftpb.MsgHeartbeat:
		mayKnowOurPast := m.GetTerm() <= conditions.Term || conditions.Unproved
		if mayKnowOurPast && !g.holdsCommitOf(m) {
			// A leader never lowers its idea of what we hold, except when it is elected.
			g.raft.AskForNewTerm(m.GetFrom(), m.GetTerm())
			return false
		}
	}
	return true
}

// holdsCommitOf reports whether our log surely equals the leader's as far as
// its heartbeat says to commit. Raft takes that on trust: with a shorter log it
// panics, and with a different one it would apply entries that were overruled.
func (g *Gate) holdsCommitOf(heartbeat *raftpb.Message) bool {
	log, commit := g.raft.Log(), heartbeat.GetCommit()
	return log.Term == heartbeat.GetTerm() && log.Index >= commit || commit <= g.raft.Committed()
}

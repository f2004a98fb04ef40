package engine

import (
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
)

// said sums up what this member has told its peers. Each message is noted
// before it leaves, so no peer can have acted on more than this.
type said struct {
	// term is the latest that it has spoken in, in this run or an earlier one.
	term atomic.Uint64
	// led is the latest term in which this run spoke as the leader.
	led atomic.Uint64
	// commit is the highest index that it has said to be committed.
	commit atomic.Uint64
}

func (s *said) note(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
		return // These name terms that may never begin, and promise nothing.
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		raise(&s.commit, m.GetCommit())
		raise(&s.led, m.GetTerm())
	}
	raise(&s.term, m.GetTerm())
}

func raise(counter *atomic.Uint64, to uint64) {
	for old := counter.Load(); old < to && !counter.CompareAndSwap(old, to); {
		old = counter.Load()
	}
}

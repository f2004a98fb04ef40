package engine

import (
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// How long a follower hears of each commit at once after it has served a client.
const eagerFor = time.Second

// thrift drops the messages that only tell a follower of a new commit index.
//
// They are half of all Raft's traffic, and only a follower that is serving
// clients waits for one. The others learn the index from the next append or
// heartbeat. Raft tolerates the loss of any message, so this decides only speed.
type thrift struct {
	mutex     sync.Mutex
	followers map[uint64]*follower
}

type follower struct {
	// The end of the last append, unless it has answered a heartbeat since. An empty
	// append then may be Raft's way to find a lost one.
	term, index uint64
	eagerUntil  time.Time
}

func (t *thrift) follower(id uint64) *follower {
	if t.followers[id] == nil {
		t.followers[id] = new(follower)
	}
	return t.followers[id]
}

// heard is told of each message from a peer.
func (t *thrift) heard(m *raftpb.Message) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch m.GetType() {
	case raftpb.MsgProp, raftpb.MsgReadIndex:
		t.follower(m.GetFrom()).eagerUntil = time.Now().Add(eagerFor)
	case raftpb.MsgHeartbeatResp:
		t.follower(m.GetFrom()).term = 0
	}
}

// needless is asked of each message to a peer.
func (t *thrift) needless(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgApp {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	to := t.follower(m.GetTo())
	if len(m.Entries) == 0 && to.term == m.GetTerm() && to.index == m.GetIndex() {
		return time.Now().After(to.eagerUntil)
	}
	to.term, to.index = m.GetTerm(), m.GetIndex()+uint64(len(m.Entries))
	return false
}

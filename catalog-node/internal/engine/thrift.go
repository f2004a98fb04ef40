package engine

import (
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// How long a follower hears of everything at once after it has served a client.
	eagerFor = time.Second
	// The most that is held back for one follower.
	maxHeldMessages = 32
	maxHeldBytes    = 64 << 10
)

// How long the prompt follower has to acknowledge before the other is needed.
var hedgeAfter = time.Duration(knob("CP_LAZY", 0)) * time.Microsecond

// thrift spares the followers work that no client is waiting for. It only drops
// and delays messages, which Raft always tolerates, so it decides nothing but speed.
//
// An append that only announces a commit is dropped: the next append or heartbeat
// says the same. And a commit needs just one follower, so the other's appends are
// held until the next heartbeat, or until the first is late. It then wakes and
// syncs once for many commits.
type thrift struct {
	// send must not block.
	send func([]*raftpb.Message)

	mutex     sync.Mutex
	followers map[uint64]*follower
	// prompt was the first to acknowledge the furthest entry, which is acked.
	prompt uint64
	acked  position
	// hedge runs while awaited, the oldest held entry, is not acknowledged.
	hedge   *time.Timer
	awaited uint64
}

type position struct{ term, index uint64 }

type follower struct {
	// Where the last append ended.
	sent position
	// After a heartbeat, an empty append may be Raft's way to find a lost one.
	mayProbe   bool
	eagerUntil time.Time
	held       []*raftpb.Message
	heldBytes  int
}

func newThrift(send func([]*raftpb.Message)) *thrift {
	t := &thrift{send: send, followers: map[uint64]*follower{}}
	t.hedge = time.AfterFunc(time.Hour, t.releaseAll)
	return t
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
	switch from := t.follower(m.GetFrom()); m.GetType() {
	case raftpb.MsgProp, raftpb.MsgReadIndex:
		from.eagerUntil = time.Now().Add(eagerFor)
	case raftpb.MsgHeartbeatResp:
		from.mayProbe = true
	case raftpb.MsgAppResp:
		isNews := m.GetTerm() > t.acked.term || m.GetTerm() == t.acked.term && m.GetIndex() > t.acked.index
		if isNews && !m.GetReject() {
			t.prompt, t.acked = m.GetFrom(), position{m.GetTerm(), m.GetIndex()}
			t.release(from)
			t.watchPrompt()
		}
	}
}

// pass is given each message to a peer.
func (t *thrift) pass(m *raftpb.Message) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	to := t.follower(m.GetTo())
	canWait := false
	if m.GetType() == raftpb.MsgApp {
		canWait = to.sent == position{m.GetTerm(), m.GetIndex()} && time.Now().After(to.eagerUntil)
		if len(m.Entries) == 0 {
			if canWait && !to.mayProbe {
				return
			}
			to.mayProbe = false
		}
		to.sent = position{m.GetTerm(), m.GetIndex() + uint64(len(m.Entries))}
		canWait = canWait && t.acked.term == m.GetTerm() && t.prompt != m.GetTo() && hedgeAfter > 0
	}
	to.held = append(to.held, m)
	for _, entry := range m.Entries {
		to.heldBytes += len(entry.Data)
	}
	if !canWait || len(to.held) >= maxHeldMessages || to.heldBytes >= maxHeldBytes {
		t.release(to)
	}
	t.watchPrompt()
}

// watchPrompt keeps the timer running for as long as a held entry lacks a majority.
func (t *thrift) watchPrompt() {
	if t.awaited > t.acked.index {
		return
	}
	t.awaited = 0
	for _, to := range t.followers {
		if len(to.held) > 0 && to.sent.index > t.acked.index {
			t.awaited = to.sent.index
			t.hedge.Reset(hedgeAfter)
			return
		}
	}
	t.hedge.Stop()
}

func (t *thrift) releaseAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.awaited = 0
	for _, to := range t.followers {
		t.release(to)
	}
}

func (t *thrift) release(to *follower) {
	if len(to.held) > 0 {
		t.send(to.held)
		to.held, to.heldBytes = nil, 0
	}
}

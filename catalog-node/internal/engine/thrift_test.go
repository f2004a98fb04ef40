package engine

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// reign is a leader in term 1, whose followers are 2 and 3.
type reign struct {
	*testing.T
	*thrift
	mutex sync.Mutex
	sent  []string
}

// inReign runs on a fake clock. Both followers have entry 1, and 2 said so first.
func inReign(t *testing.T, test func(*reign)) {
	synctest.Test(t, func(t *testing.T) {
		r := &reign{T: t}
		r.thrift = newThrift(func(messages []*raftpb.Message) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			for _, m := range messages {
				r.sent = append(r.sent, fmt.Sprintf("%v %d+%d to %d", m.GetType(), m.GetIndex(), len(m.Entries), m.GetTo()))
			}
		})
		r.appendAfter(0, 1)
		r.hear(raftpb.MsgAppResp, 2, 1)
		r.hear(raftpb.MsgAppResp, 3, 1)
		r.expect("MsgApp 0+1 to 2", "MsgApp 0+1 to 3")
		test(r)
	})
}

func (r *reign) appendAfter(index uint64, count int) {
	for _, to := range []uint64{2, 3} {
		entries := slices.Repeat([]*raftpb.Entry{{}}, count)
		r.pass(&raftpb.Message{Type: raftpb.MsgApp.Enum(), To: &to, Term: new(uint64(1)), Index: &index, Entries: entries})
	}
}

func (r *reign) hear(kind raftpb.MessageType, from, index uint64) {
	r.heard(&raftpb.Message{Type: &kind, From: &from, Term: new(uint64(1)), Index: &index})
}

func (r *reign) expect(messages ...string) {
	r.Helper()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.Equal(r.sent, messages) {
		r.Fatalf("sent %q, not %q", r.sent, messages)
	}
	r.sent = nil
}

func TestTheSpareFollowerGetsItsEntriesWithTheNextHeartbeat(t *testing.T) {
	inReign(t, func(r *reign) {
		r.appendAfter(1, 1)
		r.hear(raftpb.MsgAppResp, 2, 2)
		r.appendAfter(2, 0)
		time.Sleep(10 * hedgeAfter)
		r.expect("MsgApp 1+1 to 2")
		r.pass(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: new(uint64(3))})
		r.expect("MsgApp 1+1 to 3", "MsgHeartbeat 0+0 to 3")
	})
}

func TestALateFollowerDelaysOneCommitAndLosesItsPlace(t *testing.T) {
	inReign(t, func(r *reign) {
		r.appendAfter(1, 1)
		time.Sleep(2 * hedgeAfter)
		r.expect("MsgApp 1+1 to 2", "MsgApp 1+1 to 3")
		r.hear(raftpb.MsgAppResp, 3, 2)
		r.appendAfter(2, 1)
		r.expect("MsgApp 2+1 to 3")
	})
}

func TestRaftCanStillFindALostAppend(t *testing.T) {
	inReign(t, func(r *reign) {
		r.hear(raftpb.MsgHeartbeatResp, 2, 0)
		r.appendAfter(1, 0)
		r.expect("MsgApp 1+0 to 2")
		r.appendAfter(0, 1) // It goes back after a rejection.
		r.expect("MsgApp 0+1 to 2", "MsgApp 0+1 to 3")
	})
}

func TestAFollowerThatServesClientsIsToldEverythingAtOnce(t *testing.T) {
	inReign(t, func(r *reign) {
		r.hear(raftpb.MsgProp, 3, 0)
		r.appendAfter(1, 1)
		r.appendAfter(2, 0)
		r.expect("MsgApp 1+1 to 2", "MsgApp 1+1 to 3", "MsgApp 2+0 to 3")
	})
}

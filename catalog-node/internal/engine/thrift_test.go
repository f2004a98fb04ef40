package engine

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestOnlyAnAppendThatNobodyWaitsForIsDropped(t *testing.T) {
	thrift, peer := thrift{followers: map[uint64]*follower{}}, uint64(2)
	expect := func(dropped bool, after uint64, count int, what string) {
		t.Helper()
		entries := slices.Repeat([]*raftpb.Entry{{}}, count)
		m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), To: &peer, Term: new(uint64(1)), Index: &after, Entries: entries}
		if thrift.needless(m) != dropped {
			t.Errorf("an append that %s: dropped is %v", what, !dropped)
		}
	}
	hear := func(kind raftpb.MessageType) { thrift.heard(&raftpb.Message{Type: &kind, From: &peer}) }

	expect(false, 5, 2, "has entries")
	expect(true, 7, 0, "only announces their commit")
	expect(false, 6, 0, "goes back")
	hear(raftpb.MsgHeartbeatResp)
	expect(false, 6, 0, "may find a lost one")
	expect(true, 6, 0, "repeats it")
	hear(raftpb.MsgProp)
	expect(false, 6, 0, "a follower's client waits for")
}

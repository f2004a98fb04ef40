package rejoin

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// node is the local Raft state that a gate looks at.
type node struct {
	log       Position
	committed uint64
	newTerms  int
}

func (n *node) Log() Position             { return n.log }
func (n *node) Committed() uint64         { return n.committed }
func (n *node) AskForNewTerm(_, _ uint64) { n.newTerms++ }

// In every test the leader of term 5 is at entry 100, and its follower at 90.
var leader, follower = Testimony{Term: 5, Log: Position{5, 100}}, Testimony{Term: 5, Log: Position{5, 90}}

func gateAt(log Position, committed uint64) (*Gate, *node) {
	conditions, _ := Settle(false, leader, follower)
	local := &node{log: log, committed: committed}
	return NewGate(local, conditions), local
}

func request(kind raftpb.MessageType, term uint64, log Position) *raftpb.Message {
	return &raftpb.Message{Type: &kind, Term: &term, LogTerm: &log.Term, Index: &log.Index}
}

func TestVotes(t *testing.T) {
	for name, c := range map[string]struct {
		own, candidate Position
		term           uint64
		admitted       bool
	}{
		"the member that lags most never votes":   {Position{5, 89}, Position{5, 100}, 6, false},
		"the second best elects the best":         {Position{5, 90}, Position{5, 100}, 6, true},
		"no vote for a log that may lack a write": {Position{5, 90}, Position{5, 99}, 6, false},
		"a long log of an earlier term is less":   {Position{5, 90}, Position{4, 900}, 6, false},
		"a short log of a later term is more":     {Position{5, 90}, Position{6, 95}, 7, true},
		"no vote in a term that may have had one": {Position{5, 100}, Position{5, 100}, 5, false},
	} {
		gate, _ := gateAt(c.own, 0)
		if gate.Admit(request(raftpb.MsgVote, c.term, c.candidate)) != c.admitted {
			t.Error(name)
		}
	}
}

func TestOnlyACaughtUpMemberStands(t *testing.T) {
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow} {
		gate, local := gateAt(Position{5, 99}, 0)
		before := gate.Admit(request(kind, 6, Position{}))
		local.log.Index++
		if after := gate.Admit(request(kind, 6, Position{})); before || !after {
			t.Errorf("%v admitted: %v before catching up, %v after", kind, before, after)
		}
	}
}

func TestALeaderThatOverratesOurLogIsAskedToStandAgain(t *testing.T) {
	for name, c := range map[string]struct {
		own             Position
		committed, term uint64
		admitted        bool
	}{
		"an intact log":                     {Position{5, 95}, 80, 5, true},
		"a shorter log":                     {Position{5, 94}, 80, 5, false},
		"a longer log of overruled entries": {Position{4, 120}, 80, 5, false},
		"a commit that we already have":     {Position{4, 95}, 95, 5, true},
		"a leader elected since we started": {Position{4, 95}, 80, 6, true},
	} {
		gate, local := gateAt(c.own, c.committed)
		heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: &c.term, Commit: new(uint64(95))}
		if gate.Admit(heartbeat) != c.admitted || (local.newTerms == 0) != c.admitted {
			t.Error(name)
		}
	}
}

func TestAWitnessThatLosesItsLogFreesOurVoteButNotTheFloor(t *testing.T) {
	gate, _ := gateAt(Position{5, 80}, 0)
	gate.Reconsider(Testimony{Log: Position{1, 3}, Lost: true})
	if !gate.Admit(request(raftpb.MsgVote, 6, leader.Log)) || gate.Admit(request(raftpb.MsgVote, 6, follower.Log)) {
		t.Errorf("%+v", gate.Conditions())
	}
}

func TestAnOverrideLowersTheFloorButNotTheTerm(t *testing.T) {
	gate, _ := gateAt(Position{1, 3}, 0)
	gate.Override(WithoutProof(Testimony{Term: 4, Log: Position{4, 70}}))
	if !gate.Admit(request(raftpb.MsgVote, 6, Position{4, 70})) || gate.Admit(request(raftpb.MsgVote, 5, Position{4, 70})) {
		t.Errorf("%+v", gate.Conditions())
	}
}

func TestSettle(t *testing.T) {
	lost := Testimony{Lost: true}
	if _, proved := Settle(true, leader, lost); proved {
		t.Error("proved with this disk and another lost")
	}
	if _, proved := Settle(false, lost, lost); proved {
		t.Error("proved with both other disks lost")
	}
	catchingUp := Testimony{Term: 7, Log: Position{1, 3}, Floor: Position{6, 110}}
	got, proved := Settle(true, follower, catchingUp)
	if want := (Conditions{Term: 7, Floor: catchingUp.Floor, VoteFrom: catchingUp.Log}); !proved || got != want {
		t.Errorf("a witness's floor must carry over: %+v", got)
	}
}

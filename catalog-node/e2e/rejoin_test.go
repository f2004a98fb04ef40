package e2e

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"
)

// disks are the ways in which a member's disk can come back. Each needs copyDisk first.
var disks = map[string]func(*node){
	"intact": func(*node) {},
	"old":    (*node).restoreDisk,
	"empty":  (*node).wipeDisk,
	"damaged": func(n *node) {
		n.write("data/member/snap/db", []byte(strings.Repeat("not a database. ", 4096)))
	},
}

func forDisks(t *testing.T, test func(t *testing.T, spoil func(*node)), names ...string) {
	t.Parallel()
	for _, name := range names {
		t.Run(name, func(t *testing.T) { test(t, disks[name]) })
	}
}

// copyDiskOf restarts the member to take a copy of its disk.
func (s *shard) copyDiskOf(n *node) {
	n.kill()
	n.copyDisk()
	s.start(n)
}

// losingSequence leaves 100 writes on one disk only, and that member dead: the
// second was down when they were saved, and the third has forgotten them. Those
// two are then started, and make a majority.
func losingSequence(s *shard, spoil func(*node)) (writes *ledger, holder, lagging, forgetful *node) {
	s.start(s.members...)
	holder, lagging, forgetful = s.roles()
	s.copyDiskOf(forgetful)
	lagging.kill()
	writes = new(ledger)
	writes.save(holder, 100)
	s.killAll()
	spoil(forgetful)
	lagging.launch()
	forgetful.launch()
	return writes, holder, lagging, forgetful
}

func TestP1b_AMemberThatVotesWithABadDiskLosesWrites(t *testing.T) {
	forDisks(t, func(t *testing.T, spoil func(*node)) {
		s := newShard(t)
		s.program, s.env = defectiveProgram, []string{"KEELHAUL_DEFECT=old-disk-votes"}
		writes, _, lagging, _ := losingSequence(s, spoil)
		if lost := writes.missing(lagging); lost != 100 {
			t.Fatalf("the planted defect lost %d writes of 100", lost)
		}
	}, "old", "empty")
}

func TestP1b_TheSameSequenceLosesNothingWithoutTheDefect(t *testing.T) {
	forDisks(t, func(t *testing.T, spoil func(*node)) {
		s := newShard(t)
		s.env = []string{"KEELHAUL_DEFECT=old-disk-votes"} // A normal build must ignore it.
		writes, holder, lagging, forgetful := losingSequence(s, spoil)
		s.staysSilent("without hearing from "+holder.name, lagging, forgetful)
		s.start(holder)
		writes.verify(s.members...)
	}, "old", "empty")
}

// The forgetful member hears from the holder, which then dies. An override lets
// the lagging one stand for election, so that only the gate is in its way.
func TestP1c_NoVoteGoesToALogThatLacksWhatADeadWitnessHad(t *testing.T) {
	forDisks(t, func(t *testing.T, spoil func(*node)) {
		s := newShard(t)
		writes, holder, lagging, forgetful := losingSequence(s, spoil)
		lagging.kill()
		forgetful.kill()
		holder.launch()
		forgetful.launch()
		s.eventually("only the lagging member is missed", func() bool {
			reason := forgetful.readiness().Reason
			return strings.Contains(reason, "from "+lagging.name+" (") && !strings.Contains(reason, " and ")
		})
		holder.kill()
		lagging.launch()
		lagging.awaitReason("without hearing from " + holder.name)
		forgetful.awaitReason("elect a leader that has")
		lagging.override()
		s.staysSilent("waiting for", lagging, forgetful)
		s.start(holder)
		writes.verify(s.members...)
	}, "old", "empty")
}

// staysSilent checks that the members give that reason and answer no client,
// for several election timeouts.
func (s *shard) staysSilent(reason string, nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		n.awaitReason(reason)
	}
	for end := time.Now().Add(2500 * time.Millisecond); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		for _, n := range nodes {
			if _, err := n.scan("k", "l"); err == nil || n.readiness().Ready {
				s.t.Fatalf("%s answers though it cannot know that it is right", n.name)
			}
		}
	}
	for _, n := range nodes {
		s.eventually(n.name+" logs why it waits", func() bool { return strings.Contains(n.log(), reason) })
	}
}

func TestP4h_EveryMemberInTurnComesBackWithABadDiskUnderLoad(t *testing.T) {
	forDisks(t, func(t *testing.T, spoil func(*node)) {
		s := startShard(t)
		writes := new(ledger)
		stop := writes.load(s)
		for _, n := range s.members {
			s.copyDiskOf(n)
			writes.save(n, 20)
			n.kill()
			spoil(n)
			s.start(n)
		}
		stop()
		writes.verify(s.members...)
	}, "old", "empty", "damaged")
}

func TestP1a_PowerCutWithOneBadDisk(t *testing.T) {
	forDisks(t, func(t *testing.T, spoil func(*node)) {
		s := startShard(t)
		writes := new(ledger)
		stop := writes.load(s)
		for turn, victim := range s.members {
			s.copyDiskOf(victim)
			writes.save(victim, 20)
			s.killAll()
			spoil(victim)
			// The victim starts first, then second, then last.
			for i := range s.members {
				s.members[(2*i+2*turn)%3].launch()
				time.Sleep(100 * time.Millisecond)
			}
			s.await(s.members...)
			writes.verify(s.members...)
		}
		stop()
	}, "intact", "old", "empty", "damaged")
}

func TestP1c_CrashesAtAnyMomentOfARejoin(t *testing.T) {
	forDisks(t, func(t *testing.T, spoil func(*node)) {
		s := startShard(t)
		writes := new(ledger)
		stop := writes.load(s)
		for round := range 6 {
			rejoiner := s.members[round%3]
			s.copyDiskOf(rejoiner)
			writes.save(rejoiner, 10)
			rejoiner.kill()
			spoil(rejoiner)
			rejoiner.launch()
			// The rejoiner itself, or either of its witnesses, dies on the way.
			for range 3 {
				pause, victim := rand.N(250*time.Millisecond), s.members[rand.N(3)]
				t.Logf("%s rejoins; %s is killed after %v", rejoiner.name, victim.name, pause)
				time.Sleep(pause)
				victim.kill()
				victim.launch()
			}
			s.await(s.members...)
		}
		stop()
		writes.verify(s.members...)
	}, "old", "empty")
}

func TestP1c_ARefilledMemberRidesOutTheNextFault(t *testing.T) {
	s := startShard(t)
	writes := new(ledger)
	leader, refilled, lagging := s.roles()
	// More entries than the leader keeps, so that it must send its database.
	leader.fill(10_500)
	writes.save(leader, 20)
	refilled.kill()
	refilled.wipeDisk()
	s.start(refilled)
	if refilled.metric("etcd_network_snapshot_receive_success") == 0 {
		t.Fatal("the member was not refilled from a snapshot")
	}
	leader.kill()
	writes.save(refilled, 20)
	writes.verify(refilled, lagging)
}

func TestCreationSurvivesCrashesAndAnyOrder(t *testing.T) {
	s := newShard(t)
	for pause := time.Duration(0); pause < 100*time.Millisecond; pause += 10 * time.Millisecond {
		for _, n := range s.members {
			n.launch()
		}
		time.Sleep(pause)
		s.killAll()
	}
	s.members[2].launch()
	s.members[2].awaitReason("without hearing from a")
	s.start(s.members[1], s.members[0])
	new(ledger).save(s.members[2], 1)
}

func TestAShardIsNotCreatedAgainOverLostDisks(t *testing.T) {
	s := startShard(t)
	s.killAll()
	for _, n := range s.members {
		n.wipeDisk()
		n.launch()
	}
	s.staysSilent("lost their disks", s.members...)
}

func TestTwoLostDisksWaitForAnOperator(t *testing.T) {
	s := startShard(t)
	writes := new(ledger)
	leader, a, b := s.roles()
	writes.save(leader, 20)
	for _, n := range []*node{a, b} {
		n.kill()
		n.wipeDisk()
	}
	a.launch()
	b.launch()
	s.staysSilent("lost their disks", a, b)
	a.override()
	b.override()
	s.await(s.members...)
	writes.verify(s.members...)
}

func TestAnOverrideGoesOnWithoutADeadMemberOnce(t *testing.T) {
	s := startShard(t)
	writes := new(ledger)
	leader, restarted, dead := s.roles()
	dead.kill()
	writes.save(leader, 20)
	restarted.kill()
	restarted.override() // Made before the wait, so not an answer to it.
	restarted.launch()
	s.staysSilent("without hearing from "+dead.name, restarted)
	restarted.override()
	writes.save(restarted, 20)
	writes.verify(leader, restarted)
}

func TestAnotherMachineTakesAMembersPlace(t *testing.T) {
	s := startShard(t)
	writes := new(ledger)
	replaced, a, b := s.roles()
	writes.save(replaced, 20)
	replaced.signal(syscall.SIGSTOP)

	heir := s.newNode(replaced.name)
	s.members = []*node{heir, a, b}
	s.configure()
	s.start(heir)
	writes.save(heir, 20)

	// The old machine was only asleep. Neither waking nor restarting lets it back in.
	replaced.signal(syscall.SIGCONT)
	a.kill()
	writes.save(heir, 20)
	if _, err := replaced.scan("k", "l"); err == nil || replaced.put("x", nil) == nil {
		t.Fatal("the replaced machine still answers")
	}
	replaced.kill()
	replaced.launch()
	replaced.awaitReason(fmt.Sprintf("it expects %s at %s", heir.name, heir.peer))
	s.start(a)
	writes.verify(s.members...)
}

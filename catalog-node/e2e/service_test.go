package e2e

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestP4h_APausedMemberGivesNoStaleAnswer(t *testing.T) {
	s := startShard(t)
	writes := new(ledger)
	defer writes.load(s)()
	for round := range 4 {
		leader, follower, awake := s.roles()
		sleeper := []*node{leader, follower}[round%2]
		writes.verify(sleeper) // It has a connection now, on which requests can queue.
		sleeper.signal(syscall.SIGSTOP)
		key := fmt.Sprint("pause", round)
		s.eventually("the other two save a write", func() bool { return awake.put(key, nil) == nil })

		// These are the first things that it sees on waking.
		staleRead, staleComparison := make(chan bool), make(chan bool)
		go func() {
			found, err := sleeper.scan(key, "")
			staleRead <- err == nil && !found[key]
		}()
		go func() {
			answer, err := sleeper.kv.Txn(t.Context(), &pb.TxnRequest{Compare: []*pb.Compare{absent(key)}})
			staleComparison <- err == nil && answer.Succeeded
		}()
		time.Sleep(50 * time.Millisecond)
		sleeper.signal(syscall.SIGCONT)
		if read, comparison := <-staleRead, <-staleComparison; read || comparison {
			t.Fatalf("%s woke and answered from old state (read: %v, comparison: %v)", sleeper.name, read, comparison)
		}
		s.await(s.members...)
	}
}

func absent(key string) *pb.Compare {
	return &pb.Compare{Key: []byte(key), Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{}}
}

func TestAWriteCaughtInALeadersDeathDoesNotHang(t *testing.T) {
	s := startShard(t)
	leader, follower, _ := s.roles()
	new(ledger).save(follower, 1)
	leader.signal(syscall.SIGSTOP)
	_, err := follower.kv.Put(t.Context(), &pb.PutRequest{Key: []byte("x")})
	// Left to itself, etcd gives up after six seconds, with a different message.
	if err != nil && !strings.HasSuffix(err.Error(), "possibly due to previous leader failure") {
		t.Fatal(err)
	}
}

func TestSigtermHandsOverLeadership(t *testing.T) {
	s := newShard(t)
	s.settings = "election_ms = 2000"
	s.configure()
	s.start(s.members...)
	leader, a, b := s.roles()
	leader.signal(syscall.SIGTERM)
	leader.awaitExit()
	// Without a handover, they would wait out the election timeout first.
	for _, n := range []*node{a, b} {
		if r := n.readiness(); r.Leader == leader.name || n.metric("etcd_server_leader_changes_seen_total") < 2 {
			t.Fatalf("after the leader's exit %s says %+v", n.name, r)
		}
	}
}

func TestTheWholeShardStopsAndStartsOnNewPorts(t *testing.T) {
	s := startShard(t)
	writes := new(ledger)
	writes.save(s.members[0], 20)
	for _, n := range s.members {
		n.signal(syscall.SIGTERM)
	}
	for _, n := range s.members {
		n.awaitExit()
		n.move()
	}
	s.configure()
	s.start(s.members...)
	writes.verify(s.members...)
}

func TestEachPortAdmitsOnlyItsRoles(t *testing.T) {
	s := startShard(t)
	n := s.members[0]
	foreign, old, anonymous := s.ca.dialAs("catalog", "b"), s.ca.dialAs("catalog", "b"), s.ca.dialAs("catalog", "b")
	foreign.Certificates = newAuthority().dialAs("catalog", "b").Certificates
	old.MaxVersion = tls.VersionTLS12
	anonymous.Certificates = nil

	for name, caller := range map[string]struct {
		tls          *tls.Config
		client, peer bool
	}{
		"gateway":        {s.ca.dialAs("gateway", "b"), true, false},
		"keeper":         {s.ca.dialAs("keeper", "b"), true, false},
		"storage":        {s.ca.dialAs("storage", "b"), true, false},
		"member":         {s.ca.dialAs("catalog", "b"), true, true},
		"other shard":    {s.ca.dialAs("catalog", "z"), true, false},
		"other role":     {s.ca.dialAs("client", "b"), false, false},
		"other CA":       {foreign, false, false},
		"TLS 1.2":        {old, false, false},
		"no certificate": {anonymous, false, false},
	} {
		conn := n.dial(caller.tls)
		if _, err := pb.NewMaintenanceClient(conn).Status(t.Context(), &pb.StatusRequest{}); (err == nil) != caller.client {
			t.Errorf("%s on the client port: %v", name, err)
		}
		conn.Close()

		client := http.Client{Transport: &http.Transport{TLSClientConfig: caller.tls, DisableKeepAlives: true}}
		response, err := client.Get("https://" + n.peer + "/version")
		if admitted := err == nil && response.StatusCode == http.StatusOK; admitted != caller.peer {
			t.Errorf("%s on the peer port: %v, %v", name, response, err)
		}
	}

	_, err := pb.NewClusterClient(n.conn).MemberAdd(t.Context(), &pb.MemberAddRequest{PeerURLs: []string{"https://x:1"}})
	if status.Code(err) != codes.PermissionDenied {
		t.Errorf("adding a member: %v", err)
	}
}

// commits is a batch as a gateway sends it: independent conditional writes.
func commits(prefix string, count, writesEach int) *pb.TxnRequest {
	batch := new(pb.TxnRequest)
	for i := range count {
		key := fmt.Sprintf("%s/%d", prefix, i)
		commit := &pb.TxnRequest{Compare: []*pb.Compare{absent("guard"), absent(key + "/0")}}
		for j := range writesEach {
			put := &pb.PutRequest{Key: fmt.Appendf(nil, "%s/%d", key, j), Value: make([]byte, *valueBytes)}
			commit.Success = append(commit.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
		}
		batch.Success = append(batch.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: commit}})
	}
	return batch
}

func TestLargeBatchesCommitAndHistoryIsCompacted(t *testing.T) {
	s := newShard(t)
	s.settings = "history_seconds = 1"
	s.configure()
	s.start(s.members...)
	n := s.members[0]
	s.eventually("a batch commits", func() bool {
		_, err := n.kv.Txn(t.Context(), commits("batch", 128, 8))
		return err == nil
	})
	s.eventually("the first revision is compacted", func() bool {
		_, err := n.kv.Range(t.Context(), &pb.RangeRequest{Key: []byte("x"), Revision: 1})
		return status.Code(err) == codes.OutOfRange
	})
	s.eventually("the batch is still there", func() bool {
		found, _ := n.scan("batch/", "batch0")
		return len(found) == 128*8
	})
	s.eventually("the members agree on etcd's version", func() bool {
		answer, _ := pb.NewMaintenanceClient(n.conn).Status(t.Context(), &pb.StatusRequest{})
		return strings.HasPrefix(answer.GetStorageVersion(), "3.7")
	})
}

func TestAFullShardTakesWritesAgainWithALargerQuota(t *testing.T) {
	s := newShard(t)
	s.settings = "quota_bytes = 1_000_000"
	s.configure()
	s.start(s.members...)
	n := s.members[0]
	s.eventually("the quota is reached", func() bool {
		return status.Code(n.put("x", make([]byte, 100_000))) == codes.ResourceExhausted
	})
	n.awaitReason("quota_bytes")
	s.killAll()
	s.settings = "history_seconds = 1"
	s.configure()
	s.start(s.members...)
	new(ledger).save(n, 1)
}

func TestSystemdHearsOfReadiness(t *testing.T) {
	s := newShard(t)
	address := "@keelhaul-" + s.members[0].peer
	socket := must(net.ListenPacket("unixgram", address))
	defer socket.Close()
	s.env = []string{"NOTIFY_SOCKET=" + address}
	s.start(s.members...)
	_ = socket.SetReadDeadline(time.Now().Add(patience))
	for message := make([]byte, 4096); !strings.HasPrefix(string(message), "READY=1"); {
		if _, _, err := socket.ReadFrom(message); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAWrongStartIsRefusedWithItsReason(t *testing.T) {
	s := newShard(t)
	a, b := s.members[0], s.members[1]
	good := string(must(os.ReadFile(b.path("node.toml"))))
	refused := func(old, new, reason string, args ...string) {
		t.Helper()
		b.write("node.toml", []byte(strings.Replace(good, old, new, 1)))
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		command := b.command(args...)
		defer context.AfterFunc(ctx, func() { _ = command.Process.Kill() })()
		if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), reason) {
			t.Errorf("with %s: expected %q, got %v: %s", new, reason, err, output)
		}
	}
	folderOfA := fmt.Sprintf("%q", a.path("data"))

	refused("shard = 7", "shard = 7\nelection = 5", "unknown field `election`")
	refused("\npeer = ", "\nport = 1\npeer = ", "unknown field `members.port`")
	refused("shard = 7", "", "missing field `shard`")
	refused("shard = 7", "shard = 7\nelection_ms = 60", "five times")
	refused(`name = "b"`, `name = "z"`, "not among")
	refused(`name = "c"`, `name = "a"`, "shares its name")
	refused(`name = "b"`, `name = "c"`, "not c.catalog.keelhaul")

	refused(`"test"`, `"other"`, "belongs to b of shard 7 [a b c] in cluster test")
	refused("shard = 7", "shard = 8", "belongs to b of shard 7")
	refused(`name = "c"`, `name = "d"`, "not to b of shard 7 [a b d]")
	refused(`"data"`, folderOfA, "belongs to a of shard 7")
	refused(`"data"`, `"."`, "not a catalog member's")
	refused("", "", "already formatted", "--create")

	a.launch()
	a.awaitReason("without hearing from")
	if health := must(web.Get("http://" + a.metrics + "/healthz")); health.StatusCode != http.StatusOK {
		t.Errorf("/healthz of a waiting member answered %s", health.Status)
	}
	refused(`"data"`, folderOfA, "in use by another process")
}

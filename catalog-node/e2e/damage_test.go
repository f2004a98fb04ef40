package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

const database = "data/member/snap/db"

func startFlushingShard(t *testing.T) *shard {
	s := newShard(t)
	s.settings = "flush_ms = 100"
	s.configure()
	s.start(s.members...)
	return s
}

// settle waits until the member's database file, and not only its log, has these bytes.
func (n *node) settle(needle string) {
	n.t.Helper()
	n.check(n.put("marker", []byte(needle)))
	n.eventually("the database is written", func() bool {
		return bytes.Contains(must(os.ReadFile(n.path(database))), []byte(needle))
	})
	// The file has a commit's rows before it has the page that makes them count.
	commits := n.metric("etcd_disk_backend_commit_duration_seconds_count")
	n.eventually("the commit ends", func() bool {
		return n.put("marker", nil) == nil && n.metric("etcd_disk_backend_commit_duration_seconds_count") > commits
	})
}

// flip changes one bit, so far from the start of each place that holds needle.
func (n *node) flip(needle string, distance int) {
	n.t.Helper()
	// Or a commit could move the page between our finding it and our writing to it.
	n.signal(syscall.SIGSTOP)
	defer n.signal(syscall.SIGCONT)
	file := must(os.OpenFile(n.path(database), os.O_RDWR, 0))
	defer file.Close()
	content, flipped := must(os.ReadFile(n.path(database))), 0
	for at := range content {
		if bytes.HasPrefix(content[at:], []byte(needle)) {
			must(file.WriteAt([]byte{content[at+distance] ^ 1}, int64(at+distance)))
			flipped++
		}
	}
	if flipped == 0 {
		n.t.Fatalf("%q is not in the database", needle)
	}
}

func (n *node) awaitRefill() {
	n.t.Helper()
	n.eventually(n.name+" notices", func() bool { return strings.Contains(n.log(), "the data folder is damaged") })
	n.await(n)
}

func (n *node) saveIfGuardIs(value []byte, key string) *ledger {
	transaction := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte("guard"), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: value}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key)}}}},
	}
	n.eventually("it commits", func() bool {
		response, err := n.kv.Txn(context.Background(), transaction)
		return err == nil && response.Succeeded
	})
	return &ledger{saved: []string{key}}
}

// etcd builds its index from the keys in the file, so after a restart a row
// with a damaged key is not there, and a damaged tombstone deletes nothing.
func TestP4f_AFlippedBitInAKeyHidesNoRowAndRevivesNone(t *testing.T) {
	t.Parallel()
	// A tombstone is stored under a revision that ends in "t", and holds only its key.
	for name, needle := range map[string]string{"row": "k00000007\x10", "tombstone": "t\n\x09kdeleted!"} {
		t.Run(name, func(t *testing.T) {
			s := startFlushingShard(t)
			leader, victim, _ := s.roles()
			writes := new(ledger)
			writes.next.Store(6)
			s.eventually("it is written", func() bool { return leader.put("k00000007", nil) == nil })
			writes.save(leader, 5)
			s.eventually("it is written", func() bool { return leader.put("kdeleted!", nil) == nil })
			must(leader.kv.DeleteRange(context.Background(), &pb.DeleteRangeRequest{Key: []byte("kdeleted!")}))
			victim.settle("all is on the disk")
			victim.kill()
			victim.flip(needle, 5)
			s.start(victim)

			writes.verify(victim)
			if found := must(victim.scan("kd", "ke")); len(found) > 0 {
				t.Fatalf("%v came back", found)
			}
			victim.awaitRefill()
		})
	}
}

// Each member judges a transaction's comparisons by its own rows.
func TestP4f_AMemberDoesNotCompareWithADamagedRow(t *testing.T) {
	s := startFlushingShard(t)
	leader, victim, _ := s.roles()
	value := []byte("the value that is compared")
	s.eventually("it is written", func() bool { return leader.put("guard", value) == nil })
	// An open commit may hold its own copy of the last page of rows, and would undo the damage.
	for range 8 {
		s.eventually("the page is left behind", func() bool { return leader.put("filler", make([]byte, 4096)) == nil })
	}
	victim.settle("all is on the disk")
	victim.flip(string(value), 3)

	leader.saveIfGuardIs(value, "k1").verify(s.members...)
	victim.awaitRefill()
}

// The other tests flush often. As shipped, a member that restarts has half a minute
// of its log to apply again, and judges those comparisons by the rows in its file.
func TestP4f_AMemberDoesNotReplayItsLogOverADamagedRow(t *testing.T) {
	s := startFlushingShard(t)
	leader, victim, _ := s.roles()
	value := []byte("the value that is compared")
	s.eventually("it is written", func() bool { return leader.put("guard", value) == nil })
	victim.settle("all is on the disk")
	victim.kill()
	s.settings = "flush_ms = 3600000"
	s.configure()
	s.start(victim)

	writes := leader.saveIfGuardIs(value, "k-only-in-the-log")
	writes.verify(victim)
	victim.kill()
	if bytes.Contains(must(os.ReadFile(victim.path(database))), []byte(writes.saved[0])) {
		t.Fatal("the write was flushed, so nothing is replayed")
	}
	victim.flip(string(value), 3)
	s.start(victim)
	writes.verify(victim)
	victim.awaitRefill()
}

func TestP4f_DamageThatNothingReadsIsFoundAndMended(t *testing.T) {
	s := startFlushingShard(t)
	leader, _, _ := s.roles()
	writes := new(ledger)
	writes.save(leader, 5)
	s.eventually("it is written", func() bool { return leader.put("cold", []byte("never read again")) == nil })
	leader.settle("all is on the disk")
	leader.flip("never read again", 3)
	// A commit that had copied the page before the flip writes a good copy after it.
	s.eventually("the scrub finds it", func() bool {
		content, _ := os.ReadFile(leader.path(database)) // It may have been set aside.
		found := strings.Contains(leader.log(), "the database is damaged")
		if !found && bytes.Contains(content, []byte("never read again")) {
			t.Log("a commit undid the damage, so it is done again")
			leader.flip("never read again", 3)
		}
		return found
	})
	leader.awaitRefill()
	writes.verify(s.members...)
}

func TestAMemberStartsWithHalfOfItsLabelDamaged(t *testing.T) {
	s := startShard(t)
	n, label := s.members[0], "data/keelhaul-catalog.label"
	n.kill()
	good := string(must(os.ReadFile(n.path(label))))
	n.write(label, []byte(strings.Replace(good, `"test"`, `"tesu"`, 1)))
	s.start(n)
	if mended := string(must(os.ReadFile(n.path(label)))); mended != good {
		t.Errorf("the label is now %s", mended)
	}
}

// bbolt panics over keys that are out of order, on a goroutine that is not ours.
func TestP4f_ADatabaseThatCrashesItsMemberDoesSoOnce(t *testing.T) {
	s := startShard(t)
	leader, victim, _ := s.roles()
	writes := new(ledger)
	writes.save(leader, 200)
	victim.settle("all is on the disk")
	victim.kill()
	victim.flip("\x00\x00\x00\x00\x00\x00\x00\x40_", 0) // Revision 64.
	if output, err := victim.command().CombinedOutput(); err == nil || !bytes.Contains(output, []byte("panic")) {
		t.Fatalf("%v: %s", err, output)
	}
	s.start(victim)
	writes.verify(victim)
}

// With a place that is too high, etcd passes over the entries up to it.
func TestP4f_AFlippedBitInThePlaceInTheLogSkipsNoEntry(t *testing.T) {
	s := startFlushingShard(t)
	leader, victim, _ := s.roles()
	writes := new(ledger)
	writes.save(leader, 5)
	victim.settle("all is on the disk")
	victim.kill()
	victim.flip("consistent_index", len("consistent_index")+6) // It is 256 more.
	writes.save(leader, 300)
	s.start(victim)
	writes.verify(victim)
}

// bbolt would note each of the billion pages that the header now claims.
func TestP4f_AFlippedBitInAPageHeaderDoesNotExhaustMemory(t *testing.T) {
	s := startFlushingShard(t)
	leader, victim, _ := s.roles()
	writes := new(ledger)
	writes.save(leader, 200)
	victim.settle("all is on the disk")
	victim.kill()

	// The root is the first page that bbolt looks at, so it meets no other on its way.
	content, size := must(os.ReadFile(victim.path(database))), os.Getpagesize()
	meta := content
	if other := content[size:]; binary.NativeEndian.Uint64(other[64:]) > binary.NativeEndian.Uint64(meta[64:]) {
		meta = other
	}
	further := content[int(binary.NativeEndian.Uint64(meta[32:]))*size+12:]
	binary.NativeEndian.PutUint32(further, binary.NativeEndian.Uint32(further)^1<<30)
	victim.write(database, content)

	victim.launch()
	s.eventually("it notices", func() bool {
		if resident := victim.residentBytes(); resident > 1<<30 {
			t.Fatalf("it has taken %d MiB", resident>>20)
		}
		return strings.Contains(victim.log(), "the data folder is damaged")
	})
	victim.awaitRefill()
	writes.verify(victim)
}

func (n *node) residentBytes() int {
	var size, resident int
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", n.process.Process.Pid))
	_, _ = fmt.Sscan(string(statm), &size, &resident)
	return resident * os.Getpagesize()
}

// The file is keyed by revision, and one bit makes an old row's the same as the next one's.
func TestP4f_AFlippedBitInARevisionBringsBackNoOlderValue(t *testing.T) {
	s := startFlushingShard(t)
	leader, victim, _ := s.roles()
	var older int64
	s.eventually("two values have revisions that differ in one bit", func() bool {
		first, err := leader.kv.Put(context.Background(), &pb.PutRequest{Key: []byte("hot"), Value: []byte("older")})
		if err != nil || first.Header.Revision%2 != 0 {
			return false
		}
		older = first.Header.Revision
		return leader.put("hot", []byte("newer")) == nil
	})
	for range 8 {
		s.eventually("the page is left behind", func() bool { return leader.put("filler", make([]byte, 4096)) == nil })
	}
	victim.settle("all is on the disk")
	victim.flip(string(binary.BigEndian.AppendUint64(nil, uint64(older)))+"_", 7)

	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	if found, err := victim.kv.Range(ctx, &pb.RangeRequest{Key: []byte("hot")}); err == nil && string(found.Kvs[0].Value) != "newer" {
		t.Fatalf("it gave the %s value", found.Kvs[0].Value)
	}

	// It starts again by itself, and bbolt then panics over the two equal keys.
	crashing := victim.process
	defer time.AfterFunc(patience, func() { _ = crashing.Process.Kill() }).Stop()
	_ = crashing.Wait()
	victim.process = nil
	s.start(victim)
	victim.awaitRefill()
	if found := must(victim.kv.Range(context.Background(), &pb.RangeRequest{Key: []byte("hot")}, grpc.WaitForReady(true))); string(found.Kvs[0].Value) != "newer" {
		t.Fatalf("it was refilled with the %s value", found.Kvs[0].Value)
	}
}

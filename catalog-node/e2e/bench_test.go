package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// These measure fixed stretches of time; run them with -benchtime 1x.

var (
	objects    = flag.Int("objects", 500_000, "how many objects a full shard holds")
	valueBytes = flag.Int("value-bytes", 300, "the size of each object's record")
	settings   = flag.String("settings", "", "further lines for each member's config")
)

func (s *shard) cpuSeconds() (sum float64) {
	for _, n := range s.members {
		sum += n.metric("process_cpu_seconds_total")
	}
	return sum
}

func commit(n *node, batch int) error {
	_, err := n.kv.Txn(n.t.Context(), commits(fmt.Sprintf("o/%056x", rand.Uint64()), batch, 1))
	return err
}

func get(n *node, batch int) error {
	txn := &pb.TxnRequest{Compare: []*pb.Compare{absent("guard")}}
	for range batch {
		read := &pb.RangeRequest{Key: fmt.Appendf(nil, "seed/%d/0", rand.N(1000))}
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: read}})
	}
	_, err := n.kv.Txn(n.t.Context(), txn)
	return err
}

// hammer calls request from that many goroutines while more returns true. It
// returns the sorted waits of the successes, and the number of failures.
func hammer(inFlight int, pause time.Duration, more func() bool, request func() error) (waits []time.Duration, failed int) {
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range inFlight {
		workers.Go(func() {
			for ; more(); time.Sleep(pause) {
				start := time.Now()
				err := request()
				mutex.Lock()
				if err == nil {
					waits = append(waits, time.Since(start))
				} else {
					failed++
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	slices.Sort(waits)
	return waits, failed
}

func p99(waits []time.Duration) float64 { return waits[len(waits)*99/100].Seconds() * 1000 }

// BenchmarkCost reports the CPU time of all three members for each operation.
func BenchmarkCost(b *testing.B) {
	s := startShard(b)
	leader, _, _ := s.roles()
	must(leader.kv.Txn(b.Context(), commits("seed", 1000, 1)))
	b.Run("idle", func(b *testing.B) {
		before := s.cpuSeconds()
		time.Sleep(5 * time.Second)
		b.ReportMetric((s.cpuSeconds()-before)/5/3*100, "%core/member")
		b.ReportMetric(leader.metric("process_resident_memory_bytes")/(1<<20), "MiB")
	})
	for _, load := range []struct{ batch, inFlight int }{{1, 1}, {1, 64}, {16, 8}} {
		for i, operation := range []func(*node, int) error{get, commit} {
			b.Run(fmt.Sprintf("%s-x%d-by%d", []string{"get", "commit"}[i], load.batch, load.inFlight), func(b *testing.B) {
				before, end := s.cpuSeconds(), time.Now().Add(2*time.Second)
				waits, _ := hammer(load.inFlight, 0, func() bool { return time.Now().Before(end) },
					func() error { return operation(leader, load.batch) })
				done := float64(len(waits) * load.batch)
				b.ReportMetric(done/2, "op/s")
				b.ReportMetric((s.cpuSeconds()-before)/done*1e6, "cpu-us/op")
				b.ReportMetric(p99(waits), "p99-ms")
				b.ReportMetric(leader.metric("etcd_server_leader_changes_seen_total"), "elections")
			})
		}
	}
}

// BenchmarkFailover reports how long a shard saves nothing after losing its leader.
func BenchmarkFailover(b *testing.B) {
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM} {
		b.Run(strings.Fields(signal.String())[0], func(b *testing.B) {
			s := startShard(b)
			var gaps []time.Duration
			for range 40 {
				leader, follower, _ := s.roles()
				leader.signal(signal)
				start := time.Now()
				time.Sleep(5 * time.Millisecond)
				new(ledger).save(follower, 1)
				gaps = append(gaps, time.Since(start))
				if signal == syscall.SIGTERM {
					leader.awaitExit()
				}
				leader.kill()
				s.start(leader)
			}
			slices.Sort(gaps)
			b.ReportMetric(gaps[len(gaps)/2].Seconds(), "median-s")
			b.ReportMetric(gaps[len(gaps)-1].Seconds(), "worst-s")
		})
	}
}

// BenchmarkRejoin reports how long a follower takes to serve again, and what
// the shard's clients notice meanwhile.
func BenchmarkRejoin(b *testing.B) {
	s := fullShard(b)
	for _, disk := range []string{"intact", "empty"} {
		b.Run(disk, func(b *testing.B) {
			leader, follower, _ := s.roles()
			follower.kill()
			disks[disk](follower)
			follower.launch()
			start := time.Now()
			var ready atomic.Bool
			go func() {
				for !follower.readiness().Ready && time.Since(start) < 5*patience {
					time.Sleep(10 * time.Millisecond)
				}
				b.ReportMetric(time.Since(start).Seconds(), "rejoin-s")
				ready.Store(true)
			}()
			waits, failed := hammer(8, 5*time.Millisecond, func() bool { return !ready.Load() },
				func() error { return commit(leader, 1) })
			b.ReportMetric(float64(len(waits))/time.Since(start).Seconds(), "commit/s")
			b.ReportMetric(p99(waits), "p99-ms")
			b.ReportMetric(float64(failed), "failed")
			b.ReportMetric(follower.metric("etcd_network_snapshot_receive_success"), "snapshots")
			b.ReportMetric(leader.metric("process_resident_memory_bytes")/(1<<20), "leader-MiB")
		})
	}
}

func fullShard(b *testing.B) *shard {
	s := startShard(b)
	leader, _, _ := s.roles()
	var stored atomic.Int64
	hammer(4, 0, func() bool { return stored.Add(128) < int64(*objects) }, func() error { return commit(leader, 128) })
	return s
}

// BenchmarkCompaction reports what clients notice of a compaction.
func BenchmarkCompaction(b *testing.B) {
	leader, _, _ := fullShard(b).roles()
	compact := func() {
		revision := must(leader.kv.Range(b.Context(), &pb.RangeRequest{Key: []byte("x")})).Header.Revision
		must(leader.kv.Compact(b.Context(), &pb.CompactionRequest{Revision: revision, Physical: true}))
	}
	for i, work := range []func(){func() { time.Sleep(10 * time.Second) }, compact} {
		b.Run([]string{"before", "during"}[i], func(b *testing.B) {
			var done atomic.Bool
			go func() {
				work()
				done.Store(true)
			}()
			waits, failed := hammer(8, 5*time.Millisecond, func() bool { return !done.Load() },
				func() error { return commit(leader, 1) })
			b.ReportMetric(p99(waits), "p99-ms")
			b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "worst-ms")
			b.ReportMetric(float64(failed), "failed")
		})
	}
}

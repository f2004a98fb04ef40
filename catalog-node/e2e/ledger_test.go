package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const attemptTimeout = 2 * time.Second

func (n *node) put(key string, value []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
	defer cancel()
	_, err := n.kv.Put(ctx, &pb.PutRequest{Key: []byte(key), Value: value})
	return err
}

// scan returns the keys from start up to end.
func (n *node) scan(start, end string) (map[string]bool, error) {
	ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
	defer cancel()
	response, err := n.kv.Range(ctx, &pb.RangeRequest{Key: []byte(start), RangeEnd: []byte(end), KeysOnly: true})
	keys := map[string]bool{}
	for _, pair := range response.GetKvs() {
		keys[string(pair.Key)] = true
	}
	return keys, err
}

// ledger remembers the writes that the shard acknowledged.
type ledger struct {
	next  atomic.Int64
	mutex sync.Mutex
	saved []string
}

func (l *ledger) try(n *node) bool {
	key := fmt.Sprintf("k%08d", l.next.Add(1))
	if n.put(key, []byte(key)) != nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.saved = append(l.saved, key)
	return true
}

func (l *ledger) keys() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clip(l.saved)
}

func (l *ledger) save(n *node, count int) {
	n.t.Helper()
	for range count {
		n.eventually(n.name+" saves a write", func() bool { return l.try(n) })
	}
}

// missing counts the saved writes that the member does not show.
func (l *ledger) missing(n *node) (count int) {
	n.t.Helper()
	saved := l.keys()
	var found map[string]bool
	n.eventually(n.name+" answers a read", func() bool {
		var err error
		found, err = n.scan("k", "l")
		return err == nil
	})
	for _, key := range saved {
		if !found[key] {
			count++
		}
	}
	return count
}

func (l *ledger) verify(nodes ...*node) {
	for _, n := range nodes {
		n.t.Helper()
		if count := l.missing(n); count > 0 {
			n.t.Fatalf("%s lacks %d of %d saved writes", n.name, count, len(l.keys()))
		}
	}
}

// load writes through every member, and reads the latest saved write through
// any, until stop is called. Errors are allowed; a stale answer is not.
func (l *ledger) load(s *shard) (stop func()) {
	var stopped atomic.Bool
	var workers sync.WaitGroup
	for _, n := range s.members {
		workers.Go(func() {
			for ; !stopped.Load(); time.Sleep(2 * time.Millisecond) {
				l.try(n)
			}
		})
		workers.Go(func() {
			for ; !stopped.Load(); time.Sleep(rand.N(4 * time.Millisecond)) {
				if saved := l.keys(); len(saved) > 0 {
					key := saved[len(saved)-1]
					if found, err := n.scan(key, ""); err == nil && !found[key] {
						s.t.Errorf("%s gave a stale answer: %s is missing", n.name, key)
					}
				}
			}
		})
	}
	stop = func() {
		stopped.Store(true)
		workers.Wait()
	}
	s.t.Cleanup(stop)
	return stop
}

// fill adds at least that many entries to the Raft log.
func (n *node) fill(entries int) {
	var saved atomic.Int64
	var writers sync.WaitGroup
	deadline := time.Now().Add(patience)
	for range 64 {
		writers.Go(func() {
			for saved.Load() < int64(entries) && time.Now().Before(deadline) {
				if n.put("filler", nil) == nil {
					saved.Add(1)
				}
			}
		})
	}
	writers.Wait()
}

package engine

import (
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"
)

// timings are how long the last few of something took.
type timings struct {
	mutex sync.Mutex
	took  [8]time.Duration
	count int
}

func (t *timings) since(began time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.took[t.count%len(t.took)] = time.Since(began)
	t.count++
}

// usual returns their mean without the longest, and how many there have ever been.
// A median would miss a throttled disk, which lets a few through and then stalls.
func (t *timings) usual() (time.Duration, int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sum := -slices.Max(t.took[:])
	for _, took := range t.took {
		sum += took
	}
	return sum / time.Duration(len(t.took)-1), t.count
}

// timedLog notes how long entries take to reach the disk.
type timedLog struct {
	storage.Storage
	syncs *timings
}

func (l timedLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	if len(entries) > 0 {
		defer l.syncs.since(time.Now())
	}
	return l.Storage.Save(state, entries)
}

// SyncTime returns how long this member has lately taken to save an entry.
func (e *Engine) SyncTime() time.Duration {
	took, _ := e.syncs.usual()
	return took
}

// CommitTime returns how long this member's proposals have lately taken, and
// how many it has made.
func (e *Engine) CommitTime() (time.Duration, int) { return e.proposals.usual() }

package engine

import (
	"hash/maphash"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

const (
	// There are two generations of values, so the most that is kept is twice this.
	generationBytes = 8 << 20
	// What a map spends on an entry, roughly.
	entryOverheadBytes = 80
	largestKeptValue   = 16 << 10
)

// memory answers most questions about one revision without etcd's two trees.
//
// Most keys that are asked for do not exist, and a count of the live keys with
// each hash shows that. The rest are mostly the same few, whose values are kept.
// It moves to the next revision in one step, so it never shows half of a write.
type memory struct {
	sync.RWMutex
	// revision is 0 while it knows nothing.
	revision   int64
	counts     map[uint32]uint32
	young, old map[string][]byte
	youngBytes int
}

var hashSeed = maphash.MakeSeed()

func hashOf(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) }

// reset starts afresh at a revision whose keys have these counts.
func (m *memory) reset(revision int64, counts map[uint32]uint32) {
	m.Lock()
	defer m.Unlock()
	m.revision, m.counts = revision, counts
	m.young, m.old, m.youngBytes = map[string][]byte{}, nil, 0
}

// find needs the read lock. A nil value that is known means that there is no row.
func (m *memory) find(key []byte) (value []byte, known bool) {
	if m.counts[hashOf(key)] == 0 {
		return nil, m.revision != 0
	}
	if value, known = m.young[string(key)]; !known {
		value, known = m.old[string(key)]
	}
	return value, known
}

// recall is find for one key at a revision.
func (m *memory) recall(revision int64, key []byte) (value []byte, known bool) {
	m.RLock()
	defer m.RUnlock()
	if m.revision != revision {
		return nil, false
	}
	return m.find(key)
}

// learn is told what a key had at a revision, which may have passed since.
func (m *memory) learn(revision int64, key, value []byte) {
	m.Lock()
	defer m.Unlock()
	if m.revision == revision {
		m.keep(key, value)
	}
}

func (m *memory) keep(key, value []byte) {
	if value == nil || len(value) > largestKeptValue {
		return
	}
	if m.youngBytes >= generationBytes {
		m.young, m.old, m.youngBytes = map[string][]byte{}, m.young, 0
	}
	m.young[string(key)] = value
	m.youngBytes += len(key) + len(value) + entryOverheadBytes
}

// advance takes in the changes of the next revision, as etcd lists them. It
// keeps a new value only if it had the old one, as most rows are never read.
func (m *memory) advance(changes []*mvccpb.KeyValue) {
	m.Lock()
	defer m.Unlock()
	m.revision++
	for _, change := range changes {
		hash, isRemoved := hashOf(change.Key), change.Version == 0
		if change.Version == 1 {
			m.counts[hash]++
			continue
		}
		_, wasKept := m.find(change.Key)
		if value, isYoung := m.young[string(change.Key)]; isYoung {
			m.youngBytes -= len(change.Key) + len(value) + entryOverheadBytes
			delete(m.young, string(change.Key))
		}
		delete(m.old, string(change.Key))
		if !isRemoved && wasKept {
			m.keep(change.Key, change.Value[:len(change.Value)-checksumBytes])
		} else if isRemoved {
			if m.counts[hash]--; m.counts[hash] == 0 {
				delete(m.counts, hash)
			}
		}
	}
}

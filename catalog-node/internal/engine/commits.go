package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"

	"keelhaul/catalog-node/internal/batch"
)

// The parts of a batch.
type (
	Entry  = batch.Entry
	Commit = batch.Commit
)

// To etcd, a batch is a put of this key. Its value is an id and then the commits,
// and checkedWrite makes those in its place. So quotas and the log are etcd's
// as ever, and no member builds a tree of messages for each comparison.
var batchKey = []byte("\x00keelhaul batch")

const batchIDBytes = 8

// Commit puts the batch in one entry of the log, and says which commits applied.
// No commit may use a key that an earlier one writes, as etcd's own transactions
// judge all checks before any write. After an error, the outcome is unknown.
func (e *Engine) Commit(commits []Commit) ([]bool, error) {
	return e.rounds.run(commits, e.peers.ReadBatches(), e.propose)
}

func (e *Engine) propose(commits []Commit, hasRivals bool) ([]bool, error) {
	defer e.proposals.since(time.Now())
	if !e.peers.ReadBatches() {
		if hasRivals {
			return nil, errors.New("a member can no longer judge commits in order")
		}
		return e.proposeNested(commits)
	}
	id, judged := rand.Uint64(), make(chan []bool, 1)
	e.store.proposed.Store(id, judged)
	defer e.store.proposed.Delete(id)

	operations, size := sizeOf(commits)
	value := binary.BigEndian.AppendUint64(make([]byte, 0, batchIDBytes+size+8*(operations+len(commits))), id)
	put := &pb.PutRequest{Key: batchKey, Value: batch.AppendCommits(value, commits)}
	if _, err := e.server.Put(e.reigns.current(), put); err != nil {
		return nil, err
	}
	select {
	case verdicts := <-judged:
		return verdicts, nil
	default:
		return nil, errors.New("the batch was not understood")
	}
}

// applyBatch does the same on every member. So it ignores one that is malformed,
// or that is not alone in its entry.
func (w *checkedWrite) applyBatch(value []byte) {
	commits, err := batch.DecodeCommits(value[min(batchIDBytes, len(value)):])
	if err != nil || len(w.Changes()) > 0 {
		return
	}
	verdicts := make([]bool, len(commits))
	written := map[string][]byte{}
	for i, commit := range commits {
		if verdicts[i] = w.holds(commit.Checks, written); verdicts[i] {
			for _, write := range commit.Writes {
				written[string(write.Key)] = write.Value
			}
		}
	}
	// Each key is written once, with its last value. If one revision removed a key and
	// put it back, etcd's compaction at that revision would keep only the removal.
	for _, commit := range commits {
		for _, write := range commit.Writes {
			last, isDue := written[string(write.Key)]
			if !isDue {
				continue
			}
			delete(written, string(write.Key))
			// etcd's index keeps the key, and must not keep the whole entry with it.
			if key := bytes.Clone(write.Key); last == nil {
				w.DeleteRange(key, nil)
			} else {
				w.putRow(key, last, lease.NoLease)
			}
		}
	}
	if judged, ok := w.store.proposed.LoadAndDelete(binary.BigEndian.Uint64(value)); ok {
		judged.(chan []bool) <- verdicts
	}
}

// holds judges by what earlier commits of the entry have written, or else by the rows.
func (w *checkedWrite) holds(checks []Entry, written map[string][]byte) bool {
	for _, check := range checks {
		value, isWritten := written[string(check.Key)]
		if !isWritten {
			var err error
			if value, err = w.store.get(w, check.Key); err != nil {
				w.store.damaged(err)
			}
		}
		if !sameValue(value, check.Value) {
			return false
		}
	}
	return true
}

func sameValue(a, b []byte) bool { return bytes.Equal(a, b) && (a == nil) == (b == nil) }

package engine

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"

	"keelhaul/catalog-node/internal/batch"
)

func newStore(t *testing.T) *checkedStore {
	settings := backend.DefaultBackendConfig(zap.NewNop())
	settings.Path, settings.BatchLimit = filepath.Join(t.TempDir(), "db"), 500
	database := backend.New(settings)
	rows := mvcc.New(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{})
	t.Cleanup(func() { _, _ = rows.Close(), database.Close() })
	store := &checkedStore{WatchableKV: rows, damaged: func(err error) { t.Error(err) }}
	store.adopt(database)
	return store
}

func (s *checkedStore) commit(commit Commit) bool { return s.commitAll([]Commit{commit})[0] }

func (s *checkedStore) commitAll(commits []Commit) []bool {
	judged := make(chan []bool, 1)
	s.proposed.Store(uint64(0), judged)
	write := s.Write(traceutil.TODO())
	write.Put(batchKey, batch.AppendCommits(make([]byte, batchIDBytes), commits), lease.NoLease)
	write.End()
	return <-judged
}

func (s *checkedStore) look(queries ...batch.Query) []byte {
	answer, _ := (&Engine{store: s}).Look(queries, []byte{})
	return answer
}

func TestP4h_MemoryAgreesWithTheRows(t *testing.T) {
	store, model := newStore(t), map[string][]byte{}
	key := func() []byte { return []byte{'a' + rand.N[byte](20)} }
	value := func() []byte {
		// Large ones turn the generations over, and the largest are not kept.
		return [][]byte{nil, {}, {1}, {2}, make([]byte, largestKeptValue), make([]byte, largestKeptValue+1)}[rand.N(6)]
	}
	for step := range 5000 {
		check := Entry{Key: key(), Value: value()}
		if step%3 > 0 {
			check.Value = model[string(check.Key)]
		}
		writes := []Entry{{Key: key(), Value: value()}, {Key: key(), Value: value()}}
		holds := sameValue(check.Value, model[string(check.Key)])
		if store.commit(Commit{Checks: []Entry{check}, Writes: writes}) != holds {
			t.Fatalf("step %d was misjudged", step)
		}
		if holds {
			model[string(writes[0].Key)] = writes[0].Value
			model[string(writes[1].Key)] = writes[1].Value
		}
		switch step % 100 {
		case 10:
			store.memory.youngBytes = generationBytes
		case 50:
			write := store.Write(traceutil.TODO())
			write.DeleteRange([]byte("c"), []byte("h"))
			write.End()
			maps.DeleteFunc(model, func(key string, _ []byte) bool { return key >= "c" && key < "h" })
		}
		if asked := key(); !bytes.Equal(store.look(batch.Query{Key: asked}), batch.AppendValue(nil, model[string(asked)])) {
			t.Fatalf("after step %d, %q has the wrong value", step, asked)
		}
	}
	counts := map[uint32]uint32{}
	if err := store.verify(context.Background(), func(key []byte) { counts[hashOf(key)]++ }); err != nil {
		t.Fatal(err)
	}
	if !maps.Equal(counts, store.memory.counts) {
		t.Error("the counts have drifted")
	}
}

// Single keys come from memory, and a span from etcd, which is a moment behind.
func TestP4b_AReadOfTheRowsIsNoOlderThanOneOfMemory(t *testing.T) {
	store, key := newStore(t), []byte("a")
	var stop atomic.Bool
	var writer sync.WaitGroup
	write := func(number uint64) {
		store.commit(Commit{Writes: []Entry{{Key: key, Value: binary.BigEndian.AppendUint64(nil, number)}}})
	}
	write(0)
	writer.Go(func() {
		defer stop.Store(true)
		for number := range uint64(20_000) {
			write(number)
		}
	})
	defer writer.Wait()
	for !stop.Load() {
		first, then := store.look(batch.Query{Key: key}), store.look(batch.Query{Key: key, End: []byte("b"), Limit: 1})
		if first, then = first[len(first)-8:], then[len(then)-8:]; bytes.Compare(then, first) < 0 {
			t.Fatalf("%x came after %x", then, first)
		}
	}
}

// etcd's own transactions never remove a key and put it back, and its compaction counts on that.
func TestP1a_ARowThatIsRemovedAndPutBackInOneEntrySurvivesCompaction(t *testing.T) {
	store, key := newStore(t), []byte("k")
	write := func(value []byte) Commit { return Commit{Writes: []Entry{{Key: key, Value: value}}} }
	store.commit(write([]byte("old")))
	store.commitAll([]Commit{write(nil), write([]byte("new"))})
	compacted, err := store.Compact(traceutil.TODO(), store.Rev())
	if err != nil {
		t.Fatal(err)
	}
	<-compacted
	store.backend.ForceCommit()

	rows := mvcc.New(zap.NewNop(), store.backend, &lease.FakeLessor{}, mvcc.StoreConfig{})
	defer rows.Close()
	found, err := rows.Range(context.Background(), key, nil, mvcc.RangeOptions{})
	if err != nil || len(found.KVs) != 1 || !bytes.HasPrefix(found.KVs[0].Value, []byte("new")) {
		t.Fatalf("after a restart the rows are %v (%v)", found, err)
	}
}

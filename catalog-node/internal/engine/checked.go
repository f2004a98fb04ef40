package engine

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// checkedStore stands between etcd and its store, which has no checksums. One
// flipped bit there can hide a row or bring back a deleted one, and the member
// would then give wrong answers, and apply the log differently from its peers.
//
// Each row carries a checksum of its key and value, which is checked whenever
// etcd reads it. That cannot show a row that is missing, so the sum of the live
// rows' checksums is stored with every write, and compared with the rows when a
// database is loaded or received, and now and then after.
type checkedStore struct {
	mvcc.WatchableKV
	// Only the goroutine that applies the log uses this.
	backend backend.Backend
	ledger  atomic.Pointer[ledger]
	memory  memory
	// proposed has a channel for the verdicts of each batch that this member awaits.
	proposed sync.Map
	// damaged never returns: etcd takes an error in a comparison for "false".
	damaged func(error)
}

// ledger is the sum of the checksums of the rows that were live at a revision.
type ledger struct {
	revision int64
	sum      uint64
}

const (
	checksumBytes = 4
	scrubPageRows = 1000
	// A scrub takes at most one part in scrubShare of a core.
	scrubShare     = 100
	scrubLeastRest = 10 * time.Second
)

var (
	ledgerKey  = []byte("keelhaul_ledger")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Update(uint32(len(key)), castagnoli, key), castagnoli, value)
}

// adopt starts on a database that nothing is writing to, and verifies it.
func (s *checkedStore) adopt(database backend.Backend) {
	s.backend = database
	stored := ledger{revision: s.Rev()}
	tx := database.ReadTx()
	tx.RLock()
	if _, values := tx.UnsafeRange(schema.Meta, ledgerKey, nil, 0); len(values) == 1 {
		stored.sum, _ = binary.Uvarint(values[0])
	}
	tx.RUnlock()
	s.ledger.Store(&stored)
	counts := map[uint32]uint32{}
	if err := s.verify(context.Background(), func(key []byte) { counts[hashOf(key)]++ }); err != nil {
		s.damaged(err)
	}
	s.memory.reset(stored.revision, counts)
}

// Restore is given the leader's database, which may be damaged too.
func (s *checkedStore) Restore(database backend.Backend) error {
	s.memory.reset(0, nil)
	if err := s.WatchableKV.Restore(database); err != nil {
		return err
	}
	s.adopt(database)
	return nil
}

// verify compares the rows with the ledger. An error means that it could not.
func (s *checkedStore) verify(ctx context.Context, visit func(key []byte)) error {
	expected := s.ledger.Load()
	options := mvcc.RangeOptions{Rev: expected.revision, Limit: scrubPageRows}
	var sum uint64
	for from := []byte{0}; from != nil; {
		view := s.Read(mvcc.ConcurrentReadTxMode, traceutil.TODO())
		page, err := view.Range(ctx, from, []byte{}, options)
		view.End()
		if err != nil {
			return err
		}
		for _, row := range page.KVs {
			visit(row.Key)
		}
		sum, from = sum+sumOf(page.KVs), nil
		if len(page.KVs) == scrubPageRows {
			from = append(page.KVs[scrubPageRows-1].Key, 0)
		}
	}
	if sum != expected.sum {
		s.damaged(fmt.Errorf("the rows at revision %d are not those that were written", expected.revision))
	}
	return nil
}

// scrub finds damage that nothing reads, before a second member has some too.
func (s *checkedStore) scrub(ctx context.Context, checkFile func()) {
	for rest := scrubLeastRest; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rest):
		}
		started := time.Now()
		checkFile()
		if err := s.verify(ctx, func([]byte) {}); err != nil && ctx.Err() == nil {
			slog.Warn("a scrub was cut short, and will be tried again", "error", err)
		}
		rest = max(scrubLeastRest, scrubShare*time.Since(started))
	}
}

func sumOf(rows []*mvccpb.KeyValue) (sum uint64) {
	for _, row := range rows {
		sum += uint64(checksum(row.Key, row.Value))
	}
	return sum
}

// read checks the rows that it finds, and takes their checksums off.
func (s *checkedStore) read(
	ctx context.Context, view mvcc.ReadView, key, end []byte, options mvcc.RangeOptions,
) (*mvcc.RangeResult, error) {
	defer func() {
		if reason := recover(); reason != nil { // This is how bbolt reports a bad page.
			s.damaged(fmt.Errorf("%v", reason))
		}
	}()
	found, err := view.Range(ctx, key, end, options)
	if err != nil || options.FastKeysOnly {
		return found, err
	}
	for _, row := range found.KVs {
		// To a comparison, version 0 means that there is no row.
		size := len(row.Value) - checksumBytes
		if size < 0 || row.Version <= 0 ||
			binary.BigEndian.Uint32(row.Value[size:]) != checksum(row.Key, row.Value[:size]) {
			s.damaged(fmt.Errorf("the row %q does not match its checksum", row.Key))
		}
		row.Value = row.Value[:size]
	}
	if len(found.KVs) == 0 {
		return found, nil
	}
	// The file is keyed by revision. With a bit flipped in one of those, it can
	// give a good row in place of another, such as an older value of the same key.
	options.FastKeysOnly = true
	indexed, err := view.Range(ctx, key, end, options)
	if err == nil && !slices.EqualFunc(found.KVs, indexed.KVs, sameRow) {
		s.damaged(fmt.Errorf("the rows from %q are not those that the index names", key))
	}
	return found, err
}

func sameRow(a, b *mvccpb.KeyValue) bool {
	return a.ModRevision == b.ModRevision && bytes.Equal(a.Key, b.Key)
}

// get returns a key's value, or nil, in one of this store's views that has no changes yet.
func (s *checkedStore) get(view mvcc.ReadView, key []byte) ([]byte, error) {
	if value, known := s.memory.recall(view.Rev(), key); known {
		return value, nil
	}
	found, err := view.Range(context.Background(), key, nil, mvcc.RangeOptions{})
	if err != nil || len(found.KVs) == 0 {
		return nil, err
	}
	s.memory.learn(view.Rev(), key, found.KVs[0].Value)
	return found.KVs[0].Value, nil
}

func (s *checkedStore) Read(mode mvcc.ReadTxMode, trace *traceutil.Trace) mvcc.TxnRead {
	return checkedRead{s.WatchableKV.Read(mode, trace), s}
}

func (s *checkedStore) Write(trace *traceutil.Trace) mvcc.TxnWrite {
	return &checkedWrite{s.WatchableKV.Write(trace), s, s.ledger.Load().sum, map[uint32]bool{}}
}

type checkedRead struct {
	mvcc.TxnRead
	store *checkedStore
}

func (r checkedRead) Range(ctx context.Context, key, end []byte, options mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	return r.store.read(ctx, r.TxnRead, key, end, options)
}

type checkedWrite struct {
	mvcc.TxnWrite
	store *checkedStore
	sum   uint64
	// The hashes of the keys that it has changed, of which memory knows nothing yet.
	touched map[uint32]bool
}

func (w *checkedWrite) Range(ctx context.Context, key, end []byte, options mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	return w.store.read(ctx, w.TxnWrite, key, end, options)
}

func (w *checkedWrite) Put(key, value []byte, id lease.LeaseID) int64 {
	if bytes.Equal(key, batchKey) {
		w.applyBatch(value)
		return w.Rev() + int64(min(len(w.Changes()), 1))
	}
	return w.putRow(key, value, id)
}

func (w *checkedWrite) putRow(key, value []byte, id lease.LeaseID) int64 {
	w.deduct(key, nil)
	sum := checksum(key, value)
	w.sum += uint64(sum)
	// The full slice makes the append copy, as the value may be part of a larger buffer.
	return w.TxnWrite.Put(key, binary.BigEndian.AppendUint32(value[:len(value):len(value)], sum), id)
}

func (w *checkedWrite) DeleteRange(key, end []byte) (count, revision int64) {
	w.deduct(key, end)
	return w.TxnWrite.DeleteRange(key, end)
}

func (w *checkedWrite) deduct(key, end []byte) {
	if hash := hashOf(key); end == nil && !w.touched[hash] {
		w.touched[hash] = true
		if old, known := w.store.memory.recall(w.Rev(), key); known {
			if old != nil {
				w.sum -= uint64(checksum(key, old))
			}
			return
		}
	}
	old, err := w.Range(context.Background(), key, end, mvcc.RangeOptions{})
	if err != nil {
		w.store.damaged(err)
	}
	for _, row := range old.KVs {
		w.touched[hashOf(row.Key)] = true
	}
	w.sum -= sumOf(old.KVs)
}

// End stores the ledger while the transaction still holds the database's lock,
// so that it reaches the disk together with the rows.
func (w *checkedWrite) End() {
	if len(w.Changes()) == 0 {
		w.TxnWrite.End()
		return
	}
	next := ledger{revision: w.Rev() + 1, sum: w.sum}
	w.store.backend.BatchTx().UnsafePut(schema.Meta, ledgerKey, binary.AppendUvarint(nil, w.sum))
	// First, since etcd may now flush the database, and hold up its own readers.
	w.store.memory.advance(w.Changes())
	w.TxnWrite.End()
	w.store.ledger.Store(&next)
}

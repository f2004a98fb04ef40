package engine

import (
	"context"
	"runtime"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"keelhaul/catalog-node/internal/batch"
)

// Role is what a member believes itself to be. It is a hint, and decides nothing.
type Role byte

// The roles, as they are numbered on the wire.
const (
	Leaderless Role = iota
	Follower
	Leader
)

// Standing is what a member says of itself with every answer.
type Standing struct {
	// Term is at least the latest in which it has stood, voted or led.
	Term uint64
	Role Role
}

// Standing waits for neither Raft nor the disk.
func (e *Engine) Standing() Standing {
	standing := Standing{Term: e.links.said.term.Load(), Role: Follower}
	switch e.server.Leader() {
	case 0:
		standing.Role = Leaderless
	case e.server.MemberID():
		standing.Role = Leader
	}
	return standing
}

// HoldsAllOf reports whether this member led that term, and has applied every
// entry of it, or of an earlier one, that any member can have applied by now.
//
// Its state is then the latest unless a later term has a leader, and one other
// member's Standing can rule that out. journal/catalog-reads.md argues this.
func (e *Engine) HoldsAllOf(term uint64) bool {
	// Applying an entry of its own term brings it level with all earlier leaders.
	if e.links.said.led.Load() != term || e.server.Term() != term {
		return false
	}
	// Nobody else applies an entry before this member has told them to.
	announced := e.links.said.commit.Load()
	if e.server.AppliedIndex() < announced {
		select {
		case <-e.server.ApplyWait(announced):
		case <-e.reigns.current().Done():
		}
	}
	return e.server.AppliedIndex() >= announced
}

// Confirm returns once this member has applied all that was committed before
// the call. It takes a round of Raft's heartbeats, which queue behind syncs.
func (e *Engine) Confirm() error {
	ctx, cancel := context.WithTimeout(e.reigns.current(), e.server.Cfg.ReqTimeout())
	defer cancel()
	return e.server.LinearizableReadNotify(ctx)
}

// A long read copies the buffer of recent writes, so as not to hold up the next
// write. For a short one the copy would be most of the cost.
const longReadRows = 256

// Look appends the answers to the queries, from one instant of this member's state.
//
// It stops at each limit. etcd's own Range walks on to the end of the run to
// count it, so that a page of a list would cost as much as the bucket is large.
func (e *Engine) Look(queries []batch.Query, out []byte) ([]byte, error) {
	answered, least := e.store.lookInMemory(queries, out)
	if answered != nil {
		return answered, nil
	}
	view := e.store.viewFor(queries, least)
	defer view.End()
	for _, query := range queries {
		if query.End == nil {
			value, err := e.store.get(view, query.Key)
			if err != nil {
				return out, err
			}
			out = batch.AppendValue(out, value)
			continue
		}
		found, err := view.Range(context.Background(), query.Key, query.End, mvcc.RangeOptions{Limit: int64(query.Limit)})
		if err != nil {
			return out, err
		}
		out = batch.AppendNumber(out, len(found.KVs))
		for _, row := range found.KVs {
			out = batch.AppendValue(batch.AppendValue(out, row.Key), row.Value)
		}
	}
	return out, nil
}

// lookInMemory returns nil unless memory has every answer, and the revision that it is at.
func (s *checkedStore) lookInMemory(queries []batch.Query, out []byte) ([]byte, int64) {
	s.memory.RLock()
	defer s.memory.RUnlock()
	for _, query := range queries {
		value, known := s.memory.find(query.Key)
		if !known || query.End != nil {
			return nil, s.memory.revision
		}
		out = batch.AppendValue(out, value)
	}
	return out, s.memory.revision
}

// viewFor waits for a revision. Memory has each one a moment before etcd does,
// and an earlier read may have seen it there.
func (s *checkedStore) viewFor(queries []batch.Query, least int64) mvcc.TxnRead {
	mode, rows := mvcc.SharedBufReadTxMode, 0
	for _, query := range queries {
		rows += max(query.Limit, 1)
	}
	if rows > longReadRows {
		mode = mvcc.ConcurrentReadTxMode
	}
	for {
		view := s.Read(mode, traceutil.TODO())
		if view.Rev() >= least {
			return view
		}
		view.End()
		runtime.Gosched()
	}
}

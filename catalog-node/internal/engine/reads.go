package engine

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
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

// Query is one key, or with an End, the first Limit keys from Key up to End.
type Query struct {
	Key, End []byte
	Limit    int
}

// Row is a key that was found.
type Row = *mvccpb.KeyValue

// A long read copies the buffer of recent writes, so as not to hold up the next
// write. For a short one the copy would be most of the cost.
const longReadRows = 256

// Look answers the queries, in order, from one instant of this member's state.
//
// It stops at each limit. etcd's own Range walks on to the end of the run to
// count it, so that a page of a list would cost as much as the bucket is large.
func (e *Engine) Look(queries []Query, found func(Query, []Row)) error {
	mode, rows := mvcc.SharedBufReadTxMode, 0
	for _, query := range queries {
		rows += max(query.Limit, 1)
	}
	if rows > longReadRows {
		mode = mvcc.ConcurrentReadTxMode
	}
	view := e.server.KV().Read(mode, traceutil.TODO())
	defer view.End()
	for _, query := range queries {
		result, err := view.Range(context.Background(), query.Key, query.End, mvcc.RangeOptions{Limit: int64(query.Limit)})
		if err != nil {
			return err
		}
		found(query, result.KVs)
	}
	return nil
}

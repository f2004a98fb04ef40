package engine

import (
	"slices"
	"sync"

	"keelhaul/catalog-node/internal/batch"
)

// Batches are joined up to the size that a member will apply. An entry mostly waits
// for the network and a sync, so on a slow network this limits a shard's throughput.
const (
	fullRoundOperations = batch.MaxOperations
	fullRoundBytes      = 1 << 20
)

// rounds has one entry of the log under way, and joins the batches that arrive
// meanwhile into the next. With many gateways, each one's batches are small.
type rounds struct {
	turn sync.Mutex // held while an entry is under way

	mutex sync.Mutex
	open  *round
}

type round struct {
	commits           []Commit
	operations, bytes int
	written           map[string]bool
	// hasRivals is set once a commit uses a key that an earlier one writes.
	hasRivals bool

	done     chan struct{}
	verdicts []bool
	err      error
}

// run returns the batch's part of what propose returns for its round.
//
// Rivals share a round only if commits are judged in order. Otherwise gateways that
// race for a name need a round each, and all other commits queue behind those.
func (rs *rounds) run(batch []Commit, inOrder bool, propose func([]Commit, bool) ([]bool, error)) ([]bool, error) {
	r, at := rs.join(batch, inOrder)
	if at == 0 {
		rs.turn.Lock()
		rs.seal(r)
		r.verdicts, r.err = propose(r.commits, r.hasRivals)
		rs.turn.Unlock()
		close(r.done)
	}
	<-r.done
	if r.err != nil {
		return nil, r.err
	}
	return r.verdicts[at : at+len(batch)], nil
}

// join returns the batch's round, and its place there. The first must propose it.
func (rs *rounds) join(batch []Commit, inOrder bool) (r *round, at int) {
	operations, bytes := sizeOf(batch)
	rs.mutex.Lock()
	defer rs.mutex.Unlock()
	r = rs.open
	if r == nil || r.operations+operations > fullRoundOperations || r.bytes+bytes > fullRoundBytes ||
		!inOrder && slices.ContainsFunc(batch, r.writesKeyOf) {
		r = &round{written: map[string]bool{}, done: make(chan struct{})}
		rs.open = r
	}
	r.hasRivals = r.hasRivals || slices.ContainsFunc(batch, r.writesKeyOf)
	at = len(r.commits)
	r.commits = append(r.commits, batch...)
	r.operations, r.bytes = r.operations+operations, r.bytes+bytes
	for _, commit := range batch {
		for _, write := range commit.Writes {
			r.written[string(write.Key)] = true
		}
	}
	return r, at
}

func (rs *rounds) seal(r *round) {
	rs.mutex.Lock()
	defer rs.mutex.Unlock()
	if rs.open == r {
		rs.open = nil
	}
}

func (r *round) writesKeyOf(commit Commit) bool {
	written := func(entry Entry) bool { return r.written[string(entry.Key)] }
	return slices.ContainsFunc(commit.Checks, written) || slices.ContainsFunc(commit.Writes, written)
}

func sizeOf(batch []Commit) (operations, bytes int) {
	for _, commit := range batch {
		for _, entries := range [][]Entry{commit.Checks, commit.Writes} {
			operations += len(entries)
			for _, entry := range entries {
				bytes += len(entry.Key) + len(entry.Value)
			}
		}
	}
	return operations, bytes
}

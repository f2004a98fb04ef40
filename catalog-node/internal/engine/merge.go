package engine

import (
	"os"
	"strconv"
	"sync"
)

func knob(name string, otherwise int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return otherwise
}

var merging = knob("CP_MERGE", 0) > 0

// merger has one entry under way, and puts the batches that wait for it in the next.
type merger struct {
	turn  sync.Mutex
	mutex sync.Mutex
	open  *round
}

type round struct {
	commits    []Commit
	operations int
	written    map[string]bool
	done       chan struct{}
	verdicts   []bool
	err        error
}

func (r *round) admits(batch []Commit) bool {
	for _, commit := range batch {
		for _, entries := range [][]Entry{commit.Checks, commit.Writes} {
			for _, entry := range entries {
				if r.written[string(entry.Key)] {
					return false
				}
			}
		}
	}
	return r.operations < MaxOperations/4
}

// Commit is commitNow, in the company of other gateways' batches.
func (e *Engine) Commit(batch []Commit) ([]bool, error) {
	if !merging {
		return e.commitNow(batch)
	}
	m := &e.merger
	m.mutex.Lock()
	first := m.open == nil || !m.open.admits(batch)
	if first {
		m.open = &round{written: map[string]bool{}, done: make(chan struct{})}
	}
	r, at := m.open, len(m.open.commits)
	r.commits = append(r.commits, batch...)
	for _, commit := range batch {
		r.operations += len(commit.Checks) + len(commit.Writes)
		for _, write := range commit.Writes {
			r.written[string(write.Key)] = true
		}
	}
	m.mutex.Unlock()

	if first {
		m.turn.Lock()
		m.mutex.Lock()
		if m.open == r {
			m.open = nil
		}
		m.mutex.Unlock()
		r.verdicts, r.err = e.commitNow(r.commits)
		m.turn.Unlock()
		close(r.done)
	}
	<-r.done
	if r.err != nil {
		return nil, r.err
	}
	return r.verdicts[at : at+len(batch)], nil
}

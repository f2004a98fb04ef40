package engine

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"
)

// How long a request that began under one leader may go on under the next.
// etcd would let it hang for seconds if its proposal died with the leader.
const leaderChangeGrace = 200 * time.Millisecond

type reigns struct {
	latest atomic.Pointer[context.Context]
}

// current ends shortly after the present leader's reign.
func (r *reigns) current() context.Context { return *r.latest.Load() }

func (r *reigns) begin() context.CancelFunc {
	reign, end := context.WithCancel(context.Background())
	r.latest.Store(&reign)
	return end
}

func (e *Engine) followLeaders(endReign context.CancelFunc) {
	for {
		select {
		case <-e.Stopped():
			endReign()
			return
		case <-e.server.LeaderChangedNotify():
		}
		time.AfterFunc(leaderChangeGrace, endReign)
		endReign = e.reigns.begin()
		slog.Info("the shard held an election", "term", e.node.Status().GetTerm(), "leader", e.Leader())
	}
}

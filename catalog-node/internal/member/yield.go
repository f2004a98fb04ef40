package member

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"keelhaul/catalog-node/internal/engine"
	"keelhaul/catalog-node/internal/peers"
)

const (
	compareEvery = 200 * time.Millisecond
	// A leader yields when, so many times in a row, another would be so many
	// times as fast, and would save each commit at least so long.
	yieldAfter  = 4
	timesAsFast = 3
	leastSaving = 10 * time.Millisecond
	// When load makes whoever leads look slow, this keeps the lead from circling.
	yieldAgainAfter = time.Minute
)

// yieldWhenSlow hands the lead over when this member's own disk or link is what
// holds commits up. Raft passes over a slow follower, but replaces only a leader
// that is silent. While commits are quick, nobody is asked anything.
func (m *member) yieldWhenSlow(ctx context.Context, etcd *engine.Engine) {
	var outdone, judged int
	for pause := compareEvery; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		pause = compareEvery
		took, proposals := etcd.CommitTime()
		if etcd.Leader() != m.cfg.Name || took < leastSaving {
			outdone = 0
			continue
		}
		if proposals == judged {
			continue
		}
		judged = proposals

		followers, ok := m.peers.Speeds(ctx)
		heir := betterLeader(etcd.SyncTime(), followers)
		if outdone++; !ok || heir == "" {
			outdone = 0
		}
		if outdone == yieldAfter {
			slog.Warn("handing over, since this member's disk or link is slow", "to", heir,
				"commit", took, "sync", etcd.SyncTime(), "round_trip", min(followers[0].Here, followers[1].Here))
			outdone = 0
			if etcd.HandOverTo(heir) == nil {
				pause = yieldAgainAfter
			}
		}
	}
}

// betterLeader names the follower that would commit far sooner, if there is one.
// A commit waits for its leader's disk, and for the first follower's answer.
func betterLeader(ownSync time.Duration, followers [2]peers.Speed) string {
	a, b := followers[0], followers[1]
	own := max(ownSync, min(a.Here+a.Sync, b.Here+b.Sync))
	heir, other := a, b
	if b.Sync < a.Sync {
		heir, other = b, a
	}
	theirs := max(heir.Sync, min(heir.Across+other.Sync, heir.Here+ownSync))
	if own < timesAsFast*theirs || own < theirs+leastSaving {
		return ""
	}
	return heir.Name
}

// syncTime fails while this member is not fit to lead.
func (m *member) syncTime() (time.Duration, error) {
	if !m.serving.Load() {
		return 0, errors.New("it is not serving")
	}
	return m.engine.Load().SyncTime(), nil
}

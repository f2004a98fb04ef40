package engine

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A compaction reads the whole database, however little it frees. So one is
// due only when the database has grown by a part of its size, or after many
// rounds, which keeps the cost of each write independent of the shard's size.
const (
	compactAtGrowth    = 1.125
	compactAfterRounds = 60
)

// Upkeep compacts old revisions while this member leads, until ctx ends.
func (e *Engine) Upkeep(ctx context.Context) {
	history := time.Duration(e.cfg.HistorySeconds) * time.Second
	var smallest int64 // the database's least size since the last compacted revision
	for rounds := 1; ; rounds++ {
		revision, sizeThen := e.server.KV().Rev(), e.server.Backend().SizeInUse()
		select {
		case <-ctx.Done():
			return
		// The random part keeps the shards on one machine out of step.
		case <-time.After(history + rand.N(history/2)):
		}
		if e.server.Leader() != e.server.MemberID() {
			continue
		}
		e.clearSpaceAlarms(ctx)

		size := e.server.Backend().SizeInUse()
		smallest = min(smallest, size)
		due := float64(size) >= compactAtGrowth*float64(smallest) || rounds >= compactAfterRounds
		if !due || revision <= e.server.KV().FirstRev() {
			continue
		}
		if _, err := e.server.Compact(ctx, &pb.CompactionRequest{Revision: revision, Physical: true}); err != nil {
			slog.Warn("compaction failed, and will be tried again", "error", err)
			continue
		}
		smallest, rounds = sizeThen, 0
	}
}

// OverQuota reports whether the shard refuses writes for lack of space.
func (e *Engine) OverQuota() bool { return len(e.spaceAlarms()) > 0 }

func (e *Engine) spaceAlarms() []*pb.AlarmMember {
	var alarms []*pb.AlarmMember
	for _, alarm := range e.server.Alarms() {
		if alarm.Alarm == pb.AlarmType_NOSPACE {
			alarms = append(alarms, alarm)
		}
	}
	return alarms
}

// clearSpaceAlarms lets writes in again once the quota has been raised.
func (e *Engine) clearSpaceAlarms(ctx context.Context) {
	if e.server.Backend().Size() > e.cfg.QuotaBytes/10*9 {
		return
	}
	for _, alarm := range e.spaceAlarms() {
		request := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
		if _, err := e.server.Alarm(ctx, request); err != nil {
			slog.Warn("clearing the space alarm failed, and will be tried again", "error", err)
		}
	}
}

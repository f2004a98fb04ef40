// Package engine runs an unmodified etcd server, and is all that knows its
// insides. The server starts deaf, and hears its peers only after Connect.
package engine

import (
	"context"
	"fmt"
	"net/http"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"keelhaul/catalog-node/internal/config"
	"keelhaul/catalog-node/internal/rejoin"
)

// Engine is a running etcd server.
type Engine struct {
	cfg    *config.Config
	server *etcdserver.EtcdServer
	node   raft.Node
	log    *raft.MemoryStorage
	store  *checkedStore
	peers  Peers
	links  *links
	reigns reigns
	rounds rounds
	ids    map[string]types.ID
	damage <-chan error

	syncs, proposals timings
}

// Peers are the shard's other members.
type Peers interface {
	http.RoundTripper
	// ReadBatches reports whether both have programs that understand batchKey.
	ReadBatches() bool
}

// Load starts etcd on the data folder, which takes long for a large shard. The
// run names this process to its peers.
func Load(cfg *config.Config, run string, peers Peers) (*Engine, error) {
	hook := &fatalHook{failures: make(chan error, 1)}
	server, err := newServer(cfg, hook)
	if err != nil {
		return nil, fmt.Errorf("etcd cannot load the data folder: %w", err)
	}
	inside := internalsOf(server)
	e := &Engine{cfg: cfg, server: server, node: *inside.node, log: *inside.log, ids: memberIDs(server.Cfg)}
	e.store, e.peers, e.damage = server.KV().(*checkedStore), peers, hook.failures
	e.links = takeOverLinks(*inside.transport, run)
	*inside.transport = e.links
	*inside.peerClient = peers
	*inside.applied = durableSwap{*inside.applied, server}
	*inside.disk = timedLog{*inside.disk, &e.syncs}
	server.Start()
	go e.followLeaders(e.reigns.begin())
	return e, nil
}

// Founded reports whether the entries that name the members are on disk.
func (e *Engine) Founded() bool {
	if min(e.Log().Index, e.server.AppliedIndex()) < config.ShardSize {
		return false
	}
	e.server.Backend().ForceCommit()
	return true
}

// Log returns the end of the durable log.
func (e *Engine) Log() rejoin.Position {
	for {
		index, _ := e.log.LastIndex()
		// This fails only if the log was cut or replaced between the two calls.
		if term, err := e.log.Term(index); err == nil {
			return rejoin.Position{Term: term, Index: index}
		}
	}
}

// Committed returns Raft's commit index.
func (e *Engine) Committed() uint64 { return e.node.Status().GetCommit() }

// Testify returns the term, and a durable log that covers every entry that a
// peer may have acknowledged to us.
func (e *Engine) Testify(ctx context.Context) (rejoin.Testimony, error) {
	// A leader sends entries while it is still writing them.
	for sent := e.links.lastSent(); e.Log().Before(sent); {
		select {
		case <-ctx.Done():
			return rejoin.Testimony{}, ctx.Err()
		case <-time.After(time.Millisecond):
		}
	}
	log, status := e.Log(), e.node.Status()
	if status.ID == raft.None {
		return rejoin.Testimony{}, raft.ErrStopped
	}
	return rejoin.Testimony{Term: status.GetTerm(), Log: log}, nil
}

// AskForNewTerm deposes the leader of that term and has it stand again at once,
// without an election timeout. To Raft this is news of a later term and then an
// expired timer, and both are safe at any time.
func (e *Engine) AskForNewTerm(leader, term uint64) {
	e.links.Send([]*raftpb.Message{{
		Type: raftpb.MsgTimeoutNow.Enum(),
		From: new(uint64(e.server.MemberID())),
		To:   &leader,
		Term: new(term + 1),
	}})
}

// Leader returns the name of the leader, or "" if none is known.
func (e *Engine) Leader() string { return e.nameOf(e.server.Leader()) }

func (e *Engine) nameOf(id types.ID) string {
	for name, candidate := range e.ids {
		if candidate == id {
			return name
		}
	}
	return ""
}

// Read makes a linearizable read: it succeeds only if a majority confirms the
// leader, and this member has applied all that was committed before.
func (e *Engine) Read(ctx context.Context) error {
	_, err := e.server.Range(ctx, &pb.RangeRequest{Key: []byte{0}, CountOnly: true})
	return err
}

// Stopped is closed when etcd has ended.
func (e *Engine) Stopped() <-chan struct{} { return e.server.StopNotify() }

// Damage yields the first damage that is found after the load. Whatever met it
// is stuck for good, so the process must end.
func (e *Engine) Damage() <-chan error { return e.damage }

// Scrub looks for damage until ctx ends.
func (e *Engine) Scrub(ctx context.Context) { e.store.scrub(ctx, e.checkLivePages) }

// HandOver passes leadership, if this member has it, to the follower that has
// most of the log. It gives up after an election timeout.
func (e *Engine) HandOver() {
	status := e.node.Status()
	heir := raft.None
	for id, follower := range status.Progress {
		linked := !e.links.ActiveSince(types.ID(id)).IsZero()
		if linked && (heir == raft.None || follower.Match > status.Progress[heir].Match) {
			heir = id
		}
	}
	if heir != raft.None {
		_ = e.HandOverTo(e.nameOf(types.ID(heir))) // The others can still elect one.
	}
}

// HandOverTo passes leadership to the member of that name.
func (e *Engine) HandOverTo(name string) error {
	ctx, cancel := context.WithTimeout(context.Background(), e.server.Cfg.ElectionTimeout())
	defer cancel()
	return e.server.MoveLeader(ctx, uint64(e.server.MemberID()), uint64(e.ids[name]))
}

// Stop ends etcd. Nothing depends on its finishing: every write is in the log.
func (e *Engine) Stop(patience time.Duration) {
	go e.server.HardStop()
	select {
	case <-e.Stopped():
	case <-time.After(patience):
	}
}

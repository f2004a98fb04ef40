package engine

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdconfig "go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"keelhaul/catalog-node/internal/rejoin"
)

// etcd puts the sender's own URL in this header of every Raft request. Seats
// make that useless, so ours holds the run instead.
const (
	senderHeader = "X-PeerURLs"
	runScheme    = "run"
)

// TakeRun removes and returns the run that sent a Raft request.
func TakeRun(request *http.Request) string {
	defer request.Header.Del(senderHeader)
	return strings.TrimPrefix(request.Header.Get(senderHeader), runScheme+"://")
}

// Connect moves Raft on to the gate's term, and routes its peers' messages
// through the gate. It returns the handler for their requests. Call it once,
// before Link.
func (e *Engine) Connect(ctx context.Context, gate *rejoin.Gate) (http.Handler, error) {
	// This message does nothing to a follower except raise its term.
	later := &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(gate.Conditions().Term)}
	if err := e.node.Step(ctx, later); err != nil {
		return nil, err
	}
	raise(&e.links.said.term, max(gate.Conditions().Term, e.node.Status().GetTerm()))
	e.links.Raft = gated{e.server, e.node, gate, &e.links.thrift}
	return etcdhttp.NewPeerHandler(e.server.Logger(), e.server), nil
}

// Link connects to a member at an address, and first closes any earlier link to it.
func (e *Engine) Link(name, address string) {
	e.links.change.Lock()
	defer e.links.change.Unlock()
	if !e.links.stopped {
		e.links.Transport.RemovePeer(e.ids[name])
		e.links.Transport.AddPeer(e.ids[name], []string{"https://" + address})
	}
}

func memberIDs(cfg etcdconfig.ServerConfig) map[string]types.ID {
	ids := map[string]types.ID{}
	for name, urls := range cfg.InitialPeerURLsMap {
		ids[name] = membership.NewMember(name, urls, cfg.InitialClusterToken, nil).ID
	}
	return ids
}

type gated struct {
	*etcdserver.EtcdServer
	node   raft.Node
	gate   *rejoin.Gate
	thrift *thrift
}

func (g gated) Process(ctx context.Context, m *raftpb.Message) error {
	if !g.gate.Admit(m) {
		return nil
	}
	g.thrift.heard(m)
	err := g.EtcdServer.Process(ctx, m)
	if err == nil && m.GetType() == raftpb.MsgVote {
		return g.breakTie(ctx, m)
	}
	return err
}

// breakTie has the lower id stand again at once when two stand in one term. With
// the third member dead, both would otherwise wait out another election timeout.
func (g gated) breakTie(ctx context.Context, rival *raftpb.Message) error {
	own := g.node.Status()
	if own.RaftState == raft.StateCandidate && own.GetTerm() == rival.GetTerm() && own.ID < rival.GetFrom() {
		return g.node.Campaign(ctx)
	}
	return nil
}

// links is etcd's transport, with the choice of peers taken away from etcd.
type links struct {
	*rafthttp.Transport

	change  sync.Mutex
	stopped bool

	sending sync.Mutex
	sent    rejoin.Position

	said   said
	thrift thrift
}

func takeOverLinks(transport rafthttp.Transporter, run string) *links {
	l := &links{Transport: transport.(*rafthttp.Transport)}
	l.thrift.followers = map[uint64]*follower{}
	l.Transport.RemoveAllPeers()
	l.URLs = types.URLs{url.URL{Scheme: runScheme, Host: run}}
	return l
}

func (l *links) AddPeer(types.ID, []string) {}
func (l *links) RemoveAllPeers()            {}

func (l *links) Stop() {
	l.change.Lock()
	defer l.change.Unlock()
	l.stopped = true
	l.Transport.Stop()
}

func (l *links) Send(messages []*raftpb.Message) {
	messages = slices.DeleteFunc(messages, l.thrift.needless)
	for _, m := range messages {
		l.said.note(m)
		if m.GetType() == raftpb.MsgApp && len(m.Entries) > 0 {
			l.noteSent(m.Entries[len(m.Entries)-1])
		}
	}
	l.Transport.Send(messages)
}

func (l *links) noteSent(entry *raftpb.Entry) {
	l.sending.Lock()
	defer l.sending.Unlock()
	if position := (rejoin.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}); l.sent.Before(position) {
		l.sent = position
	}
}

func (l *links) lastSent() rejoin.Position {
	l.sending.Lock()
	defer l.sending.Unlock()
	return l.sent
}

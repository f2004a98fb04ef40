package engine

import (
	"context"
	"crypto/tls"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
)

const (
	// How long a request that began under one leader may go on under the next.
	// etcd would let it hang for seconds if its proposal died with the leader.
	leaderChangeGrace = 200 * time.Millisecond

	// Goroutines that are kept for requests, with their stacks already grown.
	streamWorkers = 64

	// A fixed window spares the ping that gRPC otherwise sends to size it.
	windowBytes = 4 << 20
)

// ClientServer returns etcd's gRPC service.
func (e *Engine) ClientServer(tlsConfig *tls.Config) *grpc.Server {
	front := &front{engine: e}
	endReign := front.beginReign()
	go front.followLeaders(endReign)
	return v3rpc.Server(e.server, tlsConfig, front.intercept,
		grpc.NumStreamWorkers(streamWorkers),
		grpc.InitialWindowSize(windowBytes),
		grpc.InitialConnWindowSize(4*windowBytes),
		grpc.ConnectionTimeout(10*time.Second),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: 20 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{
			MinTime:             50 * time.Millisecond,
			PermitWithoutStream: true,
		}),
	)
}

// front stands before every unary request.
type front struct {
	engine *Engine
	// reign ends shortly after the present leader's.
	reign atomic.Pointer[context.Context]
}

func (f *front) intercept(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	if !strings.HasPrefix(info.FullMethod, "/etcdserverpb.KV/") {
		if !offered(info.FullMethod) {
			return nil, status.Error(codes.PermissionDenied, "a catalog shard does not offer "+info.FullMethod)
		}
		return handler(ctx, request)
	}

	txn, isTxn := request.(*pb.TxnRequest)
	if isTxn && len(txn.Success)+len(txn.Failure) == 0 {
		// etcd answers bare comparisons from local state, however stale. It
		// asks a majority as soon as either branch holds an ordinary read.
		if err := f.engine.Read(ctx); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
	}

	if isTxn && plainReads(txn) {
		handler = f.engine.readPlainly
	}

	reign := *f.reign.Load()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(reign, cancel)()
	response, err := handler(ctx, request)
	if err != nil && reign.Err() != nil && ctx.Err() != nil {
		err = rpctypes.ErrGRPCTimeoutDueToLeaderFail // The outcome is unknown.
	}
	return response, err
}

// offered leaves out changes of membership, which would void the rejoin rule,
// etcd's own users, which could lock the cluster out, and leases, which would
// delete rows behind the checkedStore's back.
func offered(method string) bool {
	return method == pb.Cluster_MemberList_FullMethodName ||
		strings.HasPrefix(method, "/etcdserverpb.Maintenance/")
}

func (f *front) beginReign() context.CancelFunc {
	reign, end := context.WithCancel(context.Background())
	f.reign.Store(&reign)
	return end
}

func (f *front) followLeaders(endReign context.CancelFunc) {
	for {
		select {
		case <-f.engine.Stopped():
			return
		case <-f.engine.server.LeaderChangedNotify():
		}
		time.AfterFunc(leaderChangeGrace, endReign)
		endReign = f.beginReign()
		slog.Info("the shard held an election", "term", f.engine.node.Status().GetTerm(), "leader", f.engine.Leader())
	}
}

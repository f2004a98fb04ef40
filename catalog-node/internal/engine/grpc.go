package engine

import (
	"context"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
)

// GRPCServer returns etcd's own service, for connections that have passed TLS.
func (e *Engine) GRPCServer() *grpc.Server {
	return v3rpc.Server(e.server, nil, e.intercept,
		grpc.ConnectionTimeout(10*time.Second),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: 20 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{
			MinTime:             50 * time.Millisecond,
			PermitWithoutStream: true,
		}),
	)
}

// intercept stands before every unary request.
func (e *Engine) intercept(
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
		if err := e.Read(ctx); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
	}

	reign := e.reigns.current()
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

package engine

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// maxTxnOps bounds a transaction, the operations of nested ones included.
const maxTxnOps = 4096

// plainReads reports whether txn only reads the latest values of keys and of
// runs of keys, which is the form of every read that the catalog makes.
func plainReads(txn *pb.TxnRequest) bool {
	if len(txn.Compare)+len(txn.Failure) > 0 || len(txn.Success) == 0 || len(txn.Success) > maxTxnOps {
		return false
	}
	for _, op := range txn.Success {
		r := op.GetRequestRange()
		if r == nil || len(r.Key) == 0 || string(r.RangeEnd) == "\x00" ||
			r.Revision != 0 || r.Serializable || r.KeysOnly || r.CountOnly ||
			r.SortOrder != pb.RangeRequest_NONE || r.SortTarget != pb.RangeRequest_KEY ||
			r.MinModRevision|r.MaxModRevision|r.MinCreateRevision|r.MaxCreateRevision != 0 {
			return false
		}
	}
	return true
}

// readPlainly answers such a transaction as etcd would, except that it stops
// at each limit. etcd walks on to the end of the run to count it, so that a
// page of a list would cost as much as the bucket is large. Here Count is the
// number of keys returned.
func (e *Engine) readPlainly(ctx context.Context, request any) (any, error) {
	if err := e.server.LinearizableReadNotify(ctx); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	view := e.server.KV().Read(mvcc.ConcurrentReadTxMode, traceutil.TODO())
	defer view.End()

	operations := request.(*pb.TxnRequest).Success
	responses := make([]*pb.ResponseOp, len(operations))
	for i, op := range operations {
		response, err := readRun(ctx, view, op.GetRequestRange())
		if err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		responses[i] = &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: response}}
	}
	header := &pb.ResponseHeader{
		ClusterId: uint64(e.server.Cluster().ID()),
		MemberId:  uint64(e.server.MemberID()),
		Revision:  view.Rev(),
		RaftTerm:  e.server.Term(),
	}
	return &pb.TxnResponse{Header: header, Succeeded: true, Responses: responses}, nil
}

func readRun(ctx context.Context, view mvcc.TxnRead, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	var end []byte
	var options mvcc.RangeOptions
	if len(r.RangeEnd) > 0 {
		end = r.RangeEnd
	}
	if r.Limit > 0 {
		options.Limit = r.Limit + 1 // One more tells whether there are more.
	}
	found, err := view.Range(ctx, r.Key, end, options)
	if err != nil {
		return nil, err
	}
	response := &pb.RangeResponse{Kvs: found.KVs}
	if r.Limit > 0 && int64(len(found.KVs)) > r.Limit {
		response.Kvs, response.More = found.KVs[:r.Limit], true
	}
	response.Count = int64(len(response.Kvs))
	return response, nil
}

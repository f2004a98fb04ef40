package engine

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// proposeNested uses etcd's own transactions, which cost each member three times
// as much. It serves while a member has a program that knows no other way.
func (e *Engine) proposeNested(batch []Commit) ([]bool, error) {
	response, err := e.server.Txn(e.reigns.current(), transaction(batch))
	if err != nil {
		return nil, err
	}
	verdicts := make([]bool, len(batch))
	for i, nested := range response.Responses {
		verdicts[i] = nested.GetResponseTxn().GetSucceeded()
	}
	return verdicts, nil
}

func equalTo(e Entry) func(Entry) bool {
	return func(other Entry) bool { return bytes.Equal(e.Key, other.Key) && sameValue(e.Value, other.Value) }
}

// transaction nests the commits, so that each succeeds or fails by itself.
// Checks that all have in common, as the guard's usually is, are made once.
func transaction(batch []Commit) *pb.TxnRequest {
	common := slices.Clone(batch[0].Checks)
	for _, other := range batch[1:] {
		common = slices.DeleteFunc(common, func(check Entry) bool { return !slices.ContainsFunc(other.Checks, equalTo(check)) })
	}
	outer := &pb.TxnRequest{Success: make([]*pb.RequestOp, len(batch))}
	for _, check := range common {
		outer.Compare = append(outer.Compare, comparison(check))
	}
	for i, commit := range batch {
		nested := &pb.TxnRequest{Compare: make([]*pb.Compare, 0, len(commit.Checks))}
		for _, check := range commit.Checks {
			if !slices.ContainsFunc(common, equalTo(check)) {
				nested.Compare = append(nested.Compare, comparison(check))
			}
		}
		for _, write := range commit.Writes {
			nested.Success = append(nested.Success, operation(write))
		}
		outer.Success[i] = &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: nested}}
	}
	return outer
}

func comparison(check Entry) *pb.Compare {
	if check.Value == nil {
		return &pb.Compare{Key: check.Key} // Its version equals 0.
	}
	return &pb.Compare{Key: check.Key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: check.Value}}
}

func operation(write Entry) *pb.RequestOp {
	if write.Value == nil {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: write.Key}}}
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: write.Key, Value: write.Value}}}
}

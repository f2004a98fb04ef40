package keelhaul

import (
	"context"
	"encoding/json"
	"iter"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// BucketInfo describes a bucket.
type BucketInfo struct {
	Name    string
	Created time.Time
	// Feed says that it records its changes, for Watch.
	Feed bool
	// Together is as in BucketOptions.
	Together uint32
}

func bucketFrom(wire *pb.BucketInfo) BucketInfo {
	return BucketInfo{wire.Name, time.UnixMilli(int64(wire.CreatedMs)), wire.Feed, wire.Together}
}

// BucketOptions may be nil.
type BucketOptions struct {
	Key Key
	// Feed makes the new bucket record its changes, for Watch.
	Feed bool
	// Together keeps the records of names that share their first so many folders together, so that listing
	// such a folder needs one shard. Nil means 2, and 0 spreads every name. It can never be changed.
	Together *uint32
}

// CreateBucket makes a bucket, or fails with ErrBucketExists.
func (c *Client) CreateBucket(ctx context.Context, bucket string, options *BucketOptions) (BucketInfo, error) {
	chosen := orDefault(options)
	create := &pb.CreateBucket{Bucket: bucket, Key: chosen.Key.wire(), Feed: chosen.Feed, Together: chosen.Together}
	request := &pb.Request{Operation: &pb.Request_CreateBucket{CreateBucket: create}}
	var info pb.BucketInfo
	if err := c.begin(ctx, "create bucket", bucket, "", request).writing(create.Key).call(&info); err != nil {
		return BucketInfo{}, err
	}
	return bucketFrom(&info), nil
}

// DeleteBucket removes a bucket, or fails with ErrBucketNotEmpty.
func (c *Client) DeleteBucket(ctx context.Context, bucket string, options *BucketOptions) error {
	remove := &pb.DeleteBucket{Bucket: bucket, Key: orDefault(options).Key.wire()}
	request := &pb.Request{Operation: &pb.Request_DeleteBucket{DeleteBucket: remove}}
	return c.begin(ctx, "delete bucket", bucket, "", request).writing(remove.Key).call(nil)
}

// Buckets yields, in order, the buckets in which the token has any right. An error ends it.
func (c *Client) Buckets(ctx context.Context) iter.Seq2[BucketInfo, error] {
	return func(yield func(BucketInfo, error) bool) {
		list := &pb.ListBuckets{}
		for page := (&pb.BucketPage{More: true}); page.More; {
			request := &pb.Request{Operation: &pb.Request_ListBuckets{ListBuckets: list}}
			err := c.begin(ctx, "list buckets", "", "", request).fetch(func(body []byte) error {
				if err := decode(body, page); err != nil || !page.More || len(page.Buckets) > 0 {
					return err
				}
				return errEndlessPage // O-51
			})
			if err != nil {
				yield(BucketInfo{}, err)
				return
			}
			for _, bucket := range page.Buckets {
				if !yield(bucketFrom(bucket), nil) {
					return
				}
				list.StartAfter = bucket.Name
			}
		}
	}
}

// Status is the cluster's health.
type Status struct {
	Healthy               bool  `json:"healthy"`
	UnderReplicatedChunks int64 `json:"under_replicated_chunks"`
	// Report is the whole of the gateway's report.
	Report json.RawMessage `json:"-"`
}

// Status needs an admin token.
func (c *Client) Status(ctx context.Context) (Status, error) {
	request := &pb.Request{Operation: &pb.Request_AdminStatus{AdminStatus: &pb.AdminStatus{}}}
	var status Status
	err := c.begin(ctx, "status", "", "", request).fetch(func(body []byte) error {
		status.Report = body
		return json.Unmarshal(body, &status)
	})
	return status, err
}

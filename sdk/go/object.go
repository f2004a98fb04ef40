package keelhaul

import (
	"context"

	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// StatOptions may be nil.
type StatOptions struct {
	If Condition
	// Version, unless it is 0, is a current or kept version to describe.
	Version uint64
}

// Stat describes an object.
func (c *Client) Stat(ctx context.Context, bucket, name string, options *StatOptions) (ObjectInfo, error) {
	options = orDefault(options)
	head := &pb.Head{Bucket: bucket, Name: name, Condition: options.If.wire, VersionId: optional(options.Version)}
	request := &pb.Request{Operation: &pb.Request_Head{Head: head}}
	var info pb.ObjectInfo
	if err := c.begin(ctx, "stat", bucket, name, request).call(&info); err != nil {
		return ObjectInfo{}, err
	}
	if options.Version != 0 && !answersTo(&info, options.Version) { // the gateway predates versions
		return ObjectInfo{}, &Error{Op: "stat", Bucket: bucket, Name: name, Err: ErrUnsupported}
	}
	return infoFrom(&info), nil
}

// DeleteOptions may be nil.
type DeleteOptions struct {
	If  Condition
	Key Key
}

// Deleted tells what Delete removed.
type Deleted struct {
	Existed bool
	Version uint64
}

// Delete removes an object. It is no error if there is none.
func (c *Client) Delete(ctx context.Context, bucket, name string, options *DeleteOptions) (Deleted, error) {
	options = orDefault(options)
	remove := &pb.Delete{Bucket: bucket, Name: name, Key: options.Key.wire(), Condition: options.If.wire}
	request := &pb.Request{Operation: &pb.Request_Delete{Delete: remove}}
	var deleted pb.Deleted
	if err := c.begin(ctx, "delete", bucket, name, request).writing(remove.Key).call(&deleted); err != nil {
		return Deleted{}, err
	}
	return Deleted{deleted.Version != nil, deleted.GetVersion()}, nil
}

// CopyOptions may be nil.
type CopyOptions struct {
	// If is about the destination.
	If       Condition
	IfSource Condition
	Key      Key
	// Metadata, unless it is nil, takes the place of the source's.
	Metadata *Metadata
	// SourceVersion, unless it is 0, is a current or kept version to copy.
	SourceVersion uint64
}

// Copy writes bucket/name with the bytes of another object, which never leave the cluster.
func (c *Client) Copy(ctx context.Context, bucket, name, sourceBucket, sourceName string, options *CopyOptions) (ObjectInfo, error) {
	options = orDefault(options)
	duplicate := &pb.Copy{
		Bucket: bucket, Name: name, Key: options.Key.wire(), Condition: options.If.wire,
		SourceBucket: sourceBucket, SourceName: sourceName, SourceCondition: options.IfSource.wire,
		SourceVersionId: optional(options.SourceVersion),
	}
	if options.Metadata != nil {
		duplicate.Metadata = options.Metadata.wire()
	}
	request := &pb.Request{Operation: &pb.Request_Copy{Copy: duplicate}}
	var written pb.Written
	if err := c.begin(ctx, "copy", bucket, name, request).writing(duplicate.Key).call(&written); err != nil {
		return ObjectInfo{}, err
	}
	return infoOfWrite(&written), nil
}

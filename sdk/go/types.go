package keelhaul

import (
	"cmp"
	"fmt"
	"maps"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/checksum"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// ObjectInfo describes one version of an object.
type ObjectInfo struct {
	// Version rises with every write to the name.
	Version uint64
	Size    int64
	// Checksum is the CRC-64/NVME of the object's bytes.
	Checksum uint64
	// Modified is by a gateway's clock, and says nothing about the order of writes.
	Modified time.Time
	// ETag is what HTTP calls the bytes, without quotes. It is left empty in the result of a write.
	ETag string
	// Metadata is left empty in lists, and in the result of a write.
	Metadata
}

// Metadata is stored beside an object's bytes. It may take 4 KiB in all.
type Metadata struct {
	ContentType string
	Attributes  map[string]string
}

// Key is an idempotency key: writes to one name that share one take effect at most once, and all
// get the first one's result. With the zero Key, the client makes one for its own retries.
//
// The client cannot know what has been sent with a Key that it is given. So such a write fails for
// certain only when the cluster has shown that no earlier call can take effect either. Any other
// error, even for want of room, is ErrOutcomeUnknown.
type Key struct {
	// ID has 1 to 128 bytes.
	ID string
	// Issued is set in keys that the client made. Leave it zero in your own.
	Issued time.Time
	// Origin tells whether the cluster has been restored from a backup since the client made the
	// key. Keep it with Issued, and leave it zero in your own.
	Origin uint64

	// generation carries a binding from one step of a call to the next (O-72).
	generation *uint64
}

// Condition is what must be true of an object for a request to go ahead; otherwise it ends with
// ErrConditionFailed. The zero Condition always holds.
type Condition struct{ wire *pb.Condition }

// IfAbsent holds if there is no such object.
func IfAbsent() Condition {
	return Condition{&pb.Condition{Test: &pb.Condition_Absent{Absent: true}}}
}

// IfPresent holds if there is such an object.
func IfPresent() Condition {
	return Condition{&pb.Condition{Test: &pb.Condition_Present{Present: true}}}
}

// IfVersion holds if the object exists and has this version.
func IfVersion(version uint64) Condition {
	return Condition{&pb.Condition{Test: &pb.Condition_Version{Version: version}}}
}

// IfNotVersion holds if the object does not exist, or has another version.
func IfNotVersion(version uint64) Condition {
	return Condition{&pb.Condition{Test: &pb.Condition_NotVersion{NotVersion: version}}}
}

// IfETag holds if the object exists and has this ETag.
func IfETag(etag string) Condition {
	return Condition{&pb.Condition{Test: &pb.Condition_Etag{Etag: checksum.Prefix{}.Add([]byte(etag)).Sum}}}
}

// Range selects some of an object's bytes. The zero Range selects all. One that reaches past the
// end is cut short, but Between and From fail with ErrBadRange if that leaves nothing.
type Range struct {
	wire     *pb.Range
	negative bool
}

// Between selects from start up to, but not including, end.
func Between(start, end int64) Range {
	bounded := &pb.Range_Bounded{Start: uint64(start), End: uint64(end)}
	return Range{&pb.Range{Kind: &pb.Range_Bounded_{Bounded: bounded}}, start < 0 || end < 0}
}

// From selects from start to the end.
func From(start int64) Range {
	return Range{&pb.Range{Kind: &pb.Range_From{From: uint64(start)}}, start < 0}
}

// Last selects the last n bytes.
func Last(n int64) Range {
	return Range{&pb.Range{Kind: &pb.Range_Suffix{Suffix: uint64(n)}}, n < 0}
}

func (k Key) wire() *pb.IdempotencyKey {
	key := &pb.IdempotencyKey{Id: []byte(k.ID), Generation: k.generation}
	if !k.Issued.IsZero() {
		key.IssuedMs, key.Origin = uint64(k.Issued.UnixMilli()), &k.Origin
	}
	return key
}

func keyFrom(wire *pb.IdempotencyKey) Key {
	key := Key{ID: string(wire.GetId())}
	if wire.GetIssuedMs() != 0 {
		key.Issued, key.Origin = time.UnixMilli(int64(wire.IssuedMs)), wire.GetOrigin()
	}
	return key
}

func (m Metadata) wire() *pb.Metadata {
	return &pb.Metadata{ContentType: m.ContentType, Attributes: maps.Clone(m.Attributes)} // a writer outlives its call
}

func infoFrom(wire *pb.ObjectInfo) ObjectInfo {
	return ObjectInfo{
		Version:  wire.GetVersion(),
		Size:     int64(wire.GetSize()),
		Checksum: wire.GetChecksum(),
		Modified: time.UnixMilli(int64(wire.GetModifiedMs())),
		ETag:     cmp.Or(wire.GetTag().GetEtag(), fmt.Sprintf("%016x%016x-1", wire.GetChecksum(), wire.GetSize())), // O-59
		Metadata: Metadata{wire.GetMetadata().GetContentType(), wire.GetMetadata().GetAttributes()},
	}
}

func infoOfWrite(wire *pb.Written) ObjectInfo {
	modified := time.UnixMilli(int64(wire.ModifiedMs))
	return ObjectInfo{Version: wire.Version, Size: int64(wire.Size), Checksum: wire.Checksum, Modified: modified}
}

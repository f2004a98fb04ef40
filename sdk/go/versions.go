package keelhaul

import (
	"context"
	"iter"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// VersionsOptions may be nil.
type VersionsOptions struct {
	Prefix string
	// Exact lists only the name that equals Prefix.
	Exact bool
	// Markers also lists the markers that deletes have left.
	Markers bool
}

// VersionInfo describes a version that is current or kept, or a delete marker.
type VersionInfo struct {
	Name     string
	IsMarker bool
	// Replaced is when it stopped being the name's latest. It is zero if it still is.
	Replaced time.Time
	ObjectInfo
}

// Versions yields the current and the kept versions, by name and then newest first. An error ends it.
func (c *Client) Versions(ctx context.Context, bucket string, options *VersionsOptions) iter.Seq2[VersionInfo, error] {
	options = orDefault(options)
	return func(yield func(VersionInfo, error) bool) {
		for page, err := range c.versionPages(ctx, bucket, options.Prefix, options.Exact, false) {
			if err != nil {
				yield(VersionInfo{}, err)
				return
			}
			for _, entry := range page.Entries {
				version := VersionInfo{Name: entry.Name, IsMarker: entry.Marker, ObjectInfo: infoFrom(entry.Object)}
				if entry.ReplacedMs != nil {
					version.Replaced = time.UnixMilli(int64(*entry.ReplacedMs))
				}
				if (options.Markers || !entry.Marker) && !yield(version, nil) {
					return
				}
			}
		}
	}
}

func (c *Client) versionPages(ctx context.Context, bucket, prefix string, exact, beginsUndo bool) iter.Seq2[*pb.VersionPage, error] {
	return func(yield func(*pb.VersionPage, error) bool) {
		for cursor := []byte(nil); ; {
			list := &pb.ListVersions{List: &pb.List{Bucket: bucket, Prefix: prefix, Cursor: cursor}, Exact: exact, BeginsUndo: beginsUndo && cursor == nil}
			request, page := &pb.Request{Operation: &pb.Request_ListVersions{ListVersions: list}}, &pb.VersionPage{}
			err := c.begin(ctx, "list versions", bucket, prefix, request).fetch(func(body []byte) error { return decode(body, page) })
			if cursor = page.Next; !yield(page, err) || err != nil || len(cursor) == 0 {
				return
			}
		}
	}
}

// DeleteVersionOptions may be nil.
type DeleteVersionOptions struct {
	Key Key
}

// DeleteVersion removes a version or a marker for good, and says whether it was there. If it was the
// name's latest, the one before takes its place. A lock makes it fail with ErrForbidden.
func (c *Client) DeleteVersion(ctx context.Context, bucket, name string, version uint64, options *DeleteVersionOptions) (bool, error) {
	remove := &pb.RemoveVersion{Bucket: bucket, Name: name, Key: orDefault(options).Key.wire(), VersionId: version}
	request := &pb.Request{Operation: &pb.Request_RemoveVersion{RemoveVersion: remove}}
	var removed pb.VersionRemoved
	err := c.begin(ctx, "delete version", bucket, name, request).writing(remove.Key).call(&removed)
	return removed.Found, err
}

// SetOptions says what SetMetadata changes. Whatever it does not mention stays.
type SetOptions struct {
	If  Condition
	Key Key
	// Metadata has the new content type, unless that is empty, and attributes to add or replace.
	Metadata
	RemoveAttributes []string
	// Replace starts from empty metadata.
	Replace bool
}

// SetMetadata makes a new version with the same bytes, in one commit at any size.
func (c *Client) SetMetadata(ctx context.Context, bucket, name string, options *SetOptions) (ObjectInfo, error) {
	options = orDefault(options)
	edit := &pb.Edit{Clear: options.Replace, Add: &pb.Metadata{Attributes: options.Attributes}, Remove: &pb.Metadata{Attributes: map[string]string{}}}
	if options.ContentType != "" {
		edit.ContentType = &options.ContentType
	}
	for _, key := range options.RemoveAttributes {
		edit.Remove.Attributes[key] = ""
	}
	return c.set(ctx, "set metadata", &pb.Set{Bucket: bucket, Name: name, Key: options.Key.wire(), Condition: options.If.wire, Edit: edit})
}

func (c *Client) set(ctx context.Context, verb string, set *pb.Set) (ObjectInfo, error) {
	request := &pb.Request{Operation: &pb.Request_Set{Set: set}}
	var written pb.Written
	if err := c.begin(ctx, verb, set.Bucket, set.Name, request).writing(set.Key).call(&written); err != nil {
		return ObjectInfo{}, err
	}
	return infoOfWrite(&written), nil
}

// optional is nil for 0, which no version has.
func optional(version uint64) *uint64 {
	if version == 0 {
		return nil
	}
	return &version
}

// answersTo says whether number is one that a version has, or has had (O-131).
func answersTo(info *pb.ObjectInfo, number uint64) bool {
	for _, run := range info.GetPast().GetNumbers() {
		if run.First <= number && number <= run.Last {
			return true
		}
	}
	return number != 0 && (info.GetVersion() == number || info.GetFirstVersion() == number)
}

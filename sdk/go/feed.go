package keelhaul

import (
	"context"
	"iter"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// waitPerRequest is how long each of Watch's requests waits. Its answer renews the cursor, which
// would otherwise grow old while only other names change.
const waitPerRequest = time.Minute

// Cursor is a place in a bucket's feed. It may be stored, and used by any client.
type Cursor string

// Two places that need no earlier answer.
const (
	// FromNow is just before the next change.
	FromNow Cursor = ""
	// FromStart is just before the oldest change that is still kept.
	FromStart Cursor = "start"
)

// Change is one commit that changed a name.
type Change struct {
	Name string
	// Deleted says that Version was removed. Otherwise it was written.
	Deleted  bool
	Version  uint64
	Size     int64
	Modified time.Time
	// Cursor is where to go on, once this change has been dealt with.
	Cursor Cursor
}

// ChangePage is some changes, or none.
type ChangePage struct {
	Changes []Change
	// Cursor is where to go on, after the whole page.
	Cursor Cursor
	// More is false if the page reaches the end of the feed.
	More bool
}

// WatchOptions may be nil.
type WatchOptions struct {
	Prefix string
	From   Cursor
}

// Watch yields every change to a bucket that has a feed, and those of one name in order, until ctx
// ends or there is an error. While the loop's body runs, it holds nothing in the cluster.
//
// FromNow means when the loop begins. To fix a place before that, take the Cursor of Changes.
func (c *Client) Watch(ctx context.Context, bucket string, options *WatchOptions) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		for position := *orDefault(options); ; {
			page, err := c.Changes(ctx, bucket, &position, waitPerRequest)
			if err != nil {
				yield(Change{}, err)
				return
			}
			for _, change := range page.Changes {
				if !yield(change, nil) {
					return
				}
			}
			position.From = page.Cursor
		}
	}
}

// Changes fetches one page of a feed, and waits up to wait for it to have a change. From FromNow it
// never waits, since a retry would begin at a later place (O-104).
func (c *Client) Changes(ctx context.Context, bucket string, options *WatchOptions, wait time.Duration) (ChangePage, error) {
	options = orDefault(options)
	watch := &pb.Watch{Bucket: bucket, Prefix: options.Prefix}
	switch options.From {
	case FromNow:
		wait = 0
	case FromStart:
		watch.From = &pb.Watch_Start{Start: true}
	default:
		watch.From = &pb.Watch_Cursor{Cursor: string(options.From)}
	}
	request := &pb.Request{Operation: &pb.Request_Watch{Watch: watch}}
	var wire pb.ChangePage
	parse := func(body []byte) error { return decode(body, &wire) }
	if err := c.begin(ctx, "watch", bucket, options.Prefix, request).waiting(&watch.WaitMs, wait).fetch(parse); err != nil {
		return ChangePage{}, err
	}
	page := ChangePage{make([]Change, len(wire.Changes)), Cursor(wire.Cursor), wire.More}
	for i, change := range wire.Changes {
		page.Changes[i] = Change{
			Name: change.Name, Deleted: change.Kind == pb.ChangeKind_CHANGE_KIND_DELETE, Version: change.Version,
			Size: int64(change.Size), Modified: time.UnixMilli(int64(change.ModifiedMs)), Cursor: Cursor(change.Cursor),
		}
	}
	return page, nil
}

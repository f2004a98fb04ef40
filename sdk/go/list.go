package keelhaul

import (
	"context"
	"iter"

	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// ListOptions may be nil.
type ListOptions struct {
	Prefix string
	// Delimiter rolls up the names that contain it after the prefix, into one entry for each
	// distinct beginning.
	Delimiter  string
	StartAfter string
	// PageSize is the most entries that one request fetches. The default, and the limit, is 1,000.
	PageSize int
	// Cursor is the Next of an earlier page. It takes the place of StartAfter.
	Cursor []byte
}

// Entry is an object, or a beginning that several names share.
type Entry struct {
	Name     string
	IsPrefix bool
	ObjectInfo
}

// Page may be short, or empty, without being the last.
type Page struct {
	Entries []Entry
	// Next is empty on the last page.
	Next []byte
}

// List yields entries in the order of their bytes, and fetches pages as it goes. An error ends it.
func (c *Client) List(ctx context.Context, bucket string, options *ListOptions) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for position := *orDefault(options); ; {
			page, err := c.ListPage(ctx, bucket, &position)
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
			}
			if position.Cursor = page.Next; len(page.Next) == 0 {
				return
			}
		}
	}
}

// ListPage fetches one page, for callers who keep the cursor themselves.
func (c *Client) ListPage(ctx context.Context, bucket string, options *ListOptions) (Page, error) {
	options = orDefault(options)
	request := &pb.Request{Operation: &pb.Request_List{List: &pb.List{
		Bucket: bucket, Prefix: options.Prefix, Delimiter: options.Delimiter, StartAfter: options.StartAfter,
		Limit: uint32(min(max(options.PageSize, 0), 1000)), Cursor: options.Cursor,
	}}}
	var wire pb.ListPage
	err := c.begin(ctx, "list", bucket, options.Prefix, request).fetch(func(body []byte) error { return decode(body, &wire) })
	if err != nil {
		return Page{}, err
	}
	page := Page{make([]Entry, len(wire.Entries)), wire.Next}
	for i, entry := range wire.Entries {
		page.Entries[i] = Entry{Name: entry.Name, IsPrefix: entry.Object == nil}
		if entry.Object != nil {
			page.Entries[i].ObjectInfo = infoFrom(entry.Object)
		}
	}
	return page, nil
}

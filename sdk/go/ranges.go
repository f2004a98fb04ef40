package keelhaul

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/sdk/go/internal/checksum"
)

// One large download is spread over the connections as a few long ranges of one version. This follows
// crates/client/src/download/ranges.rs, which gives the reasons.
const (
	leastRange = 16 << 20
	writeBytes = 256 << 10
)

// GetParallel writes an object, or a range of it, to the start of w. A large one comes over all the
// client's connections at once.
//
// The object's checksum is verified last, and until then w has gaps. So use it only after a success.
func (c *Client) GetParallel(ctx context.Context, bucket, name string, w io.WriterAt, options *GetOptions) (ObjectInfo, error) {
	r, err := c.Get(ctx, bucket, name, options)
	if err != nil {
		return ObjectInfo{}, err
	}
	defer r.Close()
	write := func(part io.Reader, offset, length int64) error {
		_, err := io.CopyBuffer(io.NewOffsetWriter(w, offset), part, make([]byte, min(length+1, writeBytes)))
		return err
	}
	if err := r.inRanges(ctx, write); err != nil {
		return ObjectInfo{}, err
	}
	return r.info, nil
}

// inRanges gives all of a download that has not been read to take, in one part or in several at once.
func (r *Reader) inRanges(ctx context.Context, take func(part io.Reader, offset, length int64) error) error {
	c, size, count := r.op.client, int64(r.end-r.start), int64(1)
	for ; count < min(size/leastRange, int64(c.config.Connections)) && c.tryExtraPart(); count++ {
		defer func() { <-c.extraParts }()
	}
	if count == 1 {
		return take(r, 0, size)
	}
	// Its own stream keeps its version, and its slot, until every range has one.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	length, readers := (size/count/blockSize+1)*blockSize, make([]*Reader, count)
	late := time.AfterFunc(settleTime, cancel)
	var opens errgroup.Group
	for i := range count {
		opens.Go(func() (err error) {
			start, end := int64(r.start)+i*length, int64(r.start)+min(size, (i+1)*length)
			readers[i], err = c.Get(ctx, r.op.bucket, r.op.name, &GetOptions{Version: r.info.Version, Range: Between(start, end)})
			return err
		})
	}
	err := opens.Wait()
	readers = slices.DeleteFunc(readers, func(part *Reader) bool { return part == nil })
	closeAll := func() {
		for _, part := range readers {
			part.Close()
		}
	}
	if !late.Stop() || err != nil {
		closeAll()
		return take(r, 0, size)
	}
	defer closeAll()
	r.Close()
	sums := make([]checksum.Prefix, count)
	parts, failed := errgroup.WithContext(ctx)
	context.AfterFunc(failed, cancel)
	for i, part := range readers {
		parts.Go(func() error {
			if !sameObject(part.info, r.info) {
				return r.op.fail(fmt.Errorf("%w: another object has taken its place", ErrVersionGone))
			}
			return take(io.TeeReader(part, &sums[i]), int64(i)*length, int64(part.end-part.start))
		})
	}
	if err := parts.Wait(); err != nil {
		return err
	}
	var whole checksum.Prefix
	for _, sum := range sums {
		whole = whole.Then(sum)
	}
	if size == r.info.Size && whole.Sum != r.info.Checksum {
		return r.op.fail(fmt.Errorf("%w: the object has the wrong checksum", ErrCorrupt))
	}
	return nil
}

func (c *Client) tryExtraPart() bool {
	select {
	case c.extraParts <- struct{}{}:
		return true
	default:
		return false
	}
}

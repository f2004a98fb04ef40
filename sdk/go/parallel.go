package keelhaul

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/sdk/go/internal/checksum"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// partUnit is a whole chunk, so the object is stored as a Put would store it (O-68). Tests lower it.
var partUnit int64 = 32 << 20

const (
	// leastParts is the fewest that gain more from the connections than they cost in commits.
	leastParts    = 4
	maxObjectSize = 1 << 40 // O-8
	// partsPerConnection keeps one part flowing while another waits for its commit.
	partsPerConnection = 2
	// Each put may always have one part under way. All of a client's together may have so many more
	// for each connection, or a few dozen puts would take every slot from each other.
	extraPartsPerConnection = 16
)

// PutParallel stores the first size bytes of body, which must not change meanwhile: if it is a file, that
// fails the upload. A large one goes over all the client's connections at once.
//
// In every other way it is Put, and either can replay the other. Under the Key of a call that was
// cut short, it sends only the parts that are missing. Size in the options is ignored.
func (c *Client) PutParallel(ctx context.Context, bucket, name string, body io.ReaderAt, size int64, options *PutOptions) (ObjectInfo, error) {
	put := *orDefault(options)
	put.Size = &size
	whole := section{io.NewSectionReader(body, 0, size), watchFile(body)}
	if leastParts*partUnit <= size && size <= maxObjectSize && c.config.Connections > 1 && !put.Live {
		// A Put that takes over must not go on in a later bucket.
		key := put.Key.wire()
		if err := c.bindPut(ctx, bucket, name, key, time.Now()); err != nil {
			return ObjectInfo{}, err
		}
		put.Key.generation = key.Generation
		info, err := c.putInParts(ctx, bucket, name, whole, &put)
		if !isSettledByPut(err) {
			return info, err
		}
	}
	return c.Put(ctx, bucket, name, whole, &put)
}

var errPutInstead = errors.New("the key has a result or a checkpoint already")

// isSettledByPut reports whether a plain Put would get the catalog's word on the key, or succeed:
// the upload may have expired, or another process may have the same key.
func isSettledByPut(err error) bool {
	if step, ok := err.(*Error); ok {
		err = step.Err
	}
	causes := []error{errPutInstead, ErrUploadNotFound, ErrPartMismatch, ErrBucketNotFound, ErrKeyReused, ErrInvalid}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

func (c *Client) putInParts(ctx context.Context, bucket, name string, body section, options *PutOptions) (ObjectInfo, error) {
	create := &pb.CreateMultipart{Bucket: bucket, Name: name, Key: options.Key.wire(), ForPut: true}
	// Only the completion writes the object, but an earlier call may have got that far.
	keyIsOld := options.Key.ID != ""
	failed := func(err error) (ObjectInfo, error) {
		if step, ok := err.(*Error); ok {
			err = step.Err
		}
		return ObjectInfo{}, &Error{Op: "put", Bucket: bucket, Name: name, Unknown: keyIsOld && !isSettledByPut(err), Key: keyFrom(create.Key), Err: err}
	}
	upload, err := c.createMultipart(ctx, create)
	if err != nil {
		return failed(err)
	}
	if len(upload.id) == 0 { // O-68
		return ObjectInfo{}, errPutInstead
	}
	parts, err := upload.sendParts(ctx, body, *options.Size, keyIsOld)
	if err == nil {
		err = body.watched.expectUnchanged(ctx, sumOf(parts), io.NewSectionReader(body, 0, body.Size()))
	}
	if err != nil {
		return failed(err)
	}
	info, err := upload.complete(ctx, parts, &CompleteOptions{If: options.If, Key: keyFrom(create.Key), Metadata: &options.Metadata}, keyIsOld)
	if errors.Is(err, ErrConditionFailed) {
		_ = upload.Abort(ctx, nil) // or else it expires within minutes
	}
	return info, err
}

// sendParts sends all of body; with resume, only the parts that are not saved as they now are.
func (m *Multipart) sendParts(ctx context.Context, body io.ReaderAt, size int64, resume bool) ([]Part, error) {
	partSize := divideUp(size, MaxParts*partUnit) * partUnit
	parts := make([]Part, divideUp(size, partSize))
	if resume {
		for part, err := range m.Parts(ctx) {
			if err != nil {
				return nil, err
			}
			if 1 <= part.Number && part.Number <= len(parts) {
				parts[part.Number-1] = part
			}
		}
	}
	senders, ctx := errgroup.WithContext(ctx)
	senders.SetLimit(partsPerConnection * m.client.config.Connections)
	own := make(chan struct{}, 1)
	for i := range parts {
		senders.Go(func() (err error) {
			select {
			case own <- struct{}{}:
				defer func() { <-own }()
			case m.client.extraParts <- struct{}{}:
				defer func() { <-m.client.extraParts }()
			}
			if err := ctx.Err(); err != nil {
				return err
			}
			start := int64(i) * partSize
			parts[i], err = m.sendPart(ctx, i+1, io.NewSectionReader(body, start, min(partSize, size-start)), parts[i])
			return err
		})
	}
	return parts, senders.Wait()
}

func (m *Multipart) sendPart(ctx context.Context, number int, body *io.SectionReader, saved Part) (Part, error) {
	size := body.Size()
	if saved.Size == size {
		var local checksum.Prefix
		if _, err := io.Copy(&local, io.NewSectionReader(body, 0, size)); err != nil {
			return Part{}, fmt.Errorf("reading the source: %w", err)
		}
		if local == (checksum.Prefix{Size: uint64(size), Sum: saved.Checksum}) {
			return saved, nil
		}
	}
	return m.PutPart(ctx, number, body, &PartOptions{Size: &size})
}

func divideUp(n, by int64) int64 { return (n + by - 1) / by }

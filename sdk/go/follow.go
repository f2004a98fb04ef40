package keelhaul

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/checksum"
	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// FollowOptions may be nil.
type FollowOptions struct {
	// Offset is where to begin. The upload need not have got that far yet.
	Offset int64
	// Wait is how long to wait, if there is neither a live upload nor an object yet, before failing
	// with ErrNotFound.
	Wait time.Duration
}

// Follower reads one upload while it is written. All its bytes are verified, but none is saved until
// it returns io.EOF, which follows the commit. If there is no commit, it fails with ErrUploadAborted.
//
// It waits for the writer for any time, and the caller may stop reading for as long as it likes.
type Follower struct {
	metadata Metadata
	saved    atomic.Pointer[ObjectInfo]

	inflow             // its mu guards the rest
	request *pb.Follow // its Offset is that of the caller's next byte
	salt    uint64
	prefix  *checksum.Prefix // of what the caller has had, if that is to be the whole object
}

// Follow starts to read the name's live upload (see PutOptions.Live), or its object if it has none.
// It lasts until ctx ends or the Follower is closed.
func (c *Client) Follow(ctx context.Context, bucket, name string, options *FollowOptions) (*Follower, error) {
	options = orDefault(options)
	request := &pb.Follow{Bucket: bucket, Name: name, Offset: uint64(options.Offset)}
	f := &Follower{request: request}
	f.op = c.begin(f.attach(ctx, c), "follow", bucket, name, &pb.Request{Operation: &pb.Request_Follow{Follow: request}}).waiting(&request.WaitMs, options.Wait)
	f.mu.Lock()
	defer f.mu.Unlock()
	if options.Offset < 0 {
		return nil, f.finish(f.op.fail(fmt.Errorf("%w: the offset is negative", ErrInvalid)))
	}
	if options.Offset == 0 {
		f.prefix = new(checksum.Prefix)
	}
	if err := f.openFirst(f.open); err != nil {
		return nil, err
	}
	request.WaitMs = 0
	f.keepWith(&pb.Request{Operation: &pb.Request_Follow{Follow: &pb.Follow{Bucket: bucket, Name: name, Upload: request.Upload}}})
	return f, nil
}

// Metadata is what the object has, or will have.
func (f *Follower) Metadata() Metadata { return f.metadata }

// Info describes the object, if it is known to be saved. It always is after io.EOF.
func (f *Follower) Info() (info ObjectInfo, saved bool) {
	if info := f.saved.Load(); info != nil {
		return *info, true
	}
	return ObjectInfo{}, false
}

// Read waits for at least one byte, and returns as many as have arrived.
func (f *Follower) Read(p []byte) (n int, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for n < len(p) && f.err == nil {
		if len(f.verified) == 0 {
			if n > 0 && (f.op.stream == nil || !f.op.stream.Buffered()) {
				break
			}
			f.advance(f.receive)
		}
		copied := copy(p[n:], f.verified)
		if f.prefix != nil {
			*f.prefix = f.prefix.Add(f.verified[:copied])
		}
		n, f.verified, f.request.Offset = n+copied, f.verified[copied:], f.request.Offset+uint64(copied)
	}
	f.lastRead = time.Now()
	if n > 0 {
		return n, nil
	}
	return 0, f.err
}

func (f *Follower) receive() error {
	if f.op.stream == nil {
		// With no bytes left to send, no stand-in could have kept its version.
		if info, saved := f.Info(); saved && f.request.Offset == uint64(info.Size) {
			f.endAt(uint64(info.Size), info.Checksum)
			return nil
		}
		if err := f.open(); err != nil {
			return err
		}
	}
	switch block, err := f.awaitBlock(); {
	case err == io.EOF:
		return f.conclude()
	case err != nil:
		return err
	case block.Checksum != checksum.Block(block.Data, f.salt, f.request.Offset):
		return fmt.Errorf("%w: the block at %d has the wrong checksum", ErrCorrupt, f.request.Offset)
	default:
		f.verified = block.Data
		f.op.progressed()
		return nil
	}
}

// awaitBlock has no timeout while it is the writer that is waited for.
func (f *Follower) awaitBlock() (mux.Block, error) {
	if f.saved.Load() != nil {
		return f.op.stream.Recv()
	}
	since := time.Now()
	block, err := f.op.stream.RecvFromWriter(f.op.failures > 0)
	// As for the writer, gateways that are lost while it rests do not add up.
	if waited := time.Since(since); waited >= waitIsProgress || (waited >= answerTime && lostGateway(err)) {
		f.op.progressed()
	}
	return block, err
}

func lostGateway(err error) bool {
	answer, answered := err.(*mux.Closed)
	_, lost := err.(*mux.Lost)
	return lost || (answered && Code(answer.Code) == ErrDraining)
}

// conclude checks that the caller has had the bytes that were saved (O-165).
func (f *Follower) conclude() error {
	var answer pb.ObjectInfo
	switch err := f.op.await(&answer); {
	case err != nil:
		return err
	case f.request.Offset < answer.Size:
		return fmt.Errorf("%w: the body ends early", ErrCorrupt)
	case f.endAt(answer.Size, answer.Checksum) == io.EOF:
		f.noteSaved(&answer)
	}
	return nil
}

func (f *Follower) endAt(size, sum uint64) error {
	if f.request.Offset > size || (f.prefix != nil && f.prefix.Sum != sum) {
		return f.finish(f.op.fail(fmt.Errorf("%w: the bytes that were followed are not those that were saved", ErrCorrupt)))
	}
	return f.finish(io.EOF)
}

func (f *Follower) noteSaved(object *pb.ObjectInfo) {
	info := infoFrom(object)
	info.Metadata = f.metadata
	f.saved.Store(&info)
}

// open starts an attempt: the caller's request at first, and later the rest of that upload (O-166).
func (f *Follower) open() error {
	payload, err := f.head(mux.Opening{Window: firstWindow})
	if err != nil {
		return err
	}
	var head pb.FollowStart
	if err := decode(payload, &head); err != nil {
		return err
	}
	if len(f.request.Upload) == 0 {
		f.request.Upload = head.Upload
		f.metadata = Metadata{head.Metadata.GetContentType(), head.Metadata.GetAttributes()}
	}
	if len(head.Upload) == 0 || !bytes.Equal(head.Upload, f.request.Upload) {
		return fmt.Errorf("%w: it is not what was asked for", ErrCorrupt)
	}
	if f.salt = head.Salt; head.Object != nil {
		f.noteSaved(head.Object)
	}
	return nil
}

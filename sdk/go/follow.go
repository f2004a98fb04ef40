package keelhaul

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/checksum"
	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// longestSilence is how long a follower waits for its writer's next bytes.
const longestSilence = 100 * 365 * 24 * time.Hour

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
	cancel   context.CancelFunc
	closed   atomic.Bool
	stream   atomic.Pointer[mux.Stream] // op.stream, for use without mu

	mu       sync.Mutex // held throughout a Read
	op       *operation
	request  *pb.Follow // its Offset is that of the caller's next byte
	salt     uint64
	verified []byte           // the bytes from that offset on, of the last block
	prefix   *checksum.Prefix // of what the caller has had, if that is to be the whole object
	lastRead time.Time
	err      error
}

// Follow starts to read the name's live upload (see PutOptions.Live), or its object if it has none.
// It lasts until ctx ends or the Follower is closed.
func (c *Client) Follow(ctx context.Context, bucket, name string, options *FollowOptions) (*Follower, error) {
	options = orDefault(options)
	request := &pb.Follow{Bucket: bucket, Name: name, Offset: uint64(options.Offset)}
	ctx, cancel := context.WithCancel(ctx)
	op := c.begin(ctx, "follow", bucket, name, &pb.Request{Operation: &pb.Request_Follow{Follow: request}})
	f := &Follower{cancel: cancel, op: op.waiting(&request.WaitMs, options.Wait), request: request}
	context.AfterFunc(ctx, func() { c.memory.Leave((*followerMemory)(f)) })
	f.mu.Lock()
	defer f.mu.Unlock()
	if options.Offset < 0 {
		return nil, f.finish(op.fail(fmt.Errorf("%w: the offset is negative", ErrInvalid)))
	}
	if options.Offset == 0 {
		f.prefix = new(checksum.Prefix)
	}
	for err := f.open(); err != nil; err = f.open() {
		if err := op.recover(err); err != nil {
			return nil, f.finish(err)
		}
	}
	op.progressed()
	op.clock.WaitsUntil, f.lastRead = time.Time{}, time.Now()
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
	f.op.clock.Restart() // the time until now was the caller's
	for n < len(p) && f.err == nil {
		if len(f.verified) == 0 {
			if n > 0 && (f.op.stream == nil || !f.op.stream.Buffered()) {
				break
			}
			f.advance()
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

// Close ends the follow. It may be called while a Read is waiting.
func (f *Follower) Close() error {
	f.closed.Store(true)
	f.cancel()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.finish(f.op.fail(ErrClosed))
	return nil
}

// advance makes one try at the next block. It sets verified, or err, or neither.
func (f *Follower) advance() {
	err := f.receive()
	if err != nil && f.closed.Load() {
		err = ErrClosed
	}
	if err != nil {
		if err := f.op.recover(err); err != nil {
			f.finish(err)
		}
	}
}

func (f *Follower) receive() error {
	if f.op.stream == nil {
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
	f.op.clock.WaitsUntil = since.Add(longestSilence)
	block, err := f.op.stream.Recv()
	f.op.clock.WaitsUntil = time.Time{}
	if time.Since(since) >= waitIsProgress {
		f.op.progressed()
	} else if f.op.failures == 0 {
		f.op.clock.Excuse(since)
	}
	return block, err
}

// conclude checks that the caller has had the bytes that were saved (O-165).
func (f *Follower) conclude() error {
	var answer pb.ObjectInfo
	switch err := f.op.await(&answer); {
	case err != nil:
		return err
	case f.request.Offset < answer.Size:
		return fmt.Errorf("%w: the body ends early", ErrCorrupt)
	case f.request.Offset > answer.Size || (f.prefix != nil && f.prefix.Sum != answer.Checksum):
		f.finish(f.op.fail(fmt.Errorf("%w: the bytes that were followed are not those that were saved", ErrCorrupt)))
	default:
		f.noteSaved(&answer)
		f.finish(io.EOF)
	}
	return nil
}

func (f *Follower) noteSaved(object *pb.ObjectInfo) {
	info := infoFrom(object)
	info.Metadata = f.metadata
	f.saved.Store(&info)
}

// open starts an attempt: the caller's request at first, and later the rest of that upload (O-166).
func (f *Follower) open() error {
	f.op.client.memory.Join((*followerMemory)(f))
	if err := f.op.open(mux.Opening{Window: firstWindow}); err != nil {
		return err
	}
	f.stream.Store(f.op.stream)
	payload, err := f.op.stream.Head()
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

// drop gives up the stream and its memory. The next Read asks for the rest.
func (f *Follower) drop() {
	f.verified = nil
	f.op.hangUp(false)
	f.op.client.memory.Leave((*followerMemory)(f))
}

func (f *Follower) finish(err error) error {
	f.drop()
	f.cancel()
	f.err = err
	return err
}

// followerMemory is a Follower as the budget sees it.
type followerMemory Follower

func (m *followerMemory) Shed() {
	f := (*Follower)(m)
	if !f.mu.TryLock() { // the caller is reading, but the gateway may be sitting on credit
		if stream := f.stream.Load(); stream != nil {
			stream.Reclaim()
		}
		return
	}
	defer f.mu.Unlock()
	if time.Since(f.lastRead) >= stalledAfter {
		f.drop()
	}
}

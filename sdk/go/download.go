package keelhaul

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/checksum"
	"github.com/keelhaul/keelhaul/sdk/go/internal/hedge"
	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// stalledAfter is how long a caller must have left a transfer alone before it has to give up its
// memory to others who are short. Shorter frees it sooner, and makes a slow reader fetch bytes twice.
const stalledAfter = answerTime / 2

// GetOptions may be nil.
type GetOptions struct {
	Range Range
	If    Condition
	// Version, unless it is 0, is the version to read. One that has been replaced stays readable
	// for a grace time, so several ranges can be read from the same.
	Version uint64
	// Wait is how long to wait for the object, if there is none yet, before failing with
	// ErrNotFound. The get holds a stream slot meanwhile.
	Wait time.Duration
}

// Reader is a download. All its bytes are verified, and belong to one version, even if it has to
// move to another gateway. It returns io.EOF only after the last of them.
//
// The caller may stop reading for as long as it likes. If memory runs short meanwhile, what was
// read ahead is dropped, and fetched again later.
type Reader struct {
	info       ObjectInfo
	start, end uint64

	inflow          // its mu guards the rest
	started  bool   // info, start and end are set
	large    bool   // the last head showed more bytes than the first credit covers
	position uint64 // the object offset of the caller's next byte
	salt     uint64
	offset   uint64          // the object offset of the stream's next block
	prefix   checksum.Prefix // of what the caller has had, if that is to be the whole object
}

// Get starts a download, which lasts until ctx ends or the Reader is closed.
func (c *Client) Get(ctx context.Context, bucket, name string, options *GetOptions) (*Reader, error) {
	options = orDefault(options)
	get := &pb.Get{Bucket: bucket, Name: name, Range: options.Range.wire, Condition: options.If.wire}
	if options.Version != 0 {
		get.Version = new(options.Version)
	}
	r := new(Reader)
	r.op = c.begin(r.attach(ctx, c), "get", bucket, name, &pb.Request{Operation: &pb.Request_Get{Get: get}}).waiting(&get.WaitMs, options.Wait)
	r.mu.Lock()
	defer r.mu.Unlock()
	if options.Range.negative {
		return nil, r.finish(r.op.fail(fmt.Errorf("%w: the range is negative", ErrInvalid)))
	}
	if err := r.openFirst(r.open); err != nil {
		return nil, err
	}
	r.keepWith(&pb.Request{Operation: &pb.Request_Get{Get: &pb.Get{Bucket: bucket, Name: name, Version: &r.info.Version, Range: Last(1).wire}}})
	return r, nil
}

// GetBytes reads an object, or a range of it, into memory. A large one comes over all the client's
// connections at once.
func (c *Client) GetBytes(ctx context.Context, bucket, name string, options *GetOptions) ([]byte, ObjectInfo, error) {
	r, err := c.Get(ctx, bucket, name, options)
	if err != nil {
		return nil, ObjectInfo{}, err
	}
	defer r.Close()
	data := make([]byte, r.end-r.start)
	fill := func(part io.Reader, offset, length int64) error {
		_, err := io.ReadFull(part, data[offset:offset+length])
		return err
	}
	if err := r.inRanges(ctx, fill); err != nil {
		return nil, ObjectInfo{}, err
	}
	return data, r.info, nil
}

// Info describes the whole object.
func (r *Reader) Info() ObjectInfo { return r.info }

// Range returns the offsets that the download covers: from start up to, but not including, end.
func (r *Reader) Range() (start, end int64) { return int64(r.start), int64(r.end) }

// Read waits for at least one byte, and returns as many as have arrived.
func (r *Reader) Read(p []byte) (n int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for n < len(p) && r.err == nil && r.position < r.end {
		if len(r.verified) == 0 {
			if n > 0 && (r.op.stream == nil || !r.op.stream.Buffered()) {
				break
			}
			r.advance(r.receive)
		}
		copied := copy(p[n:], r.verified)
		n, r.verified, r.position = n+copied, r.verified[copied:], r.position+uint64(copied)
	}
	if r.err == nil && r.position == r.end {
		r.finish(io.EOF)
	}
	r.lastRead = time.Now()
	if n > 0 {
		return n, nil
	}
	return 0, r.err
}

func (r *Reader) receive() error {
	if r.op.stream == nil {
		if err := r.open(); err != nil {
			return err
		}
	}
	block, err := r.op.stream.RecvWithin(hedge.LeastDelay / 2)
	if err == mux.ErrLate {
		if r.askForRest(); r.op.overtake(r.acceptRival) {
			r.stream.Store(r.op.stream)
		}
		block, err = r.op.stream.Recv()
	}
	switch {
	case err == io.EOF:
		return fmt.Errorf("%w: the body ends early", ErrCorrupt) // O-40
	case err != nil:
		return err
	case block.Checksum != checksum.Block(block.Data, r.salt, r.offset):
		return fmt.Errorf("%w: the block at %d has the wrong checksum", ErrCorrupt, r.offset)
	}
	first := r.offset
	if r.offset += uint64(len(block.Data)); r.offset <= r.position {
		return nil
	}
	r.verified = block.Data[r.position-first : min(r.offset, r.end)-first] // O-37
	r.op.progressed()
	r.checkWhole(first, block.Data)
	return nil
}

// checkWhole withholds the last block of an object whose body checksum is wrong (O-40).
func (r *Reader) checkWhole(offset uint64, data []byte) {
	if r.start != 0 || r.end != uint64(r.info.Size) || r.prefix.Size >= min(r.offset, r.end) {
		return // only a range is read, or the block was counted before it was dropped
	}
	r.prefix = r.prefix.Add(data[r.prefix.Size-offset : min(r.offset, r.end)-offset])
	if r.prefix.Size == r.end && r.prefix.Sum != r.info.Checksum {
		r.finish(r.op.fail(fmt.Errorf("%w: the object has the wrong checksum", ErrCorrupt)))
	}
}

// open starts an attempt: the caller's request at first, and later the rest of that version (O-41).
func (r *Reader) open() error {
	if r.started {
		r.askForRest()
	}
	payload, err := r.head(mux.Opening{Window: firstWindow, Small: !r.large})
	if err != nil {
		return err
	}
	r.op.stopTiming() // how long the rest takes is up to the reader
	head, info, err := r.checkHead(payload)
	if err != nil {
		return err
	}
	// Only the head tells whether a download is small. One that is not leaves its reserved slot,
	// and waits for an ordinary one (O-57).
	r.large = head.End-head.FirstBlockOffset > firstWindow*blockSize
	if r.large && r.op.stream.TurnedOutLarge() {
		r.op.hangUp(false)
		return r.open()
	}
	if !r.started {
		r.started, r.info, r.start, r.end, r.position = true, info, head.Start, head.End, head.Start
	}
	r.salt, r.offset = head.Salt, head.FirstBlockOffset
	return nil
}

func (r *Reader) askForRest() {
	get := r.op.request.GetGet()
	get.Version, get.Condition, get.Range, get.WaitMs = &r.info.Version, nil, Between(int64(r.position), int64(r.end)).wire, 0
}

func (r *Reader) checkHead(payload []byte) (*pb.GetStart, ObjectInfo, error) {
	head := new(pb.GetStart)
	if err := decode(payload, head); err != nil {
		return nil, ObjectInfo{}, err
	}
	info := infoFrom(head.Object)
	sound := head.Start <= head.End && head.End <= uint64(info.Size) && info.Size >= 0 && head.FirstBlockOffset <= head.Start
	if !sound || (r.started && (!sameObject(info, r.info) || head.Start != r.position || head.End != r.end)) {
		return nil, ObjectInfo{}, fmt.Errorf("%w: it is not what was asked for", ErrCorrupt)
	}
	return head, info, nil
}

// acceptRival has the next block be the first of the stream whose head this is.
func (r *Reader) acceptRival(payload []byte) error {
	head, _, err := r.checkHead(payload)
	if err == nil {
		r.salt, r.offset = head.Salt, head.FirstBlockOffset
	}
	return err
}

// sameObject does not go by the version's number. That rises when the object is tagged or becomes current
// again, and could come round again in a catalog that was put back from a copy.
func sameObject(a, b ObjectInfo) bool {
	return a.Size == b.Size && a.Checksum == b.Checksum && a.Modified.Equal(b.Modified)
}

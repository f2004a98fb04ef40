package keelhaul

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/sdk/go/internal/checksum"
	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// PutOptions may be nil.
type PutOptions struct {
	Metadata
	// If is tested at the commit, atomically with it.
	If Condition
	// Key also lets an upload from a seekable source go on from where an earlier process stopped.
	Key Key
	// Size, unless it is nil, makes a body of any other size fail with ErrSizeMismatch. A pipe
	// cannot otherwise tell that its writer died early.
	Size *int64
	// Live lets others Follow the upload while it is written. Each Write, or each Read of a body, is
	// flushed to them.
	Live bool
}

// Put stores all that is left of body. When it returns nil, the object is durable; until then
// readers see the old one, or none.
//
// A body that can seek is read again if an attempt fails, and is not saved if it gets shorter, or is
// a file that changes. After an error it is back where it was, so the call can be made again. So is a
// bytes.Buffer. Any other is treated as by Create, and a repeat with it fails with ErrSourceSpent.
func (c *Client) Put(ctx context.Context, bucket, name string, body io.Reader, options *PutOptions) (ObjectInfo, error) {
	return c.newUpload(ctx, bucket, name, options).from(body)
}

// PutBytes stores data.
func (c *Client) PutBytes(ctx context.Context, bucket, name string, data []byte, options *PutOptions) (ObjectInfo, error) {
	return c.Put(ctx, bucket, name, bytes.NewReader(data), options)
}

// A source gives an upload its blocks, and can go back for another attempt.
type source interface {
	// begin goes back to the start as far as it can, and returns the body if all of it is at hand
	// and small.
	begin(u *upload) (whole *piece, err error)
	// skip moves past a prefix, or returns errOtherBytes if the body does not begin with it.
	skip(u *upload, saved checksum.Prefix) error
	// next returns some blocks, which stay valid until the source's next call.
	next(u *upload) (piece, error)
	// rereadable reports whether skip can always go back.
	rereadable() bool
}

// A piece is consecutive blocks of a body.
type piece struct {
	blocks  [][]byte
	offset  uint64
	through checksum.Prefix // the body up to the end of these blocks
	more    uint64          // how many blocks are known to follow
	last    bool
	preview bool // it is some of an unfinished block, and no part of the body (O-162)
}

var errOtherBytes = errors.New("what is saved under the key is of other bytes")

// errOtherBytesForgotten is the same, for a source that no longer has its first bytes.
var errOtherBytesForgotten error = impossible{fmt.Errorf("%w: %v", ErrKeyReused, errOtherBytes)}

// upload sends one body, in as many attempts as it takes.
type upload struct {
	*operation
	put   *pb.Put
	saved uint64 // the furthest checkpoint that has been seen
	sent  uint64 // the furthest that any attempt has got
	tried bool
	// commitBegun is set once an attempt may have got as far as its commit. From then on even a
	// small body waits to hear what became of that, before it is sent again (O-78).
	commitBegun bool
	small       bool // an attempt has had the whole body
	written     pb.Written
}

func (c *Client) newUpload(ctx context.Context, bucket, name string, options *PutOptions) *upload {
	options = orDefault(options)
	put := &pb.Put{Bucket: bucket, Name: name, Key: options.Key.wire(), Condition: options.If.wire, Metadata: options.wire()}
	if options.Size != nil {
		put.Size = new(uint64(*options.Size))
	}
	if options.Live {
		put.Live = max(rand.Uint64(), 1)
	}
	request := &pb.Request{Operation: &pb.Request_Put{Put: put}}
	return &upload{operation: c.begin(ctx, "put", bucket, name, request).writing(put.Key), put: put}
}

func (u *upload) run(body source) (ObjectInfo, error) {
	if u.isUnbound() {
		if err := u.client.bindPut(u.ctx, u.bucket, u.name, u.key, u.began); err != nil {
			return ObjectInfo{}, err
		}
	}
	// Under the caller's own key, an earlier process may have left a checkpoint.
	u.tried = len(u.key.Id) > 0 && body.rereadable()
	u.doubt.bodyMayChange = body.rereadable()
	attempt := func() error {
		err := u.attempt(body, u.tried, false)
		if err == errOtherBytes { // O-30
			u.hangUp(false)
			err = u.attempt(body, false, true)
		} else if err == errOtherBytesForgotten {
			// This call cannot succeed. The next one can, unless what is saved is the key's result.
			u.hangUp(false)
			err = u.attempt(body, true, true)
		}
		u.tried = true
		u.commitBegun = u.commitBegun || u.mayHaveBegunCommit(err)
		return err
	}
	if err := u.operation.run(attempt); err != nil {
		return ObjectInfo{}, err
	}
	return infoOfWrite(&u.written), nil
}

// mayHaveBegunCommit reports on the present attempt, which has ended with err.
func (u *upload) mayHaveBegunCommit(err error) bool {
	answer, answered := err.(*mux.Closed)
	if u.stream == nil || (answered && (Code(answer.Code) == ErrBusy || Code(answer.Code) == ErrDraining)) {
		return false
	}
	_, end := u.stream.Sent()
	return end
}

func (u *upload) attempt(body source, resume, startOver bool) error {
	whole, err := body.begin(u)
	if err != nil {
		return err
	}
	u.put.Salt, u.put.Resume, u.put.StartOver = rand.Uint64(), resume && whole == nil, startOver
	if whole != nil {
		if err := ended(u.ctx); err != nil {
			return err
		}
		u.small = true
		err = u.open(mux.Opening{Body: whole.bind(u.put.Salt), Trailer: whole.trailer(), Small: true})
	} else {
		err = u.send(body)
	}
	if err != nil {
		return err
	}
	return u.await(&u.written)
}

// send opens a stream and sends the body, from where the gateway wants it, and END.
func (u *upload) send(body source) error {
	if err := u.open(mux.Opening{Small: u.small}); err != nil {
		return err
	}
	start := &pb.PutStart{Salt: u.put.Salt}
	if u.put.Resume {
		payload, err := u.stream.Head()
		if err != nil {
			return err
		}
		if err := decode(payload, start); err != nil {
			return err
		}
	}
	if err := body.skip(u, checksum.Prefix{Size: start.Saved.GetSize(), Sum: start.Saved.GetChecksum()}); err != nil {
		return err
	}
	u.advance(&u.saved, start.Saved.GetSize())
	for {
		next, err := body.next(u)
		if err != nil {
			return err
		}
		if err := u.stream.Send(next.bind(start.Salt), next.more); err != nil {
			return err
		}
		u.advance(&u.sent, next.through.Size)
		if next.last {
			// The stream hears of a cancel a moment late, and END would commit.
			if err := ended(u.ctx); err != nil {
				return err
			}
			u.stream.End(next.trailer())
			return nil
		}
	}
}

// keepKey sees to it that the upload has a stream until stop is called, while its own goroutine is
// inside a Read. Without one its key would expire (O-18), and its checkpoint too (O-29).
func (u *upload) keepKey() (stop func()) {
	if u.stream == nil {
		return func() {}
	}
	lost, over, stopped := u.stream.Done(), make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(settleTime, func() {
		defer close(stopped)
		ctx, cancel := context.WithCancel(u.ctx)
		go func() { <-over; cancel() }()
		for waitFor(ctx, lost) && waitFor(ctx, time.After(settleTime+rand.N(settleTime))) {
			// It sends no END, so it can have no effect.
			request := proto.CloneOf(u.request)
			request.GetPut().Resume, request.GetPut().StartOver = true, false
			standIn := u.client.begin(ctx, u.verb, u.bucket, u.name, request).writing(request.GetPut().Key)
			if standIn.open(mux.Opening{}) == nil {
				<-standIn.stream.Done()
			}
			standIn.hangUp(false)
		}
	})
	return func() {
		if close(over); !timer.Stop() {
			<-stopped
		}
	}
}

// waitFor reports whether event comes before the end of ctx.
func waitFor[T any](ctx context.Context, event <-chan T) bool {
	select {
	case <-event:
		return true
	case <-ctx.Done():
		return false
	}
}

// checkpoint returns how much this attempt has been told is durable, or the error that ended it.
func (u *upload) checkpoint() (uint64, error) {
	note, err := u.stream.Poll()
	var progress pb.Progress
	if err := decode(note, &progress); err != nil {
		return 0, err
	}
	u.client.pool.stripe.update(progress.StripeBytes)
	u.advance(&u.saved, progress.Size)
	return progress.Size, err
}

// advance counts only new ground as progress. If sending bytes again did, an upload that always
// failed at its commit would be tried for ever.
func (u *upload) advance(furthest *uint64, size uint64) {
	if size > *furthest {
		*furthest = size
		u.progressed()
	}
}

func (p *piece) bind(salt uint64) []mux.Block {
	if p.preview {
		salt = ^salt
	}
	blocks := make([]mux.Block, len(p.blocks))
	for i, data := range p.blocks {
		blocks[i] = mux.Block{Data: data, Checksum: checksum.Block(data, salt, p.offset+uint64(i)*blockSize)}
	}
	return blocks
}

func (p *piece) trailer() []byte {
	return encode(&pb.PutEnd{Size: p.through.Size, Checksum: p.through.Sum})
}

// encode is for messages with no unchecked strings, which cannot fail to encode. It never returns nil.
func encode(message proto.Message) []byte {
	payload, _ := proto.MarshalOptions{}.MarshalAppend([]byte{}, message)
	return payload
}

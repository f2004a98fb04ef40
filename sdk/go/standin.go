package keelhaul

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
	"google.golang.org/protobuf/proto"
)

// keepingStreams is how many slots, at most, keep the versions of downloads whose bytes have all come.
const keepingStreams = 4

// keepWith names the request that stands in for the download while it has no open stream, since only that
// keeps its version (P4.d).
func (r *inflow) keepWith(standIn *pb.Request) {
	r.standIn = standIn
	r.endWatch = time.AfterFunc(2*answerTime, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.rest(); r.op.ctx.Err() == nil && r.op.client.pool.life.Err() == nil {
			r.endWatch.Reset(2 * answerTime)
		}
	})
}

// rest starts to keep the version, if there is no stream to do so. Bytes that have come may yet be shed.
func (r *inflow) rest() {
	stream := r.op.stream
	isLost := stream == nil || stream.HasFailed()
	if r.standIn == nil || r.err != nil || r.isLost || !isLost && (r.stopKeeping != nil || !hasEnded(stream)) {
		return
	}
	if r.stopKeeping != nil {
		r.stopKeeping()
	}
	ctx, stop := context.WithCancel(r.op.ctx)
	r.stopKeeping, r.isLost = stop, isLost
	go r.op.client.keepVersion(ctx, proto.CloneOf(r.standIn), !isLost)
}

func hasEnded(stream *mux.Stream) bool {
	select {
	case <-stream.Done():
		return true
	default:
		return false
	}
}

// keepVersion gives no credit, and so holds a slot but no page.
func (c *Client) keepVersion(ctx context.Context, request *pb.Request, inTurn bool) {
	var pause time.Duration
	hold := func() error {
		if inTurn {
			select {
			case c.keeping <- struct{}{}:
				defer func() { <-c.keeping }()
			case <-ctx.Done():
				return nil
			}
			var err error
			if pause, err = c.renewVersion(ctx, request.GetGet()); pause > 0 || err != nil {
				return err
			}
		}
		standIn := c.begin(ctx, "keep", "", "", request)
		if standIn.open(mux.Opening{}) != nil {
			return nil
		}
		defer standIn.hangUp(false)
		return c.pool.holdWhileFree(ctx, standIn.stream, inTurn)
	}
	for waitFor(ctx, time.After(cmp.Or(pause, answerTime+rand.N(answerTime)))) && c.pool.life.Err() == nil {
		err := hold()
		var code Code
		if answer, ok := err.(*mux.Closed); ok && Code(answer.Code).failed() || errors.As(err, &code) && code.failed() {
			return
		}
	}
}

// renewVersion takes one round trip, and returns the time until the next (O-112). That is 0 for a follow,
// which has no number to ask by, and from a gateway of level 7.
func (c *Client) renewVersion(ctx context.Context, get *pb.Get) (time.Duration, error) {
	if get == nil {
		return 0, nil
	}
	probe := &pb.Probe{Bucket: get.Bucket, Name: get.Name, Keep: get.Version}
	var answer pb.Probed
	err := c.begin(ctx, "keep", get.Bucket, get.Name, &pb.Request{Operation: &pb.Request_Probe{Probe: probe}}).call(&answer)
	return time.Duration(answer.KeepAgainMs) * time.Millisecond, err
}

// holdWhileFree returns when the stream has ended, or another waits for a slot. By then the gateway has
// had the time to renew the version.
func (p *pool) holdWhileFree(ctx context.Context, stream *mux.Stream, isOneTurn bool) error {
	for {
		select {
		case <-stream.Done():
			_, err := stream.Poll()
			return err
		case <-ctx.Done():
			return nil
		case <-time.After(2*answerTime + rand.N(2*answerTime)):
			if isOneTurn || p.any(func(state mux.State) bool { return state.Waiting > 0 }) {
				return nil
			}
		}
	}
}

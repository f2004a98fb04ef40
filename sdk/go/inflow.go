package keelhaul

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// inflow is what a Reader and a Follower share: one stream after another, each of which may be lost,
// or dropped for the sake of its memory.
type inflow struct {
	cancel context.CancelFunc
	closed atomic.Bool
	stream atomic.Pointer[mux.Stream] // op.stream, for use without mu

	mu       lock // held throughout a Read
	op       *operation
	verified []byte // what the caller has not had of the last block
	lastRead time.Time
	err      error

	standIn     *pb.Request // keeps the version while there is no open stream, once the first head has come
	endWatch    *time.Timer
	stopKeeping context.CancelFunc
	isLost      bool // there is neither a stream nor what it has brought
}

// lock is a mutex that is held while timers run. A wait for a sync.Mutex would stop synctest's clock.
type lock chan struct{}

func (l lock) Lock()   { l <- struct{}{} }
func (l lock) Unlock() { <-l }

func (l lock) TryLock() bool {
	select {
	case l <- struct{}{}:
		return true
	default:
		return false
	}
}

// attach returns the context for the operation, which Close cancels.
func (r *inflow) attach(ctx context.Context, c *Client) context.Context {
	r.mu = make(lock, 1)
	ctx, r.cancel = context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { c.memory.Leave((*inflowMemory)(r)) })
	return ctx
}

// openFirst makes attempts until open succeeds.
func (r *inflow) openFirst(open func() error) error {
	for err := open(); err != nil; err = open() {
		if err := r.op.recover(err); err != nil {
			return r.finish(err)
		}
	}
	r.op.progressed()
	r.op.isResumed = true
	r.op.waitMs, r.lastRead = nil, time.Now()
	return nil
}

// head opens a stream, and waits for its head.
func (r *inflow) head(opening mux.Opening) ([]byte, error) {
	if r.stopKeeping != nil {
		r.stopKeeping()
		r.stopKeeping, r.isLost = nil, false
	}
	opening.OnLoss = func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.rest()
	}
	r.op.client.memory.Join((*inflowMemory)(r))
	if err := r.op.open(opening); err != nil {
		return nil, err
	}
	r.stream.Store(r.op.stream)
	r.op.race(mux.GoalHead)
	r.stream.Store(r.op.stream)
	return r.op.stream.Head()
}

// Close ends the transfer. It may be called while a Read is waiting.
func (r *inflow) Close() error {
	r.closed.Store(true)
	r.cancel()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.finish(r.op.fail(ErrClosed))
	return nil
}

// advance makes one try at the next block. It sets verified, or err, or neither.
func (r *inflow) advance(receive func() error) {
	err := receive()
	if err != nil && r.closed.Load() {
		err = ErrClosed
	}
	if err != nil {
		if err := r.op.recover(err); err != nil {
			r.finish(err)
		}
	}
}

// drop gives up the stream and its memory. The next Read asks for the rest.
func (r *inflow) drop() {
	r.verified = nil
	r.op.hangUp(false)
	r.op.client.memory.Leave((*inflowMemory)(r))
}

func (r *inflow) finish(err error) error {
	r.drop()
	r.cancel()
	if r.endWatch != nil {
		r.endWatch.Stop()
	}
	r.err = err
	return err
}

// inflowMemory is an inflow as the budget sees it.
type inflowMemory inflow

func (m *inflowMemory) Shed() {
	r := (*inflow)(m)
	if !r.mu.TryLock() { // the caller is reading, but the gateway may be sitting on credit
		if stream := r.stream.Load(); stream != nil {
			stream.Reclaim()
		}
		return
	}
	defer r.mu.Unlock()
	if time.Since(r.lastRead) >= stalledAfter {
		r.drop()
		r.rest()
	}
}

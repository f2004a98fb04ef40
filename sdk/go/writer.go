package keelhaul

import (
	"context"
	"errors"

	"github.com/keelhaul/keelhaul/sdk/go/internal/budget"
)

// Writer is an upload of unknown length. Close commits it. Abort, or the end of its context,
// leaves the object as it was. One of the three must happen, or the upload stays open.
//
// It keeps what it has sent until the cluster has made that durable, so that it can go on through
// another gateway. Only Abort may be called concurrently with its other methods.
type Writer struct {
	spool  *spool
	cancel context.CancelCauseFunc
	page   *budget.Page // the block being filled
	filled int
	closed bool

	done chan struct{} // closed when the upload has ended, and set these
	info ObjectInfo
	err  error
}

// ErrAborted is the cause of an upload's error after Abort.
var ErrAborted = errors.New("aborted")

// Create starts an upload. Errors come from Write and Close.
func (c *Client) Create(ctx context.Context, bucket, name string, options *PutOptions) *Writer {
	return newWriter(c.newUpload(ctx, bucket, name, options))
}

func newWriter(upload *upload) *Writer {
	ctx, cancel := context.WithCancelCause(upload.ctx)
	upload.ctx = ctx
	w := &Writer{spool: newSpool(upload.client.memory, &upload.client.pool.stripe), cancel: cancel, done: make(chan struct{})}
	w.spool.live = upload.put.Live != 0
	go func() {
		defer close(w.done)
		defer cancel(nil)
		defer w.spool.discard()
		w.info, w.err = upload.run(w.spool)
		if failure, ok := w.err.(*Error); ok && failure.Err == context.Canceled {
			if stop, ok := context.Cause(ctx).(abortion); ok {
				failure.Err = stop.error
			}
		}
	}()
	return w
}

// abortion marks a cause of cancellation as this package's own.
type abortion struct{ error }

// Write waits while the gateway or the memory budget can take no more.
func (w *Writer) Write(p []byte) (n int, err error) {
	select {
	case <-w.done:
		return 0, w.stopped()
	default:
	}
	for n < len(p) {
		if w.page == nil {
			w.page, w.filled = budget.NewPage(), 0
		}
		copied := copy(w.page[w.filled:blockSize], p[n:])
		n, w.filled = n+copied, w.filled+copied
		if w.filled == blockSize {
			if !w.spool.push(w.page, w.done) {
				return n, w.stopped()
			}
			w.page, w.filled = nil, 0
		}
	}
	if w.spool.live && w.page != nil {
		w.spool.flush(w.page[:w.filled])
	}
	return n, nil
}

// Close commits the upload, and returns nil once the object is durable.
func (w *Writer) Close() error {
	if !w.closed {
		w.closed = true
		w.spool.end(w.page, w.filled)
		w.page = nil
	}
	<-w.done
	return w.err
}

// Abort gives the upload up. It does nothing after Close has returned, so it can be deferred.
func (w *Writer) Abort() { _ = w.abort(ErrAborted) }

// Info describes the new object, once Close has returned nil.
func (w *Writer) Info() ObjectInfo {
	select {
	case <-w.done:
		return w.info
	default:
		return ObjectInfo{}
	}
}

func (w *Writer) abort(cause error) error {
	w.cancel(abortion{cause})
	<-w.done
	return w.err
}

// stopped is the error of a Write after the upload has ended.
func (w *Writer) stopped() error {
	if <-w.done; w.err != nil {
		return w.err
	}
	return ErrClosed
}

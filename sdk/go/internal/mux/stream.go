package mux

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/budget"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
)

// maxWindow is the most that one download reads ahead, in blocks: 8 MiB.
const maxWindow = 512

// A reader is slow if it takes a tick over one grant. Each grant costs the cluster a read, so a
// slow reader gets few and large ones: its window is up to slowWindow blocks, as long as
// spareForSlowWindow times as much memory is spare, and is renewed only when it is nearly empty.
const (
	slowWindow         = 72
	spareForSlowWindow = 16
)

// keepsLastCredit is how long a stream that gets nothing keeps one page from those that have none.
// With less, a gateway whose reads are slow might never have credit by the time that one ends.
const keepsLastCredit = 2 * time.Second

// ErrUnexpected means that the gateway answered OK where the operation needs something first.
var ErrUnexpected = errors.New("the gateway answered too early")

// Block is a piece of a body, with a checksum that the transport does not read.
type Block struct {
	Data     []byte
	Checksum uint32
}

type received struct {
	Block
	page *budget.Page
}

// Opening describes a new stream.
type Opening struct {
	Request []byte
	// Window is how many blocks of the gateway's body to offer credit for at first.
	Window int
	// Body and Trailer are a whole body, if Trailer is not nil. Body is borrowed until Close.
	Body    []Block
	Trailer []byte
	// Small means that the stream is expected to end soon whatever the application does, so it may
	// take a reserved slot (O-57).
	Small bool
	// IsUpload means that a body will follow the request.
	IsUpload bool
	// Bucket and Name are those of its object.
	Bucket, Name string
	// IsTrial means that even a retired connection takes it.
	IsTrial bool
	// Clock bounds the waits for the gateway.
	Clock *Clock
	// LastWord is how long an answer is still listened for once that has run out.
	LastWord time.Duration
	// OnLoss, unless it is nil, is called in a goroutine of its own if the gateway fails the stream, or is lost.
	OnLoss func()
}

// Stream is one request. Only one goroutine at a time may wait on it, and it must be closed.
type Stream struct {
	conn    *Conn
	request []byte
	clock   *Clock
	onLoss  func()
	unwatch func() bool
	changed chan struct{}
	done    chan struct{}

	lastWord     time.Duration
	isUpload     bool
	bucket, name string

	// The rest is guarded by conn.mu.
	id            uint32 // 0 until OPEN is written
	small         bool
	reserved      bool // it was opened in a reserved slot
	awaitsSlot    bool // there was none spare when it was made
	ended         bool
	err           error
	dirty, queued bool      // it is in the writer's lists
	movedAt       time.Time // when it last had a block or a new note
	waitingSince  time.Time // zero unless its holder is waiting for the gateway
	awaitsWriter  bool      // the gateway may rightly be silent
	race          race
	servedAt      uint64 // how many blocks the connection had received when it last got one, or had no credit out

	send    sendWindow
	outbox  []Block
	behind  uint64 // blocks that will follow the outbox
	noteDue []byte
	trailer []byte
	endSent bool

	recv               window
	head, note, answer []byte
	inbox              []received
	lent               *budget.Page // behind the block that Recv returned last
	held               int          // pages: credit, due or given, the inbox, and lent
	window, sinceGrown int
	grantDue           uint64
	firstWindow        int
	madeAt, grantedAt  time.Time
	slow               bool
	wanted             bool   // the gateway has more than it was first offered credit for
	wantedAt           uint64 // what had been granted when it last said so

	reclaimable              bool // no block has come since the last call of Reclaim
	reclaimDue               bool
	reclaimPing, reclaimUpTo uint64
}

// Open starts a stream, which is cancelled when ctx ends. It does not wait for a slot: errors
// come from the stream's methods.
func (c *Conn) Open(ctx context.Context, o Opening) *Stream {
	s := &Stream{
		conn: c, request: o.Request, clock: o.Clock, window: o.Window, firstWindow: o.Window, outbox: o.Body, trailer: o.Trailer,
		lastWord: o.LastWord, onLoss: o.OnLoss, madeAt: time.Now(), small: o.Small, isUpload: o.IsUpload, bucket: o.Bucket, name: o.Name,
		changed: make(chan struct{}, 1), done: make(chan struct{}),
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s.unwatch = context.AfterFunc(ctx, func() { s.abort(ctx.Err()) })
	switch {
	case ctx.Err() != nil:
		s.finish(ctx.Err())
	case c.err != nil || c.goingAway || (c.retired && !o.IsTrial):
		s.finish(&Closed{Code: codeDraining})
	default:
		c.unopened = append(c.unopened, s)
		s.awaitsSlot = len(c.unopened) > int(c.slots.limit-c.slots.used)
		signal(c.wake)
	}
	return s
}

// AwaitSlot returns false if the stream is still waiting for a slot after so long.
func (s *Stream) AwaitSlot(limit time.Duration) bool {
	if !s.awaitsSlot {
		return true
	}
	timer := time.NewTimer(limit)
	defer timer.Stop()
	for s.isUnopened() {
		select {
		case <-s.changed:
		case <-timer.C:
			return false
		}
	}
	return true
}

func (s *Stream) isUnopened() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.id == 0 && !s.ended
}

// Reword replaces the request if the stream is still waiting for a slot, and reports whether it was.
func (s *Stream) Reword(request []byte) bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.id != 0 || s.ended {
		return false
	}
	s.request = request
	return true
}

// Withdraw ends the stream if it is still waiting for a slot, and reports whether it was.
func (s *Stream) Withdraw() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.id != 0 || s.ended {
		return false
	}
	s.finish(ErrNoSlot)
	return true
}

// GiveUp cancels the stream unless it has ended. To its holder it looks as if the connection was lost.
func (s *Stream) GiveUp() {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.cancel(&Lost{errGivenUp}, codeMoving)
}

// Send returns when the blocks have been copied for the socket. More is how many are ready to
// follow them, which helps the gateway to size its window.
func (s *Stream) Send(blocks []Block, more uint64) error {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if !s.ended {
		s.outbox, s.behind = blocks, more
		s.schedule()
	}
	s.await(func() bool { return len(s.outbox) == 0 })
	return s.interruption()
}

// End says that the body is whole.
func (s *Stream) End(trailer []byte) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.trailer = append([]byte{}, trailer...)
	s.schedule()
}

// SendNote replaces any note that has not left yet.
func (s *Stream) SendNote(note []byte) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.noteDue = note
	s.schedule()
}

// HasFailed reports whether the stream has ended in any way but with an answer.
func (s *Stream) HasFailed() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.err != nil
}

// Changed signals that Poll may have news.
func (s *Stream) Changed() <-chan struct{} { return s.changed }

// Done is closed when the stream has ended.
func (s *Stream) Done() <-chan struct{} { return s.done }

// Poll returns the gateway's latest note, if any, and an error if the stream has ended.
func (s *Stream) Poll() (note []byte, err error) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.note, s.interruption()
}

// Head waits for HEAD.
func (s *Stream) Head() ([]byte, error) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	// The gateway may hold the head back for the first block, whose credit has been taken back.
	s.awaitGranting(func() bool { return s.head != nil })
	if s.head != nil {
		return s.head, nil
	}
	return nil, s.interruption()
}

// Answer waits for CLOSE.
func (s *Stream) Answer() ([]byte, error) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.await(func() bool { return false })
	return s.answer, s.err
}

// Sent reports whether OPEN and END may have reached the gateway. It is final after Close.
func (s *Stream) Sent() (open, end bool) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.id != 0, s.endSent
}

// IsSmall reports whether the stream is small, as far as is known.
func (s *Stream) IsSmall() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.small
}

// TurnedOutLarge says that the stream is not small after all. It reports whether the stream is in a
// reserved slot, and so should be closed.
func (s *Stream) TurnedOutLarge() (reserved bool) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.small = false
	return s.reserved
}

// Buffered reports whether Recv would return a block at once.
func (s *Stream) Buffered() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return len(s.inbox) > 0
}

// Recv returns the next block, which is valid until the next call, or io.EOF after a whole body.
func (s *Stream) Recv() (Block, error) { return s.RecvWithin(0) }

// RecvFromWriter is Recv for a block that may not have been written yet, and so waits for any time. If the operation
// isFailing, that time counts should the gateway refuse it again.
func (s *Stream) RecvFromWriter(isFailing bool) (Block, error) {
	defer func(clock *Clock) { s.clock, s.awaitsWriter = clock, false }(s.clock)
	if s.awaitsWriter = true; !isFailing {
		s.clock = unstarted
	}
	return s.Recv()
}

// unstarted is never spent, and so can be shared.
var unstarted = NewClockAfter(time.Second, 100*365*24*time.Hour)

// RecvWithin is Recv, but fails with ErrLate if it has waited for so long, unless that is 0.
func (s *Stream) RecvWithin(patience time.Duration) (Block, error) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.lent != nil {
		s.lent.Recycle()
		s.lent = nil
		s.release(1)
	}
	if len(s.inbox) == 0 && s.sinceGrown >= s.window { // the reader keeps up (T-24)
		s.window, s.sinceGrown = min(4*s.window, maxWindow), 0
	}
	s.slow = len(s.inbox) > 0 && (s.slow || time.Since(s.grantedAt) >= tick)
	s.topUp()
	if !s.has(GoalBlock) && !s.awaitGoal(GoalBlock, patience, nil) {
		return Block{}, ErrLate
	}
	if len(s.inbox) == 0 {
		if s.err == nil {
			return Block{}, io.EOF
		}
		return Block{}, s.err
	}
	next := s.inbox[0]
	s.inbox[0], s.inbox = received{}, s.inbox[1:]
	s.lent = next.page
	s.conn.flow.down += len(next.Data) // and not as it arrives, which for a slow reader is in rare bursts
	s.sinceGrown++
	return next.Block, nil
}

// awaitGranting is await, for what the gateway may need credit to send.
func (s *Stream) awaitGranting(ready func() bool) {
	for !ready() && !s.ended {
		if s.starving() {
			s.waitForPage()
		}
		s.await(func() bool { s.topUp(); return ready() || s.starving() })
	}
}

// Reclaim takes back the stream's credit if none has been used since the last call, unless its blocks
// may only be waiting their turn.
func (s *Stream) Reclaim() {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	isQueued := s.awaitsTurn() && s.conn.flow.movingBytes() > 0
	kept := uint64(1)
	if time.Since(later(s.madeAt, s.grantedAt)) >= keepsLastCredit && s.conn.memory.HasWaiters() {
		kept = 0
	}
	if s.reclaimable && !isQueued && s.recv.available() > kept && s.reclaimPing == 0 {
		s.reclaimDue, s.window = true, 1
		// The gateway asks only once for each value of granted (T-23).
		s.wanted = s.wanted && (kept > 0 || s.wantedAt == s.recv.granted)
		s.schedule()
	}
	s.reclaimable = true
}

// Close cancels the stream unless it has ended, and frees its memory.
func (s *Stream) Close() {
	s.unwatch()
	s.abort(net.ErrClosed)
}

func (s *Stream) abort(err error) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.cancel(err, codeCancelled)
	if len(s.inbox) > 0 {
		s.err = err // what remains of the body is about to be lost
	}
	for _, unread := range s.inbox {
		unread.page.Recycle()
	}
	// The reader may still be looking at the lent page, so that one is left to the collector.
	s.inbox, s.lent = nil, nil
	s.release(s.held)
}

// topUp grants credit for as much of the window as the budget can back.
func (s *Stream) topUp() {
	step := s.window / 4
	if s.slow {
		s.window = max(s.firstWindow, min(slowWindow, s.conn.memory.Spare()/spareForSlowWindow))
		step, s.sinceGrown = s.window-s.window/8-1, 0
	}
	if room := s.window - s.held; s.wanted && !s.ended && room > step {
		s.grant(s.conn.memory.Take(room, s.held))
	}
}

func (s *Stream) starving() bool { return s.wanted && s.held == 0 }

func (s *Stream) waitForPage() {
	s.conn.mu.Unlock()
	got := s.conn.memory.Wait(s.done)
	s.conn.mu.Lock()
	if got && s.ended {
		s.conn.memory.Release(1)
	} else if got {
		s.grant(1)
	}
}

func (s *Stream) grant(pages int) {
	if pages > 0 {
		if s.recv.available() == 0 {
			s.servedAt = s.conn.flow.received
		}
		s.held += pages
		s.grantedAt = time.Now()
		s.grantDue += uint64(pages)
		s.schedule()
	}
}

func (s *Stream) release(pages int) {
	if pages > 0 {
		s.held -= pages
		s.conn.memory.Release(pages)
	}
}

// await waits, without the lock, until ready or the end of the stream.
func (s *Stream) await(ready func() bool) {
	s.waitingSince = time.Now()
	defer func() { s.waitingSince = time.Time{} }()
	sleep := func(longest time.Duration) {
		s.conn.mu.Unlock()
		s.race.sleep(s.changed, longest)
		s.conn.mu.Lock()
	}
	for !s.ended && !ready() {
		if s.clock.Nap(sleep, s.refillsAt); s.clock.Allows(0) || (ready() && !s.race.isInterrupted) {
			continue
		}
		for until := time.Now().Add(s.lastWord); !s.ended && time.Now().Before(until); {
			sleep(time.Until(until))
		}
		if s.id == 0 {
			s.cancel(ErrNoSlot, codeCancelled)
		} else {
			s.cancel(ErrStalled, codeCancelled)
		}
	}
}

// interruption is the error for a caller who needs the stream to be open still.
func (s *Stream) interruption() error {
	if s.ended && s.err == nil {
		return ErrUnexpected
	}
	return s.err
}

func (s *Stream) cancel(err error, code uint16) {
	if c := s.conn; !s.ended && s.id != 0 {
		c.closes = append(c.closes, frame.Frame{Type: frame.Close, Stream: s.id, A: uint64(code)})
		signal(c.wake)
	}
	s.finish(err)
}

// finish ends the stream and settles its credit. Blocks that have arrived can still be read.
func (s *Stream) finish(err error) {
	if s.ended {
		return
	}
	c := s.conn
	s.ended, s.err, s.outbox = true, err, nil
	if s.id == 0 {
		c.unopened = slices.DeleteFunc(c.unopened, func(other *Stream) bool { return other == s })
	} else {
		delete(c.streams, s.id)
	}
	if !s.endSent {
		s.settleSending()
	}
	c.unsettled += s.recv.available() // T-28
	s.release(int(s.recv.available() + s.grantDue))
	switch err.(type) {
	case *Lost, *Closed:
		if s.onLoss != nil {
			go s.onLoss()
		}
	}
	close(s.done)
	signal(s.changed)
	c.closeIfDrained()
}

// Package mux is the client's side of the transport in docs/spec/protocol.md.
//
// One goroutine reads the socket and one writes it. Neither ever waits for a stream. Frames are
// not queued: callers and the reader change state under the connection's lock, and the writer
// turns that state into frames when the socket has room (T-40, T-41).
package mux

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/budget"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
)

// The transport's own codes (T-60).
const (
	codeOK         = 0x0000
	codeDraining   = 0x0102
	codeCancelled  = 0x0301
	codeCreditKept = 0x0302
	codeTimedOut   = 0x0303
	codeMoving     = 0x0304
)

// Silence is counted in ticks rather than by the clock, so that a client which was itself paused
// does not blame the gateway.
const (
	tick          = 250 * time.Millisecond
	idlePingTicks = 12
	silenceTicks  = 3
	deadTicks     = 16
)

// ErrStalled means that a stream waited for longer than its timeout.
var ErrStalled = errors.New("the gateway made no progress")

// ErrNoSlot means that it waited so long to be opened.
var ErrNoSlot = fmt.Errorf("%w: every stream slot is taken", ErrStalled)

var errGivenUp = errors.New("another gateway is quicker")

var errSilent = errors.New("the gateway has gone silent")

// Closed is the gateway's verdict on a stream or a greeting, when that is not OK.
type Closed struct {
	Code    uint16
	Payload []byte
}

func (c *Closed) Error() string { return fmt.Sprintf("closed with code %#04x", c.Code) }

// Lost is a stream's error when its connection ends, or it is closed for its sender's fault.
// It hides its cause from errors.Is, since that is often io.EOF, which must never pass for the
// end of a body.
type Lost struct{ cause error }

func (l *Lost) Error() string { return "connection lost: " + l.cause.Error() }

// window is one direction's credit (T-20).
type window struct{ granted, spent, forfeited uint64 }

func (w *window) available() uint64 { return w.granted - w.spent - w.forfeited }

// sendWindow is credit that this side spends.
type sendWindow struct {
	window
	reported uint64 // the part of forfeited that the gateway has been told of
	asked    bool   // WANT has been sent for this value of granted (T-23)
}

// slots counts the streams that may be opened, and those that have been, in one kind of slot (T-19).
type slots struct{ limit, used uint32 }

func (s *slots) hasSpare() bool { return s.used < s.limit }

// Conn is a connection to a gateway.
type Conn struct {
	link    net.Conn
	memory  *budget.Budget
	wake    chan struct{} // to the writer
	done    chan struct{}
	flushed chan struct{} // closed when the writer has ended

	mu         sync.Mutex
	err        error
	lastFrames []byte // written just before the socket is closed
	retired    bool   // it takes no more streams, and closes after the last
	cutOff     bool   // T-53

	streams               map[uint32]*Stream
	unopened              []*Stream // waiting for slots, in order
	lastOpened, lastAsked uint32
	slots, reserved       slots
	slotsReclaimed        bool
	askedAt               time.Time // for slots; zero unless none has come since
	lastProcessed         uint32    // from GOAWAY, if goingAway
	goingAway             bool

	dirty       []*Stream // these have control frames to send
	fresh, bulk []*Stream // these have blocks to send, and credit
	ahead       int       // blocks that fresh has sent while bulk waited, and that bulk's have not made up for
	wasLong     bool      // the last of fresh to send was an upload
	closes      []frame.Frame
	flow        flow
	times       times

	allowance     sendWindow
	sendGranted   uint64
	sendForfeited uint64
	owed          uint64 // T-27
	recvGranted   uint64
	recvForfeited uint64
	unsettled     uint64 // T-28

	pingSent, pingAnswered   uint64
	pingDue, probeDue        bool
	pongDue                  uint64
	pingedAt, pongedAt       time.Time // pingedAt is zero unless a timed ping is out
	roundTrip, bestRoundTrip time.Duration
	quietTicks               int // since anything was heard
	silentTicks              int // those of them with a ping unanswered
}

func newConn(link net.Conn, memory *budget.Budget) *Conn {
	c := &Conn{
		link:    link,
		memory:  memory,
		wake:    make(chan struct{}, 1),
		done:    make(chan struct{}),
		flushed: make(chan struct{}),
		streams: map[uint32]*Stream{},
	}
	go c.receive()
	go c.transmit()
	go c.watch()
	return c
}

// State is what a pool needs to choose a connection.
type State struct {
	Usable  bool
	Silent  bool // a ping is overdue, and nothing else has been heard
	CutOff  bool // the gateway says that it cannot reach the cluster
	Streams int
	Waiting int       // those of them that have no slot
	MovedAt time.Time // when a block's worth of bytes last crossed
	// Full means that the gateway has left a request for slots unanswered for longer than a tick.
	Full bool
	// HasReserved means that a small stream could be opened even so.
	HasReserved bool
	// HasSlot means that any stream could be opened at once.
	HasSlot bool
	// BestRoundTrip is zero until a ping has been answered.
	BestRoundTrip time.Duration
	// MovingBytes is what it has carried in the last second or two, or 0 unless its blocks are moving now.
	MovingBytes int
	// IsHeard means that the gateway has spoken as lately as one does that sends or acknowledges blocks.
	IsHeard bool
	// Slack is how long the link itself may keep the gateway from being heard.
	Slack time.Duration
	// TurnWait is how long its bulk waits for each turn, or 0 unless the gateway's network is full.
	TurnWait time.Duration
}

// State describes the connection as it is now.
func (c *Conn) State() State {
	c.mu.Lock()
	defer c.mu.Unlock()
	return State{
		Usable:        c.err == nil && !c.retired,
		Silent:        c.isSilentFor(silenceTicks),
		CutOff:        c.cutOff,
		Streams:       c.load(),
		Waiting:       len(c.unopened),
		MovedAt:       c.flow.movedAt,
		Full:          !c.askedAt.IsZero() && time.Since(c.askedAt) > tick,
		HasReserved:   c.reserved.hasSpare(),
		HasSlot:       len(c.unopened) < int(c.slots.limit-c.slots.used),
		BestRoundTrip: c.bestRoundTrip,
		MovingBytes:   c.flow.movingBytes(),
		IsHeard:       c.flow.isHeard(),
		Slack:         c.flow.slack(),
		TurnWait:      c.flow.turnWait(),
	}
}

// isSilentFor reports whether nothing has been heard for so many ticks more than the link explains.
func (c *Conn) isSilentFor(ticks int) bool { return c.silentTicks >= ticks+int(c.flow.slack()/tick) }

// Lag is how much longer than best the latest ping has taken, or is taking. It is known
// only if a ping is out, or was answered within this long ago.
func (c *Conn) Lag(best, within time.Duration) (lag time.Duration, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pingedAt.IsZero() {
		return max(c.roundTrip-best, 0), time.Since(c.pongedAt) <= within
	}
	return max(c.roundTrip, time.Since(c.pingedAt), best) - best, !c.pongedAt.IsZero()
}

// Ping pings the gateway at once, unless a ping is unanswered.
func (c *Conn) Ping() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isPinging() {
		c.timePing()
	}
}

func (c *Conn) isPinging() bool { return c.pingDue || c.pingAnswered < c.pingSent }

// Probe asks for one more ping as soon as a busy connection would have it, even if this one is idle.
func (c *Conn) Probe() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.probeDue = true
}

// GiveUpDownloads cancels the downloads that are not small, so that they go on elsewhere. To their holders
// it looks as if the connection was lost.
func (c *Conn) GiveUpDownloads() {
	c.giveUp(func(s *Stream) bool { return !s.small && s.window > 0 })
}

// GiveUpStuckUploads does the same to each upload that has waited for the gateway for so long, without
// moving, if pay allows.
func (c *Conn) GiveUpStuckUploads(patience time.Duration, pay func() bool) {
	c.giveUp(func(s *Stream) bool { return s.isStuckUpload(patience) && pay() })
}

// StuckUpload names the object of such an upload, if there is one.
func (c *Conn) StuckUpload(patience time.Duration) (bucket, name string, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.streams {
		if s.isStuckUpload(patience) {
			return s.bucket, s.name, true
		}
	}
	return "", "", false
}

func (s *Stream) isStuckUpload(patience time.Duration) bool {
	return s.isUpload && !s.waitingSince.IsZero() && time.Since(later(s.waitingSince, s.lastMoved())) >= patience
}

func (c *Conn) giveUp(holds func(*Stream) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range slices.AppendSeq(slices.Clone(c.unopened), maps.Values(c.streams)) {
		if holds(s) {
			s.cancel(&Lost{errGivenUp}, codeMoving)
		}
	}
}

// Done is closed when the connection has ended.
func (c *Conn) Done() <-chan struct{} { return c.done }

// Retire lets the present streams finish, and then closes the connection (T-57).
func (c *Conn) Retire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retired = true
	c.closeIfDrained()
}

// Close ends the connection and all its streams.
func (c *Conn) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	code := uint16(codeOK)
	if len(c.streams) > 0 {
		code = codeCancelled
	}
	c.fail(net.ErrClosed, code)
}

// Quit is Close, for a client that will resume nothing. It cancels each stream, since the followers of
// an upload that is only lost wait for its writer (O-167). It returns when that has left, or after a moment.
func (c *Conn) Quit() {
	c.mu.Lock()
	for _, s := range c.streams {
		s.cancel(&Lost{net.ErrClosed}, codeCancelled)
	}
	c.mu.Unlock()
	c.Close()
	<-c.flushed
}

func (c *Conn) load() int { return len(c.streams) + len(c.unopened) }

func (c *Conn) closeIfDrained() {
	if c.retired && c.load() == 0 {
		c.fail(net.ErrClosed, codeOK)
	}
}

// fail ends the connection. The writer then tries for a moment to send GOAWAY with code.
func (c *Conn) fail(cause error, code uint16) {
	if c.err != nil {
		return
	}
	c.err = &Lost{cause}
	for _, cancel := range c.closes {
		c.lastFrames = cancel.Append(c.lastFrames)
	}
	c.lastFrames = frame.Frame{Type: frame.GoAway, B: uint64(code)}.Append(c.lastFrames)
	c.refuseUnopened(c.err)
	for id, s := range c.streams {
		if c.goingAway && id > c.lastProcessed {
			s.finish(&Closed{Code: codeDraining}) // T-56
		} else {
			s.finish(c.err)
		}
	}
	_ = c.link.SetWriteDeadline(time.Now().Add(time.Second)) // an error means that it is closed already
	close(c.done)
	signal(c.wake)
}

func (c *Conn) refuseUnopened(err error) {
	for _, s := range slices.Clone(c.unopened) {
		s.finish(err)
	}
}

// watch pings a gateway that has work, is quiet or is probed, and gives up on one that does not answer (T-52).
func (c *Conn) watch() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-c.done:
			return
		case <-ticker.C:
		}
		c.mu.Lock()
		c.quietTicks++
		switch {
		case c.isPinging():
			if c.silentTicks++; c.isSilentFor(deadTicks) {
				c.fail(errSilent, codeTimedOut)
			}
		case c.quietTicks >= idlePingTicks, c.load() > 0, c.probeDue:
			c.timePing()
		}
		c.mu.Unlock()
	}
}

func (c *Conn) timePing() {
	c.pingDue, c.probeDue, c.pingedAt = true, false, time.Now()
	signal(c.wake)
}

func signal(ch chan struct{}) {
	select {
	case ch <- struct{}{}:
	default:
	}
}

package keelhaul

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/sdk/go/internal/checksum"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
	"github.com/keelhaul/keelhaul/sdk/go/internal/health"
	"github.com/keelhaul/keelhaul/sdk/go/internal/hedge"
	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

const (
	// A longer maxBackoff would spare a cluster that is down, and service would return that much later.
	maxBackoff   = 2 * time.Second
	firstBackoff = maxBackoff / 100
	// firstWindow lets a body of up to 256 KiB arrive in one round trip (O-38).
	firstWindow = 16
	// waitIsProgress is how long an attempt must have waited for a write to show that all was well.
	waitIsProgress = 10 * time.Second
	// maxInterruptions stops a transfer that always loses its connection before it gets any further.
	maxInterruptions = 100
	// maxPage bounds a body that is gathered in memory. A list's page takes about 1 MiB at most.
	maxPage = 16 << 20
)

// operation is one call of the API, over all its attempts. It holds the retry policy.
type operation struct {
	client             *Client
	ctx                context.Context
	verb, bucket, name string
	request            *pb.Request
	key                *pb.IdempotencyKey // the one in request; nil for a read
	onlyAsks           bool               // it is a put that will have no body
	began              time.Time

	try                    // the present attempt, or what is left of the last
	opening    mux.Opening // its own
	lacking    *gateway    // the last that could not reach what this needs, since the last progress
	stay       func()      // if the attempt has gone back to that one, ends the search for another
	failures   int         // since the last progress
	clock      *mux.Clock
	counted    *atomic.Int32 // the count of open transfers that includes its stream
	isResumed  bool          // it is a download that has had a stream
	wasRetried bool
	wasRekeyed bool
	doubt      doubt
	// hasAskedRelief means that a download has asked the connection that relieved its own, and in vain.
	hasAskedRelief bool

	waitMs *uint32 // the field of request that says how long to wait for a write, or nil
}

// try is one attempt.
type try struct {
	stream  *mux.Stream // nil once it has ended
	conn    *connection
	gateway *gateway
	load    *health.Load // of its connection, while it is small and has no answer
	opened  time.Time
}

func (c *Client) begin(ctx context.Context, verb, bucket, name string, request *pb.Request) *operation {
	request.Id = rand.Uint64()
	clock := mux.NewClock(c.config.Timeout)
	return &operation{client: c, ctx: ctx, verb: verb, bucket: bucket, name: name, request: request, began: time.Now(), clock: clock}
}

// writing marks the operation as a write, whose request holds key.
func (o *operation) writing(key *pb.IdempotencyKey) *operation {
	o.key, o.doubt.keyIsOld = key, len(key.Id) > 0
	return o
}

// waiting lets the operation wait for a write, as field tells the gateway (O-101).
func (o *operation) waiting(field *uint32, wait time.Duration) *operation {
	if wait > 0 {
		o.waitMs, o.clock = field, mux.NewClockAfter(o.client.config.Timeout, min(wait, math.MaxUint32*time.Millisecond))
	}
	return o
}

// open starts an attempt, and returns when it has a slot. It does not wait for one in a full
// connection while another has room.
func (o *operation) open(opening mux.Opening) error {
	opening.Small = opening.Small && o.clock.WaitLeft() == 0
	var avoid avoidance
	if o.failures > 0 {
		avoid = avoidance{o.gateway, o.lacking}
	}
	isUndated := o.key != nil && len(o.key.Id) == 0
	began, transfer := time.Now(), o.transfer()
	conn, err := o.enqueue(opening, avoid, nil)
	for err == nil && !o.awaitSlot(opening.Small) {
		o.reword(isUndated)
		isLate := !o.clock.Allows(0)
		hasRoom := o.client.pool.hasRoomBeside(conn, avoid, opening.Small)
		var spare *connection
		if !hasRoom && !opening.Small && transfer != noTransfer && time.Since(began) >= settleTime {
			spare = o.client.pool.spare(transfer)
		} else if !hasRoom && opening.Small {
			spare = o.client.pool.roomBeyond(avoid, conn.gateway)
		}
		if (isLate || hasRoom || (spare != nil && spare != conn)) && o.stream.Withdraw() {
			if o.hangUp(false); isLate {
				return mux.ErrNoSlot
			}
			conn, err = o.enqueue(opening, avoid, spare)
		}
	}
	if err == nil && transfer != noTransfer && o.counted == nil {
		o.counted, _ = o.client.pool.spares.counts(transfer)
		o.counted.Add(1)
		if !opening.Small {
			o.client.pool.spares.openedAt.Store(new(time.Now()))
		}
	}
	o.clock.EndAttempt(false)
	return err
}

// awaitSlot returns false if the attempt has waited a while in vain. A transfer only waits its turn while those that
// have the slots are moving.
func (o *operation) awaitSlot(small bool) (hasSlot bool) {
	if o.stream.AwaitSlot(0) {
		return true
	}
	patience, movedAt := answerTime, o.client.pool.movedAt
	if small {
		patience, movedAt = hedge.LeastDelay, nil
	}
	o.clock.Nap(func(longest time.Duration) { hasSlot = o.stream.AwaitSlot(min(patience, longest)) }, movedAt)
	return hasSlot
}

// reword brings a request up to date that has never left. A wait for a slot may be longer than a key lasts, and uses
// up a wait for a write.
func (o *operation) reword(isUndated bool) {
	earlier := o.key.GetIssuedMs()
	if isUndated {
		o.key.IssuedMs = uint64(o.client.pool.now().UnixMilli())
	}
	if o.noteWaitLeft(); (isUndated || o.waitMs != nil) && !o.stream.Reword(encode(o.request)) && isUndated {
		o.key.IssuedMs = earlier
	}
}

// noteWaitLeft rounds up, so that the wait is never cut short.
func (o *operation) noteWaitLeft() {
	if o.waitMs != nil {
		*o.waitMs = uint32((o.clock.WaitLeft() + time.Millisecond - 1).Milliseconds())
	}
}

// enqueue makes the attempt's stream, in conn, or in the best connection if that is nil.
func (o *operation) enqueue(opening mux.Opening, avoid avoidance, conn *connection) (_ *connection, err error) {
	opening.Clock, opening.Bucket, opening.Name = o.clock, o.bucket, o.name
	if conn == nil {
		if conn, err = o.client.pool.get(o.ctx, avoid, opening.Small, o.clock); err != nil {
			return nil, err
		}
		defer conn.opening.Add(-1)
	}
	if o.key != nil && len(o.key.Id) == 0 { // only now is the gateways' clock known (O-16)
		o.key.Id, o.key.IssuedMs = make([]byte, 16), uint64(o.client.pool.now().UnixMilli())
		o.key.Origin = conn.origin
		cryptorand.Read(o.key.Id)
	}
	if o.mustBind() && o.key.Generation == nil {
		o.key.Generation = new(uint64(firstQuestion))
	}
	o.noteWaitLeft()
	opening.IsUpload = o.request.GetPut() != nil && opening.Trailer == nil && !o.onlyAsks
	o.request.TimeLeftMs = o.timeLeftMs(!opening.IsUpload)
	if opening.Request, err = proto.Marshal(o.request); err != nil {
		return nil, impossible{fmt.Errorf("%w: %v", ErrInvalid, err)}
	}
	if len(opening.Request) > frame.MaxMessage {
		return nil, impossible{fmt.Errorf("%w: its names and metadata are too long", ErrInvalid)}
	}
	o.opening = opening
	o.try = o.start(conn, opening)
	if conn.gateway == avoid.lacking && o.step(mux.GoalHead) == hedge.None {
		ctx, stay := context.WithTimeout(o.ctx, o.clock.Left()-answerTime)
		o.stay = stay
		go o.client.pool.leaveForAnother(ctx, o.stream, avoid, opening.Small)
	}
	return conn, nil
}

// start makes an attempt's stream.
func (o *operation) start(conn *connection, opening mux.Opening) try {
	t := try{conn: conn, gateway: conn.gateway, opened: time.Now()}
	if o.isWrite() {
		o.doubt.attempts++
	}
	if opening.Small {
		t.load = conn.load
		t.load.Begin(t.opened)
	}
	t.stream = conn.Open(o.ctx, opening)
	return t
}

// stopTiming takes the attempt out of its connection's load.
func (t *try) stopTiming() {
	if t.load != nil {
		t.load.End(t.opened, time.Now())
		t.load = nil
	}
}

// timeLeftMs says how long an attempt that starts now will be waited for. Unless it is whole, its
// body is yet to be sent, which restarts the clock (O-75).
func (o *operation) timeLeftMs(isWhole bool) uint32 {
	left := o.client.config.Timeout
	if isWhole {
		left = o.clock.Left()
	}
	if deadline, ok := o.ctx.Deadline(); ok {
		left = min(left, time.Until(deadline))
	}
	return uint32(min(max(left.Milliseconds(), 0)+1, math.MaxUint32))
}

// hangUp ends the present attempt.
func (o *operation) hangUp(turnedDown bool) {
	if o.stream == nil {
		return
	}
	o.stopSearching()
	if o.counted != nil {
		o.counted.Add(-1)
		o.counted = nil
	}
	o.end(&o.try, turnedDown)
	o.opening = mux.Opening{}
}

// end closes an attempt's stream. It no longer counts as in doubt if the gateway has turned it
// down, or if too little of it was sent for it to take effect.
func (o *operation) end(t *try, turnedDown bool) {
	t.stopTiming()
	t.stream.Close()
	open, end := t.stream.Sent()
	t.stream = nil
	if o.isWrite() && (turnedDown || !open || (!end && o.request.GetPut() != nil)) {
		o.doubt.attempts--
	}
}

// progressed renews the operation's time and its backoff.
func (o *operation) progressed() {
	o.failures = 0
	o.clock.GotFurther()
	o.stopSearching()
}

func (o *operation) stopSearching() {
	if o.stay != nil {
		o.stay()
		o.stay = nil
	}
}

// run makes attempts until one succeeds or there is no point in another.
func (o *operation) run(attempt func() error) error {
	for {
		err := attempt()
		if err == nil {
			o.hangUp(false)
			o.client.retries.earn(o.wasRetried)
			return nil
		}
		if err := o.recover(err); err != nil {
			return err
		}
	}
}

// recover ends a failed attempt. It waits and returns nil if there is to be another, and
// otherwise returns the operation's error.
func (o *operation) recover(err error) error {
	answer, answered := err.(*mux.Closed)
	_, lost := err.(*mux.Lost)
	var code Code
	if answered {
		code = Code(answer.Code)
	}
	if o.load != nil && (lost || (answered && !code.failed())) {
		// Otherwise a gateway that refuses everything at once would attract all requests.
		o.load.Record(health.Longest, time.Now())
	}
	o.clock.EndAttempt(!lostGateway(err) || o.failures >= maxInterruptions)
	if o.stream != nil && errors.Is(err, ErrCorrupt) { // an upload's followers must wait for the next attempt (O-167)
		o.stream.GiveUp()
	}
	isTransfer := o.stream != nil && !o.stream.IsSmall() && o.waitMs == nil
	o.hangUp(code.refused() || code.failed())
	if err = interpret(err); o.bind(err) {
		return nil
	}
	// No other call has had a key that was made for this one. But a put's checkpoint is under its key.
	if code == ErrKeyExpired && o.key != nil && o.doubt == (doubt{}) && o.request.GetPut() == nil && !o.wasRekeyed {
		o.key.Id, o.wasRekeyed = nil, true
		return nil
	}
	if passing := lost || (answered && !code.failed()) || errors.Is(err, ErrCorrupt); !passing {
		return o.fail(err)
	}

	if o.waitMs != nil && time.Since(o.opened) >= waitIsProgress {
		o.failures, o.opened = 0, time.Now()
	}
	if o.failures == 0 {
		o.lacking = nil
	}
	lacks := code == ErrUnavailable || code == codeOutcomeUnknown
	if lacks {
		o.lacking = o.gateway
	}
	// Work that loses its connection is not extra load, and the pool paces the redial.
	isMoving := lost && o.failures == 0
	isPaid, pause := isMoving || o.client.retries.trySpend(), backoff(o.failures, err)
	if isMoving {
		pause = 0
	}
	o.failures, o.wasRetried = o.failures+1, true
	for {
		if !isPaid {
			pause = max(pause, answerTime+rand.N(answerTime))
		}
		if err := o.pause(pause, err); err != nil {
			return err
		}
		// Only a retry that would add to an overload waits until it can be paid for. After any
		// other fault, one part's outage would hold up the retries that need other parts.
		if isPaid || code != ErrBusy || o.client.retries.trySpend() {
			break
		}
		pause = 0
	}
	if isTransfer && (lost || lacks) {
		p, limit, taken := o.client.pool, time.Now().Add(o.clock.Left()), make(chan time.Time)
		go func() { p.turns.take(o.ctx, p.life, limit); close(taken) }()
		if err := o.waitFor(taken, p.movedAt); err != nil {
			return err
		}
	}
	if o.ctx.Err() != nil {
		return o.fail(o.ctx.Err())
	}
	return nil
}

// pause waits between attempts, or returns the operation's error if there is no time for that.
func (o *operation) pause(pause time.Duration, cause error) error {
	if !o.clock.Allows(pause) {
		return o.fail(fmt.Errorf("%w: %w", ErrTimeout, cause))
	}
	return o.waitFor(time.After(pause), nil)
}

// waitFor spends the operation's time until an event that comes by itself.
func (o *operation) waitFor(event <-chan time.Time, movedAt func() time.Time) (err error) {
	for isOver := false; !isOver && err == nil && o.clock.Allows(0); {
		o.clock.Nap(func(longest time.Duration) {
			select {
			case <-event:
				isOver = true
			case <-time.After(longest):
			case <-o.ctx.Done():
				err = o.fail(o.ctx.Err())
			case <-o.client.pool.life.Done():
				err = o.fail(ErrClosed)
			}
		}, movedAt)
	}
	return err
}

func (o *operation) fail(err error) error {
	return &Error{Op: o.verb, Bucket: o.bucket, Name: o.name, Unknown: !o.hadNoEffect(err), Key: keyFrom(o.key), Err: err}
}

// backoff has full jitter, so that clients which failed together do not come back together.
func backoff(failures int, cause error) time.Duration {
	pause := rand.N(min(firstBackoff<<min(failures, 16), maxBackoff))
	if v, ok := errors.AsType[*verdict](cause); ok {
		pause += v.retryAfter
	}
	return pause
}

// call runs an operation that has no body in either direction.
func (o *operation) call(answer proto.Message) error {
	var furthest uint64
	return o.run(func() error {
		// A copy lasts as long as its object takes to rewrite.
		opening := mux.Opening{Small: o.request.GetCopy() == nil}
		if !opening.Small { // the gateway's refusal, which settles the outcome, may come at the last moment
			opening.LastWord = answerTime
		}
		if err := o.open(opening); err != nil {
			return err
		}
		err := o.await(answer)
		var progress pb.Progress
		if note, _ := o.stream.Poll(); decode(note, &progress) == nil && progress.Size > furthest {
			furthest, o.failures = progress.Size, 0
			o.clock.EndAttempt(false)
		}
		return err
	})
}

// await waits for the attempt's answer, and decodes it unless answer is nil.
func (o *operation) await(answer proto.Message) error {
	o.race(mux.GoalAnswer)
	payload, err := o.stream.Answer()
	if err != nil || answer == nil {
		return err
	}
	return decode(payload, answer)
}

// fetch runs an operation whose reply is a body, and gives that to parse (O-10).
func (o *operation) fetch(parse func([]byte) error) error {
	return o.run(func() error {
		if err := o.open(mux.Opening{Window: firstWindow, Small: true}); err != nil {
			return err
		}
		if o.waitMs != nil {
			holder := unusedCredit{o.stream}
			o.client.memory.Join(holder)
			defer o.client.memory.Leave(holder)
		}
		o.race(mux.GoalBlock)
		var body []byte
		for {
			switch block, err := o.stream.Recv(); {
			case err == io.EOF:
				return parse(body)
			case err != nil:
				return err
			case block.Checksum != checksum.Block(block.Data, 0, uint64(len(body))):
				return fmt.Errorf("%w: a block has the wrong checksum", ErrCorrupt)
			case len(body) > maxPage:
				return fmt.Errorf("%w: the page is too long", ErrCorrupt)
			default:
				body = append(body, block.Data...)
			}
		}
	})
}

// unusedCredit is a stream that waits for a write, as the budget sees it.
type unusedCredit struct{ *mux.Stream }

func (s unusedCredit) Shed() { s.Reclaim() }

// orDefault lets callers pass nil for options.
func orDefault[T any](options *T) *T {
	if options == nil {
		return new(T)
	}
	return options
}

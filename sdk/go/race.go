package keelhaul

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/health"
	"github.com/keelhaul/keelhaul/sdk/go/internal/hedge"
	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
)

// An attempt that is late gets a rival at another gateway, and neither is cancelled until one of them has
// answered (O-80). Rivals carry the same key, so a write takes effect once. This follows crates/client/src/hedge.
const (
	lookAgain        = 10 * time.Millisecond
	looksPerDoubling = 8
)

// sequel is what becomes of a race when one of its attempts fails while another is under way.
type sequel int

const (
	raceEnds        sequel = iota
	raceGoesOn             // the others may get a new rival
	raceGoesOnAlone        // no new attempt would do better
)

// step is the kind of call that the present attempt is, if it may have rivals.
func (o *operation) step(goal mux.Goal) hedge.Step {
	switch {
	case goal == mux.GoalHead && !o.opening.Small && !o.isWrite() && o.waitMs == nil:
		return hedge.Transfer
	case !o.opening.Small || o.opening.IsUpload:
		return hedge.None
	case o.key != nil:
		return hedge.Write
	case o.isWrite(): // with no key to make them one, a rival could take effect after a later change
		return hedge.None
	case goal == mux.GoalBlock:
		return hedge.Page
	}
	return hedge.Read
}

// mayTakeEffect is false for a read, and for a write that is bound to no bucket (O-72).
func (o *operation) mayTakeEffect() bool { return o.isWrite() && !o.isUnbound() }

// sequelOf makes a write that fails with anything but its key's result wait for its other attempt, by which
// it may yet succeed.
func (o *operation) sequelOf(err error) sequel {
	answer, answered := err.(*verdict)
	switch {
	case answered && answer.code.failed() && (!o.mayTakeEffect() || o.isResult(answer)):
		return raceEnds
	case answered && (answer.code.failed() || answer.code == ErrBusy):
		return raceGoesOnAlone
	}
	return raceGoesOn
}

// race waits for goal, unless the attempt may have no rivals. The present attempt is afterwards whichever
// has answered.
func (o *operation) race(goal mux.Goal) {
	step := o.step(goal)
	if step == hedge.None {
		return
	}
	// That leaves time for a ping, which may show that the attempt is only waiting its turn.
	if !o.stream.Await(goal, hedge.LeastDelay/2) {
		o.raceRivals(step, goal)
	}
	err := o.stream.Failure(goal)
	if answer, answered := err.(*mux.Closed); err == nil || (answered && Code(answer.Code).failed()) {
		o.client.pool.hedges.Record(step, time.Since(o.opened))
	}
}

func (o *operation) raceRivals(step hedge.Step, goal mux.Goal) {
	var rivals []try
	defer func() {
		for _, rival := range rivals {
			rival.stream.GiveUp()
			o.end(&rival, !o.mayTakeEffect())
		}
	}()
	tried, latest, mayGrow := []*gateway{o.gateway}, o.opened, true
	if o.failures > 0 && o.lacking != nil {
		tried = []*gateway{o.lacking, o.gateway}
	}
	for {
		var pause time.Duration
		if mayGrow && len(rivals) < mux.MaxRivals {
			var conn *connection
			hasExcuse := func() bool { return o.isQueued(o.try) || slices.ContainsFunc(rivals, o.isQueued) }
			if conn, pause = o.client.pool.whereIfLate(step, latest, tried, hasExcuse); conn != nil {
				rival := o.openRival(conn)
				rivals, tried, latest = append(rivals, rival), append(tried, conn.gateway), rival.opened
				continue
			}
		}
		streams := make([]*mux.Stream, 0, mux.MaxRivals)
		for _, rival := range rivals {
			streams = append(streams, rival.stream)
		}
		hasGoal := func(it *mux.Stream) bool { return it.Has(goal) }
		if i := slices.IndexFunc(streams, hasGoal); i >= 0 && !hasGoal(o.stream) {
			o.try, rivals[i] = rivals[i], o.try
		} else if !o.stream.Await(goal, pause, streams...) {
			continue
		}

		err, next := o.stream.Failure(goal), raceEnds
		if err != nil {
			next = o.sequelOf(interpret(err))
		}
		if next == raceEnds {
			o.blameTheOutrun(step, rivals)
			return
		} else if len(rivals) == 0 {
			return
		}
		answer, answered := err.(*mux.Closed)
		if o.load != nil && (!answered || !Code(answer.Code).failed()) {
			o.load.Record(health.Longest, time.Now())
		}
		o.end(&o.try, !o.mayTakeEffect() || (answered && (Code(answer.Code).refused() || Code(answer.Code).failed())))
		o.try, rivals = rivals[0], rivals[1:]
		mayGrow = mayGrow && next == raceGoesOn
	}
}

// blameTheOutrun also gives a rival its price back if it was no extra load.
func (o *operation) blameTheOutrun(step hedge.Step, losers []try) {
	for _, loser := range losers {
		if !hedge.HasOutrun(time.Since(o.opened), time.Since(loser.opened)) {
			continue
		} else if step == hedge.Transfer {
			o.client.pool.wasOvertaken(loser.conn, o.bucket, o.name)
		} else {
			o.client.pool.wasOutrun(loser.gateway)
		}
		o.client.pool.hedges.Refund()
	}
}

// openRival sends the request again, with the key that it has.
func (o *operation) openRival(conn *connection) try {
	opening := o.opening
	o.request.TimeLeftMs = o.timeLeftMs(true)
	opening.Request = encode(o.request)
	return o.start(conn, opening)
}

// isQueued reports whether an attempt may only be waiting behind this client's own bytes.
func (o *operation) isQueued(t try) bool { return o.client.pool.isQueued(t.conn, t.stream) }

// overtake is for a download whose next block is late. It asks another gateway for the rest, which is what
// the request must be for, and goes on with whichever brings a block first. It reports whether that is the
// other, whose head accept has then taken.
func (o *operation) overtake(accept func(head []byte) error) bool {
	step, since, tried := hedge.Transfer, time.Now().Add(-hedge.LeastDelay/2), []*gateway{o.gateway}
	if o.opening.Small = o.stream.IsSmall(); o.opening.Small {
		step = hedge.Read
	}
	if o.askRelief(accept) {
		return true
	}
	// With no credit, it is waiting for this client's memory.
	hasExcuse := func() bool { return !o.stream.HasCreditOut() || o.isQueued(o.try) }
	for began := since; ; {
		conn, pause := o.client.pool.whereIfLate(step, since, tried, hasExcuse)
		if conn == nil {
			if o.stream.Await(mux.GoalBlock, pause) {
				return false
			}
			continue
		}
		rival := o.openRival(conn)
		for !rival.stream.Has(mux.GoalBlock) {
			if o.stream.Await(mux.GoalBlock, 0, rival.stream) {
				rival.stream.GiveUp()
				o.end(&rival, false)
				return false
			}
		}
		if own := o.conn; o.goOnIn(rival, accept) {
			if hedge.HasOutrun(time.Since(rival.opened), time.Since(began)) {
				o.client.pool.wasOvertaken(own, o.bucket, o.name)
			}
			return true
		}
		tried, since = append(tried, conn.gateway), time.Now()
	}
}

// askRelief moves a download to the connection that has relieved its own. That is tried once, and is no race,
// which a gateway that is only a little slow would win again and again.
func (o *operation) askRelief(accept func(head []byte) error) bool {
	conn := o.client.pool.reliefOf(o.conn)
	if conn == nil || o.hasAskedRelief {
		return false
	}
	rival := o.openRival(conn)
	rival.stream.Await(mux.GoalBlock, min(2*answerTime, o.clock.Left()/2+1))
	o.hasAskedRelief = !o.goOnIn(rival, accept)
	return !o.hasAskedRelief
}

// goOnIn makes rival the present attempt, if it has a block and accept takes its head. Otherwise it ends it.
func (o *operation) goOnIn(rival try, accept func(head []byte) error) bool {
	if rival.stream.Buffered() && rival.stream.Has(mux.GoalHead) {
		if head, err := rival.stream.Head(); err == nil && accept(head) == nil {
			o.stream.GiveUp()
			o.end(&o.try, false)
			o.try = rival
			o.stopTiming()
			return true
		}
	}
	o.end(&rival, false)
	return false
}

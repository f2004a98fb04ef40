package keelhaul

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/health"
	"github.com/keelhaul/keelhaul/sdk/go/internal/hedge"
	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// A gateway is judged by one rule: it has lost a race (O-80). Whatever casts doubt on it starts a trial, which
// is a small call that is hedged like any other (O-81). This follows crates/client/src/pool/trial.rs.

const (
	// longestTrial is how long a trial is given, beyond its link's slack.
	longestTrial = 2 * answerTime
	// One that has been outrun counts as unanswered after this long, which moves the uploads that stand still.
	unansweredAfter = 450 * time.Millisecond
)

// showing is what one gateway's answer to a trial shows.
type showing int

const (
	unanswered showing = iota
	nothing            // it is busy, or going away
	canServe
	cannotServe
)

// doubt has c's gateway tried, unless that has been done lately or could show nothing. A run of lost trials ends
// only with another.
func (p *pool) doubt(c *connection, subject *pb.Trial, now time.Time) {
	if len(p.gateways) < 2 || (c.status == good && (p.hasOwnQueue(c) || p.isAsBusyAsOthers(c, now))) || !c.record.BeginTrial(now) {
		return
	}
	go func() {
		verdict := p.race(c, subject)
		p.mu.Lock()
		defer p.mu.Unlock()
		// A gateway that lacks one name's shard may serve all the others, and so keeps its connections.
		c.record.EndTrial(verdict, subject.Bucket == "", now, time.Now())
		c.judge(time.Now())
	}()
}

func (p *pool) race(c *connection, subject *pb.Trial) health.Verdict {
	since, state := time.Now(), c.State()
	if !state.HasSlot && !state.HasReserved {
		return health.NotHeld
	}
	longest := longestTrial + state.Slack
	ctx, cancel := context.WithTimeout(p.life, longest)
	defer cancel()
	stream, ownAnswer := ask(ctx, c, subject, longest)
	var own showing
	var rivalAnswer <-chan showing
	var rivalSent time.Time
	for isOutrun := false; !isOutrun; {
		var later <-chan time.Time
		if rivalAnswer == nil {
			other, pause := p.whereIfLate(hedge.Trial, since, []*gateway{c.gateway}, func() bool { return p.isQueued(c, stream) })
			if other == nil {
				later = time.After(pause)
			} else {
				rivalSent = time.Now()
				_, rivalAnswer = ask(ctx, other, subject, longest)
			}
		}
		select {
		case own = <-ownAnswer:
			if own != cannotServe {
				return health.Cleared
			}
		case shown := <-rivalAnswer:
			if isOutrun = shown == canServe && hedge.HasOutrun(time.Since(rivalSent), time.Since(since)); !isOutrun {
				return health.Cleared
			}
		case <-ctx.Done():
			return health.Cleared
		case <-later:
		}
	}
	p.blame(c.gateway, health.Late)
	p.hedges.Refund()
	if own == cannotServe {
		p.blame(c.gateway, health.Unserved)
	} else {
		late := time.AfterFunc(unansweredAfter-time.Since(since), func() {
			if c.lags() {
				p.blame(c.gateway, health.Unanswered)
			} else {
				p.blame(c.gateway, health.Unserved)
			}
		})
		if own = <-ownAnswer; own != cannotServe {
			late.Stop()
		}
	}
	if own == cannotServe || (own == unanswered && !c.lags()) {
		return health.Failed
	}
	return health.Outrun
}

// ask sends a trial. Any answer shows that the gateway can serve, even an older one's refusal, unless it says
// that it cannot.
func ask(ctx context.Context, c *connection, subject *pb.Trial, longest time.Duration) (*mux.Stream, <-chan showing) {
	request := &pb.Request{Id: rand.Uint64(), TimeLeftMs: uint32(longest.Milliseconds()), Operation: &pb.Request_Trial{Trial: subject}}
	stream := c.Open(ctx, mux.Opening{Request: encode(request), Small: true, IsTrial: true, Clock: mux.NewClock(2 * longest)})
	shown := make(chan showing, 1)
	go func() {
		defer stream.Close()
		_, err := stream.Answer()
		switch answer, answered := err.(*mux.Closed); {
		case err == nil || (answered && Code(answer.Code).failed()):
			shown <- canServe
		case answered && Code(answer.Code) == ErrUnavailable:
			shown <- cannotServe
		case !answered && ctx.Err() != nil:
			shown <- unanswered
		default:
			shown <- nothing
		}
	}()
	return stream, shown
}

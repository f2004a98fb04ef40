package mux

import (
	"encoding/binary"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
)

// These numbers are those of crates/mux/src/state/{flow,liveness}.rs and crates/wire/src/schedule.rs,
// which say what each trades.
const (
	flowPeriod      = time.Second
	talksWithin     = 150 * time.Millisecond
	slackRoundTrips = 4
	longestSample   = 2 * time.Second
	longestTurnWait = 2 * time.Second
	maxAhead        = 32
	bulkQuantum     = 8
)

// flow tells whether a connection's blocks are moving, so that waiting behind them is not taken for a fault.
type flow struct {
	heardAt, sentAt, receivedAt time.Time
	movedAt                     time.Time     // when the last whole block's worth of bytes had crossed, either way
	sinceMoved                  int           // bytes
	received                    uint64        // blocks
	bytes, earlierBytes         int           // either way: since periodAt, and in the period before
	usualRoundTrip              time.Duration // with the queues that the pings met
	periodAt                    time.Time
	wait                        time.Duration // for each turn, as the gateway said at waitAt
	waitAt                      time.Time
	down, up                    int // bytes, since the last call of Flows
}

// Flow is what the transfers of a connection have moved in one direction, and how many wait for more.
type Flow struct{ Bytes, Waiting int }

// Flows counts the bytes since it was last called.
func (c *Conn) Flows() (down, up Flow) {
	c.mu.Lock()
	defer c.mu.Unlock()
	down.Bytes, up.Bytes, c.flow.down, c.flow.up = c.flow.down, c.flow.up, 0, 0
	for _, s := range c.streams {
		switch {
		case s.waitingSince.IsZero() || s.small || s.awaitsWriter:
		case s.isUpload:
			up.Waiting++
		case s.head != nil:
			down.Waiting++
		}
	}
	return down, up
}

// onTurnWait takes the bytes of a TIMES that follow its transit.
func (f *flow) onTurnWait(bytes []byte) {
	if len(bytes) < 4 {
		return
	}
	if micros := binary.BigEndian.Uint32(bytes); micros > 0 {
		f.wait, f.waitAt = time.Duration(micros)*time.Microsecond, time.Now()
	}
}

// turnWait is 0 unless the gateway has lately said that its network is full (T-72).
func (f *flow) turnWait() time.Duration {
	if time.Since(f.waitAt) >= flowPeriod+longestTurnWait {
		return 0
	}
	return f.wait
}

func (f *flow) count(bytes int, now time.Time) {
	if since := now.Sub(f.periodAt); since >= 2*flowPeriod {
		f.bytes, f.earlierBytes, f.periodAt = 0, 0, now
	} else if since >= flowPeriod {
		f.bytes, f.earlierBytes, f.periodAt = 0, f.bytes, now
	}
	f.bytes += bytes
	if f.sinceMoved += bytes; f.sinceMoved >= frame.BlockSize {
		f.movedAt, f.sinceMoved = now, 0
	}
}

func (f *flow) timed(roundTrip time.Duration) {
	if roundTrip = min(roundTrip, longestSample); f.usualRoundTrip == 0 {
		f.usualRoundTrip = roundTrip
	}
	f.usualRoundTrip += (roundTrip - f.usualRoundTrip) / 8
}

// slack is how long the link itself may keep the gateway from being heard.
func (f *flow) slack() time.Duration { return slackRoundTrips * f.usualRoundTrip }

func (f *flow) isHeard() bool { return time.Since(f.heardAt) < talksWithin+f.slack() }

// movingBytes is what has crossed in the last second or two, or 0 unless blocks are moving now.
func (f *flow) movingBytes() int {
	if time.Since(later(f.sentAt, f.receivedAt)) >= flowPeriod+f.slack() || !f.isHeard() {
		return 0
	}
	return f.bytes + f.earlierBytes
}

// awaitsTurn reports whether so few blocks have arrived for others, since the stream's last, that its
// next may be behind them (T-41).
func (s *Stream) awaitsTurn() bool {
	return s.recv.available() > 0 && s.conn.flow.received-s.servedAt <= uint64(bulkQuantum*len(s.conn.streams)+2*maxAhead)
}

// lastMoved is when the stream last moved, or the queue did in which it is only waiting its turn.
func (s *Stream) lastMoved() time.Time {
	switch f := &s.conn.flow; {
	case s.canSend():
		return later(s.movedAt, f.sentAt)
	case s.hasBegun() && s.awaitsTurn():
		return later(s.movedAt, f.receivedAt)
	}
	return s.movedAt
}

// refillsAt is when the stream last moved, or its connection did while its body was under way, or was a large
// download's (O-82).
func (s *Stream) refillsAt() time.Time {
	if s.awaitsWriter {
		return time.Now()
	} else if s.hasBegun() || len(s.outbox) > 0 || (!s.small && s.firstWindow > 0) {
		return later(s.movedAt, s.conn.flow.movedAt)
	}
	return s.movedAt
}

// RefillsAt is what a Clock is told of the stream's connection.
func (s *Stream) RefillsAt() time.Time {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.refillsAt()
}

// hasBegun reports whether a head or a block has crossed.
func (s *Stream) hasBegun() bool { return s.head != nil || s.recv.spent > 0 || s.send.spent > 0 }

package mux

import (
	"bytes"
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/budget"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
)

// receive reads frames until the connection ends.
func (c *Conn) receive() {
	for {
		page := budget.NewPage()
		f, err := frame.Read(c.link, page[:])

		c.mu.Lock()
		if err == nil && c.err == nil {
			c.noteHeard()
			if f.Type == frame.Data {
				err = c.onData(f, page)
			} else {
				f.Bytes = bytes.Clone(f.Bytes)
				page.Recycle()
				err = c.onControl(f)
			}
		}
		if violation, ok := errors.AsType[frame.Violation](err); ok {
			c.fail(err, uint16(violation))
		} else if err != nil {
			c.fail(err, codeCancelled)
		}
		ended := c.err != nil
		c.mu.Unlock()
		if ended {
			return
		}
	}
}

func (c *Conn) noteHeard() { c.quietTicks, c.silentTicks, c.flow.heardAt = 0, 0, time.Now() }

// onBytes is for any part of a frame. On a slow link, a block takes longer than a gateway may be silent.
func (c *Conn) onBytes() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteHeard()
}

func (c *Conn) onData(f frame.Frame, page *budget.Page) error {
	c.flow.received, c.flow.receivedAt = c.flow.received+1, c.flow.heardAt
	c.flow.count(len(f.Bytes), c.flow.heardAt)
	s := c.streams[f.Stream]
	switch {
	case f.Stream > c.lastOpened:
		return frame.BadStream
	case s == nil && c.unsettled == 0, s != nil && s.recv.available() == 0:
		return frame.Overrun
	case s == nil:
		c.unsettled--
		page.Recycle()
		return nil
	}
	s.recv.spent++
	s.servedAt, s.movedAt = c.flow.received, c.flow.heardAt
	s.inbox = append(s.inbox, received{Block{f.Bytes, uint32(f.A)}, page})
	s.reclaimable = false
	signal(s.changed)
	return nil
}

func (c *Conn) onControl(f frame.Frame) error {
	if f.Stream == 0 && (f.Type == frame.CutOff || f.Type == frame.InTouch) {
		c.cutOff = f.Type == frame.CutOff
	}
	if f.Stream == 0 && f.Type == frame.ReclaimSlots {
		c.slotsReclaimed = true
		signal(c.wake)
	}
	if f.Type == frame.Times {
		c.times.onFrame(f)
		c.flow.onTurnWait(f.Bytes)
	}
	if f.Type >= frame.Optional {
		return nil // T-7
	}
	if f.Stream > c.lastOpened {
		return frame.BadStream
	}
	s := c.streams[f.Stream] // nil for stream 0, and for one that has ended (T-13)
	switch f.Type {
	case frame.GoAway:
		return c.onGoAway(f)
	case frame.Ping:
		c.pongDue = f.A
		signal(c.wake)
	case frame.Pong:
		return c.onPong(f.A)
	case frame.Slots:
		c.askedAt = time.Time{}
		return c.onSlots(&c.slots, uint32(f.A))
	case frame.ReservedSlots:
		return c.onSlots(&c.reserved, uint32(f.A))
	case frame.WindowUpdate:
		return c.onWindowUpdate(f, s)
	case frame.Reclaim:
		c.onReclaim(f.Stream, s)
	case frame.Forfeit:
		return c.onForfeit(f, s)
	case frame.Head, frame.Note, frame.Close, frame.Want:
		if f.Stream == 0 {
			return frame.UnexpectedFrame // T-9
		}
		if s != nil {
			return s.onFrame(f)
		}
	default:
		return frame.UnexpectedFrame
	}
	return nil
}

func (s *Stream) onFrame(f frame.Frame) error {
	switch f.Type {
	case frame.Head:
		if s.head != nil || s.recv.spent > 0 {
			return frame.UnexpectedFrame
		}
		s.head, s.servedAt = f.Bytes, s.conn.flow.received
	case frame.Note:
		if !bytes.Equal(s.note, f.Bytes) {
			s.note, s.movedAt = f.Bytes, s.conn.flow.heardAt
		}
	case frame.Want:
		s.wanted, s.wantedAt = true, f.A
	case frame.Close:
		if f.A == codeOK {
			s.answer = f.Bytes
			s.finish(nil)
		} else {
			s.finish(&Closed{uint16(f.A), f.Bytes})
		}
	}
	signal(s.changed)
	return nil
}

func (c *Conn) onSlots(kind *slots, limit uint32) error {
	if limit < kind.limit {
		return frame.BadCounter
	}
	kind.limit = limit
	signal(c.wake)
	return nil
}

func (c *Conn) onGoAway(f frame.Frame) error {
	c.retired, c.goingAway, c.lastProcessed = true, true, uint32(f.A)
	if f.B != codeOK {
		// The code is about the connection. It says nothing of what became of the streams (T-56).
		return &Closed{uint16(f.B), f.Bytes}
	}
	c.refuseUnopened(&Closed{Code: codeDraining})
	c.closeIfDrained()
	return nil
}

func (c *Conn) onPong(number uint64) error {
	if number > c.pingSent || number <= c.pingAnswered {
		return frame.BadPong
	}
	c.pingAnswered = number
	if !c.pingedAt.IsZero() {
		c.roundTrip = time.Since(c.pingedAt)
		c.flow.timed(c.roundTrip)
		if c.pongedAt.IsZero() || c.roundTrip < c.bestRoundTrip {
			c.bestRoundTrip = c.roundTrip
		}
		c.pingedAt, c.pongedAt = time.Time{}, time.Now()
	}
	for _, s := range c.streams {
		if s.reclaimPing == 0 || s.reclaimPing > number {
			continue
		}
		s.reclaimPing = 0
		if s.recv.spent+s.recv.forfeited < s.reclaimUpTo { // T-26
			s.cancel(&Lost{errors.New("the gateway kept credit that was taken back")}, codeCreditKept)
		}
	}
	return nil
}

// sendWindowOf returns nil if this side is done sending on the stream.
func (c *Conn) sendWindowOf(id uint32, s *Stream) *sendWindow {
	switch {
	case id == 0:
		return &c.allowance
	case s == nil || s.endSent:
		return nil
	}
	return &s.send
}

func (c *Conn) onWindowUpdate(f frame.Frame, s *Stream) error {
	if f.B < c.sendGranted {
		return frame.BadCounter
	}
	rise := f.B - c.sendGranted
	c.sendGranted = f.B
	w := c.sendWindowOf(f.Stream, s)
	if w == nil {
		c.owed += rise // T-27
		return nil
	}
	if f.A != w.granted+rise {
		return frame.BadCounter // T-22
	}
	w.granted, w.asked = f.A, w.asked && rise == 0
	if s != nil {
		s.schedule()
	}
	return nil
}

func (c *Conn) onReclaim(id uint32, s *Stream) {
	if w := c.sendWindowOf(id, s); w != nil {
		w.forfeited += w.available() // T-25
	}
	if s != nil {
		s.schedule()
	}
	signal(c.wake)
}

func (c *Conn) onForfeit(f frame.Frame, s *Stream) error {
	if f.B < c.recvForfeited || (f.Stream == 0 && f.A != 0) {
		return frame.BadCounter
	}
	rise := f.B - c.recvForfeited
	c.recvForfeited = f.B
	if s != nil {
		own := f.A - s.recv.forfeited
		if f.A < s.recv.forfeited || own > s.recv.available() || own > rise {
			return frame.BadCounter
		}
		rise -= own
		s.recv.forfeited = f.A
		s.release(int(own))
		signal(s.changed)
	}
	if rise > c.unsettled {
		return frame.BadCounter
	}
	c.unsettled -= rise // T-28
	return nil
}

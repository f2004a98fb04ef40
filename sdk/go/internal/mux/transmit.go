package mux

import (
	"math"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
)

const (
	// writeSize is about how much one write carries, and so how much a small request may find
	// ahead of it.
	writeSize = 128 << 10
	// SmallBody is how many of a stream's blocks go ahead of older streams' (T-41).
	SmallBody = 16
)

// batch is the frames of one write.
type batch []byte

func (b *batch) add(kind frame.Type, stream uint32, first, second uint64, bytes []byte) {
	*b = frame.Frame{Type: kind, Stream: stream, A: first, B: second, Bytes: bytes}.Append(*b)
}

// transmit writes frames until the connection ends.
func (c *Conn) transmit() {
	defer c.link.Close()
	defer close(c.flushed)
	var out batch
	for {
		c.mu.Lock()
		if c.err != nil {
			c.mu.Unlock()
			_, _ = c.link.Write(c.lastFrames) // a courtesy
			return
		}
		out = out[:0]
		c.times.reserve(&out)
		c.addControl(&out)
		c.addOpens(&out)
		c.addBlocks(&out)
		c.times.complete(&out)
		c.mu.Unlock()

		if len(out) == 0 {
			<-c.wake
		} else if _, err := c.link.Write(out); err != nil {
			c.mu.Lock()
			c.fail(err, codeCancelled)
			c.mu.Unlock()
			return
		}
	}
}

// addControl keeps an order that T-25 to T-27 rely on: CLOSE before the FORFEIT of what the
// stream had left, RECLAIM before PING, and every FORFEIT before PONG.
func (c *Conn) addControl(out *batch) {
	for _, cancel := range c.closes {
		*out = cancel.Append(*out)
	}
	c.closes = c.closes[:0]
	for _, s := range c.dirty {
		if s.dirty = false; !s.ended {
			s.addControl(out)
		}
	}
	clear(c.dirty)
	c.dirty = c.dirty[:0]
	if c.owed > 0 || c.allowance.forfeited > c.allowance.reported {
		c.addForfeit(out, 0, &c.allowance)
	}
	if c.pongDue != 0 {
		out.add(frame.Pong, 0, c.pongDue, 0, nil)
		c.pongDue = 0
	}
	if c.pingDue {
		c.pingSent++
		out.add(frame.Ping, 0, c.pingSent, 0, nil)
		c.pingDue = false
	}
}

func (c *Conn) addForfeit(out *batch, id uint32, w *sendWindow) {
	c.sendForfeited += w.forfeited - w.reported + c.owed
	w.reported, c.owed = w.forfeited, 0
	out.add(frame.Forfeit, id, w.forfeited, c.sendForfeited, nil)
}

// addWant asks for credit if ready blocks lack it, once for each value of granted (T-23).
func addWant(out *batch, id uint32, w *sendWindow, ready uint64) {
	if ready > w.available() && !w.asked {
		w.asked = true
		out.add(frame.Want, id, w.granted, min(ready-w.available(), math.MaxUint32), nil)
	}
}

func (s *Stream) addControl(out *batch) {
	c := s.conn
	if s.grantDue > 0 {
		s.recv.granted += s.grantDue
		c.recvGranted += s.grantDue
		s.grantDue = 0
		out.add(frame.WindowUpdate, s.id, s.recv.granted, c.recvGranted, nil)
	}
	if s.reclaimDue {
		s.reclaimDue, s.reclaimUpTo, s.reclaimPing = false, s.recv.granted, c.pingSent+1
		c.pingDue = true
		out.add(frame.Reclaim, s.id, 0, 0, nil)
	}
	if s.endSent {
		return
	}
	if s.send.forfeited > s.send.reported {
		c.addForfeit(out, s.id, &s.send)
	}
	if s.noteDue != nil {
		out.add(frame.Note, s.id, 0, 0, s.noteDue)
		s.noteDue = nil
	}
	if len(s.outbox) > 0 {
		addWant(out, s.id, &s.send, uint64(len(s.outbox))+s.behind)
	}
	s.addEnd(out)
}

func (c *Conn) addOpens(out *batch) {
	for len(*out) < writeSize {
		s := c.takeSlot()
		if s == nil {
			break
		}
		c.lastOpened++
		s.id, c.streams[c.lastOpened] = c.lastOpened, s
		s.addOpen(out)
		if s.awaitsSlot {
			signal(s.changed)
		}
	}
	if c.slotsReclaimed { // T-11
		out.add(frame.ReturnSlots, 0, uint64(c.slots.limit-c.slots.used), 0, nil)
		c.slots.used, c.lastAsked, c.slotsReclaimed = c.slots.limit, 0, false
	}
	if len(c.unopened) > 0 && !c.slots.hasSpare() && c.askedAt.IsZero() {
		c.askedAt = time.Now()
	}
	wanted := uint32(min(uint64(c.slots.used)+uint64(len(c.unopened)), math.MaxUint32))
	if wanted > c.slots.limit && wanted > c.lastAsked { // T-11
		c.lastAsked = wanted
		out.add(frame.WantSlots, 0, uint64(wanted), 0, nil)
	}
}

// takeSlot gives a slot to the stream whose turn it is, if there is one for it. When the ordinary
// slots have run out, small streams pass the others and take reserved ones (O-57).
func (c *Conn) takeSlot() *Stream {
	if len(c.unopened) > 0 && c.slots.hasSpare() {
		s := c.unopened[0]
		c.unopened[0], c.unopened = nil, c.unopened[1:]
		c.slots.used++
		return s
	}
	if !c.reserved.hasSpare() {
		return nil
	}
	first := slices.IndexFunc(c.unopened, func(s *Stream) bool { return s.small })
	if first < 0 {
		return nil
	}
	s := c.unopened[first]
	c.unopened = slices.Delete(c.unopened, first, first+1)
	c.reserved.used++
	s.reserved = true
	return s
}

// addOpen sends the request, and with it a whole body if the opening allowance covers it (T-31).
func (s *Stream) addOpen(out *batch) {
	c := s.conn
	if s.window > 0 {
		s.held = c.memory.Take(s.window, 0)
		s.recv.granted = uint64(s.held)
		c.recvGranted += s.recv.granted
	}
	var whole uint64
	if s.trailer != nil && len(s.outbox) <= SmallBody {
		whole = uint64(len(s.outbox))
	}
	if whole <= c.allowance.available() {
		c.allowance.spent += whole
		s.send.granted = whole
	} else {
		addWant(out, 0, &c.allowance, whole)
	}
	kind := frame.Open
	if s.reserved {
		kind = frame.OpenReserved
	}
	out.add(kind, s.id, s.send.granted, s.recv.granted, s.request)
	for now := time.Now(); s.canSend() && c.ahead < maxAhead; c.ahead++ {
		s.addBlock(out, now)
	}
	s.servedAt = c.flow.received
	s.enqueue()
	s.addControl(out)
}

// addBlocks serves new streams first, and lets the older ones take turns.
func (c *Conn) addBlocks(out *batch) {
	if len(c.fresh)+len(c.bulk) == 0 {
		c.ahead = 0
	}
	for now := time.Now(); len(*out) < writeSize && len(c.fresh)+len(c.bulk) > 0; {
		queue := c.nextQueue()
		if queue == &c.fresh {
			c.preferSmall()
		}
		s := (*queue)[0]
		(*queue)[0], *queue = nil, (*queue)[1:]
		if s.queued = false; s.canSend() {
			s.addBlock(out, now)
			s.enqueue()
		}
	}
}

// nextQueue chooses whose block leaves next. New streams may send maxAhead in a row. While they have
// still more, each older one gets a block for so many of theirs, up to half of the link for all (T-41).
func (c *Conn) nextQueue() *[]*Stream {
	switch {
	case len(c.bulk) == 0:
		c.ahead = 0
		return &c.fresh
	case len(c.fresh) == 0:
		c.ahead = 0
	case c.ahead < maxAhead:
		c.ahead++
		return &c.fresh
	default:
		c.ahead -= max(maxAhead/len(c.bulk), 1)
	}
	return &c.bulk
}

// preferSmall gives a small body every other turn of the new streams, however many uploads have just begun.
func (c *Conn) preferSmall() {
	if c.wasLong {
		if at := slices.IndexFunc(c.fresh, func(s *Stream) bool { return !s.isUpload }); at > 0 {
			small := c.fresh[at]
			copy(c.fresh[1:], c.fresh[:at])
			c.fresh[0] = small
		}
	}
	c.wasLong = c.fresh[0].isUpload
}

func (s *Stream) canSend() bool { return len(s.outbox) > 0 && s.send.available() > 0 }

func (s *Stream) addBlock(out *batch, now time.Time) {
	s.conn.flow.sentAt, s.movedAt = now, now
	s.conn.flow.count(len(s.outbox[0].Data), now)
	s.conn.flow.up += len(s.outbox[0].Data)
	out.add(frame.Data, s.id, uint64(s.outbox[0].Checksum), 0, s.outbox[0].Data)
	s.outbox = s.outbox[1:]
	s.send.spent++
	if len(s.outbox) == 0 {
		s.outbox = nil // an empty slice would keep the blocks' pages from the collector
		s.addEnd(out)
		signal(s.changed)
	}
}

func (s *Stream) addEnd(out *batch) {
	if s.trailer != nil && len(s.outbox) == 0 && !s.endSent {
		out.add(frame.End, s.id, 0, 0, s.trailer)
		s.settleSending()
		s.endSent = true
	}
}

// settleSending hands what is left of the stream's credit to the connection (T-27).
func (s *Stream) settleSending() {
	s.conn.owed += s.send.available() + s.send.forfeited - s.send.reported
}

// schedule has the writer look at the stream.
func (s *Stream) schedule() {
	if s.id == 0 || s.ended {
		return
	}
	if !s.dirty {
		s.dirty = true
		s.conn.dirty = append(s.conn.dirty, s)
	}
	s.enqueue()
	signal(s.conn.wake)
}

func (s *Stream) enqueue() {
	if s.queued || !s.canSend() {
		return
	}
	s.queued = true
	if c := s.conn; s.send.spent < SmallBody {
		c.fresh = append(c.fresh, s)
	} else {
		c.bulk = append(c.bulk, s)
	}
}

package keelhaul

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/budget"
	"github.com/keelhaul/keelhaul/sdk/go/internal/checksum"
	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

const (
	// maxUnsent is how many blocks a Writer may get ahead of the network.
	maxUnsent = 64
	// defaultStripe is the size of a burst for a cluster that codes nothing, and maxStripe the
	// largest that a gateway is believed in.
	defaultStripe = 1 << 20
	maxStripe     = 8 << 20
	// stoppedAfter is how long a writer may give nothing before the rest of its stripe is no longer
	// waited for. It is longer than the gaps between a live encoder's fragments.
	stoppedAfter = 15 * time.Second
)

// stripeSize is the size of the cluster's stripes, as a gateway last gave it (O-90).
type stripeSize struct{ latest atomic.Uint32 }

func (s *stripeSize) update(bytes uint32) {
	if bytes > 0 && bytes <= maxStripe && bytes%blockSize == 0 {
		s.latest.Store(bytes)
	}
}

func (s *stripeSize) bytes() uint64 { return uint64(cmp.Or(s.latest.Load(), defaultStripe)) }

type spooled struct {
	page    *budget.Page
	length  int
	through checksum.Prefix
	pushed  time.Time
}

// spool is the source behind a Writer. It holds blocks back until they make a stripe, so that the
// gateway can code them (O-91), and keeps each until a checkpoint covers it (O-27).
// The caller's goroutine calls push and end, and the upload's goroutine all that takes an upload.
type spool struct {
	memory   *budget.Budget
	stripe   *stripeSize
	live     bool // nothing is held back
	toUpload chan struct{}
	toCaller chan struct{}
	total    checksum.Prefix // of all that was pushed; the caller's

	mu        sync.Mutex
	forgotten checksum.Prefix // the body before blocks
	blocks    []spooled       // all but a short last one are charged to the budget
	taken     int             // how many of them this attempt has had
	cleared   uint64          // the body may be sent up to here, and the next stripe begins here
	ended     bool
	discarded bool
	hasSlot   bool   // without one it can free no page
	short     bool   // memory is wanted back
	asked     uint64 // the checkpoint that this attempt has asked for
	tail      []byte // what has been flushed of the block after blocks
	previewed uint64 // where this attempt's last preview ended
	isPushing bool   // the caller has a block for it

	// rests is set once an attempt has been lost while it waited for the caller, until that gives something. The
	// upload then goes on trying to resume, but its clock stands (O-29).
	rests atomic.Bool
}

func newSpool(memory *budget.Budget, stripe *stripeSize) *spool {
	s := &spool{memory: memory, stripe: stripe, toUpload: make(chan struct{}, 1), toCaller: make(chan struct{}, 1)}
	memory.Join(s)
	return s
}

// push adds a full block. It returns false if the upload ends first.
func (s *spool) push(page *budget.Page, done <-chan struct{}) bool {
	s.mu.Lock()
	s.isPushing = true
	s.rests.Store(false)
	s.mu.Unlock()
	if !s.reserve(done) {
		return false
	}
	s.total = s.total.Add(page[:blockSize])
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.discarded {
		s.memory.Release(1)
		return false
	}
	s.blocks = append(s.blocks, spooled{page, blockSize, s.total, time.Now()})
	s.tail, s.isPushing = nil, false
	s.clearStripes()
	signal(s.toUpload)
	return true
}

// flush shows followers the start of the next block. The caller goes on to fill the rest of its page.
func (s *spool) flush(tail []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(tail) > len(s.tail) {
		s.rests.Store(false)
	}
	s.tail = tail
	signal(s.toUpload)
}

// reserve gets a page of the budget. A spool that has some waits for its own to be freed. One that has
// no slot takes only surplus, or those that have the slots would wait for its pages.
func (s *spool) reserve(done <-chan struct{}) bool {
	for {
		s.mu.Lock()
		held := len(s.blocks)
		hasSlot := s.hasSlot
		if (held > 0 || !hasSlot) && s.cleared < s.position().Size+maxUnsent*blockSize {
			counted := held
			if s.mayGather() {
				counted = 0
			}
			if (hasSlot && s.memory.Take(1, counted) == 1) || (!hasSlot && s.memory.TakeSurplus(counted)) {
				s.mu.Unlock()
				return true
			}
			s.short = true
			signal(s.toUpload)
		}
		s.mu.Unlock()
		if held == 0 && hasSlot {
			return s.memory.Wait(done)
		}
		select {
		case <-s.toCaller:
		case <-done:
			return false
		}
	}
}

// mayGather reports whether all that the spool holds is part of one stripe, and there is room for
// that to go beyond its share.
func (s *spool) mayGather() bool {
	return s.cleared <= s.forgotten.Size && s.memory.HasRoomForStripes()
}

// end adds the last bytes, which are less than a block.
func (s *spool) end(page *budget.Page, length int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if length > 0 && !s.discarded {
		s.total = s.total.Add(page[:length])
		s.blocks = append(s.blocks, spooled{page, length, s.total, time.Now()})
	}
	s.ended, s.cleared = true, s.total.Size
	s.rests.Store(false)
	signal(s.toUpload)
}

// Shed asks for a checkpoint if the caller has stalled, or the spool has more than its share.
func (s *spool) Shed() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.blocks) > 0 && !s.mayGather() && (s.idleFor() >= stalledAfter || len(s.blocks) > s.memory.Share()) {
		s.short = true
		signal(s.toUpload)
	}
}

func (s *spool) discard() {
	s.memory.Leave(s)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.discarded, s.taken = true, len(s.blocks)
	s.forget(^uint64(0))
}

func (s *spool) rereadable() bool { return false }

// begin waits until it is clear whether the body is small enough to leave with its request.
func (s *spool) begin(u *upload) (*piece, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken, s.asked, s.previewed, s.hasSlot = 0, 0, 0, false
	for !s.live && !u.commitBegun && s.forgotten.Size == 0 && len(s.blocks) <= mux.SmallBody {
		if s.ended {
			return new(s.take()), nil
		}
		if s.short {
			break
		}
		if err := s.wait(u, nil, false); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func (s *spool) skip(u *upload, saved checksum.Prefix) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hasSlot, s.short = true, s.short && len(s.blocks) > 0
	signal(s.toCaller)
	if saved.Size < s.forgotten.Size {
		return ErrCannotResume // O-32
	}
	for {
		for s.taken < len(s.blocks) && s.position().Size < saved.Size {
			s.taken++
		}
		if s.position().Size >= saved.Size || s.ended {
			break
		}
		// An earlier process got further under this key than the caller has yet.
		if signal(s.toCaller); s.short {
			s.forget(saved.Size)
		}
		if err := s.wait(u, nil, false); err != nil {
			return err
		}
	}
	switch {
	case s.position() == saved:
		s.forget(saved.Size)
		if !s.ended {
			s.cleared = saved.Size
			s.clearStripes()
		}
		return nil
	case s.forgotten.Size == 0:
		return errOtherBytes
	}
	return errOtherBytesForgotten
}

func (s *spool) next(u *upload) (_ piece, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// An attempt that has sent all there is, and then lasts a while, has got as far as it could. So the
	// connections that are lost during a long stall do not add up.
	defer func(since time.Time) {
		hasCaughtUp := !s.short && s.position().Size == u.sent
		if err != nil && hasCaughtUp && !s.ended && !s.isPushing {
			s.rests.Store(true)
			u.clock.StopWhile(&s.rests)
			u.clock.GotFurther()
		}
		if hasCaughtUp && time.Since(since) >= answerTime {
			u.progressed()
		}
	}(time.Now())
	for {
		saved, err := u.checkpoint()
		if err != nil {
			return piece{}, err
		}
		s.forget(saved)
		var stopped <-chan time.Time
		if timeout := s.flushIfDue(); timeout > 0 {
			stopped = time.After(timeout)
		}
		if s.short && !s.ended && len(s.blocks) > 0 && s.asked <= s.forgotten.Size {
			s.asked = s.cleared
			u.stream.SendNote(encode(&pb.CheckpointWanted{Size: s.asked}))
		}
		if s.ended || s.position().Size < s.cleared {
			return s.take(), nil
		}
		if from, to := max(s.previewed, s.size()), s.size()+uint64(len(s.tail)); from < to {
			s.previewed = to
			return piece{blocks: [][]byte{s.tail[from-s.size():]}, offset: from, through: s.position(), preview: true}, nil
		}
		if err := s.wait(u, stopped, s.asked > s.forgotten.Size); err != nil {
			return piece{}, err
		}
	}
}

// clearStripes lets as many blocks go as make whole stripes.
func (s *spool) clearStripes() {
	if s.live {
		s.cleared = s.size()
	} else if stripe := s.stripe.bytes(); s.size() > s.cleared {
		s.cleared += (s.size() - s.cleared) / stripe * stripe
	}
}

// flushIfDue lets part of a stripe go if the caller has stopped, or if memory is wanted and the
// spool has nothing else to free. Otherwise it says how long that part may still wait.
func (s *spool) flushIfDue() (timeout time.Duration) {
	if s.size() <= s.cleared {
		return 0
	}
	if timeout = stoppedAfter - s.idleFor(); timeout > 0 && !(s.short && s.cleared <= s.forgotten.Size) {
		return timeout
	}
	s.cleared = s.size()
	return 0
}

// size is how much of the body the caller has pushed.
func (s *spool) size() uint64 {
	if len(s.blocks) == 0 {
		return s.forgotten.Size
	}
	return s.blocks[len(s.blocks)-1].through.Size
}

// idleFor is the time since the last block was pushed. There must be one.
func (s *spool) idleFor() time.Duration { return time.Since(s.blocks[len(s.blocks)-1].pushed) }

// position describes the body up to the next block to be taken.
func (s *spool) position() checksum.Prefix {
	if s.taken == 0 {
		return s.forgotten
	}
	return s.blocks[s.taken-1].through
}

func (s *spool) take() piece {
	next := piece{offset: s.position().Size}
	for ; s.position().Size < s.cleared && len(next.blocks) < mux.SmallBody; s.taken++ {
		block := s.blocks[s.taken]
		next.blocks = append(next.blocks, block.page[:block.length])
	}
	next.through, next.more = s.position(), blocksIn(s.cleared-s.position().Size)
	next.last = s.ended && next.more == 0
	signal(s.toCaller)
	return next
}

// forget frees the blocks that have been taken and lie within the first size bytes.
func (s *spool) forget(size uint64) {
	for s.taken > 0 && s.blocks[0].through.Size <= size {
		block := s.blocks[0]
		s.blocks[0], s.blocks = spooled{}, s.blocks[1:]
		s.taken, s.forgotten, s.short = s.taken-1, block.through, false
		block.page.Recycle()
		if block.length == blockSize {
			s.memory.Release(1)
		}
		signal(s.toCaller)
	}
}

// wait sleeps, without the lock, until there is news from the caller, the gateway or a timer. That is the caller's
// time, unless the gateway owes a checkpoint.
func (s *spool) wait(u *upload, stopped <-chan time.Time, isOwed bool) (err error) {
	s.mu.Unlock()
	defer s.mu.Lock()
	if !isOwed {
		return s.sleep(u, stopped, nil)
	} else if !u.clock.Allows(0) {
		return mux.ErrStalled
	}
	u.clock.Nap(func(longest time.Duration) { err = s.sleep(u, stopped, time.After(longest)) }, u.stream.RefillsAt)
	return err
}

func (s *spool) sleep(u *upload, stopped, napped <-chan time.Time) error {
	var changed <-chan struct{}
	if u.stream != nil {
		changed = u.stream.Changed()
	}
	select {
	case <-s.toUpload:
		return nil
	case <-stopped:
		return nil
	case <-changed:
		_, err := u.stream.Poll()
		return err
	case <-napped:
		return nil
	case <-u.ctx.Done():
		return u.ctx.Err()
	case <-u.client.pool.life.Done():
		return ErrClosed
	}
}

func signal(ch chan struct{}) {
	select {
	case ch <- struct{}{}:
	default:
	}
}

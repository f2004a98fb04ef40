package keelhaul

import (
	"fmt"
	"sync"
	"time"

	"keelhaul/sdk/go/internal/budget"
	"keelhaul/sdk/go/internal/checksum"
	"keelhaul/sdk/go/internal/mux"
	"keelhaul/sdk/go/internal/pb"
)

const (
	// maxUnsent is how many blocks a Writer may get ahead of the network.
	maxUnsent = 64
	// A slow writer's blocks wait until there are gatherBlocks of them, or the oldest has waited for
	// gatherTime (O-19).
	gatherBlocks = 8
	gatherTime   = 1200 * time.Millisecond
)

type spooled struct {
	page    *budget.Page
	length  int
	through checksum.Prefix
	pushed  time.Time
}

// spool is the source behind a Writer. It keeps each block until a checkpoint covers it (O-27).
// The caller's goroutine calls push and end, and the upload's goroutine all that takes an upload.
type spool struct {
	memory   *budget.Budget
	toUpload chan struct{}
	toCaller chan struct{}
	total    checksum.Prefix // of all that was pushed; the caller's

	mu        sync.Mutex
	forgotten checksum.Prefix // the body before blocks
	blocks    []spooled       // all but a short last one are charged to the budget
	taken     int             // how many of them this attempt has had
	ended     bool
	discarded bool
	short     bool   // memory is wanted back
	asked     uint64 // the checkpoint that this attempt has asked for
}

func newSpool(memory *budget.Budget) *spool {
	s := &spool{memory: memory, toUpload: make(chan struct{}, 1), toCaller: make(chan struct{}, 1)}
	memory.Join(s)
	return s
}

// push adds a full block. It returns false if the upload ends first.
func (s *spool) push(page *budget.Page, done <-chan struct{}) bool {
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
	signal(s.toUpload)
	return true
}

// reserve gets a page of the budget. A spool that has some waits for its own to be freed.
func (s *spool) reserve(done <-chan struct{}) bool {
	for {
		s.mu.Lock()
		held := len(s.blocks)
		if held > 0 && held-s.taken < maxUnsent {
			if s.memory.Take(1, held) == 1 {
				s.mu.Unlock()
				return true
			}
			s.short = true
			signal(s.toUpload)
		}
		s.mu.Unlock()
		if held == 0 {
			return s.memory.Wait(done)
		}
		select {
		case <-s.toCaller:
		case <-done:
			return false
		}
	}
}

// end adds the last bytes, which are less than a block.
func (s *spool) end(page *budget.Page, length int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if length > 0 && !s.discarded {
		s.total = s.total.Add(page[:length])
		s.blocks = append(s.blocks, spooled{page, length, s.total, time.Now()})
	}
	s.ended = true
	signal(s.toUpload)
}

// Shed asks for a checkpoint if the caller has stalled, or the spool has more than its share.
func (s *spool) Shed() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.blocks) > 0 && (time.Since(s.blocks[len(s.blocks)-1].pushed) >= stalledAfter || len(s.blocks) > s.memory.Share()) {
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
	s.taken, s.asked = 0, 0
	for !u.commitBegun && s.forgotten.Size == 0 && len(s.blocks) <= mux.SmallBody {
		if s.ended {
			return new(s.take()), nil
		}
		if s.short {
			break
		}
		if err := s.wait(u, nil, nil); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func (s *spool) skip(u *upload, saved checksum.Prefix) error {
	s.mu.Lock()
	defer s.mu.Unlock()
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
		if err := s.wait(u, nil, nil); err != nil {
			return err
		}
	}
	switch {
	case s.position() == saved:
		s.forget(saved.Size)
		return nil
	case s.forgotten.Size == 0:
		return errOtherBytes
	}
	return fmt.Errorf("%w: %v", ErrKeyReused, errOtherBytes)
}

func (s *spool) next(u *upload) (piece, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		saved, err := u.checkpoint()
		if err != nil {
			return piece{}, err
		}
		s.forget(saved)
		if s.short && !s.ended && len(s.blocks) > 0 && s.asked <= s.forgotten.Size {
			s.asked = s.blocks[len(s.blocks)-1].through.Size
			u.stream.SendNote(encode(&pb.CheckpointWanted{Size: s.asked}))
		}
		var gathered <-chan time.Time
		if s.ended {
			return s.take(), nil
		} else if s.taken < len(s.blocks) {
			delay := s.holdBack()
			if delay <= 0 {
				return s.take(), nil
			}
			gathered = time.After(delay)
		}
		var overdue <-chan time.Time
		if s.asked > s.forgotten.Size {
			overdue = time.After(u.client.config.Timeout)
		}
		if err := s.wait(u, gathered, overdue); err != nil {
			return piece{}, err
		}
	}
}

// holdBack says how much longer the unsent blocks should wait for company. They do not wait while
// their memory is wanted, since only a checkpoint that covers them frees it.
func (s *spool) holdBack() time.Duration {
	if len(s.blocks)-s.taken >= gatherBlocks || s.short || s.asked > s.position().Size {
		return 0
	}
	return gatherTime - time.Since(s.blocks[s.taken].pushed)
}

// position describes the body up to the next block to be taken.
func (s *spool) position() checksum.Prefix {
	if s.taken == 0 {
		return s.forgotten
	}
	return s.blocks[s.taken-1].through
}

func (s *spool) take() piece {
	next := piece{offset: s.position().Size}
	for ; s.taken < len(s.blocks) && len(next.blocks) < mux.SmallBody; s.taken++ {
		block := s.blocks[s.taken]
		next.blocks = append(next.blocks, block.page[:block.length])
	}
	next.through, next.more = s.position(), uint64(len(s.blocks)-s.taken)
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

// wait sleeps, without the lock, until there is news from the caller, the gateway or a timer.
func (s *spool) wait(u *upload, gathered, overdue <-chan time.Time) error {
	s.mu.Unlock()
	defer s.mu.Lock()
	if overdue == nil {
		defer u.excuse(time.Now())
	}
	var changed <-chan struct{}
	if u.stream != nil {
		changed = u.stream.Changed()
	}
	select {
	case <-s.toUpload:
		return nil
	case <-gathered:
		return nil
	case <-changed:
		_, err := u.stream.Poll()
		return err
	case <-overdue:
		return mux.ErrStalled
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

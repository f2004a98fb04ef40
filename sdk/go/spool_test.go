package keelhaul

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/sdk/go/internal/budget"
)

// newTestSpool has stripes of four blocks.
func newTestSpool() *spool {
	stripe := new(stripeSize)
	for _, bytes := range []uint32{4 * blockSize, 0, 1000, 1 << 31} { // only the first is believed
		stripe.update(bytes)
	}
	return newSpool(budget.New(1024), stripe)
}

// trickle pushes so many blocks at a time, and says how many could be sent after each push.
func (s *spool) trickle(counts ...int) (sent []int) {
	for _, count := range counts {
		for range count {
			s.push(budget.NewPage(), nil)
		}
		s.flushIfDue()
		sent = append(sent, len(s.take().blocks))
	}
	return sent
}

func expectSent(t *testing.T, got []int, want ...int) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("sent %v blocks, not %v", got, want)
	}
}

func TestO91BlocksLeaveInWholeStripesUntilTheEnd(t *testing.T) {
	s := newTestSpool()
	expectSent(t, s.trickle(1, 2, 2, 9), 0, 0, 4, 8)
	s.end(budget.NewPage(), 1)
	expectSent(t, s.trickle(0), 3)
}

func TestO91AStripeIsCutShortForMemoryOnlyIfNothingElseCanBeFreed(t *testing.T) {
	s := newTestSpool()
	expectSent(t, s.trickle(5), 4)
	s.short = true
	expectSent(t, s.trickle(0), 0)
	s.forget(4 * blockSize)
	s.short = true
	expectSent(t, s.trickle(0, 3, 1), 1, 0, 4)
}

func TestO91AWriterThatHasStoppedIsNotWaitedForForEver(t *testing.T) {
	s := newTestSpool()
	expectSent(t, s.trickle(1), 0)
	s.blocks[0].pushed = s.blocks[0].pushed.Add(-stoppedAfter)
	expectSent(t, s.trickle(0), 1)
}

package keelhaul

import (
	"testing"
	"time"
)

func TestO19BlocksAreNotHeldBackIfThereAreEnoughOrTheirMemoryIsWanted(t *testing.T) {
	fresh := func(count int) []spooled {
		blocks := make([]spooled, count)
		blocks[0].pushed = time.Now().Add(time.Hour) // however slow the test
		return blocks
	}
	if (&spool{blocks: fresh(gatherBlocks - 1)}).holdBack() <= 0 {
		t.Error("too few blocks were let go")
	}
	for reason, s := range map[string]*spool{
		"there are enough":           {blocks: fresh(gatherBlocks)},
		"memory is short":            {blocks: fresh(1), short: true},
		"a checkpoint is to have it": {blocks: fresh(1), asked: blockSize},
	} {
		if s.holdBack() > 0 {
			t.Errorf("blocks were held back although %s", reason)
		}
	}
}

package peers

import (
	"context"
	"strings"
	"testing"
)

func TestBatchesWaitForBothPeersAndThenNeitherMayGoBack(t *testing.T) {
	p := &Peers{others: []*peer{{}, {}}}
	p.others[0].setRun("A" + readsBatches)
	p.others[1].setRun("B")
	if p.ReadBatches() {
		t.Error("the second would store a batch as a row")
	}
	p.others[1].setRun("C" + readsBatches)
	if !p.ReadBatches() {
		t.Error("both can read them")
	}
	if err := p.recognise(context.Background(), p.others[1], "D"); err == nil || !strings.Contains(err.Error(), "gone back") {
		t.Errorf("got %v", err)
	}
}

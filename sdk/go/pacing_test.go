package keelhaul

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestP6dTransfersResumeAsFastAsDelaysAllowAndNoneWaitsOutItsTimeout(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ delay, timeout, least, most time.Duration }{
		{ms, time.Minute, 1450 * ms, 1500 * ms},
		{20 * ms, time.Minute, 4900 * ms, 5000 * ms},
		{500 * ms, time.Minute, 10900 * ms, 11000 * ms},
		{500 * ms, 5000 * ms, 1500 * ms, 3000 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			all, began := make(turns, turnBurst), time.Now()
			go all.giveOut(t.Context(), func() (time.Duration, bool) { return c.delay, time.Since(began) >= time.Second })
			var transfers sync.WaitGroup
			for range turnBurst + 100 {
				transfers.Go(func() { all.take(t.Context(), t.Context(), began.Add(c.timeout)) })
			}
			if transfers.Wait(); time.Since(began) < c.least || time.Since(began) > c.most {
				t.Errorf("%v: the last resumed after %v", c, time.Since(began))
			}
		})
	}
}

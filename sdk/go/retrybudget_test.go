package keelhaul

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// 5,000 operations are refused for 20 s, on a simulated clock. Backoff alone would send about
// 100,000 retries.
func TestP6dAnOverloadGetsFewRetriesAndAllSucceedSoonAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const operations = 5000
		client := &Client{config: Config{Timeout: 30 * time.Second}, pool: &pool{life: context.Background()}}
		overloadEnds := time.Now().Add(20 * time.Second)
		var refusals atomic.Int64
		var all sync.WaitGroup
		for range operations {
			all.Go(func() {
				err := client.begin(context.Background(), "head", "b", "n", &pb.Request{}).run(func() error {
					time.Sleep(10 * time.Millisecond)
					if time.Now().After(overloadEnds) {
						return nil
					}
					refusals.Add(1)
					return &mux.Closed{Code: uint16(ErrBusy)}
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
		all.Wait()
		if retries := refusals.Load() - operations; retries > retryBurst+20*10+1 {
			t.Errorf("%d retries", retries)
		}
		if late := time.Since(overloadEnds); late > 3*time.Second {
			t.Errorf("the last succeeded %v after the overload", late)
		}
	})
}

//go:build unix

package keelhaul_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
	"github.com/keelhaul/keelhaul/sdk/go/internal/testgateway"
)

func waitUntil(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// requestIn returns the request of an OPEN, or else nil.
func requestIn(f *frame.Frame) *pb.Request {
	if f.Type != frame.Open && f.Type != frame.OpenReserved {
		return nil
	}
	request := new(pb.Request)
	must(0, proto.Unmarshal(f.Bytes, request))
	return request
}

func TestP5jAnUploadDoesNotWaitInOneConnectionWhileAnotherIsFree(t *testing.T) {
	var welcomes, opens atomic.Int32
	var mayConnect atomic.Bool
	s := newStore(t, func(c *keelhaul.Config) { c.Connections = 2 }, through(t, func(_ bool, f *frame.Frame) bool {
		if requestIn(f) != nil {
			opens.Add(1)
		}
		return f.Type != frame.Welcome || welcomes.Add(1) == 1 || mayConnect.Load()
	}))
	data := random(18 * block)
	for i := range 128 {
		stalled := s.Create(t.Context(), s.bucket, fmt.Sprint(i), nil)
		defer stalled.Abort()
		must(stalled.Write(data))
	}
	waitUntil(t, "the one connection is full", func() bool { return opens.Load() >= 128 })
	time.AfterFunc(time.Second, func() { mayConnect.Store(true) })
	s.put("a", data)
}

// stuck is a body that gives nothing until its context ends. It notes that a part of it has a stream.
type stuck struct {
	ctx   context.Context
	begun func()
}

func (s stuck) ReadAt([]byte, int64) (int, error) {
	s.begun()
	<-s.ctx.Done()
	return 0, s.ctx.Err()
}

func TestP5jManyParallelPutsDoNotTakeTheSlotsFromEachOther(t *testing.T) {
	// At four parts each, they would want 400 slots of 256.
	s := newStore(t, func(c *keelhaul.Config) { c.Connections = 2 })
	ctx, cancel := context.WithCancel(t.Context())
	var puts sync.WaitGroup
	var begun atomic.Int32
	defer puts.Wait()
	defer cancel()
	for i := range 100 {
		puts.Go(func() {
			body := stuck{ctx, sync.OnceFunc(func() { begun.Add(1) })}
			if _, err := s.PutParallel(ctx, s.bucket, fmt.Sprint(i), body, 8*part, nil); !errors.Is(err, context.Canceled) {
				t.Error(err)
			}
		})
	}
	waitUntil(t, "each has a stream", func() bool { return begun.Load() == 100 })
	s.put("a", random(mib))
}

func TestP3gAnUploadKeepsAStreamOpenWhileItsFileBlocks(t *testing.T) {
	var opens, cuts atomic.Int32
	var isBlocked atomic.Bool
	var keys sync.Map
	// Its first two streams are lost, and only an open one keeps a key from expiring.
	s := newStore(t, oneConnection, through(t, func(_ bool, f *frame.Frame) bool {
		if put := requestIn(f).GetPut(); put != nil {
			keys.Store(string(put.Key.Id), true)
			opens.Add(1)
		}
		count := opens.Load()
		return f.Type != frame.Pong || !isBlocked.Load() || count > 2 || !cuts.CompareAndSwap(count-1, count)
	}))
	data := random(mib)
	block := func() error {
		isBlocked.Store(true)
		waitUntil(t, "it has another stream", func() bool { return opens.Load() > 2 })
		return nil
	}
	must(s.Put(t.Context(), s.bucket, "a", &tripwire{bytes.NewReader(data), mib / 2, block}, nil))
	s.expect("a", data)
	if count := len(maps.Collect(keys.Range)); count != 1 {
		t.Errorf("it had %d keys", count)
	}
}

func TestT11SpareSlotsAreGivenBackWhenTheGatewayAsks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var returned atomic.Uint64
		var reclaims atomic.Bool
		s := simulated(t, time.Minute, func(_ string, _ bool, f *frame.Frame) bool {
			if f.Type == frame.ReturnSlots {
				returned.Add(f.A)
			} else if f.Type == frame.Pong && reclaims.Load() {
				*f = frame.Frame{Type: frame.ReclaimSlots}
			}
			return true
		})
		s.put("a", nil)
		reclaims.Store(true)
		waitUntil(t, "slots are returned", func() bool { return returned.Load() == testgateway.Slots })
	})
}

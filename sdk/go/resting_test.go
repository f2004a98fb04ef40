package keelhaul_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
)

func TestARestingUploadOutlastsItsTimeoutUntilItsCallerWakes(t *testing.T) {
	s, ctx, isCut := newStore(t), t.Context(), new(atomic.Bool)
	cuttable := s.with(
		through(t, func(bool, *frame.Frame) bool { return !isCut.Load() }),
		func(config *keelhaul.Config) { config.Timeout = 8 * time.Second },
	)
	begin := func(name string) *keelhaul.Writer {
		writer := cuttable.Create(ctx, s.bucket, name, &keelhaul.PutOptions{Live: true})
		must(writer.Write([]byte("one")))
		follow := must(s.Follow(ctx, s.bucket, name, &keelhaul.FollowOptions{Wait: time.Minute}))
		defer follow.Close()
		must(follow.Read(make([]byte, 3)))
		return writer
	}
	rests, wakes := begin("rests"), begin("wakes")
	isCut.Store(true)
	// Each of these takes a timeout to fail, and the first also has the connections cut.
	for range 2 {
		if _, err := cuttable.Stat(ctx, s.bucket, "rests", nil); !errors.Is(err, keelhaul.ErrTimeout) {
			t.Fatalf("got %v", err)
		}
	}
	if err := wakes.Close(); !errors.Is(err, keelhaul.ErrTimeout) {
		t.Fatalf("got %v", err)
	}
	isCut.Store(false)
	must(rests.Write([]byte("two")))
	if err := rests.Close(); err != nil {
		t.Fatal(err)
	}
	s.expect("rests", []byte("onetwo"))
}

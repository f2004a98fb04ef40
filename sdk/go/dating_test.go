package keelhaul_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

func TestO16AKeyIsDatedWhenItsTurnComes(t *testing.T) {
	const slots, wait = 128, 10 * time.Second
	keys := make(chan *pb.IdempotencyKey, 4*slots)
	s := newStore(t, oneConnection, func(c *keelhaul.Config) { c.Timeout = time.Hour }, through(t, func(fromClient bool, f *frame.Frame) bool {
		var request pb.Request
		if fromClient && f.Type == frame.Open && proto.Unmarshal(f.Bytes, &request) == nil && request.GetPut() != nil {
			keys <- request.GetPut().Key
		}
		return true
	}))
	begin := func(name string) *keelhaul.Writer {
		writer := s.Create(t.Context(), s.bucket, name, &keelhaul.PutOptions{Live: true})
		t.Cleanup(writer.Abort)
		return writer
	}
	var holder *keelhaul.Writer
	var lastMs uint64
	for n := range slots {
		holder = begin(fmt.Sprint(n))
		lastMs = (<-keys).IssuedMs
	}
	begin("queued")
	time.Sleep(wait)
	holder.Abort()
	if age := time.Duration((<-keys).IssuedMs-lastMs) * time.Millisecond; age < wait/2 {
		t.Errorf("it is dated %v after it began to wait", age)
	}
}

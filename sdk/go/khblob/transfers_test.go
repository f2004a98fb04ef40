package khblob

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"gocloud.dev/blob"
	"google.golang.org/protobuf/proto"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
	"github.com/keelhaul/keelhaul/sdk/go/internal/testcluster"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestTheTransfersOfTheSharedTable(t *testing.T) {
	h := newHarness(t)
	b := OpenBucket(h.client, h.bucket)
	objects := testcluster.Objects{
		Put: func(name string, data []byte) { must(0, b.WriteAll(t.Context(), name, data, nil)) },
		Get: func(name string) []byte { return must(b.ReadAll(t.Context(), name)) },
	}
	testcluster.TryUploads(t, objects, map[string]testcluster.Upload{
		"Upload": func(ctx context.Context, name string, body io.Reader) error {
			return b.Upload(ctx, name, body, &blob.WriterOptions{ContentType: "video/mp2t"})
		},
	})

	var isDown atomic.Bool
	config := must(keelhaul.LoadConfig(""))
	relay := cluster.Relay(t, config.Gateways[0], func(bool, *frame.Frame) bool { return !isDown.Load() })
	config.Gateways, config.NoDiscovery = []string{relay}, true
	far := must(keelhaul.New(config))
	defer far.Close()
	open := func(name string) io.ReadCloser {
		return must(OpenBucket(far, h.bucket).NewReader(t.Context(), name, nil))
	}
	testcluster.TryReads(t, objects, open, func(name string) { must(0, b.Delete(t.Context(), name)) }, isDown.Store)
}

func TestP4dAReaderThatKeepsSeekingHasAStandIn(t *testing.T) {
	expectStandIn(t, func(r *blob.Reader) {
		must(r.Seek(1, io.SeekStart))
		must(r.Read(make([]byte, 1)))
	})
}

func TestP4dAReaderThatHasReachedItsEndHasAStandIn(t *testing.T) {
	expectStandIn(t, func(r *blob.Reader) { must(io.ReadAll(r)) })
}

// expectStandIn does step again and again, until something keeps the reader's version.
func expectStandIn(t *testing.T, step func(*blob.Reader)) {
	h := newHarness(t)
	var hasStandIn atomic.Bool
	config := must(keelhaul.LoadConfig(""))
	relay := cluster.Relay(t, config.Gateways[0], func(_ bool, f *frame.Frame) bool {
		var request pb.Request
		if f.Type == frame.Open && proto.Unmarshal(f.Bytes, &request) == nil &&
			(f.B == 0 && request.GetGet().GetVersion() != 0 || request.GetProbe().GetKeep() != 0) {
			hasStandIn.Store(true)
		}
		return true
	})
	config.Gateways, config.NoDiscovery = []string{relay}, true
	far := must(keelhaul.New(config))
	defer far.Close()
	b := OpenBucket(far, h.bucket)
	must(0, b.WriteAll(t.Context(), "a", []byte("bytes"), nil))
	r := must(b.NewReader(t.Context(), "a", nil))
	defer r.Close()
	for began := time.Now(); !hasStandIn.Load(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			t.Fatal("nothing keeps its version")
		}
		step(r)
	}
}

package keelhaul_test

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"runtime"
	"sync/atomic"
	"testing"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
	"github.com/keelhaul/keelhaul/sdk/go/internal/testcluster"
)

func (s store) objects() testcluster.Objects {
	return testcluster.Objects{
		Put: func(name string, data []byte) { s.put(name, data) },
		Get: func(name string) []byte {
			data, _, err := s.GetBytes(s.t.Context(), s.bucket, name, nil)
			return must(data, err)
		},
	}
}

func TestP2cTheUploadsOfTheSharedTable(t *testing.T) {
	s := newStore(t)
	testcluster.TryUploads(t, s.objects(), map[string]testcluster.Upload{
		"plain": func(ctx context.Context, name string, body io.Reader) error {
			return errorOf(s.Put(ctx, s.bucket, name, body, nil))
		},
		"live": func(ctx context.Context, name string, body io.Reader) error {
			return errorOf(s.Put(ctx, s.bucket, name, body, &keelhaul.PutOptions{Live: true}))
		},
		"part": func(ctx context.Context, name string, body io.Reader) error {
			upload := must(s.CreateMultipart(ctx, s.bucket, name, nil))
			if _, err := upload.PutPart(ctx, 1, body, nil); err != nil {
				return err
			}
			return errorOf(upload.Finish(t.Context(), 1, nil))
		},
	})
}

func TestP4dTheReadsOfTheSharedTable(t *testing.T) {
	var isDown atomic.Bool
	s := newStore(t)
	far := s.with(through(t, func(bool, *frame.Frame) bool { return !isDown.Load() }))
	open := func(name string) io.ReadCloser { return must(far.Get(t.Context(), s.bucket, name, nil)) }
	testcluster.TryReads(t, s.objects(), open, func(name string) { must(s.Delete(t.Context(), s.bucket, name, nil)) }, isDown.Store)
}

func TestABufferIsDrainedOnlyByAPutThatSucceeds(t *testing.T) {
	s, body := newStore(t), bytes.NewBufferString("whole")
	s.put("a", []byte("old"))
	expectFailure(t, errorOf(s.Put(t.Context(), s.bucket, "a", body, &keelhaul.PutOptions{If: keelhaul.IfAbsent()})), keelhaul.ErrConditionFailed)
	must(s.Put(t.Context(), s.bucket, "a", body, nil))
	if s.expect("a", []byte("whole")); body.Len() > 0 {
		t.Error("the buffer was not drained")
	}
}

func TestP2cAPipeWhoseFirstBytesCameAfterItsPutHadEndedIsSpent(t *testing.T) {
	s := newStore(t)
	s.put("a", []byte("old"))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	body := &lateStart{bytes.NewBufferString("header, frames")}
	expectFailure(t, errorOf(s.Put(ctx, s.bucket, "a", body, nil)), context.Canceled)
	expectFailure(t, errorOf(s.Put(t.Context(), s.bucket, "a", body, nil)), keelhaul.ErrSourceSpent)
	s.expect("a", []byte("old"))
}

// lateStart gives its header only once the upload has ended.
type lateStart struct{ *bytes.Buffer }

func (l *lateStart) WriteTo(w io.Writer) (int64, error) {
	if l.String() == "frames" {
		return l.Buffer.WriteTo(w)
	}
	for errorOf(w.Write(nil)) == nil {
		runtime.Gosched()
	}
	n, err := w.Write(l.Next(len("header, ")))
	return int64(n), err
}

func TestAReaderThatCanBeResetIsRepeatedOnlyIfItStartsAnew(t *testing.T) {
	s := newStore(t)
	for name, whole := range map[string][]byte{"varied": random(mib), "silence": append(make([]byte, 3*mib/4), random(mib/4)...), "periodic": bytes.Repeat(random(block), 64)} {
		for _, stop := range []int{2, block, mib / 2, mib - block} {
			for _, isReset := range []bool{false, true} {
				body := bufio.NewReader(io.MultiReader(bytes.NewReader(whole[:stop]), &tripwire{bytes.NewReader(whole[stop:]), 0, func() error { return io.ErrNoProgress }}))
				s.put(name, []byte("old"))
				expectFailure(t, errorOf(s.Put(t.Context(), s.bucket, name, body, nil)), io.ErrUnexpectedEOF)
				if !isReset {
					for range 2 {
						expectFailure(t, errorOf(s.Put(t.Context(), s.bucket, name, body, nil)), keelhaul.ErrSourceSpent)
					}
					s.expect(name, []byte("old"))
				} else {
					body.Reset(bytes.NewReader(whole))
					expectFailure(t, errorOf(s.Put(t.Context(), s.bucket, name, body, &keelhaul.PutOptions{If: keelhaul.IfAbsent()})), keelhaul.ErrConditionFailed)
					body.Reset(bytes.NewReader(whole))
					must(s.Put(t.Context(), s.bucket, name, body, nil))
					s.expect(name, whole)
				}
			}
		}
	}
}

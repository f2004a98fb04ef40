package keelhaul_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
	"github.com/keelhaul/keelhaul/sdk/go/internal/testcluster"
)

const part = keelhaul.PartUnit

func all[T any](items iter.Seq2[T, error]) (list []T) {
	for item, err := range items {
		list = append(list, must(item, err))
	}
	return list
}

func (s store) openUploads() []keelhaul.MultipartInfo {
	return all(s.Multiparts(s.t.Context(), s.bucket, ""))
}

// countBlocks adds up the bytes of the blocks that the client sends.
func countBlocks(sent *atomic.Int64) testcluster.Tap {
	return func(fromClient bool, f *frame.Frame) bool {
		if fromClient && f.Type == frame.Data {
			sent.Add(int64(len(f.Bytes)))
		}
		return true
	}
}

func TestO64PartsOfAnySizeAndFromAnyClientMakeOneObject(t *testing.T) {
	s, ctx := newStore(t), t.Context()
	options := &keelhaul.MultipartOptions{Metadata: keelhaul.Metadata{ContentType: "video/mp4"}}
	upload := must(s.CreateMultipart(ctx, s.bucket, "a", options))
	other := s.with(func(c *keelhaul.Config) { c.Label = "other" }).Multipart(s.bucket, "a", upload.ID())
	first, last := random(mib+1), random(20*block+7)
	parts := []keelhaul.Part{
		must(upload.PutPart(ctx, 1, bytes.NewReader(first), nil)),
		must(other.PutPart(ctx, 8, bytes.NewReader(nil), nil)),
		must(other.PutPart(ctx, keelhaul.MaxParts, pipe(bytes.NewReader(last)), nil)),
	}
	must(upload.PutPart(ctx, 9, bytes.NewReader(random(5)), nil)) // never used
	expectFailure(t, errorOf(s.Stat(ctx, s.bucket, "a", nil)), keelhaul.ErrNotFound)
	if open := s.openUploads(); len(open) != 1 || open[0].Name != "a" || open[0].ID != upload.ID() {
		t.Errorf("open: %+v", open)
	}

	must(other.Complete(ctx, parts, nil))
	s.expect("a", slices.Concat(first, last))
	if info := must(s.Stat(ctx, s.bucket, "a", nil)); info.ContentType != "video/mp4" || len(s.openUploads()) != 0 {
		t.Errorf("completed as %+v, with %+v open", info, s.openUploads())
	}
	expectFailure(t, upload.Abort(ctx, nil), keelhaul.ErrUploadNotFound)
}

func TestO65ACompletionIsOfExactlyThePartsThatItNames(t *testing.T) {
	s, ctx := newStore(t), t.Context()
	upload := must(s.CreateMultipart(ctx, s.bucket, "a", nil))
	put := func(number int, text string) keelhaul.Part {
		return must(upload.PutPart(ctx, number, bytes.NewReader([]byte(text)), nil))
	}
	complete := func(parts ...keelhaul.Part) error { return errorOf(upload.Complete(ctx, parts, nil)) }
	old, one, two := put(1, "old"), put(1, "new"), put(2, "two")
	expectFailure(t, complete(old, two), keelhaul.ErrPartMismatch)
	expectFailure(t, complete(one, keelhaul.Part{Number: 3}), keelhaul.ErrPartMismatch)
	expectFailure(t, complete(two, one), keelhaul.ErrInvalid)
	expectFailure(t, errorOf(upload.PutPart(ctx, -1, bytes.NewReader(nil), nil)), keelhaul.ErrInvalid)
	expectFailure(t, errorOf(upload.Complete(ctx, nil, &keelhaul.CompleteOptions{If: keelhaul.IfPresent()})), keelhaul.ErrConditionFailed)
	expectFailure(t, s.Multipart(s.bucket, "a", upload.ID()+"?").Abort(ctx, nil), keelhaul.ErrUploadNotFound)

	must(0, upload.Abort(ctx, nil))
	expectFailure(t, complete(one, two), keelhaul.ErrUploadNotFound)
	expectFailure(t, errorOf(s.Stat(ctx, s.bucket, "a", nil)), keelhaul.ErrNotFound)

	must(must(s.CreateMultipart(ctx, s.bucket, "empty", nil)).Complete(ctx, nil, nil))
	s.expect("empty", nil)
}

func TestO63PartsAreListedAcrossPages(t *testing.T) {
	s, ctx := newStore(t), t.Context()
	upload, parts := must(s.CreateMultipart(ctx, s.bucket, "a", nil)), make([]keelhaul.Part, 130)
	var senders sync.WaitGroup
	for i := range parts {
		senders.Go(func() { parts[i] = must(upload.PutPart(ctx, 2*i+1, bytes.NewReader(random(i)), nil)) })
	}
	if senders.Wait(); !slices.Equal(all(upload.Parts(ctx)), parts) {
		t.Errorf("listed %+v", all(upload.Parts(ctx)))
	}
}

func TestP3hEveryStepOfAMultipartUploadSurvivesALostAnswer(t *testing.T) {
	var toLose atomic.Int32
	s, ctx, data := newStore(t, through(t, loseAnswers(&toLose))), t.Context(), random(mib)
	toLose.Store(1)
	upload := must(s.CreateMultipart(ctx, s.bucket, "a", nil))
	toLose.Store(1)
	parts := []keelhaul.Part{must(upload.PutPart(ctx, 1, bytes.NewReader(data), nil))}
	toLose.Store(1)
	must(upload.Complete(ctx, parts, &keelhaul.CompleteOptions{If: keelhaul.IfAbsent()}))
	s.expect("a", data)
	upload = must(s.CreateMultipart(ctx, s.bucket, "a", nil))
	toLose.Store(1)
	if err := upload.Abort(ctx, nil); err != nil || len(s.openUploads()) != 0 {
		t.Errorf("%v, with %+v open", err, s.openUploads())
	}
}

func TestO68AParallelPutIsAPut(t *testing.T) {
	s, ctx, data := newStore(t, memory(4*mib)), t.Context(), random(4*part+5)
	parallel := func(size int, options keelhaul.PutOptions) (keelhaul.ObjectInfo, error) {
		return s.PutParallel(ctx, s.bucket, "a", bytes.NewReader(data), int64(size), &options)
	}
	options := keelhaul.PutOptions{Key: keelhaul.Key{ID: "k"}, If: keelhaul.IfAbsent(), Metadata: keelhaul.Metadata{ContentType: "a/b"}}
	first := must(parallel(len(data), options))
	s.expect("a", data)
	if info := must(s.Stat(ctx, s.bucket, "a", nil)); info.ContentType != "a/b" || len(s.Addresses()) < 2 {
		t.Errorf("stored %+v through %v", info, s.Addresses())
	}
	for _, replay := range []keelhaul.ObjectInfo{must(parallel(len(data), options)), must(s.PutBytes(ctx, s.bucket, "a", data, &options))} {
		if replay.Version != first.Version {
			t.Errorf("%+v was replayed as %+v", first, replay)
		}
	}
	expectFailure(t, errorOf(parallel(len(data), keelhaul.PutOptions{If: keelhaul.IfAbsent()})), keelhaul.ErrConditionFailed)
	if open := s.openUploads(); len(open) != 0 {
		t.Errorf("left open: %+v", open)
	}
	expectFailure(t, errorOf(parallel(len(data)+1, keelhaul.PutOptions{})), keelhaul.ErrSizeMismatch)
	must(parallel(3, keelhaul.PutOptions{}))
	s.expect("a", data[:3])
}

// beforeLastPart is a body of five parts that calls do when the first four are saved, before it
// gives any of the fifth.
type beforeLastPart struct {
	io.ReaderAt
	do func() error
}

func (s store) beforeLastPart(data []byte, do func(*keelhaul.Multipart) error) beforeLastPart {
	return beforeLastPart{bytes.NewReader(data), sync.OnceValue(func() error {
		upload := s.Multipart(s.bucket, "a", s.openUploads()[0].ID)
		for len(all(upload.Parts(s.t.Context()))) < 4 {
			time.Sleep(20 * time.Millisecond)
		}
		return do(upload)
	})}
}

func (b beforeLastPart) ReadAt(p []byte, offset int64) (int, error) {
	if offset >= 4*part {
		if err := b.do(); err != nil {
			return 0, err
		}
	}
	return b.ReaderAt.ReadAt(p, offset)
}

func TestO68AParallelPutSendsOnlyWhatItsKeyLacks(t *testing.T) {
	var sent atomic.Int64
	s, data, broken := newStore(t), random(4*part+5), errors.New("the disk has failed")
	_, err := s.PutParallel(t.Context(), s.bucket, "a", s.beforeLastPart(data, func(*keelhaul.Multipart) error { return broken }), int64(len(data)), nil)
	expectFailure(t, err, broken)

	data[part] ^= 1
	failure, _ := errors.AsType[*keelhaul.Error](err)
	again := s.with(through(t, countBlocks(&sent)))
	must(again.PutParallel(t.Context(), s.bucket, "a", bytes.NewReader(data), int64(len(data)), &keelhaul.PutOptions{Key: failure.Key}))
	if s.expect("a", data); sent.Load() < part || sent.Load() > 3*part {
		t.Errorf("%d bytes were sent, for one part that changed and a short one", sent.Load())
	}
}

func TestO68AParallelPutOutlivesItsUpload(t *testing.T) {
	s, data := newStore(t), random(4*part+5)
	body := s.beforeLastPart(data, func(upload *keelhaul.Multipart) error { return upload.Abort(t.Context(), nil) })
	must(s.PutParallel(t.Context(), s.bucket, "a", body, int64(len(data)), nil))
	s.expect("a", data)
}

func TestO14AParallelPutIsInDoubtOnlyOnceItHasAskedToComplete(t *testing.T) {
	s, data := newStore(t), random(4*part)
	// The answers are to the creation, the four parts and the completion.
	for lost, want := range map[int32]error{2: keelhaul.ErrFailed, 6: keelhaul.ErrOutcomeUnknown} {
		var answers atomic.Int32
		ctx, cancel := context.WithCancel(t.Context())
		cut := s.with(through(t, func(fromClient bool, f *frame.Frame) bool {
			if !fromClient && f.Type == frame.Close && f.A == 0 && answers.Add(1) == lost {
				cancel()
			}
			return ctx.Err() == nil
		}))
		_, err := cut.PutParallel(ctx, s.bucket, "a", bytes.NewReader(data), int64(len(data)), nil)
		if cancel(); !errors.Is(err, want) || !errors.Is(err, context.Canceled) {
			t.Errorf("with answer %d lost: %v", lost, err)
		}
	}
}

func TestO19ASlowWritersBlocksWaitForCompanyButNotForEver(t *testing.T) {
	var sent atomic.Int64
	s, data := newStore(t, through(t, countBlocks(&sent))), random(18*block)
	w := s.Create(t.Context(), s.bucket, "a", nil)
	defer w.Abort()
	written := 0
	timeToSend := func(blocks int) time.Duration {
		start := time.Now()
		written += must(w.Write(data[written:][:blocks*block]))
		for sent.Load() < int64(written) {
			if time.Sleep(time.Millisecond); time.Since(start) > time.Minute {
				t.Fatalf("only %d of %d bytes have left", sent.Load(), written)
			}
		}
		return time.Since(start)
	}
	timeToSend(17) // too much to leave with the request
	if waited := timeToSend(1); waited < time.Second {
		t.Errorf("a lone block left after %v", waited)
	}
	must(0, w.Close())
	s.expect("a", data)
}

func TestFinishNeedsExactlyItsPartsAndCanBeRepeated(t *testing.T) {
	s, ctx := newStore(t), t.Context()
	upload := must(s.CreateMultipart(ctx, s.bucket, "a", nil))
	must(upload.PutPart(ctx, 2, bytes.NewReader([]byte("two")), nil))
	expectFailure(t, errorOf(upload.Finish(ctx, 2, nil)), keelhaul.ErrPartMismatch)
	must(upload.PutPart(ctx, 1, bytes.NewReader([]byte("one")), nil))
	for _, count := range []int{1, 3} {
		expectFailure(t, errorOf(upload.Finish(ctx, count, nil)), keelhaul.ErrPartMismatch)
	}
	once := &keelhaul.FinishOptions{If: keelhaul.IfAbsent()}
	if first, again := must(upload.Finish(ctx, 2, once)), must(upload.Finish(ctx, 2, once)); first.Version != again.Version {
		t.Errorf("%+v, and then %+v", first, again)
	}
	s.expect("a", []byte("onetwo"))
	expectFailure(t, errorOf(upload.Finish(ctx, 1, nil)), keelhaul.ErrUploadNotFound)
}

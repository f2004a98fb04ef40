package keelhaul

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// Every *Error matches exactly one of these two, by errors.Is.
var (
	// ErrFailed means that the operation had no effect, and never will.
	ErrFailed = errors.New("failed")
	// ErrOutcomeUnknown means that a write may have taken effect, or may yet. Repeating it with
	// the Error's Key is safe, and tells which.
	ErrOutcomeUnknown = errors.New("outcome unknown")
)

// Causes that arise in the client.
var (
	// ErrTimeout means that the operation made no progress for Config.Timeout.
	ErrTimeout = errors.New("timed out")
	// ErrClosed means that the Client, Reader or Writer has been closed.
	ErrClosed = fs.ErrClosed
	// ErrCorrupt means that what a gateway sent failed its check. None of a bad block's bytes
	// reach the caller.
	ErrCorrupt = errors.New("corrupt reply")
	// ErrCannotResume means that an upload was interrupted, and that neither the cluster nor the
	// source still has all that was sent.
	ErrCannotResume = errors.New("the upload's checkpoint is gone, and its source cannot be read again")
	// ErrFileChanged means that an upload's source changed while it was being read.
	ErrFileChanged = errors.New("the file changed while it was being read")
	// ErrSourceSpent means that an earlier upload to the same name took bytes from this very reader,
	// and failed. What is left is not the whole body, so the repeat needs a new reader.
	ErrSourceSpent = errors.New("an upload that failed has read from this source, which cannot seek: make a new one")
)

var errEndlessPage = fmt.Errorf("%w: an empty page has more after it", ErrCorrupt)

// Code is a gateway's reason for ending a request. Test for one with errors.Is.
type Code uint16

// The codes of O-11. The client retries after the first four, so they appear only with ErrTimeout.
const (
	ErrBusy             Code = 0x0101
	ErrDraining         Code = 0x0102
	ErrUnavailable      Code = 0x0110
	ErrSuperseded       Code = 0x0111
	ErrUnauthenticated  Code = 0x0201
	ErrForbidden        Code = 0x0210 // also matches fs.ErrPermission
	ErrInvalid          Code = 0x0211
	ErrUnsupported      Code = 0x0212 // also matches errors.ErrUnsupported
	ErrNotFound         Code = 0x0220 // also matches fs.ErrNotExist
	ErrBucketNotFound   Code = 0x0221 // also matches fs.ErrNotExist
	ErrVersionGone      Code = 0x0222
	ErrBadRange         Code = 0x0223
	ErrUploadNotFound   Code = 0x0224
	ErrNoFeed           Code = 0x0225
	ErrCursorExpired    Code = 0x0226
	ErrUploadAborted    Code = 0x0227
	ErrConditionFailed  Code = 0x0230
	ErrKeyReused        Code = 0x0231
	ErrBucketExists     Code = 0x0232 // also matches fs.ErrExist
	ErrBucketNotEmpty   Code = 0x0233
	ErrKeyExpired       Code = 0x0234
	ErrSizeMismatch     Code = 0x0240
	ErrChecksumMismatch Code = 0x0241
	ErrPartMismatch     Code = 0x0242
	ErrStorageFull      Code = 0x0250
)

// codeOutcomeUnknown is a gateway's answer when it has lost touch with a shard in the middle of a write.
const codeOutcomeUnknown Code = 0x0310

// codeSourceChanged answers a write that is based on a version which is no longer current (O-70).
const codeSourceChanged Code = 0x0235

var codeNames = map[Code]string{
	ErrBusy:             "busy",
	ErrDraining:         "the gateway is shutting down",
	ErrUnavailable:      "unavailable",
	ErrSuperseded:       "superseded",
	ErrUnauthenticated:  "unauthenticated",
	ErrForbidden:        "forbidden",
	ErrInvalid:          "invalid request",
	ErrUnsupported:      "unsupported",
	ErrNotFound:         "not found",
	ErrBucketNotFound:   "bucket not found",
	ErrVersionGone:      "that version is gone",
	ErrBadRange:         "the range selects no bytes",
	ErrUploadNotFound:   "no such multipart upload is open",
	ErrNoFeed:           "the bucket keeps no feed of its changes",
	ErrCursorExpired:    "the feed no longer has all the changes after that cursor",
	ErrUploadAborted:    "the upload that was followed has not been saved",
	ErrConditionFailed:  "condition failed",
	ErrKeyReused:        "the idempotency key was used for another request",
	ErrBucketExists:     "the bucket exists",
	ErrBucketNotEmpty:   "the bucket is not empty",
	ErrKeyExpired:       "the idempotency key has expired",
	ErrSizeMismatch:     "size mismatch",
	ErrChecksumMismatch: "checksum mismatch",
	ErrPartMismatch:     "the parts are not those that were named",
	ErrStorageFull:      "storage is full",
}

func (c Code) Error() string {
	if name, ok := codeNames[c]; ok {
		return name
	}
	return fmt.Sprintf("code %#04x", uint16(c))
}

// Is relates codes to the standard library's errors.
func (c Code) Is(target error) bool {
	switch c {
	case ErrNotFound, ErrBucketNotFound:
		return target == fs.ErrNotExist
	case ErrBucketExists:
		return target == fs.ErrExist
	case ErrForbidden:
		return target == fs.ErrPermission
	case ErrUnsupported:
		return target == errors.ErrUnsupported
	}
	return false
}

func (c Code) refused() bool { return c>>8 == 1 }
func (c Code) failed() bool  { return c>>8 == 2 }

// Error is the type of every error that an operation returns.
type Error struct {
	Op           string
	Bucket, Name string
	// Unknown is set if the write may have taken effect.
	Unknown bool
	// Key is the idempotency key that a write used.
	Key Key
	// Err is what ended the last attempt.
	Err error
}

func (e *Error) Error() string {
	text := strings.TrimSpace("keelhaul: " + e.Op + " " + strings.TrimSuffix(e.Bucket+"/"+e.Name, "/"))
	if e.Unknown {
		text += ": " + ErrOutcomeUnknown.Error()
	}
	return text + ": " + e.Err.Error()
}

// Is matches ErrOutcomeUnknown or ErrFailed.
func (e *Error) Is(target error) bool {
	if e.Unknown {
		return target == ErrOutcomeUnknown
	}
	return target == ErrFailed
}

// Unwrap returns the cause. When the outcome is unknown it leaves out any Code, so that a later
// attempt's cannot be taken for the fate of the write (O-14). Err still has it. So too a source's own
// Error, if that has the other outcome.
func (e *Error) Unwrap() error {
	_, hasCode := errors.AsType[Code](e.Err)
	inner, _ := errors.AsType[*Error](e.Err)
	if !(e.Unknown && hasCode) && (inner == nil || inner.Unknown == e.Unknown) {
		return e.Err
	}
	for _, stop := range []error{context.Canceled, context.DeadlineExceeded, ErrTimeout, ErrClosed} {
		if errors.Is(e.Err, stop) {
			return stop
		}
	}
	return nil
}

// verdict is a gateway's answer to one attempt.
type verdict struct {
	code       Code
	reason     string
	retryAfter time.Duration
	// foundNothing, with ErrBucketNotFound, says that it is a copy's result (O-71).
	foundNothing bool
	// locked, with ErrForbidden, says that it is the key's result too.
	locked bool
	// generation, with ErrBucketNotFound, is that of a bucket to which the key is not bound (O-72).
	generation *uint64
	// sinceRefusalMs, with that, has surely passed since the key last found no bucket, if it may have (O-74).
	sinceRefusalMs *uint32
	// overQuota, with ErrStorageFull, says that a quota is the cause (O-141).
	overQuota bool
}

func (v *verdict) Error() string {
	if v.reason == "" {
		return v.code.Error()
	}
	return v.code.Error() + ": " + v.reason
}

func (v *verdict) Unwrap() error { return v.code }

func (v *verdict) Is(target error) bool { return v.overQuota && target == ErrOverQuota }

// interpret turns the transport's errors into this package's.
func interpret(err error) error {
	if closed, ok := errors.AsType[*mux.Closed](err); ok {
		var failure pb.Failure
		_ = proto.Unmarshal(closed.Payload, &failure) // the code alone decides (O-11)
		return &verdict{Code(closed.Code), failure.Reason, time.Duration(failure.RetryAfterMs) * time.Millisecond, failure.FoundNothing, failure.Locked, failure.Generation, failure.SinceRefusalMs, failure.OverQuota}
	}
	switch {
	case errors.Is(err, mux.ErrStalled):
		return fmt.Errorf("%w: %v", ErrTimeout, err)
	case errors.Is(err, mux.ErrUnexpected):
		return fmt.Errorf("%w: %v", ErrCorrupt, err)
	}
	return err
}

func decode(payload []byte, message proto.Message) error {
	if err := proto.Unmarshal(payload, message); err != nil {
		return fmt.Errorf("%w: %v", ErrCorrupt, err)
	}
	return nil
}

package keelhaul

import "errors"

// doubt is what a write may have done. Its outcome is unknown unless there is proof that it had no
// effect (O-14).
type doubt struct {
	// attempts counts those of this call that are not known to have had no effect.
	attempts int
	// keyIsOld is set if the caller brought the key, which an earlier call may have sent.
	keyIsOld bool
	// bodyMayChange is set if each attempt reads the body anew. The key's result may then be an
	// earlier attempt's, although this one is told that the key was used for other bytes.
	bodyMayChange bool
}

// impossible is an error by which the client can tell that no call with this key has committed
// this request.
type impossible struct{ error }

func (i impossible) Unwrap() error { return i.error }

// hadNoEffect reports whether an operation that ends with err has definitely failed.
func (o *operation) hadNoEffect(err error) bool {
	var code Code
	if answer, ok := err.(*verdict); ok {
		if code = answer.code; code == ErrBucketNotFound && answer.foundNothing {
			return true
		}
		if answer.generation != nil && !o.endsWithBucket() {
			return false // there is a bucket, and another call with the key may go on in it
		}
	}
	switch code {
	case ErrConditionFailed, ErrNotFound, ErrBucketExists, ErrBucketNotEmpty:
		return true // the key's result, which a late attempt will meet too (O-17)
	case ErrKeyReused:
		return o.doubt.attempts == 0 || !o.doubt.bodyMayChange
	}
	// Earlier calls have named an upload, or bound their key to a bucket, that is now gone (O-72),
	// or will hear of this refusal when they ask for one (O-74). Any other obstacle may have passed by the time that their attempts arrive.
	if code == ErrUploadNotFound || (code == ErrBucketNotFound && (o.endsWithBucket() || o.mustBind())) {
		return o.doubt.attempts == 0 // the key's result was looked for first
	}
	// An invalid request was never valid, unless the trouble is its key's date, by this gateway's clock.
	_, neverCommitted := errors.AsType[impossible](err)
	neverCommitted = neverCommitted || (code == ErrInvalid && o.key.GetIssuedMs() == 0)
	return o.doubt.attempts == 0 && (neverCommitted || !o.doubt.keyIsOld)
}

// endsWithBucket reports whether the request cannot take effect in a bucket that is made later: it
// names an upload (O-69), or a missing bucket is its key's result (O-50).
func (o *operation) endsWithBucket() bool {
	r := o.request
	return r.GetPut().GetPart() != nil || r.GetCompleteMultipart() != nil || r.GetAbortMultipart() != nil || r.GetDeleteBucket() != nil
}

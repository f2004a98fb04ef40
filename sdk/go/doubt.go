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

// word is what the end of a write's last attempt says of its key.
type word int

const (
	saysNothing word = iota
	// saysNever means that no attempt at this request has been committed, and none that an earlier call sent can be.
	saysNever
	// saysResult means that the key has this result, which any attempt that is still on its way will meet too (O-17).
	saysResult
)

// isWrite reports whether an attempt can have an effect. A change of settings has no key.
func (o *operation) isWrite() bool {
	return o.key != nil || o.request.GetConfigureBucket().GetChange() != nil
}

// hadNoEffect reports whether an operation that ends with err has definitely failed. It follows
// docs/spec/vectors/outcomes.json, which gives the reason for each case.
func (o *operation) hadNoEffect(err error) bool {
	word := o.wordOf(err)
	return word == saysResult || (o.doubt.attempts == 0 && (word == saysNever || !o.doubt.keyIsOld))
}

func (o *operation) wordOf(err error) word {
	if _, ok := errors.AsType[impossible](err); ok {
		return saysNever
	}
	answer, ok := err.(*verdict)
	if !ok {
		return saysNothing
	}
	isChosen := len(o.key.GetId()) > 0 && o.key.IssuedMs == 0
	switch code := answer.code; {
	case code == ErrKeyReused && o.doubt.bodyMayChange:
		return saysNever
	case o.isResult(answer):
		return saysResult
	case code == ErrUploadNotFound,
		code == ErrBucketNotFound && (o.endsWithBucket() || (isChosen && answer.generation == nil)),
		code == codeSourceChanged && o.endsWithBucket(),
		code == ErrInvalid && isChosen:
		return saysNever
	}
	return saysNothing
}

// isResult reports whether an answer is the result of the write's key (O-17).
func (o *operation) isResult(answer *verdict) bool {
	switch answer.code {
	case ErrKeyReused, ErrConditionFailed, ErrNotFound, ErrBucketExists, ErrBucketNotEmpty:
		return true
	case ErrBucketNotFound:
		return answer.foundNothing
	case ErrForbidden:
		return answer.locked
	}
	return answer.code == ErrVersionGone && o.request.GetSet() != nil
}

// endsWithBucket reports whether the request cannot take effect in a bucket that is made later: it
// names an upload (O-69), or a missing bucket is its key's result (O-50).
func (o *operation) endsWithBucket() bool {
	r := o.request
	return r.GetPut().GetPart() != nil || r.GetCompleteMultipart() != nil || r.GetAbortMultipart() != nil || r.GetDeleteBucket() != nil
}

package keelhaul

import (
	"context"
	"math"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// No bucket has these generations. A write whose key is bound to one cannot take effect, so it gets
// only the key's result, or else its bucket's generation (O-72). The second question is for a call
// that could not go on by the first answer, which may be from a cache (O-74).
const (
	firstQuestion  = math.MaxUint64
	secondQuestion = firstQuestion - 1
)

// mustBind reports whether the operation writes an object, under a key that the application chose.
func (o *operation) mustBind() bool {
	return len(o.key.GetId()) > 0 && o.key.IssuedMs == 0 && !o.endsWithBucket() && o.request.GetCreateBucket() == nil
}

// isUnbound reports whether the operation has yet to learn its bucket's generation.
func (o *operation) isUnbound() bool {
	return o.mustBind() && (o.key.Generation == nil || *o.key.Generation >= secondQuestion)
}

// bind takes the bucket's generation from an attempt's error, and reports whether to try again.
func (o *operation) bind(err error) bool {
	answer, ok := err.(*verdict)
	if !ok || answer.generation == nil || !o.isUnbound() {
		return false
	}
	// The monotonic clock stops while a machine sleeps, so the wall clock is asked too.
	age := max(time.Since(o.began), time.Since(o.began.Round(0)))
	switch {
	case answer.sinceRefusalMs == nil || age < time.Duration(*answer.sinceRefusalMs)*time.Millisecond:
		o.key.Generation = answer.generation
	case *o.key.Generation == firstQuestion:
		*o.key.Generation = secondQuestion
	default: // another call's failure may have spoken for this one
		return false
	}
	return true
}

// bindPut binds the key of a put before any of its body is read, unless it has a result already. It
// asks by a put that has no body, and so needs only the rights and the shard that the real one does.
func (c *Client) bindPut(ctx context.Context, bucket, name string, key *pb.IdempotencyKey, began time.Time) error {
	put := &pb.Put{Bucket: bucket, Name: name, Key: key, Resume: true}
	question := c.begin(ctx, "put", bucket, name, &pb.Request{Operation: &pb.Request_Put{Put: put}}).writing(key)
	question.began, question.onlyAsks = began, true
	if !question.isUnbound() {
		return nil
	}
	return question.run(func() error {
		if !question.isUnbound() {
			return nil
		}
		if err := question.open(mux.Opening{Small: true}); err != nil {
			return err
		}
		question.race(mux.GoalHead)
		_, err := question.stream.Head()
		if answer, ok := err.(*mux.Closed); ok && (Code(answer.Code) == ErrKeyReused || Code(answer.Code) == ErrConditionFailed) {
			return nil // the key has a result, which the real put will get
		}
		return err
	})
}

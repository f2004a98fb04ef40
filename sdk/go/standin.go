package keelhaul

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// keepVersion stands in for a download that rests with no stream, since only an open one keeps its
// version (P4.d). It gives no credit, and so holds a slot but no page.
func (c *Client) keepVersion(ctx context.Context, bucket, name string, version uint64) {
	get := &pb.Get{Bucket: bucket, Name: name, Version: &version, Range: Last(1).wire}
	for waitFor(ctx, time.After(answerTime+rand.N(answerTime))) && c.pool.life.Err() == nil {
		standIn := c.begin(ctx, "get", bucket, name, &pb.Request{Operation: &pb.Request_Get{Get: get}})
		if standIn.open(mux.Opening{}) != nil {
			continue
		}
		err := c.pool.holdWhileFree(standIn.stream)
		standIn.hangUp(false)
		if answer, ok := err.(*mux.Closed); ok && Code(answer.Code).failed() {
			return
		}
	}
}

// holdWhileFree returns when the stream has ended, or another waits for a slot. By then the gateway has
// had the time to renew the version.
func (p *pool) holdWhileFree(stream *mux.Stream) error {
	for {
		select {
		case <-stream.Done():
			_, err := stream.Poll()
			return err
		case <-time.After(2*answerTime + rand.N(2*answerTime)):
			if p.any(func(state mux.State) bool { return state.Waiting > 0 }) {
				return nil
			}
		}
	}
}

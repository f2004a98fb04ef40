package keelhaul

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// Forever keeps old versions until they are removed.
const Forever time.Duration = math.MaxInt64

// BucketSettings is what KeepOld has set.
type BucketSettings struct {
	// KeepOld is 0 if what is written now will not be kept.
	KeepOld time.Duration
	Locked  bool
	// Pending, unless it is nil, is a change that is under way. It may hold for some names already.
	Pending *BucketSettings
}

// BucketSettings takes any right in the bucket.
func (c *Client) BucketSettings(ctx context.Context, bucket string) (BucketSettings, error) {
	wire, err := c.configure(ctx, &pb.ConfigureBucket{Bucket: bucket})
	if err != nil {
		return BucketSettings{}, err
	}
	settings := settingsOf(wire.Versioning)
	if wire.PendingVersioning != nil {
		settings.Pending = new(settingsOf(wire.PendingVersioning))
	}
	return settings, nil
}

func settingsOf(versioning *pb.Versioning) BucketSettings {
	if versioning.GetSuspended() {
		return BucketSettings{}
	}
	if versioning.GetKeepMs() > uint64(Forever.Milliseconds()) {
		return BucketSettings{KeepOld: Forever, Locked: versioning.Locked}
	}
	return BucketSettings{KeepOld: time.Duration(versioning.GetKeepMs()) * time.Millisecond, Locked: versioning.GetLocked()}
}

// KeepOptions may be nil.
type KeepOptions struct {
	// Lock is for good: the time can then only rise, and nobody can remove a version sooner.
	Lock bool
}

// KeepOld has a bucket keep each version for so long after it is replaced or deleted, and returns once
// that is in force everywhere (O-130). With 0, later writes are not kept, and earlier ones still are.
func (c *Client) KeepOld(ctx context.Context, bucket string, keep time.Duration, options *KeepOptions) error {
	lock := orDefault(options).Lock
	if keep < 0 || keep == 0 && lock {
		return &Error{Op: "configure", Bucket: bucket, Err: fmt.Errorf("%w: the time must be positive", ErrInvalid)}
	}
	round := func() error {
		settings, err := c.configure(ctx, &pb.ConfigureBucket{Bucket: bucket})
		present := cmp.Or(settings.PendingVersioning, settings.Versioning)
		if err != nil || present == nil && keep == 0 {
			return err
		}
		wanted := orDefault(present)
		wanted.Suspended, wanted.Locked = keep == 0, wanted.Locked || lock
		if keep == Forever {
			wanted.KeepMs = math.MaxUint64
		} else if keep > 0 {
			wanted.KeepMs = uint64(keep.Milliseconds())
		}
		change := &pb.ConfigureBucket_Versioning{Versioning: wanted}
		_, err = c.configure(ctx, &pb.ConfigureBucket{Bucket: bucket, Revision: &settings.Revision, Change: change})
		return err
	}
	return c.untilUnopposed(round)
}

// AddFeed has a bucket record its changes for Watch, if it does not yet. The feed has every write that
// begins after this returns, and lasts as long as the bucket (O-107).
func (c *Client) AddFeed(ctx context.Context, bucket string) error {
	return c.untilUnopposed(func() error {
		settings, err := c.configure(ctx, &pb.ConfigureBucket{Bucket: bucket})
		if err != nil {
			return err
		}
		change := &pb.ConfigureBucket_Feed{Feed: true}
		_, err = c.configure(ctx, &pb.ConfigureBucket{Bucket: bucket, Revision: &settings.Revision, Change: change})
		return err
	})
}

// untilUnopposed repeats a change of settings until no other comes between its read and its commit
// (O-120). After an attempt in doubt it does not, since the other may have been made to take that back.
func (c *Client) untilUnopposed(round func() error) error {
	for began := time.Now(); ; {
		err := round()
		failure, ok := errors.AsType[*Error](err)
		if !ok || failure.Unknown || !errors.Is(failure.Err, ErrConditionFailed) || time.Since(began) >= c.config.Timeout {
			return err
		}
	}
}

func (c *Client) configure(ctx context.Context, configure *pb.ConfigureBucket) (*pb.BucketSettings, error) {
	request, settings := &pb.Request{Operation: &pb.Request_ConfigureBucket{ConfigureBucket: configure}}, &pb.BucketSettings{}
	o := c.begin(ctx, "configure", configure.Bucket, "", request)
	return settings, o.fetch(func(body []byte) error { return decode(body, settings) })
}

package keelhaul

import (
	"context"
	"errors"

	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

// ErrOverQuota is matched, beside ErrStorageFull, when the tenant or the bucket has reached its quota.
var ErrOverQuota = errors.New("the quota has been reached")

// Usage is what a bucket or a tenant holds, as quotas count it (O-140).
type Usage struct {
	// Bytes and Objects include the old versions and the unfinished uploads.
	Bytes, Objects                     int64
	OldBytes, OldVersions              int64
	UnfinishedBytes, UnfinishedUploads int64
	// QuotaBytes and QuotaObjects are nil where there is no limit.
	QuotaBytes, QuotaObjects *uint64
}

// TenantUsage is the sum over the buckets that the token can see, with the tenant's quota.
type TenantUsage struct {
	Usage
	Buckets map[string]Usage
	// Counting is set while an upgraded cluster counts what it held. The figures are then too low.
	Counting bool
}

// Usage says what the tenant's buckets hold, after every write that has succeeded so far (O-142).
func (c *Client) Usage(ctx context.Context) (TenantUsage, error) {
	tenant, list := TenantUsage{Buckets: map[string]Usage{}}, &pb.ListUsage{}
	for page := (&pb.UsagePage{More: true}); page.More; {
		request := &pb.Request{Operation: &pb.Request_ListUsage{ListUsage: list}}
		err := c.begin(ctx, "usage", "", "", request).fetch(func(body []byte) error {
			if err := decode(body, page); err != nil || !page.More || len(page.Buckets) > 0 {
				return err
			}
			return errEndlessPage
		})
		if err != nil {
			return TenantUsage{}, err
		}
		for _, bucket := range page.Buckets {
			var own Usage
			own.add(bucket.Usage)
			own.limit(bucket.Quota)
			tenant.add(bucket.Usage)
			tenant.Buckets[bucket.Name], list.StartAfter = own, bucket.Name
		}
		tenant.limit(page.Quota)
		tenant.Counting = tenant.Counting || page.Counting
	}
	return tenant, nil
}

func (u *Usage) add(more *pb.Usage) {
	u.Bytes += int64(more.GetObjectBytes() + more.GetOldBytes() + more.GetUploadBytes())
	u.Objects += int64(more.GetObjects() + more.GetOldVersions() + more.GetUploads())
	u.OldBytes += int64(more.GetOldBytes())
	u.OldVersions += int64(more.GetOldVersions())
	u.UnfinishedBytes += int64(more.GetUploadBytes())
	u.UnfinishedUploads += int64(more.GetUploads())
}

func (u *Usage) limit(quota *pb.Quota) {
	if quota != nil {
		u.QuotaBytes, u.QuotaObjects = quota.SpaceBytes, quota.Objects
	}
}

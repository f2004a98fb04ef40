package keelhaul_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/testcluster"
)

func TestABucketAtItsQuotaRefusesPuts(t *testing.T) {
	s := newStore(t)
	s.put("a", []byte("frames"))
	must(testcluster.Run("admin", "quota", "default", "--bucket", s.bucket, "--objects=1"))
	var err error
	for began := time.Now(); err == nil && time.Since(began) < time.Minute; time.Sleep(50 * time.Millisecond) {
		_, err = s.Put(t.Context(), s.bucket, "a", strings.NewReader("frames"), nil)
	}
	expectFailure(t, err, keelhaul.ErrOverQuota)
	if !errors.Is(err, keelhaul.ErrStorageFull) {
		t.Errorf("%v is not ErrStorageFull", err)
	}
	tenant := must(s.Usage(t.Context()))
	if own := tenant.Buckets[s.bucket]; own.Bytes != 6 || own.Objects != 1 || *own.QuotaObjects != 1 || own.QuotaBytes != nil {
		t.Errorf("the bucket has %+v", own)
	}
	if tenant.Bytes < 6 || tenant.QuotaObjects != nil {
		t.Errorf("the tenant has %+v", tenant.Usage)
	}
}

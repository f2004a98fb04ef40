package keelhaul_test

import (
	"context"
	"errors"
	"testing"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func TestO103AWatchGivesEachChangeAndGoesOnFromACursor(t *testing.T) {
	s := newStore(t)
	expectFailure(t, errorOf(s.Changes(t.Context(), s.bucket, nil, 0)), keelhaul.ErrNoFeed)
	s.bucket += "-feed"
	must(s.CreateBucket(t.Context(), s.bucket, &keelhaul.BucketOptions{Feed: true}))
	s.put("in/early", nil)
	now := must(s.Changes(t.Context(), s.bucket, nil, 0)).Cursor
	s.put("out/a", nil)
	written := s.put("in/a", random(5))

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var seen []keelhaul.Change
	for change, err := range s.Watch(ctx, s.bucket, &keelhaul.WatchOptions{Prefix: "in/", From: now}) {
		if err != nil {
			if !errors.Is(err, context.Canceled) {
				t.Fatal(err)
			}
			break
		}
		if seen = append(seen, change); change.Deleted {
			cancel()
		} else {
			must(s.Delete(ctx, s.bucket, "in/a", nil))
		}
	}
	if len(seen) != 2 || seen[0].Name != "in/a" || seen[0].Size != 5 || seen[1].Version != written.Version {
		t.Fatalf("%+v", seen)
	}
	for from, want := range map[keelhaul.Cursor]int{seen[0].Cursor: 1, keelhaul.FromStart: 3} {
		page := must(s.Changes(t.Context(), s.bucket, &keelhaul.WatchOptions{Prefix: "in/", From: from}, 0))
		if len(page.Changes) != want || page.More {
			t.Errorf("from %s: %+v", from, page)
		}
	}
}

func TestO100AGetWaitsForItsObjectForAsLongAsItAsked(t *testing.T) {
	s := newStore(t)
	late := make(chan error)
	go func() {
		_, _, err := s.GetBytes(t.Context(), s.bucket, "late", &keelhaul.GetOptions{Wait: time.Minute})
		late <- err
	}()
	began, wait := time.Now(), 2500*time.Millisecond
	expectFailure(t, errorOf(s.Get(t.Context(), s.bucket, "never", &keelhaul.GetOptions{Wait: wait})), keelhaul.ErrNotFound)
	if took := time.Since(began); took < wait {
		t.Errorf("it gave up after %v", took)
	}
	s.put("late", random(mib))
	if err := <-late; err != nil {
		t.Error(err)
	}
}

func TestO107AnAddedFeedHasTheLaterWrites(t *testing.T) {
	s := newStore(t)
	s.put("before", nil)
	if err := s.AddFeed(t.Context(), s.bucket); err != nil {
		t.Fatal(err)
	}
	s.put("after", nil)
	page := must(s.Changes(t.Context(), s.bucket, &keelhaul.WatchOptions{From: keelhaul.FromStart}, 0))
	if len(page.Changes) != 1 || page.Changes[0].Name != "after" {
		t.Errorf("the feed has %v", page.Changes)
	}
}

package keelhaul_test

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func newKeepingStore(t *testing.T, keep time.Duration, options *keelhaul.KeepOptions) store {
	s := newStore(t)
	if err := s.KeepOld(t.Context(), s.bucket, keep, options); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAKeptVersionIsListedReadCopiedPutBackAndRemoved(t *testing.T) {
	s, ctx := newKeepingStore(t, keelhaul.Forever, nil), t.Context()
	old := s.put("a", []byte("old")).Version
	s.put("a", []byte("newer"))
	must(s.Delete(ctx, s.bucket, "a", nil))
	must(s.Copy(ctx, s.bucket, "ab", s.bucket, "a", &keelhaul.CopyOptions{SourceVersion: old}))
	s.expect("ab", []byte("old"))
	if found := all(s.Versions(ctx, s.bucket, nil)); len(found) != 3 || found[1].Version != old || found[1].Replaced.IsZero() || !found[2].Replaced.IsZero() {
		t.Errorf("%+v", found)
	}
	if found := all(s.Versions(ctx, s.bucket, &keelhaul.VersionsOptions{Prefix: "a", Exact: true, Markers: true})); len(found) != 3 || !found[0].IsMarker {
		t.Errorf("%+v", found)
	}
	if info := must(s.Stat(ctx, s.bucket, "a", &keelhaul.StatOptions{Version: old})); info.Size != 3 {
		t.Errorf("%+v", info)
	}

	must(s.Undo(ctx, s.bucket, "a", &keelhaul.UndoOptions{Version: old}))
	keyed := &keelhaul.DeleteVersionOptions{Key: keelhaul.Key{ID: "k"}}
	for _, options := range []*keelhaul.DeleteVersionOptions{keyed, keyed, nil} {
		if found := must(s.DeleteVersion(ctx, s.bucket, "a", old, options)); found != (options != nil) {
			t.Errorf("with %v, found is %v", options, found)
		}
	}
	s.expect("a", []byte("old"))
	expectFailure(t, errorOf(s.Undo(ctx, s.bucket, "a", &keelhaul.UndoOptions{Version: old})), keelhaul.ErrVersionGone)
	for _, unclear := range []*keelhaul.UndoOptions{nil, {Version: old, Ago: 1}, {Version: old, Prefix: true}, {Ago: -1}} {
		expectFailure(t, errorOf(s.Undo(ctx, s.bucket, "a", unclear)), keelhaul.ErrInvalid)
	}
}

func TestO137AnUndoSparesNewNamesAndWritesMadeMeanwhile(t *testing.T) {
	const count = 300 // more than are put back at once
	s, ctx := newKeepingStore(t, time.Hour, nil), t.Context()
	name := func(n int) string { return fmt.Sprintf("show/%03d", n) }
	for n := range count {
		s.put(name(n), []byte("good"))
	}
	time.Sleep(2 * time.Millisecond)
	options := keelhaul.UndoOptions{Prefix: true, Time: time.Now(), DryRun: true}
	time.Sleep(2 * time.Millisecond)
	for n := 1; n < count; n++ {
		must(s.Delete(ctx, s.bucket, name(n), nil))
	}
	s.put("show/new", []byte("new"))
	expect := func(want map[keelhaul.UndoOutcome]int) {
		t.Helper()
		if got := must(s.Undo(ctx, s.bucket, "show/", &options)); !maps.Equal(got, want) {
			t.Errorf("got %v, not %v", got, want)
		}
	}
	expect(map[keelhaul.UndoOutcome]int{keelhaul.Restored: count - 1, keelhaul.Unchanged: 1})

	reports := 0
	options.DryRun, options.Progress = false, func(keelhaul.Undone) {
		if reports++; reports == 1 {
			must(s.PutBytes(ctx, s.bucket, name(count-1), []byte("meanwhile"), nil))
		}
	}
	expect(map[keelhaul.UndoOutcome]int{keelhaul.Restored: count - 2, keelhaul.Unchanged: 1, keelhaul.WrittenMeanwhile: 1})
	s.expect(name(count-2), []byte("good"))
	s.expect(name(count-1), []byte("meanwhile"))
	s.expect("show/new", []byte("new"))
}

func TestO137ARepeatedUndoSparesWhatWasWrittenOverItsWorkAndSaysSo(t *testing.T) {
	s, ctx := newKeepingStore(t, time.Hour, nil), t.Context()
	s.put("a", []byte("good"))
	options := &keelhaul.UndoOptions{Prefix: true, Time: s.put("b", []byte("good")).Modified}
	time.Sleep(2 * time.Millisecond)
	for _, name := range []string{"a", "b"} {
		s.put(name, []byte("bad"))
	}
	must(s.Undo(ctx, s.bucket, "", options))
	s.put("a", []byte("newer"))
	must(s.Delete(ctx, s.bucket, "b", nil))
	if _, err := s.Undo(ctx, s.bucket, "", options); !errors.Is(err, keelhaul.ErrConditionFailed) {
		t.Error(err)
	}
	s.expect("a", []byte("newer"))
	s.expect("b", []byte("good"))
}

func TestNoUndoDestroysAVersionThatWouldNotBeKept(t *testing.T) {
	s, ctx := newKeepingStore(t, time.Hour, nil), t.Context()
	old := s.put("a", []byte("old")).Version
	if err := s.KeepOld(ctx, s.bucket, 0, nil); err != nil {
		t.Fatal(err)
	}
	s.put("a", []byte("only"))
	expectFailure(t, errorOf(s.Undo(ctx, s.bucket, "a", &keelhaul.UndoOptions{Version: old})), keelhaul.ErrInvalid)
	s.expect("a", []byte("only"))
}

func TestALockHolds(t *testing.T) {
	s, ctx := newKeepingStore(t, time.Hour, &keelhaul.KeepOptions{Lock: true}), t.Context()
	expectFailure(t, errorOf(s.DeleteVersion(ctx, s.bucket, "a", s.put("a", nil).Version, nil)), keelhaul.ErrForbidden)
	for _, shorter := range []time.Duration{0, time.Minute} {
		expectFailure(t, s.KeepOld(ctx, s.bucket, shorter, nil), keelhaul.ErrForbidden)
	}
	if got := must(s.BucketSettings(ctx, s.bucket)); got != (keelhaul.BucketSettings{KeepOld: time.Hour, Locked: true}) {
		t.Errorf("%+v", got)
	}
}

func TestSetMetadataChangesOnlyWhatItIsGiven(t *testing.T) {
	s, ctx := newStore(t), t.Context()
	metadata := keelhaul.Metadata{ContentType: "a/b", Attributes: map[string]string{"k": "1", "old": ""}}
	first := must(s.PutBytes(ctx, s.bucket, "a", []byte("frames"), &keelhaul.PutOptions{Metadata: metadata}))
	change := &keelhaul.SetOptions{If: keelhaul.IfVersion(first.Version), RemoveAttributes: []string{"old"}}
	change.Attributes = map[string]string{"qc": "ok"}
	must(s.SetMetadata(ctx, s.bucket, "a", change))
	expectFailure(t, errorOf(s.SetMetadata(ctx, s.bucket, "a", change)), keelhaul.ErrConditionFailed)
	if got := must(s.Stat(ctx, s.bucket, "a", nil)); got.ContentType != "a/b" || !maps.Equal(got.Attributes, map[string]string{"k": "1", "qc": "ok"}) {
		t.Errorf("%+v", got)
	}
	s.expect("a", []byte("frames"))
}

package keelhaul_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/testcluster"
)

func TestP1gSizesAroundEveryBoundary(t *testing.T) {
	s, data := newStore(t), random(mib+block+1)
	for kind, source := range sources {
		for _, boundary := range []int{1, block, 16 * block, 17 * block, mib + block} {
			for size := boundary - 1; size <= boundary+1; size++ {
				info, err := s.Put(t.Context(), s.bucket, kind, source(bytes.NewReader(data[:size])), nil)
				if err != nil || info.Size != int64(size) {
					t.Fatalf("%s of %d: %+v, %v", kind, size, info, err)
				}
				s.expect(kind, data[:size])
			}
		}
	}
}

func TestTheCommandLineAndThisClientReadEachOthersObjects(t *testing.T) {
	s, data, path := newStore(t), random(mib+7), filepath.Join(t.TempDir(), "file")
	s.put("ours", data)
	got := must(testcluster.Run("cat", "kh://"+s.bucket+"/ours"))
	if err := os.WriteFile(path, got, 0o600); err != nil {
		t.Fatal(err)
	}
	must(testcluster.Run("cp", path, "kh://"+s.bucket+"/theirs"))
	s.expect("theirs", data)
}

func TestRanges(t *testing.T) {
	s, data := newStore(t), random(3*block+10)
	s.put("a", data)
	get := func(r keelhaul.Range) ([]byte, error) {
		got, _, err := s.GetBytes(t.Context(), s.bucket, "a", &keelhaul.GetOptions{Range: r})
		return got, err
	}
	for i, c := range []struct {
		keelhaul.Range
		want []byte
	}{
		{keelhaul.Between(5, 6), data[5:6]},
		{keelhaul.Between(block-1, 2*block+1), data[block-1 : 2*block+1]},
		{keelhaul.Between(block, 1<<50), data[block:]},
		{keelhaul.From(0), data},
		{keelhaul.From(3*block + 9), data[3*block+9:]},
		{keelhaul.Last(11), data[3*block-1:]},
		{keelhaul.Last(mib), data},
		{keelhaul.Last(0), nil},
	} {
		if got, err := get(c.Range); err != nil || !bytes.Equal(got, c.want) {
			t.Errorf("range %d: %d bytes, %v", i, len(got), err)
		}
	}
	expectFailure(t, errorOf(get(keelhaul.From(int64(len(data))))), keelhaul.ErrBadRange)
	expectFailure(t, errorOf(get(keelhaul.Between(4, 4))), keelhaul.ErrBadRange)
	expectFailure(t, errorOf(get(keelhaul.Between(0, -1))), keelhaul.ErrInvalid)
}

func TestMetadataConditionsCopyAndDelete(t *testing.T) {
	s, ctx := newStore(t), t.Context()
	metadata := keelhaul.Metadata{ContentType: "video/mp4", Attributes: map[string]string{"camera": "☺"}}
	create := &keelhaul.PutOptions{Metadata: metadata, If: keelhaul.IfAbsent()}
	first := must(s.PutBytes(ctx, s.bucket, "a", []byte("one"), create))
	expectFailure(t, errorOf(s.PutBytes(ctx, s.bucket, "a", nil, create)), keelhaul.ErrConditionFailed)
	first.Metadata, first.ETag = metadata, must(s.Stat(ctx, s.bucket, "a", nil)).ETag
	if info := must(s.Stat(ctx, s.bucket, "a", &keelhaul.StatOptions{If: keelhaul.IfETag(first.ETag)})); !reflect.DeepEqual(info, first) {
		t.Errorf("got %+v, want %+v", info, first)
	}
	expectFailure(t, errorOf(s.Delete(ctx, s.bucket, "a", &keelhaul.DeleteOptions{If: keelhaul.IfETag("x")})), keelhaul.ErrConditionFailed)
	unchanged := keelhaul.IfNotVersion(first.Version)
	expectFailure(t, errorOf(s.Stat(ctx, s.bucket, "a", &keelhaul.StatOptions{If: unchanged})), keelhaul.ErrConditionFailed)
	expectFailure(t, errorOf(s.Get(ctx, s.bucket, "a", &keelhaul.GetOptions{If: unchanged})), keelhaul.ErrConditionFailed)

	must(s.Copy(ctx, s.bucket, "b", s.bucket, "a", &keelhaul.CopyOptions{IfSource: keelhaul.IfPresent()}))
	must(s.Copy(ctx, s.bucket, "bare", s.bucket, "a", &keelhaul.CopyOptions{Metadata: &keelhaul.Metadata{}}))
	s.expect("b", []byte("one"))
	if must(s.Stat(ctx, s.bucket, "b", nil)).ContentType != "video/mp4" || must(s.Stat(ctx, s.bucket, "bare", nil)).ContentType != "" {
		t.Error("a copy has the wrong metadata")
	}
	expectFailure(t, errorOf(s.Copy(ctx, s.bucket, "c", s.bucket, "none", nil)), keelhaul.ErrNotFound)

	second := must(s.PutBytes(ctx, s.bucket, "a", []byte("two"), &keelhaul.PutOptions{If: keelhaul.IfVersion(first.Version)}))
	if old, _, err := s.GetBytes(ctx, s.bucket, "a", &keelhaul.GetOptions{Version: first.Version}); string(old) != "one" {
		t.Errorf("P4.e: the pinned version gave %q, %v", old, err)
	}
	expectFailure(t, errorOf(s.Get(ctx, s.bucket, "a", &keelhaul.GetOptions{Version: 1 << 60})), keelhaul.ErrVersionGone)
	for _, want := range []keelhaul.Deleted{{Existed: true, Version: second.Version}, {}} {
		if got := must(s.Delete(ctx, s.bucket, "a", nil)); got != want {
			t.Errorf("deleted %+v, not %+v", got, want)
		}
	}
	expectFailure(t, errorOf(s.Get(ctx, s.bucket, "a", nil)), fs.ErrNotExist)
	for _, name := range []string{"", "\xff", strings.Repeat("n", 1025), strings.Repeat("n", 70000)} {
		expectFailure(t, errorOf(s.Stat(ctx, s.bucket, name, nil)), keelhaul.ErrInvalid)
	}
}

func TestLists(t *testing.T) {
	s := newStore(t)
	for _, name := range []string{"a/1", "a/2", "b", "c/d/1", "c/e"} {
		s.put(name, []byte(name))
	}
	for want, options := range map[string]*keelhaul.ListOptions{
		"a/1:3 a/2:3 b:1 c/d/1:5 c/e:3": nil,
		"a/ b:1 c/":                     {Delimiter: "/", PageSize: 1},
		"c/d/ c/e:3":                    {Delimiter: "/", Prefix: "c/"},
		"b:1 c/d/1:5 c/e:3":             {StartAfter: "a/2", PageSize: 2},
		"":                              {Prefix: "z"},
	} {
		var got []string
		for entry, err := range s.List(t.Context(), s.bucket, options) {
			if !must(entry, err).IsPrefix {
				entry.Name += fmt.Sprint(":", entry.Size)
			}
			got = append(got, entry.Name)
		}
		if strings.Join(got, " ") != want {
			t.Errorf("got %v, want %s", got, want)
		}
	}
	expectFailure(t, errorOf(s.ListPage(t.Context(), "none", nil)), keelhaul.ErrBucketNotFound)
}

func TestAPageThatOutgrowsItsCredit(t *testing.T) {
	s, long := newStore(t, memory(256<<10)), strings.Repeat("n", 1000)
	var writers sync.WaitGroup
	for i := range 300 { // also more streams than a connection has slots at first
		writers.Go(func() { must(s.PutBytes(t.Context(), s.bucket, fmt.Sprint(long, i), nil, nil)) })
	}
	writers.Wait()
	count := 0
	for entry, err := range s.List(t.Context(), s.bucket, nil) {
		must(entry, err)
		count++
	}
	if count != 300 {
		t.Errorf("%d entries", count)
	}
}

func TestBucketsAndStatus(t *testing.T) {
	s, ctx := newStore(t), t.Context()
	exists := func() (found bool) {
		for bucket, err := range s.Buckets(ctx) {
			found = found || must(bucket, err).Name == s.bucket
		}
		return found
	}
	expectFailure(t, errorOf(s.CreateBucket(ctx, s.bucket, nil)), keelhaul.ErrBucketExists)
	s.put("a", nil)
	expectFailure(t, s.DeleteBucket(ctx, s.bucket, nil), keelhaul.ErrBucketNotEmpty)
	must(s.Delete(ctx, s.bucket, "a", nil))
	if before, err := exists(), s.DeleteBucket(ctx, s.bucket, nil); !before || err != nil || exists() {
		t.Errorf("listed before: %v; deleting: %v", before, err)
	}
	if status := must(s.Status(ctx)); !bytes.Contains(status.Report, []byte("under_replicated_chunks")) {
		t.Errorf("status: %s", status.Report)
	}
}

func TestP3aP3fAKeyReplaysItsResultAndRefusesOtherBytes(t *testing.T) {
	s := newStore(t)
	for kind, source := range sources {
		for _, size := range []int{100, mib, mib + 100} {
			name, data := fmt.Sprint(kind, size), random(size+block)
			put := func(data []byte) (keelhaul.ObjectInfo, error) {
				return s.Put(t.Context(), s.bucket, name, source(bytes.NewReader(data)), &keelhaul.PutOptions{Key: keelhaul.Key{ID: "k"}})
			}
			first := must(put(data[:size]))
			s.put(name, []byte("newer"))
			if again, err := put(data[:size]); err != nil || !reflect.DeepEqual(again, first) {
				t.Errorf("%s: the replay gave %+v, %v", name, again, err)
			}
			for _, other := range [][]byte{data[1 : size+1], data[:size-1], data} {
				expectFailure(t, errorOf(put(other)), keelhaul.ErrKeyReused)
			}
			s.expect(name, []byte("newer"))
		}
	}
}

func TestP2cOnlyACleanEndCommits(t *testing.T) {
	s := newStore(t)
	s.put("a", []byte("old"))
	for _, size := range []int{100, 2 * mib} {
		data := random(size)
		for _, source := range sources {
			broken := &tripwire{bytes.NewReader(data), size / 2, func() error { return io.ErrUnexpectedEOF }}
			expectFailure(t, errorOf(s.Put(t.Context(), s.bucket, "a", source(broken), nil)), io.ErrUnexpectedEOF)
			for _, declared := range []int64{int64(size) - 1, int64(size) + 1} {
				_, err := s.Put(t.Context(), s.bucket, "a", source(bytes.NewReader(data)), &keelhaul.PutOptions{Size: &declared})
				expectFailure(t, err, keelhaul.ErrSizeMismatch)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancelled, aborted := s.Create(ctx, s.bucket, "a", nil), s.Create(t.Context(), s.bucket, "a", nil)
		must(io.MultiWriter(cancelled, aborted).Write(data))
		cancel()
		expectFailure(t, cancelled.Close(), context.Canceled)
		aborted.Abort()
		expectFailure(t, aborted.Close(), keelhaul.ErrAborted)
	}
	s.expect("a", []byte("old"))
}

func TestRefusedCredentialsAreNotRetried(t *testing.T) {
	s := newStore(t)
	forged := s.with(func(c *keelhaul.Config) { c.Token = "forged" })
	err := errorOf(forged.Stat(t.Context(), s.bucket, "a", nil))
	if expectFailure(t, err, keelhaul.ErrUnauthenticated); errors.Is(err, keelhaul.ErrTimeout) {
		t.Error(err)
	}
	token := must(testcluster.Run("token", cluster.Dir, "--grant", "read:"+s.bucket))
	reader := s.with(func(c *keelhaul.Config) { c.Token = strings.TrimSpace(string(token)) })
	expectFailure(t, errorOf(reader.PutBytes(t.Context(), s.bucket, "a", random(mib), nil)), keelhaul.ErrForbidden)
}

func TestConfigFiles(t *testing.T) {
	load := func(extra string) (keelhaul.Config, error) {
		path := filepath.Join(cluster.Dir, "tuned.toml")
		if err := os.WriteFile(path, append(must(os.ReadFile(os.Getenv("KEELHAUL_CONFIG"))), extra...), 0o600); err != nil {
			t.Fatal(err)
		}
		_, theirs := testcluster.Run("ls", "--config", path)
		config, ours := keelhaul.LoadConfig(path)
		if (ours == nil) != (theirs == nil) {
			t.Errorf("%s: this client says %v, and the command line %v", extra, ours, theirs)
		}
		return config, ours
	}
	got := must(load("label = 'l'\nconnections = 2\nmemory = '2.5MiB'\ntimeout = '2m'\ndiscover = false"))
	if got.Label != "l" || got.Connections != 2 || got.Memory != 5*mib/2 || got.Timeout != 2*time.Minute || !got.NoDiscovery {
		t.Errorf("got %+v", got)
	}
	if got := must(load("memory = 8000000")); got.Memory != 8e6 || got.NoDiscovery {
		t.Errorf("got %+v", got)
	}
	if slices.ContainsFunc([]string{"colour = 1", "memory = 'much'", "timeout = 3"}, func(bad string) bool { return errorOf(load(bad)) == nil }) {
		t.Error("a bad file was accepted")
	}
}

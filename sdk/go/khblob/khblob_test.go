package khblob

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"gocloud.dev/blob"
	"gocloud.dev/blob/driver"
	"gocloud.dev/blob/drivertest"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/testcluster"
)

var cluster testcluster.Cluster

func TestMain(m *testing.M) { cluster.Main(m) }

type harness struct {
	client *keelhaul.Client
	bucket string
}

func (h harness) MakeDriver(context.Context) (driver.Bucket, error) {
	return &bucket{client: h.client, name: h.bucket}, nil
}

func (h harness) MakeDriverForNonexistentBucket(context.Context) (driver.Bucket, error) {
	return &bucket{client: h.client, name: "nonexistent"}, nil
}

func (harness) HTTPClient() *http.Client         { return nil }
func (harness) SupportsCopy() bool               { return true }
func (harness) SupportsNonSlashDelimiters() bool { return true }
func (harness) SkipDownloadAt() bool             { return false }
func (harness) Close()                           {}

func newHarness(t *testing.T) harness {
	client, err := keelhaul.Open("")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	h := harness{client, strings.ToLower(rand.Text())}
	if _, err := client.CreateBucket(t.Context(), h.bucket, nil); err != nil {
		t.Fatal(err)
	}
	return h
}

func TestConformance(t *testing.T) {
	h := newHarness(t)
	drivertest.RunConformanceTests(t, func(context.Context, *testing.T) (drivertest.Harness, error) { return h, nil },
		[]drivertest.AsTest{documentedTypes{}})
}

func TestURLs(t *testing.T) {
	url := "kh://" + newHarness(t).bucket
	if _, err := blob.OpenBucket(t.Context(), url+"/folder"); err == nil {
		t.Error("the folder was ignored")
	}
	b, err := blob.OpenBucket(t.Context(), url)
	if err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	if ok, err := b.IsAccessible(t.Context()); !ok {
		t.Errorf("not accessible: %v", err)
	}
	for _, query := range []string{"?colour=red", "?config=missing.toml"} {
		if _, err := blob.OpenBucket(t.Context(), url+query); err == nil {
			t.Errorf("%s was accepted", query)
		}
	}
}

func TestP2cAnUploadWhoseSourceFailsKeepsTheOldObject(t *testing.T) {
	h, broken := newHarness(t), errors.New("the source broke")
	b, options := OpenBucket(h.client, h.bucket), &blob.WriterOptions{ContentType: "a/b"}
	if err := b.Upload(t.Context(), "a", strings.NewReader("old"), options); err != nil {
		t.Fatal(err)
	}
	if err := b.Upload(t.Context(), "a", io.MultiReader(strings.NewReader("half"), iotest.ErrReader(broken)), options); !errors.Is(err, broken) {
		t.Errorf("got %v", err)
	}
	if found, err := b.ReadAll(t.Context(), "a"); string(found) != "old" {
		t.Errorf("the object holds %q: %v", found, err)
	}
}

func TestP4aOpenDoesNotTakeAnErrorForAnAbsence(t *testing.T) {
	h := newHarness(t)
	b := OpenBucket(h.client, h.bucket)
	if err := b.WriteAll(t.Context(), "a", []byte("here"), nil); err != nil {
		t.Fatal(err)
	}
	// Only the first request runs out of time.
	next, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	b.SetIOFSCallback(func() (context.Context, *blob.ReaderOptions) {
		defer func() { next = t.Context() }()
		return next, nil
	})
	if _, err := b.Open("a"); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("an object that exists: %v", err)
	}
	if _, err := b.Open("missing"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("one that does not: %v", err)
	}
	if _, err := b.List(&blob.ListOptions{Prefix: "a/", Delimiter: "/"}).Next(t.Context()); err != io.EOF {
		t.Errorf("a plain list under its name: %v", err)
	}
}

func TestP4aOpenDoesNotTakeAnObjectForTheFolderOfItsName(t *testing.T) {
	h := newHarness(t)
	b := OpenBucket(h.client, h.bucket)
	for _, name := range []string{"a", "a/inside"} {
		if err := b.WriteAll(t.Context(), name, []byte("here"), nil); err != nil {
			t.Fatal(err)
		}
	}
	// Only the first request runs out of time.
	next, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	b.SetIOFSCallback(func() (context.Context, *blob.ReaderOptions) {
		defer func() { next = t.Context() }()
		return next, nil
	})
	if info, err := fs.Stat(b, "a"); err == nil && info.IsDir() || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("an object is said to be a folder, or not to exist: %v", err)
	}
	// The root of a prefix is opened with no look for an object.
	if entries, err := fs.ReadDir(blob.PrefixedBucket(b, "a/"), "."); err != nil || len(entries) != 1 {
		t.Errorf("the folder itself has %v: %v", entries, err)
	}
}

func TestP4aAFailedLookGivesNoWrongAnswerBesideAnotherOpenOrInADeepFolder(t *testing.T) {
	h, deep := newHarness(t), strings.Repeat("in/", 20)
	b := OpenBucket(h.client, h.bucket)
	for _, name := range []string{"a", "a/inside", deep + "a"} {
		if err := b.WriteAll(t.Context(), name, []byte("here"), nil); err != nil {
			t.Fatal(err)
		}
	}
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	for _, depth := range []int{0, 20} {
		view, hasLooked := blob.PrefixedBucket(b, ""), false
		for range depth {
			view = blob.PrefixedBucket(view, "in/")
		}
		// Only the look runs out of time, and another Open comes before any list.
		view.SetIOFSCallback(func() (context.Context, *blob.ReaderOptions) {
			if !hasLooked {
				hasLooked = true
				return expired, nil
			}
			if _, err := fs.ReadDir(blob.PrefixedBucket(b, "a/"), "."); err != nil {
				t.Errorf("another Open has failed: %v", err)
			}
			return t.Context(), nil
		})
		if info, err := fs.Stat(view, "a"); err == nil && info.IsDir() || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("at depth %d an object is said to be a folder, or not to exist: %v", depth, err)
		}
	}
}

func TestP4aOpenDoesNotDenyAFolderWhenItFindsNoObjectToRead(t *testing.T) {
	h := newHarness(t)
	b := OpenBucket(h.client, h.bucket)
	for _, name := range []string{"a", "a/inside"} {
		if err := b.WriteAll(t.Context(), name, []byte("here"), nil); err != nil {
			t.Fatal(err)
		}
	}
	remove := func(func(any) bool) error { return OpenBucket(h.client, h.bucket).Delete(t.Context(), "a") }
	b.SetIOFSCallback(func() (context.Context, *blob.ReaderOptions) {
		return t.Context(), &blob.ReaderOptions{BeforeRead: remove}
	})
	if _, err := b.Open("a"); errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a folder is said not to exist: %v", err)
	}
}

// shrinking can seek, and ends before the end that it has shown.
type shrinking struct{ io.ReadSeeker }

func (shrinking) Read([]byte) (int, error) { return 0, io.EOF }

func TestP2cAnUploadOfAFileThatShrinksSavesNothing(t *testing.T) {
	h := newHarness(t)
	b := OpenBucket(h.client, h.bucket)
	err := b.Upload(t.Context(), "a", shrinking{strings.NewReader("frames")}, &blob.WriterOptions{ContentType: "a/b"})
	if exists, _ := b.Exists(t.Context(), "a"); err == nil || exists {
		t.Errorf("it gave %v, and that the object exists is %v", err, exists)
	}
}

func TestP4eAReaderKeepsItsVersionWhenItSeeks(t *testing.T) {
	h := newHarness(t)
	b := OpenBucket(h.client, h.bucket)
	for _, newer := range []string{"NEWER BYTES", "N"} {
		first := b.WriteAll(t.Context(), "a", []byte("older bytes"), nil)
		r, err := b.NewReader(t.Context(), "a", nil)
		if err := errors.Join(first, err, b.WriteAll(t.Context(), "a", []byte(newer), nil)); err != nil {
			t.Fatal(err)
		}
		for _, offset := range []int64{6, 11, 2} {
			r.Seek(offset, io.SeekStart)
			if rest, err := io.ReadAll(r); err != nil || string(rest) != "older bytes"[offset:] {
				t.Errorf("from %d, read %q: %v", offset, rest, err)
			}
		}
		r.Close()
	}
}

// documentedTypes checks the list in the package's documentation.
type documentedTypes struct{}

func is[T any](as func(any) bool) error {
	if !as(new(T)) {
		return errors.New("As refused the documented type")
	}
	return nil
}

func (documentedTypes) Name() string                     { return "the documented types" }
func (documentedTypes) BucketCheck(b *blob.Bucket) error { return is[*keelhaul.Client](b.As) }
func (documentedTypes) ErrorCheck(b *blob.Bucket, err error) error {
	return is[*keelhaul.Error](func(target any) bool { return b.ErrorAs(err, target) })
}
func (documentedTypes) BeforeRead(as func(any) bool) error   { return is[*keelhaul.GetOptions](as) }
func (documentedTypes) BeforeWrite(as func(any) bool) error  { return is[*keelhaul.PutOptions](as) }
func (documentedTypes) BeforeCopy(as func(any) bool) error   { return is[*keelhaul.CopyOptions](as) }
func (documentedTypes) BeforeDelete(as func(any) bool) error { return is[*keelhaul.DeleteOptions](as) }
func (documentedTypes) BeforeList(as func(any) bool) error   { return is[*keelhaul.ListOptions](as) }
func (documentedTypes) BeforeSign(func(any) bool) error      { return nil }
func (documentedTypes) AttributesCheck(a *blob.Attributes) error {
	return is[keelhaul.ObjectInfo](a.As)
}
func (documentedTypes) ReaderCheck(r *blob.Reader) error         { return is[keelhaul.ObjectInfo](r.As) }
func (documentedTypes) ListObjectCheck(o *blob.ListObject) error { return is[keelhaul.Entry](o.As) }

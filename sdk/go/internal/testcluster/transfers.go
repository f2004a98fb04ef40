package testcluster

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// An Upload is one way to make an object of all that is left of body.
type Upload func(ctx context.Context, name string, body io.Reader) error

// Objects sets a case up, and shows its result.
type Objects struct {
	Put func(name string, data []byte)
	Get func(name string) []byte
}

type transfers struct {
	Sizes   []int
	Uploads []uploadCase
	Reads   []struct {
		Event   string
		MayFail bool `json:"may_fail"`
	}
}

type uploadCase struct {
	Source, Event string
	Saved         bool
	RepeatSaved   *bool `json:"repeat_saved"`
}

func loadTransfers(t *testing.T) (table transfers) {
	_, here, _, _ := runtime.Caller(0)
	text, err := os.ReadFile(filepath.Join(here, "../../../../../docs/spec/vectors/transfers.json"))
	if err := cmp.Or(err, json.Unmarshal(text, &table)); err != nil || len(table.Uploads) == 0 {
		t.Fatal("no cases: ", err)
	}
	return table
}

// TryUploads runs the uploads of docs/spec/vectors/transfers.json.
func TryUploads(t *testing.T, objects Objects, ways map[string]Upload) {
	table := loadTransfers(t)
	for way, upload := range ways {
		for _, c := range table.Uploads {
			for _, size := range table.Sizes {
				t.Run(fmt.Sprint(way, "/", c.Source, "/", c.Event, "/", size), func(t *testing.T) { c.try(t, objects, upload, size) })
			}
		}
	}
}

func (c uploadCase) try(t *testing.T, objects Objects, upload Upload, size int) {
	name, path, whole := t.Name(), filepath.Join(t.TempDir(), "source"), noise(size)
	if c.Source == "empty file" {
		whole = nil
	}
	err := os.WriteFile(path, whole, 0o600)
	file, openErr := os.OpenFile(path, os.O_RDWR, 0)
	if err := cmp.Or(err, openErr); err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	ctx := &slowContext{context.Background(), make(chan struct{})}
	event, isKnown := map[string]func() error{
		"nothing":               func() error { return nil },
		"shrinks":               func() error { return file.Truncate(int64(size) * 3 / 4) },
		"grows":                 func() error { _, err := file.WriteAt(noise(size), int64(len(whole))); return err },
		"is rewritten":          func() error { _, err := file.WriteAt(noise(size), 0); return err },
		"fails":                 func() error { return errors.New("the source has failed") },
		"is cancelled":          func() error { close(ctx.done); return nil },
		"is cancelled and ends": func() error { close(ctx.done); return io.EOF },
	}[c.Event]
	source := &halfway{file, len(whole) / 2, event}
	body := map[string]io.Reader{"file": source, "empty file": source, "stream": struct{ io.Reader }{source}}[c.Source]
	if !isKnown || body == nil {
		t.Fatal("an unknown case")
	}
	expect := func(call string, err error, saved bool) {
		want := []byte("old")
		if saved {
			want = whole
		}
		if got := objects.Get(name); (err == nil) != saved || !bytes.Equal(got, want) {
			t.Fatalf("%s gave %v, and left %d bytes", call, err, len(got))
		}
	}
	objects.Put(name, []byte("old"))
	expect("the upload", upload(ctx, name, body), c.Saved)
	if c.RepeatSaved != nil {
		expect("its repeat", upload(t.Context(), name, body), *c.RepeatSaved)
	}
}

// TryReads runs the table's reads. While setOutage is on, no read may get through.
func TryReads(t *testing.T, objects Objects, open func(name string) io.ReadCloser, remove func(name string), setOutage func(bool)) {
	for _, c := range loadTransfers(t).Reads {
		t.Run(c.Event, func(t *testing.T) {
			name, whole := t.Name(), noise(20<<20)
			objects.Put(name, whole)
			reader := open(name)
			defer reader.Close()
			var got bytes.Buffer
			if _, err := io.CopyN(&got, reader, 1000); err != nil {
				t.Fatal(err)
			}
			map[string]func(){
				"is replaced": func() { objects.Put(name, []byte("new")) },
				"is deleted":  func() { remove(name) },
				"times out":   func() { setOutage(true) },
			}[c.Event]()
			_, err := io.Copy(&got, reader)
			if setOutage(false); (err != nil) != c.MayFail {
				t.Fatalf("the read gave %v", err)
			}
			if _, err = io.Copy(&got, reader); !bytes.HasPrefix(whole, got.Bytes()) || (err == nil && got.Len() < len(whole)) {
				t.Fatalf("it gave %d bytes that are not the object's, and then %v", got.Len(), err)
			}
		})
	}
}

type file interface {
	io.ReadSeeker
	Stat() (os.FileInfo, error)
}

// halfway is a file that meets its event once, when so many bytes have been read.
type halfway struct {
	file
	left  int
	event func() error
}

func (h *halfway) Read(p []byte) (int, error) {
	if event := h.event; event != nil && h.left == 0 {
		h.event = nil
		if err := event(); err != nil {
			return 0, err
		}
	} else if event != nil {
		p = p[:min(len(p), h.left)]
	}
	n, err := h.file.Read(p)
	h.left -= n
	return n, err
}

// slowContext stays at the moment when a context has ended, and has yet to cancel its children.
type slowContext struct {
	context.Context
	done chan struct{}
}

func (c *slowContext) Done() <-chan struct{} { return c.done }

func (c *slowContext) AfterFunc(func()) func() bool { return func() bool { return true } }

func (c *slowContext) Err() error {
	select {
	case <-c.done:
		return context.Canceled
	default:
		return nil
	}
}

func noise(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

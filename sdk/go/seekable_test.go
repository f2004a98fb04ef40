package keelhaul_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

// changingFile is changed once, just before the first read of it.
type changingFile struct {
	*os.File
	change func()
}

func (f changingFile) Read(p []byte) (int, error) { f.change(); return f.File.Read(p) }

func (f changingFile) ReadAt(p []byte, at int64) (int, error) {
	f.change()
	return f.File.ReadAt(p, at)
}

func TestP2cAFileThatChangesIsNotSaved(t *testing.T) {
	s, path := newStore(t), filepath.Join(t.TempDir(), "film")
	s.put("a", []byte("old"))
	long := time.Now().Add(-time.Hour)
	rewrite := func(size int64) { must(0, os.WriteFile(path, bytes.Repeat([]byte{1}, int(size)), 0o600)) }
	changes := map[string]func(size int64){
		"shrinks":      func(size int64) { must(0, os.Truncate(path, size/2)) },
		"is rewritten": rewrite,
	}
	if runtime.GOOS == "linux" {
		changes["keeps its time"] = func(size int64) {
			time.Sleep(20 * time.Millisecond) // a file's times move in ticks
			rewrite(size)
			must(0, os.Chtimes(path, long, long))
		}
	}
	for name, change := range changes {
		for _, size := range []int64{100, 4 * part} {
			puts := map[string]func(changingFile) error{
				"Put":         func(f changingFile) error { return errorOf(s.Put(t.Context(), s.bucket, "a", f, nil)) },
				"PutParallel": func(f changingFile) error { return errorOf(s.PutParallel(t.Context(), s.bucket, "a", f, size, nil)) },
			}
			if name == "shrinks" {
				puts["Put with no Stat"] = func(f changingFile) error {
					return errorOf(s.Put(t.Context(), s.bucket, "a", struct{ io.ReadSeeker }{f}, nil))
				}
			}
			for verb, put := range puts {
				must(0, os.WriteFile(path, make([]byte, size), 0o600))
				must(0, os.Chtimes(path, long, long))
				file := must(os.Open(path))
				if err := put(changingFile{file, sync.OnceFunc(func() { change(size) })}); !errors.Is(err, keelhaul.ErrFailed) {
					t.Errorf("%s of a file of %d bytes that %s: %v", verb, size, name, err)
				}
				file.Close()
			}
		}
	}
	s.expect("a", []byte("old"))
}

// timeless is edited once its first byte has been read, and no description of it shows that.
type timeless struct {
	*os.File
	first fs.FileInfo
	edit  func()
}

func (f timeless) Stat() (fs.FileInfo, error) { return f.first, nil }

func (f timeless) Read(p []byte) (int, error) { defer f.edit(); return f.File.Read(p) }

func (f timeless) ReadAt(p []byte, at int64) (int, error) {
	if at == 0 {
		defer f.edit()
	}
	return f.File.ReadAt(p, at)
}

func TestP2cAnEditThatMovesNoTimeIsNotSaved(t *testing.T) {
	s, path := newStore(t), filepath.Join(t.TempDir(), "film")
	for _, size := range []int64{100, 4 * part} {
		for _, put := range []func(timeless) error{
			func(f timeless) error { return errorOf(s.Put(t.Context(), s.bucket, "a", f, nil)) },
			func(f timeless) error { return errorOf(s.PutParallel(t.Context(), s.bucket, "a", f, size, nil)) },
			func(f timeless) error {
				return errorOf(s.Put(t.Context(), s.bucket, "a", io.NewSectionReader(f, 0, size-1), nil))
			},
		} {
			file := must(os.Create(path))
			must(0, file.Truncate(size))
			edit := sync.OnceFunc(func() { must(file.WriteAt([]byte{1}, 0)) })
			if err := put(timeless{file, must(file.Stat()), edit}); !errors.Is(err, keelhaul.ErrFileChanged) {
				t.Errorf("a file of %d bytes: %v", size, err)
			}
			must(file.Seek(0, io.SeekStart))
			if err := put(timeless{file, must(file.Stat()), edit}); err != nil {
				t.Errorf("the same file, left alone: %v", err)
			}
			file.Close()
		}
	}
}

// idleSeeker is a stream whose Seek succeeds, and does nothing.
type idleSeeker struct{ io.Reader }

func (idleSeeker) Seek(int64, int) (int64, error) { return 0, nil }

func TestP2cAStreamThatOnlySeemsToSeekIsSavedWhole(t *testing.T) {
	s := newStore(t)
	for _, size := range []int{0, 100, 1 << 20} {
		data := random(size)
		must(s.Put(t.Context(), s.bucket, "a", idleSeeker{bytes.NewReader(data)}, nil))
		s.expect("a", data)
	}
}

func TestAWriterKeepsTheAttributesThatItWasCreatedWith(t *testing.T) {
	s := newStore(t)
	options := &keelhaul.PutOptions{Metadata: keelhaul.Metadata{Attributes: map[string]string{"height": "360"}}}
	writer := s.Create(t.Context(), s.bucket, "a", options)
	options.Attributes["height"] = "1080"
	must(writer.Write([]byte("frames")))
	must(0, writer.Close())
	if height := must(s.Stat(t.Context(), s.bucket, "a", nil)).Attributes["height"]; height != "360" {
		t.Errorf("its height is %s", height)
	}
}

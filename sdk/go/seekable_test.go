package keelhaul_test

import (
	"bytes"
	"errors"
	"io"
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

package keelhaul_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func TestP2cAFileThatIsEditedThroughAMappingIsNotSaved(t *testing.T) {
	s, path := newStore(t), filepath.Join(t.TempDir(), "film")
	must(0, os.WriteFile(path, make([]byte, block), 0o600))
	file := must(os.OpenFile(path, os.O_RDWR, 0))
	defer file.Close()
	mapping := must(syscall.Mmap(int(file.Fd()), 0, block, syscall.PROT_WRITE, syscall.MAP_SHARED))
	defer syscall.Munmap(mapping)
	store := func() {
		time.Sleep(20 * time.Millisecond) // a file's times move in ticks
		mapping[0]++
	}
	store()
	before := must(file.Stat())
	must(0, file.Sync())
	if store(); must(file.Stat()).ModTime().Equal(before.ModTime()) {
		t.Skip("this file system never notes a store to a mapping")
	}
	_, err := s.Put(t.Context(), s.bucket, "a", changingFile{file, store}, nil)
	expectFailure(t, err, keelhaul.ErrFileChanged)
}

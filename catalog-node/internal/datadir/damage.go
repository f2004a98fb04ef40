package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

const crashFile = etcdFolder + "/crash"

// TakeCrash returns the crash that the last run blamed on etcd's files, if any.
// The note is used up, so that a member which cannot be refilled gives its files
// another chance when it is restarted.
func (d *Dir) TakeCrash() error {
	path := filepath.Join(d.Path, crashFile)
	note, _ := os.ReadFile(path)
	_ = os.Remove(path)
	if len(note) == 0 {
		return nil
	}
	firstLine, _, _ := strings.Cut(string(note), "\n")
	return errors.New(firstLine)
}

// BlameCrashes makes a crash of this process count as damage, until stop is
// called. A damaged database can crash any of etcd's goroutines, where nothing
// can catch it, and would do so at every start.
func (d *Dir) BlameCrashes() (stop func()) {
	// On a full disk we go without.
	if note, err := os.Create(filepath.Join(d.Path, crashFile)); err == nil {
		_ = debug.SetCrashOutput(note, debug.CrashOptions{})
		note.Close()
	}
	return func() { _ = debug.SetCrashOutput(nil, debug.CrashOptions{}) }
}

// settle makes the disk and the cache agree about a file. After a crash its tail
// may be in the cache only. After a failed sync, so may pages that the kernel
// calls clean and will never write; those are dropped.
func settle(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Sync(); err != nil {
		return err
	}
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}

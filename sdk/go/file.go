package keelhaul

import (
	"fmt"
	"io"
	"io/fs"
	"time"
)

type statter interface{ Stat() (fs.FileInfo, error) }

// watchedFile tells whether a source has changed since its upload began. The zero value is for a
// source that is no regular file, and never says so.
type watchedFile struct {
	file   statter
	before fs.FileInfo
}

// section is a part of a source that is being watched already.
type section struct {
	*io.SectionReader
	watched watchedFile
}

func watchFile(body any) watchedFile {
	switch body := body.(type) {
	case section:
		return body.watched
	case statter:
		// A source that cannot be described is still held to its length.
		if before, err := body.Stat(); err == nil && before.Mode().IsRegular() {
			exposeMappedWrites(body, before)
			return watchedFile{body, before}
		}
	}
	return watchedFile{}
}

// exposeMappedWrites makes the next store through a mapping move the file's times. Only the first
// to each page does, until that page is written back, which takes the kernel about half a minute.
func exposeMappedWrites(file any, now fs.FileInfo) {
	if file, ok := file.(interface{ Sync() error }); ok && time.Since(now.ModTime()) < 2*time.Minute {
		_ = file.Sync() // some file systems cannot, and those have nothing to write back
	}
}

// expectUnchanged is for the last moment at which a mix of two states of the file can be kept out.
func (w watchedFile) expectUnchanged() error {
	if w.file == nil {
		return nil
	}
	now, err := w.file.Stat()
	if err != nil {
		return fmt.Errorf("reading the source: %w", err)
	}
	if now.Size() != w.before.Size() || !now.ModTime().Equal(w.before.ModTime()) || wasTouched(w.before, now) {
		return ErrFileChanged
	}
	return nil
}

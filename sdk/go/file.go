package keelhaul

import (
	"fmt"
	"io"
	"io/fs"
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
			return watchedFile{body, before}
		}
	}
	return watchedFile{}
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

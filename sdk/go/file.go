package keelhaul

import (
	"context"
	"fmt"
	"io"
	"io/fs"

	"github.com/keelhaul/keelhaul/sdk/go/internal/checksum"
)

type statter interface{ Stat() (fs.FileInfo, error) }

// watchedFile tells whether a source has changed since its upload began. The zero value is for a
// source that is no regular file, and never says so.
type watchedFile struct {
	file   statter
	before fs.FileInfo
	// isSlice says that the body is only some of the file, the rest of which may change.
	isSlice bool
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
	case *io.SectionReader:
		outer, _, _ := body.Outer()
		if _, isPart := outer.(section); !isPart {
			watched := watchFile(outer)
			watched.isSlice = true
			return watched
		}
	case statter:
		// A source that cannot be described is still held to its length.
		if before, err := body.Stat(); err == nil && before.Mode().IsRegular() {
			return watchedFile{file: body, before: before}
		}
	}
	return watchedFile{}
}

// expectUnchanged is for the last moment at which a mix of two states of the file can be kept out.
// No time of a file proves that it is unchanged, so what was sent is compared with the body, read
// again. If the two agree, they show the file as it was at the moment between them.
func (w watchedFile) expectUnchanged(ctx context.Context, sent checksum.Prefix, again io.Reader) error {
	if w.file == nil {
		return nil
	}
	now, err := w.file.Stat()
	if err != nil {
		return fmt.Errorf("reading the source: %w", err)
	}
	hasMoved := now.Size() != w.before.Size() || !now.ModTime().Equal(w.before.ModTime()) || wasTouched(w.before, now)
	if hasMoved && !w.isSlice {
		return ErrFileChanged
	}
	if w.before.Size() == 0 && now.Size() == 0 { // so says what is in /proc, which is made anew for each reader
		return nil
	}
	var found checksum.Prefix
	for block := make([]byte, min(sent.Size+1, blockSize)); err != io.EOF; {
		if err := ctx.Err(); err != nil {
			return err
		}
		var n int
		if n, err = again.Read(block); err != nil && err != io.EOF {
			return fmt.Errorf("reading the source: %w", err)
		}
		found = found.Add(block[:n])
	}
	if found != sent {
		return ErrFileChanged
	}
	return nil
}

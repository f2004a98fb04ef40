package keelhaul

import (
	"context"
	"fmt"
	"io"

	"github.com/keelhaul/keelhaul/sdk/go/internal/budget"
	"github.com/keelhaul/keelhaul/sdk/go/internal/checksum"
	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
)

// seekable is a source that can be read again, so it holds only the piece that is being sent.
type seekable struct {
	file    io.ReadSeeker
	memory  *budget.Budget
	origin  int64  // where the body begins in file
	length  uint64 // as it seemed at first; one in /proc says 0, so the body may be longer
	watched watchedFile

	read    checksum.Prefix
	atEnd   bool
	pages   []*budget.Page
	charged int
}

// newSeekable returns nil if body cannot seek, as a pipe cannot although it is an *os.File.
func newSeekable(body io.Reader, memory *budget.Budget) *seekable {
	file, ok := body.(io.ReadSeeker)
	if !ok {
		return nil
	}
	watched := watchFile(body)
	origin, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil
	}
	end, err := file.Seek(0, io.SeekEnd)
	if err != nil || end == origin && !moves(file, origin) {
		return nil
	}
	return &seekable{file: file, memory: memory, origin: origin, length: uint64(max(end-origin, 0)), watched: watched}
}

// moves tells an empty file from a stream whose Seek succeeds and does nothing, as a tape's does, or
// that of a pipe in AWS's ReadSeekCloser.
func moves(file io.Seeker, origin int64) bool {
	if _, err := file.Seek(origin+1, io.SeekStart); err != nil {
		return false
	}
	at, err := file.Seek(0, io.SeekCurrent)
	return err != nil || at != origin
}

func (s *seekable) rereadable() bool { return true }

func (s *seekable) begin(u *upload) (*piece, error) {
	if err := s.rewind(); err != nil || u.commitBegun || s.length > mux.SmallBody*blockSize {
		return nil, err
	}
	whole, err := s.fill(u, mux.SmallBody+1)
	if err != nil || whole.last {
		return &whole, err
	}
	return nil, s.rewind() // memory is short, or the file has grown
}

// skip reads the prefix rather than seek past it, for the file may have changed (O-30).
func (s *seekable) skip(u *upload, saved checksum.Prefix) error {
	for s.read.Size < saved.Size && !s.atEnd {
		if _, err := s.fill(u, int(min(blocksIn(saved.Size-s.read.Size), mux.SmallBody))); err != nil {
			return err
		}
	}
	if s.read != saved {
		return errOtherBytes
	}
	return nil
}

func (s *seekable) next(u *upload) (piece, error) {
	if _, err := u.checkpoint(); err != nil {
		return piece{}, err
	}
	return s.fill(u, mux.SmallBody)
}

// fill reads at most so many blocks, and fewer if memory is short. The first is outside the
// budget, so that an upload can always go on.
func (s *seekable) fill(u *upload, most int) (piece, error) {
	defer u.keepKey()()
	s.release()
	if err := u.ctx.Err(); err != nil {
		return piece{}, err
	}
	if s.read.Size <= s.length {
		most = int(min(uint64(most), (s.length-s.read.Size)/blockSize+1))
	}
	s.charged = s.memory.Take(most-1, 1)
	next := piece{offset: s.read.Size}
	for len(s.pages) <= s.charged && !s.atEnd {
		page := budget.NewPage()
		s.pages = append(s.pages, page)
		n, err := readBlock(s.file, page[:blockSize])
		if s.atEnd = err == io.EOF; err != nil && !s.atEnd {
			return piece{}, fmt.Errorf("reading the source: %w", err)
		}
		if n > 0 {
			next.blocks = append(next.blocks, page[:n])
			s.read = s.read.Add(page[:n])
		}
	}
	if s.atEnd {
		if err := s.expectWhole(u.ctx); err != nil {
			return piece{}, err
		}
	}
	next.through, next.last = s.read, s.atEnd
	next.more = blocksIn(s.length - min(s.read.Size, s.length))
	return next, nil
}

// copyOnce gives the whole body to w, for an upload that keeps what it has sent.
func (s *seekable) copyOnce(ctx context.Context, w io.Writer) error {
	if err := s.rewind(); err != nil {
		return err
	}
	if _, err := io.Copy(io.MultiWriter(w, &s.read), s.file); err != nil {
		return err
	}
	return s.expectWhole(ctx)
}

// expectWhole fails unless the end of the file, which has been reached, is the end of the body.
func (s *seekable) expectWhole(ctx context.Context) error {
	if s.read.Size < s.length {
		return fmt.Errorf("%w: the source ended after %d of %d bytes", ErrSizeMismatch, s.read.Size, s.length)
	}
	if s.watched.file == nil {
		return nil
	}
	if err := s.seekOrigin(); err != nil {
		return err
	}
	return s.watched.expectUnchanged(ctx, s.read, s.file)
}

func (s *seekable) rewind() error {
	s.release()
	s.read, s.atEnd = checksum.Prefix{}, false
	return s.seekOrigin()
}

func (s *seekable) seekOrigin() error {
	if _, err := s.file.Seek(s.origin, io.SeekStart); err != nil {
		return fmt.Errorf("rewinding the source: %w", err)
	}
	return nil
}

func (s *seekable) release() {
	for _, page := range s.pages {
		page.Recycle()
	}
	s.memory.Release(s.charged)
	s.pages, s.charged = s.pages[:0], 0
}

// readBlock is io.ReadFull, except that a source's own io.ErrUnexpectedEOF is not confused with a
// clean end, which would commit half a body.
func readBlock(from io.Reader, block []byte) (n int, err error) {
	for n < len(block) && err == nil {
		var read int
		read, err = from.Read(block[n:])
		n += read
	}
	return n, err
}

func blocksIn(size uint64) uint64 { return (size + blockSize - 1) / blockSize }

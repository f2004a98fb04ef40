package khblob

import (
	"context"
	"sync"
	"time"

	"gocloud.dev/blob/driver"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

// Most readers are closed as soon as they have been read, and so need no keeper.
const keepAfter = 500 * time.Millisecond

// A series is the readers of ours that one of the CDK's uses in turn. After a seek it opens the next, and
// then closes the last.
type series struct {
	mu   sync.Mutex
	open int
	// keeper is never read. It keeps the version, since the others do so only until their last byte.
	keeper *keelhaul.Reader
}

// keep gives the series a keeper, unless it has one or has ended. If that fails, the next seek tries again.
func (s *series) keep(get func() (*keelhaul.Reader, error)) {
	if !s.offer(nil) {
		return
	}
	// No lock is held meanwhile, or a Close would wait for the cluster.
	if keeper, err := get(); err == nil && !s.offer(keeper) {
		keeper.Close()
	}
}

// offer reports whether the series lacked a keeper, in which case it takes this one.
func (s *series) offer(keeper *keelhaul.Reader) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	lacks := s.open > 0 && s.keeper == nil
	if lacks {
		s.keeper = keeper
	}
	return lacks
}

// add changes the count of its open readers, and returns that.
func (s *series) add(readers int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open += readers; s.open == 0 && s.keeper != nil {
		s.keeper.Close()
	}
	return s.open
}

type reader struct {
	*keelhaul.Reader
	left   int64
	atEnd  func()
	finish func()
}

func (b *bucket) join(ctx context.Context, key string, opts *driver.ReaderOptions, r *keelhaul.Reader) *reader {
	found, _ := b.open.LoadOrStore(opts, new(series))
	s := found.(*series)
	keep := func() {
		s.keep(func() (*keelhaul.Reader, error) {
			return b.client.Get(ctx, b.name, key, &keelhaul.GetOptions{Version: r.Info().Version, Range: keelhaul.Last(1)})
		})
	}
	if s.add(1) > 1 {
		keep()
	}
	start, end := r.Range()
	return &reader{r, end - start, sync.OnceFunc(func() { time.AfterFunc(keepAfter, keep) }), sync.OnceFunc(func() {
		if s.add(-1) == 0 {
			b.open.Delete(opts)
		}
	})}
}

func (r *reader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if r.left -= int64(n); r.left == 0 {
		r.atEnd()
	}
	return n, err
}

func (r *reader) Close() error {
	r.finish()
	return r.Reader.Close()
}

package khblob

import (
	"context"
	"sync"

	"gocloud.dev/blob/driver"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

// A series is the readers of ours that one of the CDK's uses in turn. After a seek it opens the next, and
// then closes the last.
type series struct {
	open int
	// keeper is never read. It keeps the version, since none of the others may last long enough to.
	keeper *keelhaul.Reader
}

func (b *bucket) join(ctx context.Context, key string, opts *driver.ReaderOptions, r *keelhaul.Reader) reader {
	found, _ := b.open.LoadOrStore(opts, new(series))
	s := found.(*series)
	if s.open++; s.open > 1 && s.keeper == nil {
		// If this fails, the next seek tries again.
		s.keeper, _ = b.client.Get(ctx, b.name, key, &keelhaul.GetOptions{Version: r.Info().Version, Range: keelhaul.Last(1)})
	}
	return reader{r, sync.OnceFunc(func() {
		if s.open--; s.open == 0 {
			b.open.Delete(opts)
			if s.keeper != nil {
				s.keeper.Close()
			}
		}
	})}
}

func (r reader) Close() error {
	r.leave()
	return r.Reader.Close()
}

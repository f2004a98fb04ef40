//go:build unix

package keelhaul_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

func TestP4fALargeDownloadComesInRangesThatAreHeldToItsChecksum(t *testing.T) {
	var laterRanges, damage atomic.Uint64
	s, data := newStore(t), random(33*mib+5)
	s.put("a", data)
	s = s.with(through(t, func(fromClient bool, f *frame.Frame) bool {
		if !fromClient && f.Type == frame.Head {
			rewrite(f, new(pb.GetStart), func(head *pb.GetStart) {
				if head.Object.Checksum ^= damage.Load(); head.Start > 16*mib {
					laterRanges.Add(1)
				}
			})
		}
		return true
	}), func(c *keelhaul.Config) { c.Connections = 2 })

	file := must(os.Create(filepath.Join(t.TempDir(), "a")))
	defer file.Close()
	must(s.GetParallel(t.Context(), s.bucket, "a", file, nil))
	if !bytes.Equal(must(os.ReadFile(file.Name())), data) || laterRanges.Load() == 0 {
		t.Errorf("the file differs, or came in one range: %d", laterRanges.Load())
	}
	if got, _, err := s.GetBytes(t.Context(), s.bucket, "a", &keelhaul.GetOptions{Range: keelhaul.From(7)}); !bytes.Equal(got, data[7:]) {
		t.Errorf("the range differs: %v", err)
	}
	damage.Store(1)
	if _, _, err := s.GetBytes(t.Context(), s.bucket, "a", nil); !errors.Is(err, keelhaul.ErrCorrupt) {
		t.Errorf("a wrong checksum gave %v", err)
	}
}

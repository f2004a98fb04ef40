//go:build unix

package keelhaul_test

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
)

// readAtLeisure asks for a block in each 100 ms.
func readAtLeisure(r io.Reader) (got []byte, err error) {
	block := make([]byte, frame.BlockSize)
	for due := time.Now(); err == nil; time.Sleep(time.Until(due)) {
		var n int
		n, err = r.Read(block)
		got, due = append(got, block[:n]...), due.Add(100*time.Millisecond)
	}
	return got, err
}

// No block is late, and no ping either: a slow gateway only sends half of what its downloads ask for.
func TestO80AConnectionIsRelievedOnlyIfAnotherGatewayDeliversMore(t *testing.T) {
	for name, slow := range map[string][]string{"one is slow": {"a:1"}, "both are": {"a:1", "b:1"}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const each = 12
				var isStruck atomic.Bool
				s, data := simulated(t, time.Minute, func(gateway string, fromClient bool, f *frame.Frame) bool {
					if isStruck.Load() && !fromClient && f.Type == frame.Data && slices.Contains(slow, gateway) {
						time.Sleep(200 * time.Millisecond / each)
					}
					return true
				}, twoGateways, func(c *keelhaul.Config) { c.Connections = 2 }), random(12*mib)
				s.put("a", data)
				s.workUntil("both gateways are used", spread)
				var downloads sync.WaitGroup
				began, hasLeft := time.Now(), false
				for range 2 * each {
					download := must(s.Get(t.Context(), s.bucket, "a", nil))
					downloads.Go(func() {
						if got, err := readAtLeisure(download); err != io.EOF || !bytes.Equal(got, data) {
							t.Errorf("got %d bytes: %v", len(got), err)
						}
					})
				}
				isStruck.Store(true)
				for range 60 {
					time.Sleep(time.Second)
					hasLeft = hasLeft || !spread(s.Addresses())
				}
				downloads.Wait()
				// At half of their pace they take 151 s.
				if took := time.Since(began); hasLeft != (len(slow) == 1) || hasLeft && took > 120*time.Second {
					t.Errorf("they took %v, and a gateway was left: %v", took, hasLeft)
				}
			})
		})
	}
}

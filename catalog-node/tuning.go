package main

import (
	"os"
	"runtime"
)

const (
	// One Raft group keeps only a few threads busy. Further ones add nothing
	// but wake-ups and spinning; journal/catalog-node-tuning.md has the figures.
	defaultThreads = 2

	// The collector runs whenever the heap has doubled, which for a small shard
	// is many times a second. Ballast counts as heap, but is never touched and
	// so takes no memory. A higher GOGC would multiply a full shard's gigabytes.
	ballastBytes = 32 << 20
)

var ballast []byte

// tuneRuntime sets the Go runtime's defaults. GOMAXPROCS and GOGC in the
// environment still win.
func tuneRuntime(threads int) {
	if threads == 0 {
		threads = min(defaultThreads, runtime.GOMAXPROCS(0))
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(threads)
	}
	if os.Getenv("GOGC") == "" {
		ballast = make([]byte, ballastBytes)
	}
}

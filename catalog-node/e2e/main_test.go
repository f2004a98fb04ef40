// Package e2e tests shards of real keelhaul-catalog processes on loopback.
package e2e

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

// The program as it ships, and with its planted defects.
var program, defectiveProgram string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "keelhaul-catalog-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	program, defectiveProgram = filepath.Join(dir, "sound"), filepath.Join(dir, "defective")
	build(program, "")
	build(defectiveProgram, "defects")
	m.Run()
}

// noteSources lists the program's source folders. "go test" knows nothing of
// the builds above, and would reuse a cached pass unless a test did this.
var noteSources = sync.OnceValue(func() error {
	return filepath.WalkDir("..", func(_ string, _ fs.DirEntry, err error) error { return err })
})

func build(output, tags string) {
	command := exec.Command("go", "build", "-ldflags=-s -w", "-tags", tags, "-o", output, "..")
	if text, err := command.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, text))
	}
}

// Package e2e tests shards of real keelhaul-catalog processes on loopback.
package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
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

func build(output, tags string) {
	command := exec.Command("go", "build", "-ldflags=-s -w", "-tags", tags, "-o", output, "..")
	if text, err := command.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, text))
	}
}

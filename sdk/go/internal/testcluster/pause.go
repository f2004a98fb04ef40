//go:build unix

package testcluster

import (
	"bytes"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"
)

// Pause freezes a node until the test ends. SIGSTOP takes hold only when one of the node's threads
// has had a core, so it waits for that.
func (c *Cluster) Pause(t testing.TB, node Node) {
	t.Helper()
	if err := syscall.Kill(node.PID, syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := syscall.Kill(node.PID, syscall.SIGCONT); err != nil {
			t.Error(err)
		}
	})
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.PID))
		if bytes.Contains(stat, []byte(") T ")) {
			return
		}
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("%s has not stopped: %v", node.Name, err)
		}
	}
}

// Package testcluster runs real clusters for tests, through the keelhaul binary.
package testcluster

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
)

// Cluster is a cluster on loopback ports, with one process a node.
type Cluster struct {
	Dir string
}

// Node is a line of `keelhaul cluster status`.
type Node struct {
	Name, Role, Address, Log string
	PID                      int
}

// Binary is $KEELHAUL_BIN, or else what `make debug` builds.
func Binary() string {
	_, here, _, _ := runtime.Caller(0)
	target := cmp.Or(os.Getenv("CARGO_TARGET_DIR"), filepath.Join(here, "../../../../../target"))
	return cmp.Or(os.Getenv("KEELHAUL_BIN"), filepath.Join(target, "debug/keelhaul"))
}

// Main starts a cluster, runs a package's tests with $KEELHAUL_CONFIG set for it, and exits.
// The tests fail if a node has panicked, or has ended by itself.
func (c *Cluster) Main(m *testing.M) {
	code, err := c.serve(m)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		code = 1
	}
	os.Exit(code)
}

func (c *Cluster) serve(m *testing.M) (code int, err error) {
	if _, err := os.Stat(Binary()); err != nil {
		return 0, fmt.Errorf("run `make debug`, or set KEELHAUL_BIN: %w", err)
	}
	if c.Dir, err = os.MkdirTemp("", "keelhaul-go-"); err != nil {
		return 0, err
	}
	// A panic or a timeout skips deferred calls, so another process cleans up when its input closes.
	janitor := exec.Command("sh", "-c", `trap '' INT TERM; read -r _; "$0" cluster down "$1"; rm -rf "$1"`, Binary(), c.Dir)
	alive, err := janitor.StdinPipe()
	if err := cmp.Or(err, janitor.Start()); err != nil {
		return 0, err
	}
	defer janitor.Wait()
	defer alive.Close()
	if _, err := Run("cluster", "up", c.Dir, "--gateways", "2", "--detach"); err != nil {
		return 0, err
	}
	os.Setenv("KEELHAUL_CONFIG", filepath.Join(c.Dir, "client.toml"))
	code = m.Run()
	return code, c.crashes()
}

// crashes says what the tests cannot see, since a client tries again when a node fails it.
func (c *Cluster) crashes() error {
	nodes, err := c.nodes()
	for _, node := range nodes {
		log, readErr := os.ReadFile(node.Log)
		err = errors.Join(err, readErr)
		if at := bytes.Index(log, []byte("panicked at")); at >= 0 {
			err = errors.Join(err, fmt.Errorf("%s has %.300s", node.Name, log[at:]))
		}
		if node.PID == 0 {
			err = errors.Join(err, fmt.Errorf("%s has ended by itself: %s", node.Name, log[max(len(log)-1000, 0):]))
		}
	}
	return err
}

func (c *Cluster) nodes() ([]Node, error) {
	var status struct{ Nodes []Node }
	out, err := Run("cluster", "status", c.Dir, "--json")
	err = cmp.Or(err, json.Unmarshal(out, &status))
	return status.Nodes, err
}

// Run runs the binary, and returns its output.
func Run(args ...string) ([]byte, error) {
	out, err := exec.Command(Binary(), args...).Output()
	if exit, ok := err.(*exec.ExitError); ok {
		err = fmt.Errorf("keelhaul %v: %w: %s", args, err, exit.Stderr)
	}
	return out, err
}

// Node returns the node that listens at address.
func (c *Cluster) Node(t testing.TB, address string) Node {
	t.Helper()
	nodes, err := c.nodes()
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range nodes {
		if node.Address == address && node.PID != 0 {
			return node
		}
	}
	t.Fatalf("no node is running at %s", address)
	return Node{}
}

// Kill ends a node without warning, and starts it again after the test.
func (c *Cluster) Kill(t testing.TB, node Node) {
	t.Helper()
	process, err := os.FindProcess(node.PID)
	if err == nil {
		err = process.Kill()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if _, err := Run("cluster", "start", c.Dir, node.Name); err != nil {
			t.Error(err)
		}
	})
}

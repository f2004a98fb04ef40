"""One Go CDK `blob.Reader` gives bytes of two versions, if it seeks after an overwrite."""

import subprocess

import scene

PROGRAM = r"""
package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"

	"gocloud.dev/blob"

	_ "github.com/keelhaul/keelhaul/sdk/go/khblob"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx := context.Background()
	bucket := must(blob.OpenBucket(ctx, "kh://b"))
	for _, next := range []struct {
		label string
		size  int
		seek  bool
	}{{"no-seek", 1_000_000, false}, {"seek", 1_000_000, true}, {"seek-and-shorter", 100, true}} {
		must(0, bucket.WriteAll(ctx, "film", bytes.Repeat([]byte("A"), 1_000_000), nil))
		r := must(bucket.NewReader(ctx, "film", nil))
		head := make([]byte, 1000)
		must(io.ReadFull(r, head))
		must(0, bucket.WriteAll(ctx, "film", bytes.Repeat([]byte("B"), next.size), nil))
		wanted := 1_000_000
		if next.seek {
			must(r.Seek(500_000, io.SeekStart))
			wanted = 501_000
		}
		rest, err := io.ReadAll(r)
		all := append(head, rest...)
		old, newer := bytes.Count(all, []byte("A")), bytes.Count(all, []byte("B"))
		verdict := "right"
		if newer > 0 || (err == nil && old != wanted) {
			verdict = "WRONG"
		}
		fmt.Printf("%s %s: %d old bytes and %d new, of %d wanted; Size() %d; error %v\n", verdict, next.label, old, newer, wanted, r.Size(), err)
		r.Close()
	}
}
"""


def scenario(cluster):
    done = subprocess.run(
        [scene.build_go(cluster.work, PROGRAM)], capture_output=True, text=True, timeout=60
    )
    print(done.stdout, end="")
    scene.need(done.returncode == 0 and done.stdout.startswith("right no-seek"), done.stderr)
    if "WRONG" in done.stdout:
        return "one reader mixed two versions, or ended short, with no error"


scene.main(scenario)

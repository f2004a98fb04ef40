"""The Go CDK's `Bucket.Upload` replaces a good object with a partial one when its source fails."""

import subprocess

import scene

PROGRAM = r"""
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"testing/iotest"

	"gocloud.dev/blob"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/khblob"
)

func main() {
	ctx := context.Background()
	client, err := keelhaul.Open("")
	if err != nil {
		log.Fatal(err)
	}
	bucket := khblob.OpenBucket(client, "b")
	failing := func() io.Reader {
		return io.MultiReader(bytes.NewReader(make([]byte, 300_000)), iotest.ErrReader(errors.New("the source broke")))
	}
	try := func(name string, upload func() error) {
		if err := bucket.WriteAll(ctx, name, bytes.Repeat([]byte("x"), 1_000_000), nil); err != nil {
			log.Fatal(err)
		}
		failure := upload()
		now, err := bucket.ReadAll(ctx, name)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s %d bytes remain of 1000000, after the error: %v\n", name, len(now), failure)
	}
	try("Client.Put", func() error { _, err := client.Put(ctx, "b", "Client.Put", failing(), nil); return err })
	try("Bucket.Upload", func() error {
		return bucket.Upload(ctx, "Bucket.Upload", failing(), &blob.WriterOptions{ContentType: "video/mp4"})
	})
}
"""


def scenario(cluster):
    done = subprocess.run(
        [scene.build_go(cluster.work, PROGRAM)], capture_output=True, text=True, timeout=60
    )
    print(done.stdout, end="")
    scene.need(done.returncode == 0, done.stderr)
    sizes = {line.split()[0]: int(line.split()[1]) for line in done.stdout.splitlines()}
    scene.need(sizes["Client.Put"] == 1_000_000, "the control lost the old object")
    if sizes["Bucket.Upload"] != 1_000_000:
        return (
            f"Upload returned an error, but replaced the object with {sizes['Bucket.Upload']} bytes"
        )


scene.main(scenario)

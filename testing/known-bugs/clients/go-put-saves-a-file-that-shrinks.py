"""Go's `Put` reports success for a file that is truncated during its upload, and saves a prefix.

`ffmpeg -y` and the shell's `>` both truncate a file that they write again. The control is
`keelhaul cp`, which fails and keeps the old object.
"""

import os
import subprocess
import time

import scene

PROGRAM = r"""
package main

import (
	"context"
	"log"
	"os"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func main() {
	client, err := keelhaul.Open(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	file, err := os.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	if _, err := client.Put(context.Background(), "b", "film", file, nil); err != nil {
		log.Fatal(err)
	}
}
"""


def scenario(cluster):
    path, relay = cluster.work / "film", scene.Relay(cluster.addresses()[0], rate=8e6)
    config = cluster.variant("relayed", gateways=[relay.address], discover=False)
    commands = {
        "keelhaul cp": [scene.KEELHAUL, "cp", path, "kh://b/film", "--config", config],
        "Go's Put": [scene.build_go(cluster.work, PROGRAM), path, config],
    }
    sizes = {}
    for label, command in commands.items():
        scene.must("cp", "-", "kh://b/film", input="old")
        path.write_bytes(bytes(40_000_000))
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as upload:
            time.sleep(1)
            os.truncate(path, 0)
        sizes[label] = len(scene.must("cat", "kh://b/film"))
        print(
            f"{label}: exit {upload.returncode}; the object has {sizes[label]} bytes, of a file of 40000000"
        )
    scene.need(sizes["keelhaul cp"] == 3, "the control failed")
    if sizes["Go's Put"] not in (3, 40_000_000):
        return "Put succeeded, and replaced the object with a prefix of the file"


scene.main(scenario)

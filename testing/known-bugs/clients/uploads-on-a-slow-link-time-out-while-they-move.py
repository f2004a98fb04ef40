"""Uploads of the Rust client that share a slow link time out, although each is still sending.

`keelhaul cp -r` sends 64 files of 1 MiB over 10 Mbit/s, which takes 54 s, with the default timeout
of 30 s. At the same time the Go client, the control, sends the same over a link of its own.
"""

import subprocess
import time

import scene

GO = r"""
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"sync"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func main() {
	client, err := keelhaul.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	var all sync.WaitGroup
	for i := range 64 {
		all.Go(func() {
			if _, err := client.PutBytes(context.Background(), "b", fmt.Sprint("go/", i), make([]byte, 1<<20), nil); err != nil {
				log.Fatal(err)
			}
		})
	}
	all.Wait()
}
"""


def scenario(cluster):
    (cluster.work / "show").mkdir()
    for number in range(64):
        (cluster.work / "show" / f"{number}.ts").write_bytes(bytes(1 << 20))
    commands = {
        "cp": [scene.KEELHAUL, "cp", "-r", "show", "kh://b/cp", "--config"],
        "go": [scene.build_go(cluster.work, GO)],
    }
    runs, began = {}, time.monotonic()
    for label, command in commands.items():
        relay = scene.Relay(cluster.addresses()[0], rate=1.25e6, buffer=16384)
        config = cluster.variant(label, gateways=[relay.address], discover=False)
        runs[label] = (
            relay,
            subprocess.Popen(
                [*command, config], cwd=cluster.work, stderr=subprocess.PIPE, text=True
            ),
        )
    try:
        for label, (relay, process) in runs.items():
            said = process.communicate(timeout=100)[1].strip()
            took, saved = time.monotonic() - began, len(cluster.names(label))
            print(
                f"{label}: exit {process.returncode} after {took:.0f} s, {relay.sent >> 20} MiB sent, {saved} of 64 saved. {said}"
            )
    finally:
        [process.kill() for _, process in runs.values()]
    scene.need(runs["go"][1].returncode == 0, "the control failed")
    if runs["cp"][1].returncode:
        return "cp -r gave up for lack of progress, while it was filling its link"


scene.main(scenario)

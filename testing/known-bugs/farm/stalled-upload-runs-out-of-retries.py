"""An upload that waits for its source adds up every lost connection, and in the end gives up.

Two gateways are restarted in turn, so one is always there, and each move of the upload succeeds.
All settings are the defaults. It is done with the command, which is the Rust library, and with the
Go library. The controls are the same uploads, with a megabyte written between restarts.
"""

import os
import time

from scene import KEELHAUL, MIB, build_go, kh, main, need

RESTARTS = 130
BODY = os.urandom(3 * MIB + RESTARTS * MIB)
GO = """package main

import (
	"context"
	"io"
	"log"
	"os"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func main() {
	log.SetFlags(0)
	client, err := keelhaul.Open("")
	if err == nil {
		_, err = client.Put(context.Background(), "b", os.Args[1], struct{ io.Reader }{os.Stdin}, nil)
	}
	if err != nil {
		log.Fatal(err)
	}
}
"""


class Upload:
    def __init__(self, cluster, name, *command):
        self.name, self.sent = name, 0
        self.process = cluster.spawn(*command, bufsize=-1)
        self.give(3 * MIB)

    def give(self, size):
        try:
            self.process.stdin.write(BODY[self.sent : self.sent + size])
            self.process.stdin.flush()
            self.sent += size
        except BrokenPipeError:
            pass

    def is_saved(self):
        said = self.process.communicate(timeout=60)[1].decode().strip().splitlines()[-1:]
        print(f"{self.name}: exit {self.process.returncode} {' '.join(said)}")
        stored = kh("cat", f"kh://b/{self.name}").stdout
        return self.process.returncode == 0 and stored == BODY[: self.sent]


def scenario(cluster):
    go = build_go(cluster.work, GO)
    stalled, moving = (
        [
            Upload(cluster, f"rust-{it}", KEELHAUL, "cp", "-", f"kh://b/rust-{it}"),
            Upload(cluster, f"go-{it}", go, f"go-{it}"),
        ]
        for it in ("stalled", "moving")
    )
    time.sleep(2)
    for count in range(1, RESTARTS + 1):
        cluster.restart(f"gateway-{count % 2}")
        time.sleep(1.5)
        for upload in moving:
            upload.give(MIB)
        if stalled[0].process.poll() is not None:
            break
    print(f"after {count} restarts:")
    need(all(it.is_saved() for it in moving), "a control failed")
    if failed := [it.name for it in stalled if not it.is_saved()]:
        return f"{' and '.join(failed)} gave up within {count} restarts, though a gateway was always serving"


main(scenario, "--gateways=2", "--storage=3")

"""A download that is paused while its gateway restarts loses a version that is replaced later.

Promises 52, 70, 85 and 142: an open download keeps its version through an overwrite, a stall and a
change of gateway. The cluster is healthy again before the object is replaced.

The command, Python and Go each read the start of an object of 40 MB, and pause. Each
should get the rest. `grace` is 5 s, in place of 2 minutes. With --control, no gateway restarts.
"""

# Takes about 50 s.

import os
import signal
import subprocess
import time

import scene

GO = """package main

import (
	"context"
	"io"
	"log"
	"os"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func main() {
	client, err := keelhaul.Open(os.Getenv("KEELHAUL_CONFIG"))
	if err != nil {
		log.Fatal(err)
	}
	download, err := client.Get(context.Background(), "b", "go", nil)
	if err == nil {
		_, err = io.Copy(struct{ io.Writer }{os.Stdout}, download)
	}
	if err != nil {
		log.Fatal(err)
	}
}
"""


def play():
    keelhaul, program = scene.library(), scene.build_go(GO)
    cluster = scene.Cluster(settings=["keeper.grace=5s"])
    body, names = os.urandom(40_000_000), ["command", "go", "python"]
    for name in names:
        scene.must("cp", "-", f"kh://b/{name}", input=body)
    go = subprocess.Popen([program], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    processes = {"command": scene.spawn("cat", "kh://b/command"), "go": go}
    readers = {name: it.stdout for name, it in processes.items()}
    readers["python"] = keelhaul.Client().reader("b", "python")
    for reader in readers.values():
        scene.need(reader.read(1000) == body[:1000], "a download did not begin")
    time.sleep(2)

    for name in [] if scene.IS_CONTROL else cluster.nodes("gateway"):
        cluster.stop(name, signal.SIGTERM)
        cluster.start(name)
        cluster.heal()
    time.sleep(3)
    for name in names:
        scene.must("cp", "-", f"kh://b/{name}", input=b"new")
    time.sleep(20)

    failed = []
    for name, reader in readers.items():
        try:
            why = None if reader.read() == body[1000:] else "cut short"
        except OSError as error:
            why = repr(error)
        if why:
            scene.note(name, scene.said(processes[name]) if name in processes else why)
            failed.append(name)
    return failed, f"{len(failed)} of 3 downloads lost their version: {failed}"


scene.main(play)

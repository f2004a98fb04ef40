"""A pipe's upload fails if its gateway cannot reach the name's shard, though another gateway can.

Promises 85, 86 and 47: a client leaves a gateway that is cut off, and the upload goes on.

The gateway hides the error of each checkpoint, and tries again for ever. The client waits for that
checkpoint to free its memory, and times out. One of two gateways is cut off from the second shard, while
`cp -` and a Go `Put` each pipe 300 MB through it. Both should be saved. With --control, nothing is cut.
"""

# Takes about 50 s.

import time
from concurrent.futures import ThreadPoolExecutor

import scene

GO = """package main

import (
	"context"
	"log"
	"os"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func main() {
	client, err := keelhaul.Open(os.Getenv("KEELHAUL_CONFIG"))
	if err == nil {
		_, err = client.Put(context.Background(), "b", os.Args[1], os.Stdin, nil)
	}
	if err != nil {
		log.Fatal(err)
	}
}
"""


def finish(writer):
    try:
        for _ in range(300):
            scene.feed(writer, bytes(1_000_000))
        writer.stdin.close()
    except BrokenPipeError:
        pass
    return writer.wait() and scene.said(writer)


def play():
    program = scene.build_go(GO)
    cluster = scene.Cluster("--catalog-shards=2")
    cluster.mark("gateway-0")
    first, second, *_ = cluster.names_of_second_shard()
    commands = [(scene.KEELHAUL, "cp", "-", f"kh://b/{first}"), (program, second)]
    writers = [cluster.upload_through("gateway-0", *it) for it in commands]
    if not scene.IS_CONTROL:
        cluster.cut("catalog-1")
    began = time.monotonic()
    with ThreadPoolExecutor() as pool:
        failures = [it for it in pool.map(finish, writers) if it]
    seen = f"{len(failures)} of 2 uploads failed, in {time.monotonic() - began:.0f} s: {failures}"
    scene.must("cp", "-", f"kh://b/{first}", input=b"a small put finds the other gateway")
    return failures, seen


scene.main(play)

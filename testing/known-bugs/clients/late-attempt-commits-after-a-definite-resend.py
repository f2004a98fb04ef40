"""A write that was told for certain that its bucket is missing takes effect later.

The first call waits in a paused gateway. Its resend, with the same key, gets `BucketNotFound` from
another. The bucket is then made, and the first gateway wakes. Each client resends in turn, and the
test passes only if every one of them is right.
"""

import contextlib
import json
import os
import signal
import subprocess
import threading
import time
import urllib.error
import urllib.request

import scene

scene.use_python_sdk()
import keelhaul

# Enough for Go to send it in parts.
PARALLEL_BYTES = 128 << 20

GO = """package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func main() {
	client, err := keelhaul.Open(os.Args[1])
	if err != nil {
		panic(err)
	}
	ctx, options := context.Background(), &keelhaul.PutOptions{Key: keelhaul.Key{ID: "k"}}
	size, _ := strconv.ParseInt(os.Args[3], 10, 64)
	if body := make([]byte, size); size == 1 {
		_, err = client.PutBytes(ctx, os.Args[2], "a", body, options)
	} else {
		_, err = client.PutParallel(ctx, os.Args[2], "a", bytes.NewReader(body), size, options)
	}
	fmt.Println(!err.(*keelhaul.Error).Unknown && errors.Is(err, keelhaul.ErrBucketNotFound))
}
"""


class Writes:
    """Writes of `a` with the key `k`, through one gateway. Each says if it was told "no bucket"."""

    def __init__(self, cluster, gateway, go, stack):
        self.config = cluster.variant(
            gateway["name"], gateways=[gateway["address"]], discover=False
        )
        self.client, self.go = keelhaul.Client(self.config), go
        command = [scene.KEELHAUL, "s3", "--listen=127.0.0.1:0", "--json", "--config", self.config]
        front = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        stack.callback(front.kill)
        self.endpoint = json.loads(front.stdout.readline())["endpoint"]
        self.client.list_buckets()

    def by_python(self, bucket, size=1):
        try:
            self.client.put(bucket, "a", bytes(size), idempotency_key="k")
        except (keelhaul.NotFound, keelhaul.OutcomeUnknown) as error:
            return isinstance(error, keelhaul.NotFound)
        return False

    def by_go(self, bucket, size=1):
        return subprocess.check_output([self.go, self.config, bucket, str(size)]) == b"true\n"

    def by_s3(self, bucket):
        sign = ["presign", f"kh://{bucket}/a", "--method=PUT", f"--endpoint={self.endpoint}"]
        url, headers = scene.must(*sign).strip(), {"Idempotency-Key": "k"}
        try:
            urllib.request.urlopen(urllib.request.Request(url, bytes(1), headers, method="PUT"))
        except urllib.error.HTTPError as error:
            return error.code == 404
        return False

    def by_command(self, *arguments):
        options = ["--idempotency-key=k", "--config", self.config]
        return scene.kh(*arguments, *options, input="\0").returncode == 3

    def delete(self, bucket):
        with contextlib.suppress(keelhaul.NotFound, keelhaul.OutcomeUnknown):
            self.client.delete(bucket, "a", idempotency_key="k")


# The earlier call and its resend, under the name of their bucket.
CASES = {
    "python": (Writes.by_python, Writes.by_python),
    "go-put": (Writes.by_python, Writes.by_go),
    "go-parallel": (
        lambda it, bucket: it.by_python(bucket, PARALLEL_BYTES),
        lambda it, bucket: it.by_go(bucket, PARALLEL_BYTES),
    ),
    "s3-put": (Writes.by_s3, Writes.by_s3),
    "command-cp": (
        Writes.by_python,
        lambda it, bucket: it.by_command("cp", "-", f"kh://{bucket}/a"),
    ),
    "command-rm": (Writes.delete, lambda it, bucket: it.by_command("rm", f"kh://{bucket}/a")),
}


def is_wrong(bucket, paused, first, second):
    call, resend = CASES[bucket]
    os.kill(paused, signal.SIGSTOP)
    try:
        time.sleep(0.2)
        (earlier := threading.Thread(target=call, args=[first, bucket], daemon=True)).start()
        time.sleep(0.3)
        has_failed = resend(second, bucket)
        second.client.create_bucket(bucket)
        if call is Writes.delete:
            second.client.put(bucket, "a", b"newer")
        before = list(second.client.list(bucket))
    finally:
        os.kill(paused, signal.SIGCONT)
    earlier.join(60)
    scene.need(not earlier.is_alive(), f"the earlier call of {bucket} has not ended")
    return has_failed and list(second.client.list(bucket)) != before


def scenario(cluster):
    gateways, go = cluster.nodes("gateway"), scene.build_go(cluster.work, GO)
    with contextlib.ExitStack() as stack:
        first, second = (Writes(cluster, it, go, stack) for it in gateways)
        wrong = [it for it in CASES if is_wrong(it, gateways[0]["pid"], first, second)]
    if wrong:
        return f"the resend failed for certain, and the write took effect later: {', '.join(wrong)}"


scene.main(scenario, gateways=2)

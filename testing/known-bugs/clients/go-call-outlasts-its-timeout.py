"""A call of the Go library that makes no progress outlasts its timeout, which it counts only from
the end of its first attempt, and looks at only between attempts."""

import subprocess
import time

from scene import build_go, main, must, need

TIMEOUT_S = 10
PROGRAM = """
package main

import (
	"context"
	"errors"
	"log"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func main() {
	client, err := keelhaul.Open("")
	if err == nil {
		_, err = client.Stat(context.Background(), "b", "a", nil)
	}
	if !errors.Is(err, keelhaul.ErrTimeout) {
		log.Fatal(err)
	}
}
"""


def scenario(cluster):
    program = build_go(cluster.work, PROGRAM)
    must("cp", __file__, "kh://b/a")
    config = cluster.variant("hasty", timeout=f"{TIMEOUT_S}s")
    with cluster.paused("catalog"):
        began = time.monotonic()
        call = subprocess.run([program], env={"KEELHAUL_CONFIG": config}, timeout=120)
        took = time.monotonic() - began
    need(call.returncode == 0, "the call has not timed out")
    if took > 1.3 * TIMEOUT_S:
        return f"a Stat with a timeout of {TIMEOUT_S} s gave up after {took:.0f} s"


main(scenario)

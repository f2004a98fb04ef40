"""Running Go clients never move to a gateway that has been added, even when they renew connections.

Twenty clients of each library work on two gateways. A third is added. To spare the wait of 5 to 20
minutes for a renewal, the two old gateways are then restarted in turn, so that every connection is
made again and hears of the third. A fair share of each library's 80 connections is about 27.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import scene

scene.use_python_sdk()

PYTHON = """
import time, keelhaul
clients = [keelhaul.Client() for _ in range(20)]
while True:
    [client.head("b", "x") for client in clients]
    time.sleep(0.1)
"""

GO = r"""
package main

import (
	"context"
	"log"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func main() {
	for range 20 {
		client, err := keelhaul.Open("")
		if err != nil {
			log.Fatal(err)
		}
		for range 8 { // gets that wait keep all four connections in use
			go func() {
				for {
					client.Get(context.Background(), "b", "never", &keelhaul.GetOptions{Wait: 500 * time.Millisecond})
				}
			}()
		}
	}
	select {}
}
"""


def connections(pid, gateways):
    """How many established connections the process has to each gateway."""
    sockets = set()
    for it in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            sockets.add(os.readlink(it))
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    mine = {
        it[9]: int(it[2].split(":")[1], 16)
        for it in rows
        if it[3] == "01" and f"socket:[{it[9]}]" in sockets
    }
    return [list(mine.values()).count(int(it["address"].rsplit(":", 1)[1])) for it in gateways]


def scenario(cluster):
    scene.must("cp", "-", "kh://b/x", input="x")
    commands = {"Rust": [sys.executable, "-c", PYTHON], "Go": [scene.build_go(cluster.work, GO)]}
    with contextlib.ExitStack() as stack:
        clients = {library: subprocess.Popen(command) for library, command in commands.items()}
        [stack.callback(it.kill) for it in clients.values()]
        time.sleep(5)
        old = cluster.nodes("gateway")
        print("at first:", {library: connections(it.pid, old) for library, it in clients.items()})
        scene.must("cluster", "add", cluster.dir, "gateway")
        time.sleep(5)
        for gateway in old:
            os.kill(gateway["pid"], signal.SIGKILL)
            time.sleep(1)
            scene.must("cluster", "start", cluster.dir, gateway["name"])
            time.sleep(8)
        time.sleep(25)
        gateways = cluster.nodes("gateway")
        counts = {library: connections(it.pid, gateways) for library, it in clients.items()}
    print("with the third, once every connection has been made again:", counts)
    scene.need(len(gateways) == 3 and counts["Rust"][2] >= 10, "the control did not move")
    if counts["Go"][2] < 10:
        return f"the new gateway has {counts['Go'][2]} of the Go clients' {sum(counts['Go'])} connections"


scene.main(scenario, gateways=2)

"""A client never replaces its connection to a gateway that was already slow when it was dialled.

Each of three gateways is behind a relay, and one relay delays its answers by 400 ms. A client that
has three connections works for 20 s. In the control, the delay begins after it has connected, and
the client leaves that gateway. In the case, the delay is there from the start.
"""

import contextlib
import subprocess
import sys
import time

import scene

scene.use_python_sdk()

PYTHON = """
import sys, threading, time, keelhaul
client = keelhaul.Client(sys.argv[1])
def work():
    while True:
        client.put("b", f"py{threading.get_ident()}", bytes(300_000))
        time.sleep(0.2)
[threading.Thread(target=work).start() for _ in range(6)]
"""

GO = r"""
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func main() {
	client, err := keelhaul.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	for i := range 6 {
		go func() {
			for ; ; time.Sleep(200 * time.Millisecond) {
				if _, err := client.PutBytes(context.Background(), "b", fmt.Sprint("go", i), make([]byte, 300_000), nil); err != nil {
					log.Fatal(err)
				}
			}
		}()
	}
	select {}
}
"""


def scenario(cluster):
    commands = {"Rust": [sys.executable, "-c", PYTHON], "Go": [scene.build_go(cluster.work, GO)]}
    addresses = [it["address"] for it in cluster.nodes("gateway")]
    runs = []
    with contextlib.ExitStack() as stack:
        for library, command in commands.items():
            for from_start in (False, True):
                relays = [scene.Relay(it) for it in addresses]
                relays[0].delay = 0.4 * from_start
                config = cluster.variant(
                    f"{library}{from_start}",
                    gateways=[it.address for it in relays],
                    discover=False,
                    connections=3,
                )
                client = subprocess.Popen([*command, config])
                stack.callback(client.kill)
                runs.append((library, from_start, relays[0], client))
        time.sleep(6)
        had = [relay.open for _, _, relay, _ in runs]
        for _, _, relay, _ in runs:
            relay.delay = 0.4
        samples = [
            [relay.open for _, _, relay, _ in runs] for _ in range(200) if not time.sleep(0.1)
        ]
        scene.need(all(client.poll() is None for *_, client in runs), "a client has ended")
    stuck = []
    for index, (library, from_start, relay, _) in enumerate(runs):
        share = sum(bool(it[index]) for it in samples) / len(samples)
        when = "from the start" if from_start else "after the dial"
        print(
            f"{library}, slow {when}: had {had[index]} connection there, and had one for {share:.0%} of 20 s"
        )
        scene.need(from_start or not had[index] or share < 1, "the control never left")
        stuck += [library] * (from_start and share == 1)
    if stuck:
        return f"{' and '.join(stuck)} kept a gateway that answers 400 ms later than the others"


scene.main(scenario, gateways=3)

"""After an outage, a Go client puts all its uploads on one connection, where they wait behind stalled ones.

The client has four connections, and so 512 slots. It has 300 uploads open, of 300 KB each so far.
Both gateways are killed and started again. Five seconds later 100 of the uploads are closed, while
the other 200 stay stalled. All 100 should succeed. The control is the same with no outage. Relays
give each link a round trip of 2 ms, since on bare loopback a handshake can outrun the waiters. The
timeout is the default, so a failure takes 30 s.
"""

import os
import signal
import subprocess
import time

import scene

PROGRAM = r"""
package main

import (
	"context"
	"fmt"
	"log"
	"sync"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func main() {
	client, err := keelhaul.Open("")
	if err != nil {
		log.Fatal(err)
	}
	body, writers := make([]byte, 300_000), make([]*keelhaul.Writer, 300)
	for i := range writers {
		writers[i] = client.Create(context.Background(), "b", fmt.Sprint(i), nil)
		if _, err := writers[i].Write(body); err != nil {
			log.Fatal(err)
		}
		time.Sleep(5 * time.Millisecond)
	}
	fmt.Println("open")
	fmt.Scanln()
	var all sync.WaitGroup
	var mu sync.Mutex
	var failed int
	var last error
	began := time.Now()
	for i := 0; i < len(writers); i += 3 {
		all.Go(func() {
			if err := writers[i].Close(); err != nil {
				mu.Lock()
				defer mu.Unlock()
				failed, last = failed+1, err
			}
		})
	}
	all.Wait()
	fmt.Printf("%d of the 100 that were closed failed, after %.1f s: %v\n", failed, time.Since(began).Seconds(), last)
}
"""


def scenario(cluster):
    program, failed = scene.build_go(cluster.work, PROGRAM), {}
    relays = [scene.Relay(it, delay=0.002) for it in cluster.addresses()]
    config = cluster.variant("relayed", gateways=[it.address for it in relays], discover=False)
    os.environ["KEELHAUL_CONFIG"] = str(config)
    for label in ["no outage", "outage"]:
        with subprocess.Popen(
            [program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as go:
            try:
                scene.need(go.stdout.readline() == "open\n", "the uploads did not open")
                if label == "outage":
                    gateways = cluster.nodes("gateway")
                    [os.kill(it["pid"], signal.SIGKILL) for it in gateways]
                    time.sleep(1)
                    [scene.must("cluster", "start", cluster.dir, it["name"]) for it in gateways]
                time.sleep(5)
                said = go.communicate("\n", timeout=100)[0]
            finally:
                go.kill()
        print(f"{label}: {said}", end="")
        failed[label] = int(said.split()[0])
    scene.need(not failed["no outage"], "the control failed")
    if failed["outage"]:
        return f"{failed['outage']} uploads failed behind stalled ones, with at most 300 of 512 slots wanted"


scene.main(scenario, gateways=2)

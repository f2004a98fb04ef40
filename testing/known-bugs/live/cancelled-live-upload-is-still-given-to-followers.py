"""A live upload that is cancelled just before its process ends hides the object from followers for 30 s.

Promises 258 and 177: new followers at once pass over an upload that was cancelled.

Forty Go programs call `Abort` and then `Close`, and four runs of `cp --live` get Ctrl-C. A second later, a
follow of each name should give its old object. With --control, Go waits 0.3 s before `Close`, and no `cp` runs.
"""

# Takes about 90 s.

import signal
import subprocess
import time

import scene

GO = """package main

import (
	"context"
	"log"
	"os"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func main() {
	client, err := keelhaul.Open(os.Getenv("KEELHAUL_CONFIG"))
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
	writer := client.Create(context.Background(), "b", os.Args[1], &keelhaul.PutOptions{Live: true})
	writer.Write([]byte("half"))
	time.Sleep(300 * time.Millisecond)
	writer.Abort()
	pause, _ := time.ParseDuration(os.Args[2])
	time.Sleep(pause)
}
"""


def is_hidden(name):
    time.sleep(1)
    return scene.kh("cat", "--follow", f"kh://b/{name}", within=3).stdout != b"old"


def play():
    program, by_go, by_command = scene.build_go(GO), 0, 0
    scene.Cluster(gateways=1)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    for name in map(str, range(40)):
        scene.must("cp", "-", f"kh://b/{name}", input=b"old")
        subprocess.run([program, name, "300ms" if scene.IS_CONTROL else "0s"], check=True)
        by_go += is_hidden(name)
    for name in "" if scene.IS_CONTROL else "abcd":
        scene.must("cp", "-", f"kh://b/{name}", input=b"old")
        scene.feed(writer := scene.spawn("cp", "--live", "-", f"kh://b/{name}"), b"half")
        time.sleep(1)
        writer.send_signal(signal.SIGINT)
        writer.wait(10)
        by_command += is_hidden(name)
    return (
        by_go + by_command,
        f"the object stayed hidden after {by_go} aborts in Go, and {by_command} Ctrl-Cs",
    )


scene.main(play)

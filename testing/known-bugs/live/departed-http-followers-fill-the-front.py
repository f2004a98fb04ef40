"""A front keeps the follow of a range after its client has gone, until the live upload ends.

Promises 74, 112 and 174: a stream that was given up returns its slot, and holds back no other.

Players ask for a range of a long live upload, get it at once, and close their connections. The front
never notices. It downloads the rest of the upload for each, and each keeps one of `--max-clients`.
Within three minutes, which is time enough for TCP's probes, the front should serve again.
With --control, they ask for no range.
"""

# Takes about 180 s.

import json
import os
import time

import scene

CLIENTS = 100


def ask(url, *headers, within):
    try:
        with scene.request("GET", url, *headers) as peer:
            peer.settimeout(within)
            answer = b""
            while b"x" * 100 not in answer and (piece := peer.recv(65536)):
                answer += piece
            return b"x" * 100 in answer
    except OSError:
        return False


def play():
    cluster = scene.Cluster(gateways=1)
    front = scene.spawn("s3", "--listen=127.0.0.1:0", "--json", f"--max-clients={CLIENTS}")
    os.environ["AWS_ENDPOINT_URL"] = json.loads(front.stdout.readline())["endpoint"]
    url = scene.presign("kh://b/", "--follow", "--wait=5s")
    scene.must("cp", "-", "kh://b/other", input=b"x" * 100)
    writer = scene.spawn("cp", "--live", "-", "kh://b/long")
    scene.feed(writer, b"x" * 1000)
    headers = [] if scene.IS_CONTROL else ["Range: bytes=0-99"]
    for _ in range(CLIENTS):
        scene.need(ask(url + "long", *headers, within=10), "a player got no bytes")

    def downloaded():
        return cluster.metrics("gateway-0")["downloaded_bytes_total"]

    began, before, written = time.monotonic(), downloaded(), 0
    while (waited := time.monotonic() - began) < 180:
        scene.feed(writer, bytes(50_000))
        written += 50_000
        if ask(url + "other", within=1):
            return False, f"the front served again {waited:.0f} s after the players had left"
        time.sleep(1)
    times = (downloaded() - before) / written
    return (
        True,
        f"no GET was served for 180 s, and each new byte was fetched {times:.0f} times for nobody",
    )


scene.main(play)

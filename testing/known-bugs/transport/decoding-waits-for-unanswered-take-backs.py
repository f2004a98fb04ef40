"""A download that must be decoded waits for credit that other connections of its tenant never give back.

Two storage nodes of seven are dead. Forty connections begin uploads, ask for credit, read nothing, and send
pings so that they stay open. The download's connection has one page of its own, but decoding needs six at
once. The control is that download before they ask.
"""

import contextlib
import os
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
from scene import MIB, Cluster, Connection, Crowd, NoScene, main, note, raw

LARGE = {1: "video", 2: "large"}


def download(connection):
    answer = connection.open("get", LARGE | {3: {3: MIB}}, credit=128)
    connection.serve_until(lambda: answer.code is not None, 15)
    note(f"a download of 1 MiB: {len(answer.body)} bytes, answer: {answer}")
    return answer.code == raw.OK


def scene(cleanup):
    farm = Cluster(cleanup, "--gateways=1", "--storage=7", "--gateway-memory=64MiB")
    address, token = farm.nodes["gateway-0"]["address"], farm.token("farm", "all:*")
    config = farm.config_for(token, "farm")
    farm.must("mb", "kh://video", config=config)
    farm.must("cp", "-", "kh://video/large", config=config, stdin=bytes(8 * MIB))
    if not farm.metrics()["coded_bytes_total"]:
        raise NoScene("the object was not coded")
    for name in ("storage-0", "storage-1"):
        os.kill(farm.nodes[name]["pid"], signal.SIGKILL)
    sound = Crowd(cleanup).add(Connection(address, token))
    if sound.want_slots(2) < 2 or not download(sound):
        raise NoScene("the control fails")

    unread, done = [], threading.Event()
    cleanup.callback(done.set)

    def ping():
        while not done.wait(0.5):
            for connection in unread:
                with contextlib.suppress(OSError):
                    connection.send(raw.PING, 0, bytes(8))

    threading.Thread(target=ping, daemon=True).start()
    for _ in range(40):
        connection = Connection(address, token)
        connection.want_slots(100, within=0.3)
        unread.append(connection)
    for connection in unread:
        while connection.opened < connection.slots:
            connection.open("put", {1: "video", 2: "unsent", 3: {1: os.urandom(16)}})
            connection.want(connection.opened, 16)
    time.sleep(4)
    note(f"% in pages, % in overhead, waiters: {farm.budget()}")
    return [] if download(sound) else ["a download that must be decoded gets no pages"]


main(scene)

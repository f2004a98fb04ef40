"""One tenant's cancelled puts fill a storage node's table of open chunks, and stop others' uploads.

Each put declares 32 KiB, sends one block, and is cancelled. Its append goes on the gateway's link for
small work and its Abandon on the other link, so the Abandon often comes first, and the chunk is then
kept for three minutes. The flood stops by itself. It needs about 5 GB of free disk.
"""

import multiprocessing
import random
import ssl
import struct
import sys
import time
import tomllib
import urllib.request

from scene import Server, main, need, note, run

sys.path.insert(0, "testing/audit")
import raw

MAX_OPEN_CHUNKS = 1 << 18
CONNECTIONS = 3
FLOOD_S = 140


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 * (crc & 1))
    return crc ^ 0xFFFFFFFF


BLOCK = bytes(16384)
DATA = struct.pack(">I", crc32c(BLOCK) ^ crc32c(bytes(16))) + BLOCK


def frame(kind, stream, payload=b""):
    return struct.pack(">BBHI", kind, 0, len(payload), stream) + payload


class Rude(raw.Connection):
    """It keeps to its credit and its slots."""

    allowance = drawn = 0
    asked_at = None

    def serve(self, wait=0.0):
        self.socket.settimeout(wait)
        try:
            if not (more := self.socket.recv(1 << 16)):
                raise ConnectionError("closed")
        except (TimeoutError, ssl.SSLWantReadError):
            return False
        self.buffer += more
        while len(self.buffer) >= 8:
            kind, _, length, stream = struct.unpack(">BBHI", self.buffer[:8])
            if len(self.buffer) < 8 + length:
                break
            payload, self.buffer = self.buffer[8 : 8 + length], self.buffer[8 + length :]
            if kind == raw.WINDOW_UPDATE and stream == 0:
                self.allowance = struct.unpack(">QQ", payload)[0]
            elif kind in (raw.PING, raw.SLOTS, raw.GOAWAY):
                self.handle(kind, None, payload)
        return True

    def put_and_cancel(self, pause):
        while self.serve():
            pass
        count = min(self.allowance - self.drawn, self.slots - self.opened)
        if count < 100 and self.asked_at != self.allowance:
            self.asked_at = self.allowance
            self.send(raw.WANT, 0, struct.pack(">QI", self.allowance, 128))
        if count <= 0:
            if self.slots <= self.opened:
                self.send(raw.WANT_SLOTS, 0, struct.pack(">I", self.opened + 128))
            self.serve(0.02)
            return
        ids = range(self.opened + 1, self.opened + count + 1)
        self.opened, self.drawn = self.opened + count, self.drawn + count
        put = struct.pack(">HH", 1, 0) + raw.encode({2: {1: "own", 2: "x", 3: raw.key(), 6: 32768}})
        self.socket.settimeout(10)
        self.socket.sendall(
            b"".join(frame(raw.OPEN, it, put) + frame(raw.DATA, it, DATA) for it in ids)
        )
        time.sleep(pause)
        self.socket.sendall(b"".join(frame(raw.CLOSE, it, b"\x03\x01") for it in ids))


def flood(address, token, pause, stop):
    deadline = time.monotonic() + FLOOD_S
    while not stop.is_set() and time.monotonic() < deadline:
        try:
            connection = Rude(address, token)
            while not stop.is_set() and time.monotonic() < deadline:
                connection.put_and_cancel(pause.value)
        except OSError:
            time.sleep(0.1)


def scenario():
    server = Server()
    config = tomllib.loads((server.dir / "client.toml").read_text())
    node = tomllib.loads((server.dir / "nodes/storage-0/config.toml").read_text())["node"]
    issued = run("token", server.dir, "--tenant=rude", "--subject=rude", "--grant=all:*")
    token = need(issued.stdout.decode().strip(), f"a token is issued: {issued.stderr}")
    address = config["gateways"][0]
    made = raw.Connection(address, token).call("create_bucket", {1: "own", 2: raw.key()})
    need(made.code == raw.OK, f"the rude tenant has a bucket: {made}")

    def open_chunks():
        text = (
            urllib.request.urlopen(f"http://{node['metrics']}/metrics", timeout=10).read().decode()
        )
        return int(
            next(
                it for it in text.splitlines() if it.startswith("keelhaul_storage_open_chunks")
            ).split()[1]
        )

    def upload():
        return server.client(
            "cp", "-", "kh://bucket/video", "--timeout=8s", stdin=bytes(5 << 20), within=15
        )

    need(upload().returncode == 0, "the control: the other tenant can upload before the flood")
    pause, stop = multiprocessing.Value("d", 0.002), multiprocessing.Event()
    floods = [
        multiprocessing.Process(target=flood, args=(address, token, pause, stop), daemon=True)
        for _ in range(CONNECTIONS)
    ]
    [it.start() for it in floods]
    # The best pause between a put and its cancel depends on the machine, so it is searched for.
    gains, count, began = (
        dict.fromkeys([0.0003, 0.001, 0.0015, 0.002, 0.003, 0.005], 10_000),
        0,
        time.monotonic(),
    )
    while count < MAX_OPEN_CHUNKS and any(it.is_alive() for it in floods):
        pause.value = (
            max(gains, key=gains.get) if random.random() < 0.85 else random.choice(list(gains))
        )
        time.sleep(0.5)
        before, count = count, open_chunks()
        gains[pause.value] = 0.7 * gains[pause.value] + 0.3 * (count - before)
    stop.set()
    [it.join() for it in floods]
    time.sleep(3)
    count = open_chunks()
    note(
        f"3 s after a flood of {time.monotonic() - began - 3:.0f} s, with no client connected, {count} chunks are open"
    )
    done = upload()
    note(
        f"the other tenant's upload of 5 MiB: exit {done.returncode} {done.stderr.decode().strip()[-200:]}"
    )
    note(server.summary())
    if done.returncode != 0:
        return "one tenant's cancelled puts have stopped another tenant's uploads"
    need(
        count < 1000, f"{count} chunks have leaked, but this machine is too slow to fill the table"
    )
    return None


main(scenario)

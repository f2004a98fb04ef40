"""Machines as network namespaces, with a queue one hop away in each direction of each link."""

import collections
import contextlib
import ctypes
import fcntl
import os
import random
import re
import select
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from .scene import CLIENTS, GATEWAYS, MACHINES, Scene

LIBC = ctypes.CDLL(None, use_errno=True)

TUNNEL_MTU = 60_000

Counts = collections.defaultdict[str, float]


def run(words: Sequence[str | Path], text: str | None = None, timeout: float = 120) -> str:
    done = subprocess.run(
        words, input=text, text=True, capture_output=True, timeout=timeout, check=False
    )
    if done.returncode:
        raise RuntimeError(f"{words}: {done.stderr[-1500:]}")
    return done.stdout


def on(space: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{space}"]


@contextlib.contextmanager
def inside(space: str) -> Iterator[None]:
    """Sockets and files that this thread opens meanwhile belong to that namespace."""
    with open("/proc/thread-self/ns/net") as home, open(f"/run/netns/{space}") as there:
        if LIBC.setns(there.fileno(), 0):
            raise OSError(ctypes.get_errno(), "setns")
        try:
            yield
        finally:
            LIBC.setns(home.fileno(), 0)


def number(machine: str) -> int:
    return MACHINES.index(machine) + 1


def host(machine: str) -> str:
    return f"10.231.{number(machine)}.2"


def in_background(work: Callable[..., None], *arguments: Any) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def in_child(work: Callable[..., None], *arguments: Any) -> None:
    if os.fork() == 0:
        try:
            work(*arguments)
        finally:
            os._exit(0)


def lay_network(scene: Scene) -> None:
    """machine -- port (a router with both queues) -- the bridge of its rack -- uplink -- the other rack."""
    spaces = ["fabric", *MACHINES, *(f"port-{it}" for it in MACHINES)]
    lines = [f"netns add {it}" for it in spaces]
    for it in MACHINES:
        lines += [f"link add eth0 netns {it} type veth peer name down netns port-{it}"]
        lines += [f"link add up netns port-{it} type veth peer name to-{it} netns fabric"]
    run(["ip", "-batch", "-"], "\n".join(lines).replace("add up ", "add name up "))
    # Segments of at most 8 packets keep the cores free, and the queues fine enough.
    up = f"mtu {TUNNEL_MTU} up" if scene.place == "tunnel" else "gso_max_segs 8 up"
    lines = ["link add servers type bridge", "link add clients type bridge"]
    lines += ["link add servers-out type veth peer name clients-out"]
    for rack in "servers", "clients":
        lines += [f"link set {rack} up", f"link set {rack}-out master {rack} {up}"]
    lines += [
        f"link set to-{it} master {'clients' if it in CLIENTS else 'servers'} {up}"
        for it in MACHINES
    ]
    run([*on("fabric"), "ip", "-batch", "-"], "\n".join(lines))
    control = "bbr" if scene.has("bbr") else "cubic"
    for it in MACHINES:
        n = number(it)
        lines = ["link set lo up", f"addr add {host(it)}/24 dev eth0", f"link set eth0 {up}"]
        lines += [f"route add 10.231.0.0/16 via 10.231.{n}.1 congctl lock {control}"]
        run([*on(it), "ip", "-batch", "-"], "\n".join(lines))
        lines = [f"addr add 10.231.{n}.1/24 dev down", f"addr add 10.231.0.{n}/24 dev up"]
        lines += [f"link set dev {device} {up}" for device in ("down", "up")]
        lines += [
            f"route add 10.231.{m}.0/24 via 10.231.0.{m}" for m in map(number, MACHINES) if m != n
        ]
        run([*on(f"port-{it}"), "ip", "-batch", "-"], "\n".join(lines))
        with inside(f"port-{it}"):
            for name, value in (
                ("ip_forward", 1),
                ("conf/all/rp_filter", 0),
                ("conf/default/rp_filter", 0),
            ):
                Path("/proc/sys/net/ipv4", name).write_text(str(value))


def narrow_links(scene: Scene) -> None:
    if scene.place == "tunnel":
        for it, device in ((it, device) for it in GATEWAYS for device in ("up", "down")):
            in_child(relay, divert(it, [device], TUNNEL_MTU), tunnel(scene.mbit, it))
        return
    rate = scene.mbit * 125_000
    limit = max(
        rate * (0.004 if scene.has("shallow") else 1 if scene.has("deep") else 0.2), 100_000
    )
    for space, device in (it for queues in scene.narrow() for it in queues):
        queue = f"tbf rate {rate * 8:.0f}bit burst {max(32_000, rate / 2000):.0f} limit {limit:.0f}"
        run([*on(space), "tc", "qdisc", "add", "dev", device, "root", *queue.split()])
    if scene.place == "far":
        in_child(relay, divert("c0", ["up", "down"], 1500), lambda now, _: now + 0.04)


def divert(machine: str, devices: list[str], mtu: int) -> int:
    """Sends what comes into those devices of its port to a file, and on from there once it is written back."""
    name, table = f"from-{devices[0]}", 9 + (devices[0] == "down")
    with inside(f"port-{machine}"):
        tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH22x", name.encode(), 0x1001))
    lines = [f"link set {name} txqueuelen 20000 mtu {mtu} up"]
    lines += [f"route add default dev {name} table {table}"]
    lines += [f"rule add iif {device} lookup {table}" for device in devices]
    run([*on(f"port-{machine}"), "ip", "-batch", "-"], "\n".join(lines))
    return tun


def relay(tun: int, leaves_at: Callable[[float, int], float | None]) -> None:
    """Keeps each packet until the time that is given for its arrival and its size, or drops it."""
    os.nice(-15)
    line: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        select.select([tun], [], [], max(0, line[0][0] - time.monotonic()) if line else 1)
        with contextlib.suppress(BlockingIOError):
            for _ in range(32):
                packet = os.read(tun, 1 << 16)
                if due := leaves_at(time.monotonic(), len(packet)):
                    line.append((due, packet))
        while line and line[0][0] <= time.monotonic():
            os.write(tun, line.popleft()[1])


def tunnel(mbit: float, seed: str) -> Callable[[float, int], float | None]:
    """A program that spends as long on each packet as on 38 KB of it, and loses a tenth of its time, 3 ms at once."""
    idle_at, per_byte = 0.0, 0.8 * TUNNEL_MTU / (TUNNEL_MTU + 38_000) / (mbit * 125_000)
    is_lost = random.Random(seed).choices([True, False], [1, 9], k=9973)

    def leaves_at(now: float, size: int) -> float | None:
        nonlocal idle_at
        if idle_at > now + 0.05:
            return None
        idle_at = max(idle_at, now)
        while is_lost[int(idle_at / 0.003) % len(is_lost)]:
            idle_at = (int(idle_at / 0.003) + 1.001) * 0.003
        idle_at += (38_000 + size) * per_byte
        return idle_at + 0.0003

    return leaves_at


def start_rival(until: float) -> list[int]:
    """Four flows from the machine x to the first client. Returns the counts of their bytes."""
    with inside("c0"):
        listener = socket.create_server((host("c0"), 7000))
    counts = [0] * 4

    def send(tcp: socket.socket) -> None:
        while time.time() < until:
            tcp.sendall(bytes(1 << 16))
        tcp.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        tcp.close()

    def receive(tcp: socket.socket, n: int) -> None:
        with contextlib.suppress(OSError):
            while data := tcp.recv(1 << 20):
                counts[n] += len(data)

    for n in range(4):
        with inside("x"):
            in_background(send, socket.create_connection((host("c0"), 7000)))
        in_background(receive, listener.accept()[0], n)
    return counts


def probe(near: str, far: str, path: Path) -> None:
    """Writes down the round trips of plain datagrams, which show the switch's queues alone."""
    os.nice(-10)
    ends = []
    for machine in near, far:
        with inside(machine):
            ends.append(socket.socket(type=socket.SOCK_DGRAM))
            ends[-1].bind((host(machine), 7001))
    with open(path, "w", buffering=1) as out:
        due = 0.0
        while True:
            if time.time() >= due:
                ends[0].sendto(struct.pack("d", time.time()), (host(far), 7001))
                due = time.time() + 0.01
            for end in select.select(ends, [], [], max(0, due - time.time()))[0]:
                data, source = end.recvfrom(64)
                if end is ends[1]:
                    end.sendto(data, source)
                else:
                    sent = struct.unpack("d", data)[0]
                    print(sent, time.time() - sent, file=out)


def network_counters(scene: Scene) -> Counts:
    found: Counts = collections.defaultdict(float)
    for direction, queues in enumerate(scene.narrow()):
        for space, device in queues:
            with inside(space):
                [line] = re.findall(
                    rf"^ *{device}:(.*)",
                    Path("/proc/thread-self/net/dev").read_text(),
                    re.MULTILINE,
                )
            size, packets = map(int, line.split()[8:10])
            found[f"link{direction}"] += (size - 66 * packets) / len(queues)
    for machine in MACHINES[:-1]:
        with inside(machine):
            names, values = re.findall(
                r"^Tcp: (.*)", Path("/proc/thread-self/net/snmp").read_text(), re.MULTILINE
            )
        tcp = dict(zip(names.split(), map(int, values.split())))
        found["segments"] += tcp["OutSegs"]
        found["resent"] += tcp["RetransSegs"]
    return found

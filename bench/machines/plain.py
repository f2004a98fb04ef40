"""What the machines do without Keelhaul: TCP in the cluster's pattern, round trips, and syncs."""

import contextlib
import os
import random
import socket
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from .layout import COPIES, PLAIN_CONNECTIONS, UPLOADS, Layout

PORT = 7500
PIECE = 1 << 18
DOWN = 10
"""Pieces in one download."""
TCPI_RTT = 68
"""The place of the round trip in Linux's `tcp_info`."""


def in_background(work: Callable[..., None], *arguments: object) -> None:
    def quietly() -> None:
        with contextlib.suppress(OSError):
            work(*arguments)

    threading.Thread(target=quietly, daemon=True).start()


def tuned(tcp: socket.socket) -> socket.socket:
    tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return tcp


def exchange(sources: list[socket.socket], sinks: list[socket.socket], pieces: int) -> None:
    """Passes pieces on. With no source it makes them up, and with no sink it drops them."""
    piece = bytearray(PIECE)
    for _ in range(pieces):
        if any(it.recv_into(piece, PIECE, socket.MSG_WAITALL) < PIECE for it in sources):
            raise ConnectionError
        for sink in sinks:
            sink.sendall(piece)


def cycle(near: list[socket.socket], far: list[socket.socket]) -> None:
    """One download and its share of uploads, between the client's side and storage's."""
    for end in far:
        end.sendall(b"g" if end is far[0] else b"p")
    exchange(far[:1], near, DOWN)
    exchange(near, far, round(UPLOADS * DOWN))


def serve(layout: Layout, host: str) -> None:
    """Plays a gateway or a storage node for plain TCP."""
    is_gateway = host in layout.machines("gateway")

    def answer(near: socket.socket) -> None:
        stores = random.sample(layout.machines("storage"), COPIES) if is_gateway else []
        far = [tuned(socket.create_connection((it, PORT))) for it in stores]
        while kind := near.recv(1):
            if kind == b"g":
                cycle([near], far)
            else:
                exchange([near], [], round(UPLOADS * DOWN))

    with socket.create_server((host, PORT)) as listener:
        while True:
            in_background(answer, tuned(listener.accept()[0]))


def ceiling(layout: Layout, host: str, seconds: float) -> float:
    """The bytes a second that this client machine downloads, beside its uploads and the others'."""
    end, ended = time.time() + seconds, list[float]()

    def work(gateway: str) -> None:
        with tuned(socket.create_connection((gateway, PORT))) as tcp:
            while time.time() < end:
                cycle([], [tcp])
                ended.append(time.time())

    for turn in range(PLAIN_CONNECTIONS):
        in_background(work, layout.gateway_of(host, turn))
    time.sleep(seconds)
    counted = 0.8 * seconds
    return sum(end - counted < it < end for it in ended) * DOWN * PIECE / counted


def echo(host: str) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as udp:
        udp.bind((host, PORT))
        while True:
            udp.sendto(*udp.recvfrom(64))


def round_trip(host: str) -> float:
    """Of one datagram, in seconds. One that is lost counts as a second."""
    with socket.socket(type=socket.SOCK_DGRAM) as udp:
        udp.settimeout(1)
        began = time.monotonic()
        udp.sendto(b"?", (host, PORT))
        with contextlib.suppress(TimeoutError):
            udp.recv(64)
        return time.monotonic() - began


def hang_up(host: str) -> None:
    with socket.create_server((host, PORT + 1)) as listener:
        while True:
            listener.accept()[0].close()


def kernel_round_trip(host: str) -> float:
    """Of a TCP handshake, by the kernel's own measure, so that no program's wait is part of it."""
    try:
        with socket.create_connection((host, PORT + 1), 1) as tcp:
            info = tcp.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCPI_RTT + 4)
    except OSError:
        return 1
    return int.from_bytes(info[TCPI_RTT:], sys.byteorder) / 1e6


def sync(folder: Path) -> float:
    """The seconds that it takes to write and sync one page."""
    with open(folder / "sync", "ab", buffering=0) as file:
        began = time.monotonic()
        file.write(bytes(4096))
        os.fdatasync(file.fileno())
        return time.monotonic() - began

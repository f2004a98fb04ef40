"""A TCP relay that stands for a long link: so many bytes a second, after a delay, each way."""

import contextlib
import queue
import socket
import threading
import time
from collections.abc import Callable, Iterator

PIECE_BYTES = 128 << 10

# How far ahead of the link's pace the relay reads. It is the queue at the bottleneck.
QUEUE_S = 0.002


@contextlib.contextmanager
def relay(target: tuple[str, int], round_trip_s: float, bytes_s: float) -> Iterator[int]:
    """Gives a loopback port that leads to `target`. Each connection has a link to itself."""

    def accept() -> None:
        while True:
            near, far = listener.accept()[0], socket.create_connection(target)
            for source, sink in ((near, far), (far, near)):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                # Bounded by `take`, which reads no faster than the link's pace.
                in_flight: queue.Queue = queue.Queue(4096)
                start(take, source, in_flight, bytes_s)
                start(deliver, in_flight, sink, round_trip_s / 2)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        start(accept)
        yield listener.getsockname()[1]


def take(source: socket.socket, in_flight: queue.Queue, bytes_s: float) -> None:
    free_at = 0.0
    while piece := source.recv(PIECE_BYTES):
        free_at = max(free_at, time.monotonic()) + len(piece) / bytes_s
        in_flight.put((free_at, piece))
        sleep_until(free_at - QUEUE_S)
    in_flight.put(None)


def deliver(in_flight: queue.Queue, sink: socket.socket, delay_s: float) -> None:
    for sent_at, piece in iter(in_flight.get, None):
        sleep_until(sent_at + delay_s)
        sink.sendall(piece)
    sink.shutdown(socket.SHUT_WR)


def sleep_until(when: float) -> None:
    if (left := when - time.monotonic()) > 0:
        time.sleep(left)


def start(work: Callable, *arguments: object) -> None:
    def until_closed() -> None:
        with contextlib.suppress(OSError):
            work(*arguments)

    threading.Thread(target=until_closed, daemon=True).start()

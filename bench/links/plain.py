"""What plain TCP connections carry: usage: plain.py send|receive listen|dial COUNT BYTES.

The sender gives each piece to whichever connection has room, so that all of them end together.
"""

import socket
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

ADDRESS = ("127.0.0.1", 5001)
PIECE = bytes(64 << 10)


def send(connection: socket.socket, pieces: Iterator[int]) -> None:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 2 * len(PIECE))
    for _ in pieces:
        connection.sendall(PIECE)
    connection.shutdown(socket.SHUT_WR)
    connection.recv(1)


def receive(connection: socket.socket) -> None:
    buffer = bytearray(1 << 20)
    while connection.recv_into(buffer):
        pass


def main(role: str, side: str, count: int, size: int) -> None:
    pieces = iter(range(size // len(PIECE)))
    listener = socket.create_server(ADDRESS, backlog=count) if side == "listen" else None
    print("ready", flush=True)

    def carry(_: int) -> None:
        with listener.accept()[0] if listener else socket.create_connection(ADDRESS) as connection:
            send(connection, pieces) if role == "send" else receive(connection)

    with ThreadPoolExecutor(count) as pool:
        list(pool.map(carry, range(count)))


main(sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4]))

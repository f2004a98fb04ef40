"""A relay that can go down."""

import contextlib
import socket
import threading


class Link:
    """A TCP relay on loopback. It hangs up in place of passing on an answer if `loses_answer()` holds."""

    def __init__(self, target, loses_answer=lambda: False):
        host, port = target.rsplit(":", 1)
        self.target, self.loses_answer, self.is_down, self.open = (
            (host, int(port)),
            loses_answer,
            False,
            [],
        )
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while near := self.listener.accept()[0]:
            if self.is_down:
                near.close()
                continue
            far = socket.create_connection(self.target)
            self.open += [near, far]
            for ends in (near, far, False), (far, near, True):
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink, is_answer):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and not (is_answer and self.loses_answer()):
                sink.sendall(data)
        self.hang_up([source, sink])

    def hang_up(self, sockets):
        for it in sockets:
            with contextlib.suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)

    def cut(self):
        self.is_down = True
        self.hang_up(self.open)

    def mend(self):
        self.is_down = False

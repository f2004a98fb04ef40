"""A link from a front to one gateway, on which requests can be held up."""

import json
import re
import socket
import socketserver
import threading
from contextlib import suppress
from pathlib import Path

from .harness import cluster, run


class Relay(socketserver.ThreadingTCPServer):
    """Each connection is held up while the event that was `flowing` at its start is clear."""

    daemon_threads = True

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        status = json.loads(run("keelhaul", "cluster", "status", cluster(), "--json"))
        host, port = status["nodes"][0]["address"].split(":")
        self.gateway = host, int(port)
        self.flowing = threading.Event()
        self.flowing.set()
        # If set, a connection that has had so many bytes held up loses all later ones, and its end.
        self.cut_after: int | None = None
        threading.Thread(target=self.serve_forever).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()

    def config(self, settings: str = "") -> Path:
        """A config for clients that know no other way."""
        only = f'gateways = ["127.0.0.1:{self.server_address[1]}"]\ndiscover = false\n{settings}'
        usual = (cluster() / "client.toml").read_text()
        path = cluster() / f"relayed-{self.server_address[1]}.toml"
        path.write_text(re.sub(r"gateways = \[[^]]*]", only, usual))
        return path

    def finish_request(self, request: object, _address: object) -> None:
        assert isinstance(request, socket.socket)
        with socket.create_connection(self.gateway) as gateway, suppress(OSError):
            threading.Thread(target=self.forward, args=[request, gateway], daemon=True).start()
            while piece := gateway.recv(65536):
                with suppress(OSError):
                    request.sendall(piece)

    def forward(self, front: socket.socket, gateway: socket.socket) -> None:
        flowing = self.flowing
        with suppress(OSError):
            while piece := front.recv(65536):
                while self.cut_after and not flowing.is_set() and len(piece) < self.cut_after:
                    if not (more := front.recv(65536)):
                        break
                    piece += more
                is_held = not flowing.is_set()
                flowing.wait()
                gateway.sendall(piece)
                if self.cut_after and is_held:
                    return
            gateway.shutdown(socket.SHUT_WR)

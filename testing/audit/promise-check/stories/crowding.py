"""A separate S3 front with the least memory that it takes, and more stalled clients than it serves."""

import contextlib
import os
import re
import socket
import time
import urllib.parse
from pathlib import Path
from typing import Any

from teller import Teller
from telling import story_apart

LEAST_MIB = 160


@story_apart(521)
def crowd_a_small_front(it: Teller, nemesis: Any) -> None:
    farm, front = nemesis.farm, nemesis.farm.nodes["s3-0"]
    farm.settings = farm.settings | {"s3": farm.settings["s3"] | {"memory": f"{LEAST_MIB}MiB"}}
    farm.generate()
    front.kill()
    nemesis.heal()
    it.make().put("film", data := os.urandom(12 << 20))
    urls = {
        method: urllib.parse.urlsplit(
            it.run(
                "presign", it.url(name), f"--endpoint=http://{front.address}", f"--method={method}"
            )
        )
        for method, name in (("GET", "film"), ("PUT", "new"))
    }
    with contextlib.ExitStack() as sockets:
        for method in ["GET", "PUT"] * 250:
            url, body = urls[method], data[: 400_000 * (method == "PUT")]
            head = f"{method} {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n"
            head += f"Content-Length: {len(body) * 10}\r\n\r\n"
            with contextlib.suppress(OSError):
                link = sockets.enter_context(socket.create_connection((front.ip, url.port), 0.05))
                link.sendall(head.encode() + body)
        time.sleep(5)
        status = Path(f"/proc/{front.process.pid}/status").read_text()
    peak = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10
    it.expect([521], f"it has held {peak} MiB", peak <= LEAST_MIB)
    it.soon(
        [521], "a get afterwards", lambda: it.fetch("GET", urls["GET"].geturl()).data == data, True
    )

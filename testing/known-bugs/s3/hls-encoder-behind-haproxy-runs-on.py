"""Behind HAProxy, ffmpeg goes on with HLS and exits with 0, though every put on its kept connection is refused.

Promise 1. Only a reset stops it, and HAProxy closes plainly. Right: ffmpeg fails. With --control there is no proxy.
"""

import os
import socket
import subprocess
import time

from scene import CONTROL, Scene, main

ENCODER = "ffmpeg -nostdin -v quiet -re -f lavfi -i testsrc=size=160x120:rate=10:duration=6"
HLS = "-tune zerolatency -g 5 -hls_time 0.5 -http_persistent 1 -method PUT"


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def reproduce(scene: Scene) -> tuple[bool, str]:
    listen, metrics = f"127.0.0.1:{free_port()}", free_port()
    front = scene.front(f"--metrics=127.0.0.1:{metrics}")
    front.must("PUT", "/media")
    settings = {"LISTEN": listen, "PATH": os.environ["PATH"] + ":/usr/sbin"}
    for n in range(2):
        settings |= {f"FRONT_{n}": front.host, f"METRICS_PORT_{n}": str(metrics)}
    proxy = subprocess.Popen(["haproxy", "-db", "-q", "-f", "deploy/haproxy.cfg"], env=settings)
    scene.stack.callback(proxy.kill)
    front.host = front.host if CONTROL else listen
    for _ in range(100):
        try:
            front.must("GET", "/media")
            break
        except (OSError, AssertionError):
            time.sleep(0.1)
    front.must("GET", "/media")
    to_read = scene.run("presign", "kh://media/", "--prefix", f"--endpoint=http://{front.host}")
    url = to_read.stdout.strip() + "index.m3u8"
    status = subprocess.call([*ENCODER.split(), *HLS.split(), url], timeout=60)
    return status == 0, f"ffmpeg, whose URL may only read, exited with {status}"


main(reproduce)

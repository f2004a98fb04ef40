"""Behind HAProxy, ffmpeg with `-http_persistent 1` loses the puts that still wait there when it exits.

It leaves its answers unread, so its exit resets the connection, and HAProxy drops what it has not passed on.

Right: the last playlist is saved, though the front is two seconds behind. In the control it is not behind.
"""

import socket

from scene import *

ENCODER = """ffmpeg -v error -re -f lavfi -i testsrc=size=160x120:rate=10 -c:v libx264 -tune zerolatency -g 5
    -f hls -hls_time 0.5 -http_persistent 1 -method PUT"""


def scenario(work):
    farm = Cluster(work, "--s3")
    url = urllib.parse.urlsplit(farm.presign("kh://media/", "--prefix", "--method=PUT"))
    metrics = str(urllib.parse.urlsplit(farm.nodes("gateway")[0]["metrics"]).port)
    listener = socket.create_server(("127.0.0.1", 0))
    settings = {"LISTEN": f"fd@{listener.fileno()}", "PATH": os.environ["PATH"] + ":/usr/sbin"}
    for n in range(2):
        settings |= {f"FRONT_{n}": url.netloc, f"METRICS_PORT_{n}": metrics}
    command = ["haproxy", "-db", "-q", "-f", "deploy/haproxy.cfg"]
    CHILDREN.append(subprocess.Popen(command, env=settings, pass_fds=[listener.fileno()]))
    target = f"http://127.0.0.1:{listener.getsockname()[1]}{url.path}index.m3u8"
    CHILDREN.append(encoder := subprocess.Popen([*ENCODER.split(), target], stdin=subprocess.PIPE))
    need(until(lambda: farm.text("kh://media/index.m3u8"), 60), "no playlist was put")
    farm.signal(signal.SIGCONT if CONTROL else signal.SIGSTOP, "gateway")
    time.sleep(2)
    encoder.communicate(b"q", 30)
    farm.signal(signal.SIGCONT, "gateway")
    has_ended = until(lambda: "ENDLIST" in (farm.text("kh://media/index.m3u8") or ""), 10)
    return (
        not has_ended,
        f"ffmpeg exited with {encoder.returncode}; its last playlist was saved: {has_ended}",
    )


main(scenario)

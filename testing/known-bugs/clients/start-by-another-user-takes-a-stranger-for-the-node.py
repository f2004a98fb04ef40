"""`cluster start`, by a user who cannot look into a node's process, exits with 0 while the node waits
in vain for a port on which another program answers."""

import http.server
import os
import shutil
import signal
import subprocess
import threading
import time
from urllib.parse import urlsplit

from scene import KEELHAUL, main, need


class Stranger(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


def scenario(cluster):
    def node():
        return cluster.nodes("gateway")[0]

    def comes_to(runs):
        deadline = time.monotonic() + 30
        while bool(node().get("pid")) != runs and time.monotonic() < deadline:
            time.sleep(0.02)
        return bool(node().get("pid")) == runs

    def let_others_in():
        subprocess.run(["chmod", "-R", "a+rX", cluster.work], check=False, capture_output=True)

    need(os.geteuid() == 0, "only root can become another user")
    start = [shutil.copy(KEELHAUL, cluster.work), "cluster", "start", cluster.dir, node()["name"]]
    os.kill(node()["pid"], signal.SIGKILL)
    need(comes_to(runs=False), "the node outlives its kill")
    time.sleep(1)  # Its last thread keeps its ports.
    metrics = urlsplit(node()["metrics"])
    stranger = http.server.HTTPServer((metrics.hostname, metrics.port), Stranger)
    threading.Thread(target=stranger.serve_forever, daemon=True).start()
    with subprocess.Popen(start, stderr=subprocess.DEVNULL) as first:
        need(comes_to(runs=True), "the node was not seen to wait for its port")
        let_others_in()
        second = subprocess.run(start, user=65534, group=65534, check=False, capture_output=True)
    need(first.returncode != 0, "the node has started")
    if second.returncode == 0:
        return "`cluster start` succeeded for a node that never served"


main(scenario)

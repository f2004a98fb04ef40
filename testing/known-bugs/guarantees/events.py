"""A notifier, and the receiver of its events."""

import http.server
import json
import subprocess
import threading

from scene import need, until


def receiver(take, version="HTTP/1.1"):
    """The URL of a new receiver. `take` gets each record and the handler, and gives the status,
    or nothing if it has answered by itself."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, log_message = version, lambda *_: None

        def do_POST(self):
            [record] = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["Records"]
            if status := take(record, self):
                self.send_response(status)
                self.send_header("Content-Length", "0")
                self.end_headers()

    http.server.ThreadingHTTPServer.request_queue_size = 256
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}/"


def notify(cluster, url, *options):
    """Starts a notifier of `media`, and waits until it follows the feed."""
    cluster.must("bucket", "set", "kh://media", "--feed")
    log = cluster.dir / "notify.log"
    with log.open("w") as file:
        arguments = "notify", "kh://media", "--to", url, "--name=ingest", *options
        child = cluster.spawn(*arguments, stdout=file, stderr=subprocess.STDOUT)
    has_begun = lambda: "following the feed" in log.read_text() or child.poll() is not None
    need(until(has_begun, 30), "the notifier does not start")
    return child


def name_of(record):
    return record["keelhaul"]["name"]


def is_put(record):
    return record["eventName"].startswith("ObjectCreated:")

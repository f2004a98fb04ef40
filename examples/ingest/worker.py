#!/usr/bin/env python3
"""Makes an HLS stream of each master that `keelhaul notify` tells it of. Kill it at any time.

It answers only once the stream is saved. So the notifier is its queue, and it needs no memory.
"""

import hashlib
import json
import secrets
import subprocess
import sys
import tempfile
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote_plus

# Each run has its own names for its segments, so the playlist goes from one whole film to another.
ENCODE = """
cd "$1"
[ -e "masters/$2" ] || exit 0
mkdir -p "streams/$2"
exec 3< "masters/$2"
cd "streams/$2"
exec ffmpeg -v error -nostdin -xerror ${FFMPEG_OPTIONS:-} -i /dev/fd/3 -vf scale=-2:180 -g 25 \
    -hls_time 1 -hls_playlist_type vod -hls_segment_filename "$3-%d.ts" index.m3u8
"""


def encode(bucket: str, film: str) -> bool:
    # A notifier that is restarted sends an event again while its first job goes on. So a film's jobs
    # take turns, and each opens the master that is there by then. The lock outlives this worker.
    lock = hashlib.sha256(f"{bucket}/{film}".encode()).hexdigest()
    turn = ["flock", f"{tempfile.gettempdir()}/keelhaul-ingest-{lock}"]
    with tempfile.TemporaryDirectory() as folder:
        job = ["sh", "-ec", ENCODE, "encode", folder, film, secrets.token_hex(4)]
        print(f"encoding {film}", flush=True)
        run = ["keelhaul", "run", f"kh://{bucket}", folder, "--", *job]
        return subprocess.call([*turn, *run]) == 0


class Handler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        message = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        is_done = all(
            encode(
                record["s3"]["bucket"]["name"],
                unquote_plus(record["s3"]["object"]["key"]).removeprefix("masters/"),
            )
            for record in message["Records"]
            if record["eventName"].startswith("ObjectCreated:")
        )
        self.send_response(204 if is_done else 500)
        self.end_headers()


if __name__ == "__main__":
    ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()

#!/usr/bin/env python3
"""Runs a small video pipeline on a local cluster, breaks it on the way, and checks what comes out.

It needs the Python package `keelhaul`, and keelhaul, ffmpeg, curl and chromium on the PATH.
"""

import base64
import hashlib
import json
import os
import queue
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import keelhaul
from worker import BUCKET, LADDER

HERE = Path(__file__).parent
SECONDS, FRAME_RATE = 6, 25
# Workers are held to this many times real time, so that there is time to break them.
SPEED = 2
# It bounds a hang.
TIMEOUT_S = 180


def run(*command, **options) -> str:
    return subprocess.check_output([str(word) for word in command], text=True, **options).strip()


def spawn(stack: ExitStack, *command, **options) -> subprocess.Popen:
    """Starts a program that lasts as long as `stack`. It leads a group, which has its children too."""
    process = stack.enter_context(subprocess.Popen(command, start_new_session=True, **options))
    stack.callback(send, process, signal.SIGKILL)
    return process


def send(process: subprocess.Popen, what: signal.Signals):
    with suppress(ProcessLookupError):
        os.killpg(process.pid, what)


def check(holds: bool, complaint: str):
    if not holds:
        raise SystemExit(f"FAILED: {complaint}")


def start_store(stack: ExitStack, cluster: Path) -> dict:
    """Starts a cluster and an S3 front, and gives the front's endpoint and keys."""
    run("keelhaul", "cluster", "up", cluster, "--detach", "--gateways=2", "--storage=3")
    stack.callback(run, "keelhaul", "cluster", "down", cluster, "--force")
    os.environ["KEELHAUL_CONFIG"] = str(cluster / "client.toml")
    front = spawn(stack, "keelhaul", "s3", "--listen=127.0.0.1:0", "--json", stdout=subprocess.PIPE)
    keys = json.loads(front.stdout.readline())
    os.environ.update(AWS_ENDPOINT_URL=keys["endpoint"], no_proxy="*")
    return keys


def upload_master(client: keelhaul.Client, folder: Path) -> str:
    """Gives the prefix under which its streams will be."""
    sources = f"-f lavfi -i testsrc2=size=1280x720:rate={FRAME_RATE} -f lavfi -i sine -t {SECONDS}"
    run(
        "ffmpeg",
        "-loglevel",
        "error",
        *sources.split(),
        "-preset",
        "ultrafast",
        folder / "film.mp4",
    )
    version = client.put_file(BUCKET, "masters/film", folder / "film.mp4").version
    print("uploaded masters/film")
    return f"streams/film/{version}/"


def break_things(changes: keelhaul.Watch, workers: dict, cluster: Path) -> tuple[str, str]:
    """Kills the first worker that saves a segment, and a gateway, and freezes the second worker."""
    makers = (it.name.split("/")[-2].rsplit("-", 1)[0] for it in changes if it.name.endswith(".ts"))
    killed = next(makers)
    send(workers[killed], signal.SIGKILL)
    frozen = next(maker for maker in makers if maker != killed)
    send(workers[frozen], signal.SIGSTOP)
    nodes = json.loads(run("keelhaul", "cluster", "status", cluster, "--json"))["nodes"]
    gateway = next(node for node in nodes if node["role"] == "gateway")
    os.kill(gateway["pid"], signal.SIGKILL)
    print(f"killed {killed} and {gateway['name']}, and froze {frozen}")
    return killed, frozen


def relay(worker: subprocess.Popen, lines: list[str]):
    for line in worker.stderr:
        print(f"    {line}", end="")
        lines.append(line)


def transcode(stack: ExitStack, client: keelhaul.Client, cluster: Path) -> str:
    """Has three workers make a film's renditions, through faults. Gives the film's prefix."""
    workers, log = {}, []
    for name in ["worker-1", "worker-2", "worker-3"]:
        command = [sys.executable, HERE / "worker.py", name, f"--speed={SPEED}"]
        workers[name] = spawn(stack, *command, stderr=subprocess.PIPE, text=True)
        threading.Thread(target=relay, args=(workers[name], log), daemon=True).start()
    changes = client.watch(BUCKET, "streams/")
    film = upload_master(client, cluster.parent)
    killed, frozen = break_things(changes, workers, cluster)

    client.get(BUCKET, f"{film}index.m3u8", wait=TIMEOUT_S)
    for height in LADDER:
        playlist = client.get(BUCKET, f"{film}{height}p.m3u8").decode()
        check(killed not in playlist and frozen not in playlist, "a fault came too late to matter")

    # It knows nothing of its sleep, so it finishes a rendition that is published already.
    print(f"woke {frozen}")
    send(workers[frozen], signal.SIGCONT)
    while not any(line.startswith(f"{frozen}: ") and "published" in line for line in log):
        time.sleep(0.1)
    return film


def check_published_once(client: keelhaul.Client, film: str):
    """The feed has every change, and those of one name in order, but names may pass each other.

    So each playlist is deleted, and its puts are counted up to that. A change may come twice.
    """
    names = {f"{film}{stem}.m3u8" for stem in ["index", *(f"{height}p" for height in LADDER)]}
    changes, puts = client.watch(BUCKET, film, after="start"), set()
    for name in names:
        client.delete(BUCKET, name)
    remaining = set(names)
    while remaining:
        if (change := next(changes)).kind == "delete":
            remaining.discard(change.name)
        elif change.name in names:
            puts.add((change.name, change.version))
    counts = Counter(name for name, _ in puts)
    check(counts == Counter(names), f"the playlists were put so many times: {counts}")
    print(f"each of {len(names)} playlists was published once")


def check_frames(url: str):
    wanted = "-select_streams v -count_frames -show_entries stream=height,nb_read_frames -of json"
    streams = json.loads(run("ffprobe", "-loglevel", "error", *wanted.split(), url))["streams"]
    frames = {stream["height"]: int(stream["nb_read_frames"]) for stream in streams}
    check(frames == dict.fromkeys(LADDER, SECONDS * FRAME_RATE), f"ffprobe found {frames}")
    print(f"ffprobe decodes every frame of every rendition: {frames}")


class Site(ThreadingHTTPServer):
    """The web site that has the player. It is another origin than the store."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), SiteHandler)
        self.origin = f"http://localhost:{self.server_port}"
        self.progress = queue.Queue()
        threading.Thread(target=self.serve_forever, daemon=True).start()


class SiteHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.answer((HERE / "player.html").read_bytes())

    def do_POST(self):
        self.server.progress.put(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.answer(b"")

    def answer(self, page: bytes):
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(page)

    def log_message(self, *_):
        pass


def allow_origin(origin: str, keys: dict):
    """As `aws s3api put-bucket-cors` would."""
    rule = f"<AllowedOrigin>{origin}</AllowedOrigin><AllowedMethod>GET</AllowedMethod>"
    body = f"<CORSConfiguration><CORSRule>{rule}</CORSRule></CORSConfiguration>"
    md5 = base64.b64encode(hashlib.md5(body.encode()).digest()).decode()
    options = f"""
        url = {keys["endpoint"]}/{BUCKET}?cors=
        request = PUT
        data = "{body}"
        header = "Content-MD5: {md5}"
        header = "Content-Type: application/xml"
        header = "x-amz-content-sha256: UNSIGNED-PAYLOAD"
        aws-sigv4 = "aws:amz:us-east-1:s3"
        user = "{keys["access_key"]}:{keys["secret_key"]}"
    """
    run("curl", "--silent", "--show-error", "--fail", "--config", "-", input=options)


def play(site: Site, url: str) -> list[dict]:
    """Opens the player in Chromium, and gives what it reports until the film ends, or fails."""
    with ExitStack() as stack:
        profile = stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True))
        flags = f"""
            --headless --disable-gpu --no-first-run --user-data-dir={profile} --remote-debugging-port=0
            --disable-background-networking --disable-component-update --disable-sync --disable-quic
            {"--no-sandbox" if os.geteuid() == 0 else ""}
        """
        spawn(stack, "chromium", *flags.split(), f"{site.origin}/#{url}", stderr=subprocess.DEVNULL)
        reports = [site.progress.get()]
        while reports[-1]["event"] == "timeupdate":
            reports.append(site.progress.get())
        return reports


def check_playback(url: str, keys: dict):
    site = Site()
    check(play(site, url)[-1]["event"] == "error", "the film played before CORS allowed it")
    allow_origin(site.origin, keys)
    reports = play(site, url)
    last, times = reports[-1], sorted({report["time"] for report in reports})
    check(last["event"] == "ended" and last["frames"] > 0, f"the player says {last}")
    check(len(times) > 2 and times[-1] > SECONDS - 0.5, f"playback did not advance: {times}")
    print(f"Chromium played it at {site.origin}, from {times[0]:.1f} s to {times[-1]:.1f} s")


def main():
    for ending in [signal.SIGALRM, signal.SIGTERM]:
        signal.signal(ending, lambda *_: check(False, "it took too long, or was stopped"))
    signal.alarm(TIMEOUT_S)
    with ExitStack() as stack:
        cluster = Path(stack.enter_context(tempfile.TemporaryDirectory()), "cluster")
        keys = start_store(stack, cluster)
        client = keelhaul.Client()
        client.create_bucket(BUCKET, feed=True)
        film = transcode(stack, client, cluster)
        url = run("keelhaul", "presign", f"kh://{BUCKET}/{film}", "--prefix") + "index.m3u8"
        check_frames(url)
        check_playback(url, keys)
        check_published_once(client, film)


if __name__ == "__main__":
    main()

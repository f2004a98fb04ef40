#!/usr/bin/env python3
"""A transcoding worker. Start any number, anywhere, and kill any at any time.

Each learns of masters from the bucket's feed, and makes whichever rendition nobody else is making:

    masters/FILM                                 what is uploaded
    leases/FILM/VERSION/360p                     who is at work on a rendition
    streams/FILM/VERSION/360p/ATTEMPT/...        what one run of ffmpeg wrote
    streams/FILM/VERSION/360p.m3u8               the rendition, which names one attempt's segments
    streams/FILM/VERSION/index.m3u8              all the renditions, for a player

A rendition is published by a single put with `if_absent`, so it is published once, however many
workers have made it. Leases only spare them from making it twice.
"""

import argparse
import logging
import queue
import secrets
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import keelhaul

log = logging.getLogger(__name__)

BUCKET = "videos"
# The height of each rendition, and its bits a second.
LADDER = {360: 800_000, 180: 250_000}
PLAYLIST = "application/vnd.apple.mpegurl"
SEGMENT_S = 1

# A lease is renewed this often, and is taken over when it has not changed for `LEASE_S`.
RENEW_S, LEASE_S = 0.5, 3
# How long ffmpeg's last puts may take to commit, after it has exited.
COMMIT_S = 30


class Lease:
    """The right to work on one thing. Nobody compares clocks: a worker times what it sees itself."""

    def __init__(self, client: keelhaul.Client, name: str):
        self.client, self.name = client, name
        self.version: int | None = None
        self.seen_at = 0.0

    def take(self) -> bool:
        try:
            version = self.client.head(BUCKET, self.name).version
        except keelhaul.NotFound:
            return self.write(if_absent=True)
        if version != self.version:
            self.version, self.seen_at = version, time.monotonic()
        return time.monotonic() - self.seen_at > LEASE_S and self.write(if_version=version)

    @contextmanager
    def kept(self) -> Iterator[None]:
        """Renews the lease, until the block ends or another worker has taken it."""
        ended = threading.Event()

        def renew():
            while not ended.wait(RENEW_S) and self.write(if_version=self.version):
                pass

        threading.Thread(target=renew, daemon=True).start()
        try:
            yield
        finally:
            ended.set()

    def write(self, **condition) -> bool:
        try:
            self.version = self.client.put(BUCKET, self.name, b"", **condition).version
        except keelhaul.ConditionFailed:
            return False
        self.seen_at = time.monotonic()
        return True


class Rendition:
    """One size of one version of a master."""

    def __init__(self, client: keelhaul.Client, master: keelhaul.Change, height: int):
        self.client, self.master, self.height = client, master, height
        self.stem = f"{folder_of(master)}{height}p"
        self.lease = Lease(client, self.stem.replace("streams/", "leases/", 1))

    def playlist(self) -> str | None:
        """What is published, if anything is."""
        with suppress(keelhaul.NotFound):
            return self.client.get(BUCKET, f"{self.stem}.m3u8").decode()
        return None

    def make(self, worker: str, speed: float):
        attempt = f"{worker}-{secrets.token_hex(4)}"
        log.info("making %s/%s", self.stem, attempt)
        with self.lease.kept():
            self.encode(f"{self.stem}/{attempt}/", speed)
            if not self.publish(attempt):
                log.info("%s was published by another worker", self.stem)

    def encode(self, prefix: str, speed: float):
        """ffmpeg knows nothing of Keelhaul. It is given one URL, and puts its files under that."""
        presign = ["keelhaul", "presign", f"kh://{BUCKET}/{prefix}", "--prefix", "--method=PUT"]
        url = subprocess.check_output(presign, text=True).strip()
        with tempfile.TemporaryDirectory() as folder:
            master = Path(folder, "master")
            self.client.get_file(BUCKET, self.master.name, master, version=self.master.version)
            options = f"""
                -vf scale=-2:{self.height} -c:v libx264 -preset ultrafast -b:v {LADDER[self.height]}
                -force_key_frames expr:gte(t,n_forced*{SEGMENT_S}) -c:a aac
                -f hls -hls_time {SEGMENT_S} -hls_playlist_type vod -method PUT
            """
            ffmpeg = [
                "ffmpeg",
                "-nostdin",
                "-loglevel",
                "error",
                "-xerror",
                "-readrate",
                f"{speed}",
            ]
            subprocess.run([*ffmpeg, "-i", master, *options.split(), f"{url}hls.m3u8"], check=True)

    def publish(self, attempt: str) -> bool:
        """Says whether this attempt won. ffmpeg heeds no answer, so each file is looked for first."""
        lines = self.client.get(BUCKET, f"{self.stem}/{attempt}/hls.m3u8", wait=COMMIT_S).decode()
        lines = lines.splitlines()
        for index, line in enumerate(lines):
            if not line.startswith("#"):
                self.client.get(BUCKET, f"{self.stem}/{attempt}/{line}", end=1, wait=COMMIT_S)
                lines[index] = f"{self.height}p/{attempt}/{line}"
        return put_once(self.client, f"{self.stem}.m3u8", lines)


def folder_of(master: keelhaul.Change) -> str:
    return f"streams/{master.name.removeprefix('masters/')}/{master.version}/"


def put_once(client: keelhaul.Client, name: str, lines: list[str]) -> bool:
    text = "".join(f"{line}\n" for line in lines)
    try:
        client.put(BUCKET, name, text.encode(), if_absent=True, content_type=PLAYLIST)
    except keelhaul.AlreadyExists:
        return False
    log.info("published %s", name)
    return True


def advance(client: keelhaul.Client, film: list[Rendition], options: argparse.Namespace) -> bool:
    """Makes a rendition of `film` if one is free, and says whether nothing is left to do."""
    master, missing = film[0].master, [it for it in film if it.playlist() is None]
    if missing:
        try:
            if client.head(BUCKET, master.name).version != master.version:
                return True
        except keelhaul.NotFound:
            return True
        if free := next((it for it in missing if it.lease.take()), None):
            free.make(options.name, options.speed)
        return False

    index = ["#EXTM3U"]
    for height, rate in LADDER.items():
        index += [f"#EXT-X-STREAM-INF:BANDWIDTH={rate}", f"{height}p.m3u8"]
    put_once(client, f"{folder_of(master)}index.m3u8", index)
    return True


def follow(client: keelhaul.Client, masters: queue.Queue):
    """It starts from the oldest change that is kept, so a worker needs no memory of its own."""
    changes = client.watch(BUCKET, "masters/", after="start")
    while True:
        try:
            if (change := next(changes)).kind == "put":
                masters.put(change)
        except (keelhaul.TimedOut, keelhaul.Unavailable) as error:
            log.warning("cannot read the feed yet: %s", error)


def work(client: keelhaul.Client, options: argparse.Namespace):
    """Returns only if the feed cannot be followed."""
    masters = queue.Queue(maxsize=100)
    follower = threading.Thread(target=follow, args=(client, masters), daemon=True)
    follower.start()
    films: list[list[Rendition]] = []
    while follower.is_alive():
        with suppress(queue.Empty):
            master = masters.get(timeout=RENEW_S)
            films.append([Rendition(client, master, height) for height in LADDER])
        for film in list(films):
            try:
                if advance(client, film, options):
                    films.remove(film)
            except (keelhaul.Error, subprocess.CalledProcessError) as error:
                # Its lease runs out, and some worker tries again.
                log.warning("%s: %s", film[0].master.name, error)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("name")
    parser.add_argument("--speed", type=float, default=0, help="at most so many times real time")
    options = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format=f"{options.name}: %(message)s")
    work(keelhaul.Client(), options)
    raise SystemExit(1)


if __name__ == "__main__":
    main()

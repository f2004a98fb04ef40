#!/usr/bin/env python3
"""A small transcoding farm on a local cluster, which loses a gateway in mid-job.

ffmpeg knows nothing of Keelhaul. Each worker seeks into one master by HTTP ranges, and sends what
it makes as a chunked PUT, through presigned URLs of the S3 front. It needs `keelhaul`, `ffmpeg`
and `ffprobe` on the PATH.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack
from pathlib import Path

SEGMENT_S = 2
FRAME_RATE = 25
HEIGHTS = [360, 180]
FFMPEG = ["ffmpeg", "-nostdin", "-loglevel", "error", "-xerror"]
H264 = ["-c:v", "libx264", "-preset", "ultrafast", "-threads", "1"]


def run(*command, **options) -> str:
    command = [str(word) for word in command]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def presign(name: str, method: str = "GET") -> str:
    return run("keelhaul", "presign", f"kh://videos/{name}", "--method", method).strip()


def start_cluster(stack: ExitStack) -> Path:
    """Starts a cluster and a front, which last as long as `stack`."""
    cluster = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cluster"
    stack.callback(run, "keelhaul", "cluster", "down", cluster)
    run(
        "keelhaul",
        "cluster",
        "up",
        cluster,
        "--detach",
        "--gateways=2",
        "--storage=3",
        "--catalog-shards=1",
    )
    os.environ["KEELHAUL_CONFIG"] = str(cluster / "client.toml")
    command = ["keelhaul", "s3", "--listen=127.0.0.1:0", "--json"]
    front = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
    stack.callback(front.terminate)
    os.environ["AWS_ENDPOINT_URL"] = json.loads(front.stdout.readline())["endpoint"]
    os.environ["no_proxy"] = "*"
    return cluster


def ingest(folder: Path, seconds: int):
    master = folder / "master.mp4"
    pattern = f"testsrc2=size=1280x720:rate={FRAME_RATE}:duration={seconds}"
    run(*FFMPEG, "-f", "lavfi", "-i", pattern, *H264, "-g", FRAME_RATE, master)
    run("keelhaul", "mb", "kh://videos")
    run("keelhaul", "cp", master, "kh://videos/master.mp4")


def make(name: str, start_s: int, *options):
    """Runs one worker, from `start_s` in the master to the object `name`."""
    output = ["-method", "PUT", presign(name, "PUT")]
    run(*FFMPEG, "-ss", start_s, "-i", presign("master.mp4"), *options, *output)
    # ffmpeg does not wait for the answer to its PUT. A job is done only once the object is there.
    head, deadline = urllib.request.Request(presign(name, "HEAD"), method="HEAD"), time.time() + 60
    while True:
        try:
            return urllib.request.urlopen(head).close()
        except urllib.error.HTTPError as error:
            if error.code != 404 or time.time() > deadline:
                raise
            time.sleep(0.05)


def make_segment(height: int, start_s: int):
    cut = ["-t", SEGMENT_S, "-vf", f"scale=-2:{height}", "-output_ts_offset", start_s]
    make(f"{height}p/{start_s}.ts", start_s, *cut, *H264, "-f", "mpegts")


def make_thumbnail(start_s: int):
    picture = ["-frames:v", 1, "-vf", "scale=160:-2", "-c:v", "mjpeg", "-f", "image2pipe"]
    make(f"thumbnails/{start_s}.jpg", start_s, *picture)


def publish(name: str, lines: list[str]):
    run("keelhaul", "cp", "-", f"kh://videos/{name}", input="\n".join(["#EXTM3U", *lines, ""]))


def publish_playlists(starts: range):
    """The bucket is private, so a playlist names what it lists by presigned URLs."""
    renditions = []
    for height in HEIGHTS:
        segments = [f"#EXTINF:{SEGMENT_S},\n{presign(f'{height}p/{start}.ts')}" for start in starts]
        name = f"{height}p/index.m3u8"
        publish(name, [f"#EXT-X-TARGETDURATION:{SEGMENT_S}", *segments, "#EXT-X-ENDLIST"])
        renditions += [f"#EXT-X-STREAM-INF:BANDWIDTH={height * 4000}", presign(name)]
    publish("index.m3u8", renditions)


def kill_gateway(cluster: Path):
    nodes = json.loads(run("keelhaul", "cluster", "status", cluster, "--json"))["nodes"]
    gateway = next(node for node in nodes if node["role"] == "gateway")
    os.kill(gateway["pid"], signal.SIGKILL)
    print(f"killed {gateway['name']}")


def frames(name: str) -> dict[int, int]:
    """Decodes everything, and counts the frames of each height."""
    wanted = ["-count_frames", "-show_entries", "stream=height,nb_read_frames", "-of", "json"]
    streams = json.loads(run("ffprobe", "-loglevel", "error", *wanted, presign(name)))["streams"]
    return {stream["height"]: int(stream["nb_read_frames"]) for stream in streams}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=30, help="the length of the master")
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    options = parser.parse_args()
    starts = range(0, options.seconds, SEGMENT_S)

    with ExitStack() as stack:
        cluster = start_cluster(stack)
        ingest(cluster.parent, len(starts) * SEGMENT_S)
        workers = stack.enter_context(ThreadPoolExecutor(options.workers))
        jobs = [
            workers.submit(make_segment, height, start) for start in starts for height in HEIGHTS
        ]
        jobs += [workers.submit(make_thumbnail, start) for start in starts]
        for done, job in enumerate(as_completed(jobs), 1):
            job.result()
            if done == len(jobs) // 4 + 1:
                kill_gateway(cluster)
        publish_playlists(starts)

        expected = dict.fromkeys(HEIGHTS, len(starts) * SEGMENT_S * FRAME_RATE)
        found = frames("index.m3u8")
        if found != expected or any(frames(f"thumbnails/{at}.jpg") != {90: 1} for at in starts):
            raise SystemExit(f"ffprobe found {found}, and not {expected}, or a bad thumbnail")
        print(f"{len(jobs)} jobs, none run twice; ffprobe accepts every frame: {found}")


if __name__ == "__main__":
    main()

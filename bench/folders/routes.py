"""Times ffmpeg and small files through each kind of mount"""

import argparse
import os
import random
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from .scene import Scene, Words, until

FFMPEG = "ffmpeg -v error -nostdin -y"
COUNT = 500
PUTS = """
import os, sys
from concurrent.futures import ThreadPoolExecutor
def put(number):
    with open(f"out/{number}.jpg", "wb") as file:
        file.write(os.urandom(8000))
with ThreadPoolExecutor(int(sys.argv[2])) as pool:
    list(pool.map(put, range(int(sys.argv[1]))))
"""
GETS = f"for n in range({COUNT}): assert len(open(f'small/{{n}}.jpg', 'rb').read()) == 8000"


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("master", type=Path, help="a MOV file")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--rows", nargs="+", help="only these")
    parser.add_argument(
        "--routes",
        nargs="+",
        default=["rclone", "s3fs", "mount", "run"],
        help="or the path of a mount that takes BUCKET and DIR",
    )


def rows_of(master: Path) -> dict[str, tuple[str, int]]:
    """Each is a script that begins in the mount, and how many files it writes."""
    probe = ["ffprobe", "-v", "error", "-show_entries", "format=duration", "-of", "csv=p=0"]
    length, dice = float(subprocess.check_output([*probe, master])), random.Random(1)
    drain, python = "-c copy -f null -", f"{sys.executable} -S -c"
    seeks = [
        f"{FFMPEG} -ss {length * n / 8} -t 2 -i master.mov {drain} & p{n}=$!" for n in range(8)
    ]
    stills = [
        f"{FFMPEG} -ss {dice.uniform(0, length - 1)} -i master.mov -an -frames:v 1 {drain}"
        for _ in range(20)
    ]
    cut = f"{FFMPEG} -t {length / 4} -i {shlex.quote(str(master))} -c copy out/a.mov"
    return {
        "whole": (f"{FFMPEG} -i master.mov {drain}", 0),
        "seeks": ("\n".join(seeks + [f"wait $p{n}" for n in range(8)]), 0),
        "stills": ("\n".join(stills), 0),
        "mov": (f"mkdir out; {cut}", 1),
        "gets": (f"{python} {shlex.quote(GETS)}", 0),
        "puts": (f"mkdir out; {python} {shlex.quote(PUTS)} {COUNT} 1", COUNT),
        "puts-by-4": (f"mkdir out; {python} {shlex.quote(PUTS)} {COUNT} 4", COUNT),
    }


def mount_command(scene: Scene, route: str, folder: Path) -> Words:
    endpoint = scene.env["AWS_ENDPOINT_URL"]
    if route == "rclone":
        flags = "-q --config=/dev/null --vfs-cache-mode=writes --vfs-write-back=100ms --s3-env-auth"
        flags += f" --s3-provider=Other --s3-endpoint={endpoint} --s3-no-check-bucket"
        flags += " --use-server-modtime"
        return [
            "rclone",
            "mount",
            *flags.split(),
            f"--cache-dir={folder}.cache",
            ":s3:video",
            folder,
        ]
    if route == "s3fs":
        flags = f"url={endpoint},use_path_request_style,tmpdir={scene.folder},logfile=/dev/null"
        return ["s3fs", "-f", "video", folder, "-o", flags]
    if route == "mount":
        return [scene.keelhaul, "mount", "kh://video", folder]
    return [route, "video", folder]


def time_once(scene: Scene, route: str, script: str, files: int) -> tuple[float, float]:
    """The seconds until the script has ended, and until the cluster has its files. Caches are cold."""
    with tempfile.TemporaryDirectory(dir=scene.folder) as home:
        (folder := Path(home, "mount")).mkdir()
        job: Words = ["sh", "-ec", f'cd "$0"\n{script}', folder]
        if route == "run":
            start = time.monotonic()
            scene.run("run", "kh://video", folder, "--", *job)
            ended = saved = time.monotonic() - start
        else:
            with scene.mounted(mount_command(scene, route, folder), folder):
                start = time.monotonic()
                subprocess.run(job, check=True)
                ended = saved = time.monotonic() - start
                # The others save before `close` returns.
                if route == "rclone" and files:
                    until("rclone has saved", lambda: written(scene) == files)
                    saved = time.monotonic() - start
    assert written(scene) == files, f"{route} has not saved all"
    if files:
        scene.run("rm", "-r", "kh://video/out/")
    return ended, saved


def written(scene: Scene) -> int:
    command: Words = [scene.keelhaul, "ls", "-r", "kh://video/out/"]
    listed = subprocess.run(command, env=scene.env, capture_output=True, check=False).stdout
    return sum(not it.endswith(b"/") for it in listed.splitlines())


def measure(scene: Scene, options: argparse.Namespace) -> None:
    (small := scene.folder / "small").mkdir()
    for number in range(COUNT):
        (small / f"{number}.jpg").write_bytes(os.urandom(8000))
    scene.run("cp", "-r", f"{small}/", "kh://video/small/")
    scene.run("cp", options.master, "kh://video/master.mov")
    rows = rows_of(options.master.absolute())
    for row in options.rows or rows:
        runs = defaultdict(list)
        routes = [it for it in options.routes if it != "mount" or not rows[row][1]]
        for _ in range(options.rounds):
            for route in routes:
                before = scene.fetched()
                ended, saved = time_once(scene, route, *rows[row])
                runs[route].append((saved, ended, (scene.fetched() - before) / 1e6))
        for route, its in runs.items():
            saved, ended, fetched = map(statistics.median, zip(*its))
            print(
                f"{row:10}{Path(route).name:12}{saved:6.2f} s (worst {max(its)[0]:5.2f}),"
                f" ended after {ended:5.2f}, {fetched:5.0f} MB fetched",
                flush=True,
            )

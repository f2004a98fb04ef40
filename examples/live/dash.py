#!/usr/bin/env python3
"""Has ffmpeg publish low-latency DASH, and times each frame from the encoder's input to a player's output.

usage: dash.py kh://BUCKET/PREFIX/
"""

import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import pairwise
from subprocess import PIPE
from typing import IO

WIDTH, HEIGHT, FRAME_RATE = 320, 192, 25
SEGMENT_FRAMES = 2 * FRAME_RATE
# A frame shows its number in binary, as so many black or white bands.
BITS = 12
BAND_BYTES = WIDTH * HEIGHT // BITS
# A player's first frames are left out, since it is still starting.
SKIPPED, TIMED = 75, 100

ENCODER = f"""-f rawvideo -pixel_format gray -video_size {WIDTH}x{HEIGHT} -framerate {FRAME_RATE} -i -
    -c:v libx264 -pix_fmt yuv420p -preset ultrafast -tune zerolatency -g {SEGMENT_FRAMES}
    -b:v 3M -minrate 3M -maxrate 3M -bufsize 300k -x264-params filler=1
    -f dash -ldash 1 -streaming 1 -seg_duration 2 -use_timeline 0 -method PUT"""
PLAYER = "-flags low_delay -threads 1 -probesize 32 -analyzeduration 0"
SCREEN = "-fps_mode passthrough -threads 1 -f rawvideo -pix_fmt gray -flush_packets 1 -"


def manifest_url(options: str) -> str:
    command = ["keelhaul", "presign", sys.argv[1], "--prefix", *options.split()]
    return subprocess.check_output(command, text=True).strip() + "live.mpd"


def ffmpeg(stack: ExitStack, arguments: str) -> tuple[IO[bytes], IO[bytes]]:
    """The input and the output of an ffmpeg that lasts as long as `stack`."""
    command = ["ffmpeg", "-v", "fatal", *arguments.split()]
    process = stack.enter_context(subprocess.Popen(command, stdin=PIPE, stdout=PIPE))
    stack.callback(process.kill)
    assert process.stdin and process.stdout
    return process.stdin, process.stdout


def watch(screen: IO[bytes], filmed: list[float]) -> list[float]:
    """The delay of each frame, in milliseconds."""
    numbers, delays = [], []
    for _ in range(SKIPPED + TIMED):
        if not (frame := screen.read(WIDTH * HEIGHT)):
            sys.exit("FAILED: a player has stopped")
        middles = frame[BAND_BYTES // 2 :: BAND_BYTES]
        numbers.append(sum((shade > 127) << bit for bit, shade in enumerate(middles)))
        delays.append(1000 * (time.monotonic() - filmed[numbers[-1]]))
    # ffmpeg chooses each segment by the clock, so a player that is late skips whole ones.
    if any((later - earlier) % SEGMENT_FRAMES != 1 for earlier, later in pairwise(numbers)):
        sys.exit(f"FAILED: a player has lost frames: {numbers}")
    return delays[SKIPPED:]


def main() -> None:
    urls = {"following": manifest_url("--follow --wait 1m"), "waiting": manifest_url("--wait 1m")}
    filmed: list[float] = []
    with ThreadPoolExecutor() as threads, ExitStack() as stack:
        camera, _ = ffmpeg(stack, f"{ENCODER} {manifest_url('--method PUT --live')}")
        players = {
            name: threads.submit(watch, ffmpeg(stack, f"{PLAYER} -i {url} {SCREEN}")[1], filmed)
            for name, url in urls.items()
        }
        start = time.monotonic()
        while not all(player.done() for player in players.values()):
            number = len(filmed)
            time.sleep(max(0, start + number / FRAME_RATE - time.monotonic()))
            filmed.append(time.monotonic())
            camera.writelines(
                bytes([255 * (number >> bit & 1)]) * BAND_BYTES for bit in range(BITS)
            )
            camera.flush()
    for name, player in players.items():
        delays = player.result()
        print(f"{name}: median {statistics.median(delays):.0f} ms, worst {max(delays):.0f} ms")


if __name__ == "__main__":
    main()

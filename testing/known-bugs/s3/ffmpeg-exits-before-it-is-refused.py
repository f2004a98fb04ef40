"""ffmpeg exits with 0 though every put is refused, if it has written them all before the front answers.

Promise 1. It reads no answer, so no server could tell it: this front stands still until it has exited.
Right: ffmpeg fails. With --control the front runs, and the URL has a user, so that ffmpeg waits for it.
"""

import signal
import subprocess

from scene import CONTROL, main

ENCODER = "ffmpeg -nostdin -v quiet -f lavfi -i testsrc=size=160x120:duration=5 -g 5 -method PUT"


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/media")
    url = f"{front.endpoint}/media/index.m3u8".replace("://", "://ffmpeg@" if CONTROL else "://")
    front.process.send_signal(signal.SIGCONT if CONTROL else signal.SIGSTOP)
    status = subprocess.call([*ENCODER.split(), url], timeout=60)
    front.process.send_signal(signal.SIGCONT)
    return status == 0, f"ffmpeg, which has no right to write, exited with {status}"


main(reproduce)

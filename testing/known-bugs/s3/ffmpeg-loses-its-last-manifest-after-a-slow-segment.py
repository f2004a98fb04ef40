"""ffmpeg exits with 0, and its final DASH manifest is never saved, if a segment takes over a minute.

Promises 114 and 112: through a URL for a prefix "the last playlist stays", also with -http_persistent 1,
and stalled clients "are never cut off".

ffmpeg keeps one connection for its manifest. The front closes that after 60 s with no request. ffmpeg's
input pauses for 70 s in the last segment, as it would with a slow encode or a stalled source. Right: the
saved manifest is the final one (type="static").

With --control the pause is as long, and ffmpeg has -http_persistent 0. It needs ffmpeg with libx264.
"""

# Takes about 80 s.

import os
import subprocess
import time

from scene import CONTROL, main

FRAME = 160 * 120


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/videos")
    options = ["--prefix", "--method=PUT", f"--endpoint={front.endpoint}"]
    url = scene.run("presign", "kh://videos/720p/", *options).stdout.strip()
    command = (
        "ffmpeg -v quiet -f rawvideo -pix_fmt gray -s 160x120 -r 10 -i - -c:v libx264 -threads 1 "
        "-preset ultrafast -tune zerolatency -g 10 -b:v 1M -f dash -seg_duration 1 "
        f"-method PUT -http_persistent {int(not CONTROL)} {url}index.mpd"
    )
    ffmpeg = subprocess.Popen(command.split(), stdin=subprocess.PIPE)
    scene.stack.callback(ffmpeg.kill)
    ffmpeg.stdin.write(os.urandom(35 * FRAME))
    ffmpeg.stdin.flush()
    time.sleep(70)
    ffmpeg.communicate(os.urandom(4 * FRAME), timeout=60)
    time.sleep(5)
    is_final = b'type="static"' in front.must("GET", "/videos/720p/index.mpd").body
    saved = "the final one" if is_final else 'an early one, with type="dynamic"'
    return (
        not is_final,
        f"ffmpeg exited with {ffmpeg.returncode}, and the saved manifest is {saved}",
    )


main(reproduce)

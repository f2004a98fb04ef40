"""A front that gets SIGTERM exits early, and drops the segments that ffmpeg has already sent it.

Promises 271 and 114: a front drains for 12 s, and "exits sooner" only if nothing is under way.

ffmpeg cuts a file into HLS segments with -http_persistent 1, and exits with 0 when its last PUT is in the
socket. The front beside it is then stopped, as at the end of a job. Right: every segment is saved, or the
front uses all its time.

With --control the front is stopped only when the playlist is there. It needs ffmpeg.
"""

import subprocess
import time

from scene import CONTROL, main, texts

SEGMENTS = 300


def reproduce(scene):
    front, other = scene.front(), scene.front()
    front.must("PUT", "/audio")
    options = ["--prefix", "--method=PUT", f"--endpoint={front.endpoint}"]
    url = scene.run("presign", "kh://audio/talk/", *options).stdout.strip()
    source = scene.scratch / "talk.m4a"
    make = f"ffmpeg -v error -f lavfi -i sine=d={SEGMENTS - 0.5}:r=8000 -c:a aac -b:a 16k".split()
    subprocess.run([*make, source], check=True, timeout=100)
    cut = "-c copy -f hls -hls_time 1 -hls_playlist_type vod -method PUT -http_persistent 1".split()
    subprocess.run(
        ["ffmpeg", "-v", "error", "-i", source, *cut, f"{url}i.m3u8"], check=True, timeout=100
    )
    deadline = time.monotonic() + 120
    while CONTROL and other.signed("HEAD", "/audio/talk/i.m3u8").status != 200:
        assert time.monotonic() < deadline
        time.sleep(0.2)
    began = time.monotonic()
    front.process.terminate()
    code = front.process.wait(60)
    took = time.monotonic() - began
    names = texts(other.must("GET", "/audio").body, "Key")
    saved, has_playlist = sum(name.endswith(".ts") for name in names), "talk/i.m3u8" in names
    return took < 10 and not has_playlist, (
        f"ffmpeg exited with 0, and the front with {code} after {took:.1f} s; "
        f"{saved} of {SEGMENTS} segments are saved, and {'the' if has_playlist else 'no'} playlist"
    )


main(reproduce)

"""ffmpeg writes an HLS stream to a URL for a prefix over HTTPS, exits 0, and segments are missing.

It needs ffmpeg, and runs the guide's own command. No fault is injected. The control is the same
command at a front that speaks plain HTTP.
"""

import subprocess
import time

from s3front import main

RUNS = 20
FFMPEG = ["ffmpeg", "-v", "error", "-nostdin"]
HLS = ["-c", "copy", "-f", "hls", "-hls_time", "1", "-hls_list_size", "0"]


def reproduce(scene):
    video, reference = scene.scratch / "master.mp4", scene.scratch / "reference"
    reference.mkdir()
    source = ["-f", "lavfi", "-i", "testsrc2=s=1280x720:r=25:d=30", "-c:v", "libx264"]
    coding = ["-preset", "ultrafast", "-threads", "2", "-g", "25", "-b:v", "6M"]
    subprocess.run([*FFMPEG, *source, *coding, video], check=True)
    subprocess.run([*FFMPEG, "-i", video, *HLS, reference / "index.m3u8"], check=True)
    wanted = {path.name: path.read_bytes() for path in reference.iterdir()}

    node = next(scene.folder.rglob("gateway-0/node.pem")).parent
    plain = scene.front()
    secure = scene.front("--tls-certificate", node / "node.pem", "--tls-key", node / "node.key")
    plain.must("PUT", "/videos")
    lost = {}
    for kind, front in [("HTTP", plain), ("HTTPS", secure)]:
        lost[kind] = []
        for run in range(RUNS):
            options = ["--prefix", "--method=PUT", "--endpoint", front.endpoint]
            url = scene.run("presign", f"kh://videos/{kind}/{run}/", *options).stdout.strip()
            command = [*FFMPEG, "-i", video, *HLS, "-method", "PUT", f"{url}index.m3u8"]
            subprocess.run(command, check=True, env=scene.environment | {"no_proxy": "*"})
            time.sleep(0.5)
        # ffmpeg may exit before its last puts have committed.
        time.sleep(10)
        for run in range(RUNS):
            read = lambda name: plain.signed("GET", f"/videos/{kind}/{run}/{name}").body
            lost[kind].append(sum(read(name) != body for name, body in wanted.items()))
            scene.run("rm", "-r", f"kh://videos/{kind}/{run}/", check=False)
        print(
            f"{kind}: ffmpeg exited 0 each time. Of {len(wanted)} files, each run lost: {lost[kind]}"
        )
    assert not any(lost["HTTP"]), "the control failed"
    if any(lost["HTTPS"]):
        spoiled = sum(map(bool, lost["HTTPS"]))
        return f"Over HTTPS, {spoiled} of {RUNS} streams lack files: {sum(lost['HTTPS'])} in all."


main(reproduce)

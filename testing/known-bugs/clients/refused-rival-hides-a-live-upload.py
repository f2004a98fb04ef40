"""A live upload cannot be followed after a second one of its name has been refused.

The catalog points new followers to the upload that began last. When that ends, the earlier one
takes the pointer back only with its next checkpoint, which may be a minute away (O-163). Handing it
back at once would be wrong too, since the earlier one's gateway may have died.
"""

import subprocess

import scene

URL = "kh://b/news"


def first_line_followed():
    command = [scene.KEELHAUL, "cat", "--follow", URL]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as follower:
        try:
            return follower.stdout.readline()
        finally:
            follower.kill()


def scenario(_cluster):
    scene.must("cp", "-", URL, input="old\n")
    command = [scene.KEELHAUL, "cp", "--live", "-", URL]
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as writer:
        writer.stdin.write(b"live\n")
        has_begun = any(first_line_followed() == b"live\n" for _ in range(200))
        scene.need(has_begun, "the upload did not begin")
        rival = scene.kh("cp", "--live", "--if-absent", "-", URL, input="rival\n")
        scene.need(rival.returncode != 0, "the rival was not refused")
        if (line := first_line_followed()) != b"live\n":
            return f"a follower got {line!r} while the name had a live upload"


scene.main(scenario)

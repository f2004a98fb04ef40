"""Python's `get_file` gives the download the setuid bit of the file that it replaces, under a new owner.

Run as root, the old file is first given to the user 65534, who could have made it. As anyone else,
only the bits are shown. The control is `keelhaul cp`, which drops them.
"""

import os

import scene

scene.use_python_sdk()
import keelhaul


def scenario(cluster):
    client, path, modes = keelhaul.Client(), cluster.work / "download", {}
    client.put("b", "upload", b"bytes that whoever wrote the object chose")
    ways = {
        "keelhaul cp": lambda: scene.must("cp", "kh://b/upload", path),
        "get_file": lambda: client.get_file("b", "upload", path),
    }
    for label, download in ways.items():
        path.write_bytes(b"")
        if os.geteuid() == 0:
            os.chown(path, 65534, 65534)
        path.chmod(0o6755)
        before = path.stat()
        download()
        after = path.stat()
        modes[label] = after.st_mode & 0o7777
        print(
            f"{label}: owner {before.st_uid}, mode {before.st_mode & 0o7777:o} -> owner {after.st_uid}, mode {modes[label]:o}"
        )
    scene.need(modes["keelhaul cp"] == 0o755, "the control failed")
    if modes["get_file"] & 0o6000:
        return "the downloaded bytes are now a setuid program of the user who downloaded them"


scene.main(scenario)

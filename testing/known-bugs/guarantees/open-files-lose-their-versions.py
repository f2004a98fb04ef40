"""A client renews only so many versions in each `grace`. With 20 s, that is a few hundred open files.

By default it is about 4,000, or 200 in Go.
Right: all 1,500 files give their old bytes after they are replaced. With --control there are 20.
"""
# Takes about 85 s.

import contextlib
import os
import time

from scene import CONTROL, Cluster, library, main


def scenario(work):
    keelhaul, count = library(), 20 if CONTROL else 1500
    import fsspec

    cluster = Cluster(work, "--set=keeper.grace=20s")
    writer, names = keelhaul.Client(cluster.config), [f"clips/{it}" for it in range(count)]
    for name in names:
        writer.put("media", name, b"old" * 9000)
    os.environ["KEELHAUL_CONFIG"] = str(cluster.config)
    files = [fsspec.filesystem("kh").open(f"media/{name}", "rb") for name in names]
    for name in names:
        writer.put("media", name, b"new")
    time.sleep(65)

    def is_kept(file):
        with contextlib.suppress(keelhaul.NotFound):
            return file.read(3) == b"old"

    lost = sum(not is_kept(it) for it in files)
    return lost, f"{lost} of {count} open files have lost their versions"


main(scenario)

"""A mirror replaces what others have written at its destination, if that carries some mark.

guide/mirror: "It replaces or removes only its own copies ... A name that someone else has written there since is left alone."
A mark names neither its source nor its bucket, and outlasts an undo. So `undone` is put back with `undo`, `moved` is
moved in from another mirror's bucket, and `shared` is written by a mirror of another source.
Right: all three are left alone. With --control, they are written with plain puts.
"""

from scene import *

enter()


def scenario(work):
    farm = Cluster(work, "--gateways=1", "--storage=3")
    for bucket in ("east", "north", "west", "archive"):
        must("mb", f"kh://{bucket}", "--feed")
    must("bucket", "set", "kh://west", "--keep-old=30d")
    mirror = lambda a, b: kh(
        "mirror",
        f"kh://{a}",
        f"kh://{b}",
        "--once",
        "--connections=2",
        "--dest-config",
        farm.config,
    )
    for text in ("wanted", "east's"):
        for name in ("undone", "moved", "shared"):
            farm.put(f"kh://east/{name}", text if name == "undone" else "east's")
        need(mirror("east", "west").returncode == 0, "the mirror failed")
    for name in ("moved", "shared"):
        farm.put(f"kh://north/{name}/{name}", "wanted")
    if CONTROL:
        for name in ("undone", "moved", "shared"):
            farm.put(f"kh://west/{name}", "wanted")
    else:
        must("undo", "kh://west/undone", "--version=1")
        need(
            mirror("north/moved", "archive").returncode
            == mirror("north/shared", "west").returncode
            == 0,
            "a mirror failed",
        )
        must("mv", "kh://archive/moved", "kh://west/moved")
    lost = lambda: [
        it for it in ("undone", "moved", "shared") if must("cat", f"kh://west/{it}") != "wanted"
    ]
    need(not lost(), "they were not written")
    done = mirror("east", "west")
    if lost():
        return f"the mirror exited with {done.returncode}, and replaced {lost()}"


main(scenario)

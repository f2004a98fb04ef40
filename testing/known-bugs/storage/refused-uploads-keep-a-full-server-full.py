"""Promise 102: a full cluster refuses new objects, and takes them again when there is room.

`keelhaul serve` is filled with objects until its catalog, on the same disk, is just full. A `sync` of
100 MiB is refused. Then 150 MiB of objects are deleted. A put should work again soon after `grace`.

The control leaves the refused `sync` out.
"""

# Takes about 120 s.

from scene import *

MIB = 1 << 20


def scenario():
    root = folder()
    shell("truncate", "-s", "800M", root / "image")
    shell("mkfs.ext4", "-qF", "-m0", root / "image")
    mount(root / "disk", "-o", "loop", root / "image")
    server = Server(root, root / "disk" / "server", ["keeper.grace=1s"])
    free = lambda: shutil.disk_usage(root / "disk").free // MIB
    takes_a_put = lambda: (
        server.client(
            "cp", "-", f"kh://bucket/{time.time()}", "--timeout=2s", stdin=b"x"
        ).returncode
        == 0
    )

    need(server.put("old", [MIB] * 150), "the objects are saved")
    for batch in range(200):
        if not takes_a_put():
            break
        server.put(f"kept/{batch}", [MIB] * (40 if free() > 340 else 2), "--timeout=1s")
    need(not takes_a_put(), "the server is full")
    before = free()
    need(CONTROL or not server.put("refused", [MIB] * 100), "more is refused")
    after = free()

    need(server.client("rm", "-r", "kh://bucket/old/").returncode == 0, "the objects are deleted")
    if not until(takes_a_put, 90, pause=3):
        return f"a refused sync of 100 MiB took {before - after} MiB; 90 s after 150 MiB were deleted, one byte is still refused"


main(scenario)

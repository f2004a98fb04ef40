"""Promise 141: on a slow link, a transfer whose bytes are moving is never failed, cancelled or starved.

Ten `keelhaul cp -r`, with the default settings, share a link of 1 Mbit/s that loses nothing. Each
downloads four files of 50 KB, or with --up uploads them. The link needs 16 s for all of that.
Right: all succeed, as they do with --control, which sets `connections = 1`.
"""

from scene import *


def scenario():
    cluster = Cluster("--gateway-memory=1GiB")
    files = cluster.work / "files"
    files.mkdir()
    for n in range(4):
        (files / str(n)).write_bytes(os.urandom(50_000))
    must("cp", "-r", files, "kh://b/files/")
    link = SlowLink(cluster.nodes["gateway-0"]["address"], 125_000)
    far = cluster.variant(
        "far", gateways=[link.address], discover=False, connections=1 if CONTROL else 4
    )
    ends = [
        (files, f"kh://b/{n}/") if "--up" in sys.argv else ("kh://b/files/", cluster.work / str(n))
        for n in range(10)
    ]
    start, copies = (
        time.monotonic(),
        [spawn(KEELHAUL, "cp", "-r", *it, "--config", far) for it in ends],
    )
    until(lambda: all(it.poll() is not None for it in copies), 150)
    failed = sum(it.poll() != 0 for it in copies)
    errors = {it.stderr.read().decode().strip().rsplit(": ", 1)[-1] for it in copies if it.poll()}
    seen = f"{failed} of 10 copies failed in {time.monotonic() - start:.0f} s"
    return (
        failed > 0,
        f"{seen}, and the link carried {max(link.moved) / 1e6:.1f} MB for 2.0 MB of files {sorted(errors)}",
    )


main(scenario)

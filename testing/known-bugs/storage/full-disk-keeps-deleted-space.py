"""A full disk of small objects stays full after some of them have been deleted.

In the first scene 8% are deleted. In the second, another file takes the 64 MiB that the node leaves
free, as a log would, and 30% are deleted. Each has a control. It needs root, to mount a tmpfs.
"""

import contextlib
import shutil
import time

from scene import Server, main, mount, need, note, own_mounts, until

SIZE = 20_000


def on_tmpfs(server):
    server.stop()
    shutil.move(server.chunks, server.root / "aside")
    mount(server.chunks, "-t", "tmpfs", "-o", "size=256m", "tmpfs")
    shutil.copytree(server.root / "aside", server.chunks, dirs_exist_ok=True)
    server.start()


def fill(server):
    """Garbage is reclaimed once a second, so the disk is full only if it stays so after a rest."""
    refusals = 0
    for batch in range(100):
        saved = server.put(f"fill/{batch}-batch", [SIZE] * 500, "--timeout=2s", "--jobs=16")
        shutil.rmtree(server.root / "files")
        refusals = 0 if saved else refusals + 1
        if refusals == 3:
            return
        time.sleep(0 if saved else 1.5)
    need(False, "the disk fills up")


def disk(server):
    return next(it for it in server.report()["nodes"] if it["role"] == "storage")


def takes_writes_after_deleting(server, patterns):
    before = disk(server)
    done = server.client("rm", "-r", "kh://bucket/fill", *patterns)
    need(done.returncode == 0, "objects are deleted")
    time.sleep(6)
    is_saved = until(
        lambda: (
            server.client(
                "cp", "-", "kh://bucket/new", "--timeout=2s", stdin=bytes(1 << 20)
            ).returncode
            == 0
        ),
        14,
        2,
    )
    after = disk(server)
    mb = {
        key: f"{before[key] / 1e6:.0f} -> {after[key] / 1e6:.0f} MB"
        for key in ["live_bytes", "used_bytes"]
    }
    note(f"    {mb}; a put of 1 MiB succeeds: {is_saved}")
    need(after["live_bytes"] < before["live_bytes"] - 10e6, "the chunks have been collected")
    return is_saved


def scenario():
    wrong = []
    server = Server(["keeper.grace=1s"], on_tmpfs)
    fill(server)
    note("8% of the objects are deleted:")
    if not takes_writes_after_deleting(server, ["--include=*0", "--exclude=*00", "--exclude=*50"]):
        wrong.append("8%")
        note("the control: 20% more are deleted:")
        need(takes_writes_after_deleting(server, ["--include=*[15]"]), "the control passes")
    server.stop()

    server = Server(["keeper.grace=1s"], on_tmpfs)
    fill(server)
    with contextlib.suppress(OSError), open(server.chunks / ".other", "wb", buffering=0) as other:
        while other.write(bytes(4096)):
            pass
    note("another file takes the reserve, and 30% of the objects are deleted:")
    if not takes_writes_after_deleting(server, ["--include=*[147]"]):
        wrong.append("30%")
        note(f"    {[it for it in server.log() if 'cannot reclaim' in it][-1:]}")
    return wrong and f"the disk is still full after deleting {' and '.join(wrong)} of its objects"


own_mounts()
main(scenario)

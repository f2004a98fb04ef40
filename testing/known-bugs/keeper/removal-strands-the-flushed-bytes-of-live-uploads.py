"""After `apply` has returned, the removed nodes still have the only flushed bytes of a resting live upload.

Promises 97 (a removed node is then not needed) and 172. It takes no restart and no fault.
Three new storage nodes replace three old ones, which are stopped once `apply` has succeeded. A move copies only sealed
chunks, and a node counts as empty though it has open ones. New followers then get nothing until the next write.

Right: a new follower gets the flushed bytes at once. In the control the nodes are not changed.
"""

import subprocess

from scene import CONTROL, main, must, need, note, until, write_toml

FLUSHED = 100_000


def scene(farm):
    def follow(name, within):
        path = farm.root / name
        farm.begin("cat", "--follow", "--wait=1m", "kh://media/log", stdout=path.open("wb"))
        until(lambda: path.stat().st_size == FLUSHED, within, 0.1)
        return path.stat().st_size

    farm.up("--storage=3")
    writer = farm.begin("cp", "--live", "-", "kh://media/log", stdin=subprocess.PIPE)
    writer.stdin.write(bytes(FLUSHED))
    writer.stdin.flush()
    need(follow("before", 20) == FLUSHED, "the first follower gets nothing")
    if not CONTROL:
        topology = farm.topology()
        old = [it["name"] for it in topology["nodes"] if it["role"] == "storage"]
        for n, node in enumerate(it for it in topology["nodes"] if it["name"] in old):
            node |= {"name": f"new-{n}", "domain": f"new-{n}", "port": 9100 + 4 * n}
        write_toml(farm.dir / "topology.toml", topology)
        must(farm.cluster("apply"))
        farm.kill(*old)
    farm.healthy()
    note("a new follower begins")
    got = follow("after", 15)
    need(writer.poll() is None, "the writer has ended")
    return got < FLUSHED, f"in 15 s a new follower got {got} of the {FLUSHED} flushed bytes"


main(scene)

"""A node whose disk failed for a while, and is sound again, is not used to make up a lost copy.

Of four storage nodes, storage-0 refuses writes for a while, and the cluster becomes healthy again.
Then storage-1 dies for good. Three nodes are up, so every chunk can have its three copies.
With --control no disk fails.
"""

import resource
import sys

sys.dont_write_bytecode = True
from scene import Farm, main, need, note, until


def summary(report):
    chunks = {it["name"]: it["chunks"] for it in report["nodes"] if "chunks" in it}
    warnings = [it["kind"] for it in report.get("warnings", [])]
    return f"healthy {report['healthy']}, short {report.get('under_replicated_chunks')}, {warnings}, {chunks}"


def scene(root, control):
    farm = Farm(root)
    farm.up("--storage=4", "--catalog-shards=1", settings=["keeper.dead_after=3s"])
    farm.stop("storage-0")
    (farm.home("storage-0") / "log").unlink()
    (farm.home("storage-0") / "log").symlink_to("/dev/null")  # The limit must not reach its log.
    farm.start("storage-0")
    need(farm.is_healthy(), "the cluster does not become healthy")
    pid, any_size = farm.pid("storage-0"), resource.RLIM_INFINITY
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (any_size if control else 0, any_size))
    farm.write("objects", 200, 20_000)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (any_size, any_size))

    def is_settled():
        report = farm.report()
        return report["healthy"] and not report["changes"]

    need(until(is_settled, 90), "the cluster does not become healthy again")
    note(f"the disk works: {summary(farm.report())}")
    farm.stop("storage-1")

    def is_repaired():
        return sum(it.get("chunks", 0) >= 200 for it in farm.report()["nodes"]) >= 3

    is_whole = until(is_repaired, 60, every=2)
    note(f"storage-1 has died: {summary(farm.report())}")
    if is_whole:
        return False, "every chunk has three copies again"
    farm.stop("storage-0")
    farm.start("storage-0")
    note(f"after a restart of storage-0 it is repaired: {until(is_repaired, 60)}")
    return (
        True,
        "for twenty times dead_after, chunks stayed at two copies beside a sound and empty node",
    )


main(scene)

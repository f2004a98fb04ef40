"""Promises 29 and 102: deleted objects' space comes back, and a full cluster then takes objects again.

Three nodes on btrfs are filled with objects of 300 KB, many at a time. Seven of every eight are deleted.
The cluster should then take a third as many as it first did. A node that refuses btrfs is right too.

The control uses ext4. The trigger needs `mkfs.btrfs`.
"""

# Takes about 60 s.

from concurrent.futures import ThreadPoolExecutor

from scene import *

NODES, SIZE = ["storage-0", "storage-1", "storage-2"], 300_000


def scenario():
    cluster = Cluster("--storage=3", settings=["keeper.grace=1s"])
    for node in NODES:
        shell("truncate", "-s", "400M", cluster.root / node)
        try:
            cluster.give_disk(node, cluster.root / node, "ext4" if CONTROL else "btrfs")
        except NoScene as error:
            return note(need("btrfs" in cluster.log(node)[-1], error))
        need(cluster.is_healthy(30), "the cluster is healthy")

    def fill(prefix):
        need(not cluster.put(prefix, [SIZE] * 1400), "the cluster becomes full")
        shutil.rmtree(cluster.root / "files")
        return cluster.listed(prefix)

    saved = fill("first")
    need(len(saved) > 400, "the disks take objects")
    doomed = [name for number, name in enumerate(saved) if number % 8]
    with ThreadPoolExecutor(4) as pool:
        failures = pool.map(
            lambda name: cluster.client("rm", f"kh://bucket/{name}").returncode, doomed
        )
        need(not any(failures), "the objects are deleted")
    time.sleep(20)
    for node in NODES:
        shell("sync", "--file-system", cluster.data(node))
    time.sleep(10)
    used = shell("df", "-m", "--output=used", cluster.data(NODES[0])).split()[1]
    kept, again = (len(saved) - len(doomed)) * SIZE >> 20, len(fill("second"))
    said = f"{len(doomed)} of {len(saved)} objects were deleted, and {again} new ones fit; {kept} MiB took {used} MiB of a disk"
    return said if again < len(saved) / 3 else note(said)


main(scenario)

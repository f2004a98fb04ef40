"""After a restore of a backup from before the cluster grew, a restore of a later one leaves objects unreadable.

The first restore gives the numbers of empty coded groups to groups of copies, which are then written to.
The later backup's map has those numbers as 4+2.
Right (promise 586): an overwritten object keeps its later version. --control restores the later backup both times.
"""
# Takes about 90 s.

from concurrent.futures import ThreadPoolExecutor

from scene import CONTROL, Cluster, kh, main, must, need, until

COUNT, SIZE = 30, 21_000


def scenario(work):
    cluster = Cluster(work, "--set=keeper.grace=2s", storage=4)
    cluster.fill("thumbs", COUNT, SIZE)
    early = cluster.back_up(work / "early")
    must("cluster", "add", cluster.dir, "storage", "--count=3")
    cluster.healthy()
    need(cluster.status()["scheme"] == "4+2", "the cluster has not grown")
    cluster.fill("more", COUNT, SIZE)
    late = cluster.back_up(work / "late")

    cluster.restore(late if CONTROL else early)
    before = cluster.status()["chunks"]
    cluster.fill("thumbs", COUNT, SIZE)
    need(until(lambda: cluster.status()["chunks"] <= before, 60, 1), "nothing is collected")
    if (done := kh("recover", cluster.dir, "--backup", late, "--yes")).returncode:
        need("healthy" in done.stderr, done.stderr)
    need(until(lambda: not cluster.kh("ls", "kh://media").returncode, 60), "it does not serve")
    with ThreadPoolExecutor(10) as pool:
        texts = list(pool.map(cluster.text, [f"kh://media/thumbs/{it}" for it in range(COUNT)]))
    return None in texts, f"{texts.count(None)} of {COUNT} objects have neither version"


main(scenario)

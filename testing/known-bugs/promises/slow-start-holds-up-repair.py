"""Storage nodes that are slow to start are never taken for dead, so their chunks are not repaired
meanwhile. Here two are, which leaves some chunks with one copy, and no maintenance was announced.
"""

from scene import main, need, set_up, start, until

WAIT_S = 24


async def scene(farm):
    set_up(farm, "keeper", dead_after=f"{WAIT_S // 4}s")
    start(farm, "copies")
    slow = farm.all("storage")[:2]
    (files := farm.root / "files").mkdir()
    for number, size in enumerate([3000, 300_000] * 8):
        (files / str(number)).write_bytes(bytes(size))
    # Each start begins new segments, which later starts have to read.
    for turn in range(10):
        need(farm.run("cp", "-r", files, f"kh://media/{turn}/").returncode == 0, "a put fails")
        for node in slow:
            node.kill()
            node.start()
        need(until(lambda: farm.report()["healthy"], 60), "a restart leaves the cluster unhealthy")
    set_up(farm, "storage", throttle={"operations": 1, "rate": "1MB/s"})
    farm.generate()
    for node in slow:
        node.kill()
        node.start()

    def while_starting():
        report = farm.report()
        return all(f"{it}: this node is starting" in report["problems"] for it in slow) and report

    need(until(while_starting, 20), "the nodes do not say that they are starting")
    until(lambda: farm.report().get("under_replicated_chunks") == 0, WAIT_S, every=1)
    need(report := until(while_starting, 20), "the nodes have started too soon")
    if short := report["under_replicated_chunks"]:
        return f"{short} chunks are still short after four times dead_after"


main(scene)

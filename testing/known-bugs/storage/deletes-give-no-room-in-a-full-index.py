"""Promise 102: a full cluster takes objects again when there is room. The index takes "about 28 bytes a chunk".

Nodes with the least memory take tiny objects until their indexes are full. One object in seven is
temporary, and those are then deleted. At least half as many new ones should fit.

In the control the temporary objects are written first, and not among the others.
"""

# Takes about 90 s.

from scene import *

NODE = "storage-0"


def scenario():
    root = folder()
    mount(root, "-t", "tmpfs", "-o", "size=2g", "tmpfs")
    cluster = Cluster(
        "--storage=3", settings=["keeper.grace=1s", "storage.node.memory=32MiB"], root=root
    )
    metric = lambda name: int(cluster.metrics(NODE)[f"storage_{name}"])

    def write(is_enough, within, **streams):
        text = 'name = "index"\nseed = 1\nwarmup = "0s"\nduration = "300s"\nclients = 1\nconnections_per_client = 4\n'
        for name, count in streams.items():
            text += (
                f'[[keys]]\nname = "{name}"\ncount = 0\nprefill = false\npopularity = "uniform"\n'
            )
            text += f'size = {{ fixed = "64B" }}\n[[class]]\nname = "{name}"\nkeys = "{name}"\nop = "put"\nstreams = {count}\n'
        (root / "load.toml").write_text(text)
        command = [
            KEELHAUL,
            "bench",
            root / "load.toml",
            "--bucket=bucket",
            "--config",
            cluster.dir / "client.toml",
        ]
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        ) as bench:
            try:
                need(until(is_enough, within), "enough is written in time")
            finally:
                bench.kill()
        time.sleep(2)
        return metric("chunks")

    is_full = lambda: metric("health") == 1
    if CONTROL:
        write(lambda: metric("chunks") > 45_000, 60, tmp=126)
    full = write(is_full, 190, kept=126) if CONTROL else write(is_full, 210, kept=108, tmp=18)
    need(cluster.client("rm", "-r", "kh://bucket/tmp/").returncode == 0, "the objects are deleted")
    time.sleep(12)
    left = metric("chunks")
    need(left < full - 30_000, "their chunks are collected")
    again = write(is_full, 60, more=126) - left
    said = f"full at {full} chunks; {full - left} were deleted, and {again} new ones fit"
    return said if again < (full - left) / 2 else note(said)


main(scenario)

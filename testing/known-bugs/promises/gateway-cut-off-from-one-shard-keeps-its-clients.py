"""A gateway that cannot reach one shard, which is not the root, keeps its clients, and their calls fail or take 8 s.

The control cuts the same gateway off from the root shard, and its clients leave it at once.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from scene import main, need, note, run, start, until

NAMES = [f"kh://media/{number}" for number in range(36)]


def scene(farm):
    start(farm, farm.lay_out("copies"))
    for name in NAMES:
        need(run(farm, "cp", "-", name, data=b"bytes").returncode == 0, "a put fails")

    def read_all(what, connections):
        """Each name is read by a client of its own, with the default timeout of 30 s."""
        config = farm.dir / "reader.toml"
        config.write_text(f"{(farm.dir / 'client.toml').read_text()}connections = {connections}\n")

        def read(name):
            began = time.monotonic()
            done = subprocess.run(
                [farm.program, "cat", name, "--config", config],
                capture_output=True,
                text=True,
                timeout=100,
            )
            return time.monotonic() - began, done.returncode and done.stderr.strip().splitlines()[
                -1
            ]

        with ThreadPoolExecutor(len(NAMES)) as pool:
            reads = list(pool.map(read, NAMES))
        errors, slow = [it for _, it in reads if it], sum(took > 6 for took, _ in reads)
        note(
            f"{what}, connections = {connections}: {len(errors)} of {len(reads)} gets failed, {slow} took over 6 s {errors[:1]}"
        )
        return len(errors)

    farm.cut([farm.nodes["gateway-0"]], farm.shard(0))
    time.sleep(5)
    need(read_all("control, cut off from the root", 1) == 0, "the control fails")
    farm.mend()
    need(until(lambda: farm.report()["healthy"], 30), "the cluster does not recover")
    time.sleep(10)

    farm.cut([farm.nodes["gateway-0"]], farm.shard(1))
    time.sleep(5)
    failed = read_all("cut off from shard 1", 4) + read_all("cut off from shard 1", 1)
    note(f"healthy meanwhile: {[farm.report()['healthy'] for _ in range(3)]}")
    return failed and f"{failed} gets failed, although two gateways of three could have served them"


main(scene)

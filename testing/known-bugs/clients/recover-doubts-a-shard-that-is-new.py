"""A shard has just been added, and no keeper has given it witnesses. It has confirmed nothing and every
storage node answers, but the plan of `recover` says that it may lack confirmed writes."""

import contextlib
import subprocess

from scene import kh, main, must, need


def scene(cluster):
    with contextlib.ExitStack() as later:
        with cluster.paused("storage"):
            must("cluster", "add", cluster.dir, "shard", "--no-wait")
            later.enter_context(cluster.paused("keeper"))
        plan = kh("recover", cluster.dir, stdin=subprocess.DEVNULL)
    said = plan.stdout + plan.stderr
    lines = [line for line in said.splitlines() if "shard 1" in line]
    need(lines, f"the plan does not name the shard: {said}")
    if any("may lack" in line for line in lines):
        return f"the plan doubts a shard that has had no write: {lines[0]}"


main(scene)

"""A storage node whose syncs never return keeps its groups, and writes never get their third copy.

Five nodes, and dead_after is 5 s. The syncs of storage-0 hang, while its process goes on answering.
Half a minute later the operator removes it. With --control, storage-0 is paused as a whole in place
of that. It needs a C compiler, for hang.c.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from scene import main, need, note, said


def scene(farm, control):
    shim, flag = farm.root / "hang.so", farm.root / "hang"
    built = subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("hang.c")]
    )
    need(built.returncode == 0, "the shim cannot be compiled")
    farm.up("--storage=5", settings=["keeper.dead_after=5s"])
    farm.kill("storage-0")
    farm.start("storage-0", env={"LD_PRELOAD": str(shim), "HANG_WHILE": str(flag)})
    need(farm.write("old", 300, 20_000), "the objects cannot be written")
    farm.healthy()

    os.kill(farm.pid("storage-0"), signal.SIGSTOP) if control else flag.touch()
    need(farm.write("new", 300, 20_000), "the objects cannot be written")
    if control:
        need(farm.report()["under_replicated_chunks"], "no chunk is short")
    time.sleep(30)
    first = farm.show("six times dead_after later")
    is_unnoticed = first["under_replicated_chunks"] > 0 and "storage-0" not in str(
        first["problems"]
    )

    done = farm.cluster("remove", "storage-0", within=100)
    note(f"cluster remove storage-0, given 100 s: {said(done)}")
    last = farm.show("at the end")
    failures = [
        line
        for line in (farm.home(farm.leader()) / "log").read_text().splitlines()
        if "repair failed" in line
    ]
    note(f"the keeper logged {len(failures)} failed repairs; the last: {failures[-1:]}")
    return is_unnoticed or done.returncode != 0, (
        f"after six times dead_after, {first['under_replicated_chunks']} chunks were short, and the node was "
        f"{'not ' if is_unnoticed else ''}named; cluster remove gave {done.returncode}, and left "
        f"{last['moving_groups']} groups moving and {last['under_replicated_chunks']} chunks short"
    )


main(scene)

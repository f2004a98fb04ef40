"""A storage node whose file system has gone read-only stops the repair of every group that it is in.

Five nodes, and dead_after is 5 s. The files of storage-0 are made immutable, which needs root. As on a
file system that has gone read-only, they can then be neither written nor opened for writing.
With --control, storage-0 is killed in place of that.
"""

import subprocess
import time

from scene import main, need, note, said


def scene(farm, control):
    farm.up("--storage=5", settings=["keeper.dead_after=5s"])
    need(farm.write("old", 300, 20_000), "the objects cannot be written")
    farm.healthy()
    data = farm.home("storage-0") / "data"
    try:
        if control:
            farm.kill("storage-0")
        else:
            need(
                subprocess.run(["chattr", "-R", "+i", data]).returncode == 0, "chattr +i is refused"
            )
        need(farm.write("new", 300, 20_000), "the objects cannot be written")
        time.sleep(25)
        farm.show("five times dead_after later")
        done = farm.cluster("remove", "storage-0", within=45)
        note(f"cluster remove storage-0, given 45 s: {said(done)}")
        last = farm.show("at the end")
        log = (farm.home(farm.leader()) / "log").read_text().splitlines()
        failures = [line for line in log if "repair failed" in line]
        note(f"the keeper logged {len(failures)} failed repairs; the last: {failures[-1:]}")
    finally:
        subprocess.run(["chattr", "-R", "-i", data], stderr=subprocess.DEVNULL)
    return done.returncode != 0 or last["under_replicated_chunks"] > 0, (
        f"cluster remove gave {done.returncode}, and left {last['moving_groups']} groups moving and "
        f"{last['under_replicated_chunks']} chunks short"
    )


main(scene)

"""One machine that holds two members of a shard of five is put back from a snapshot, and a saved write is lost.

With --control the same machine comes back with empty disks, and nothing is lost. The system also behaves rightly if
it refuses this topology.
"""

import signal
import sys
import time

from scene import main, need, note, run, start, until


def scene(farm):
    plan = {"gateway-0": 1, "keeper-0": 1} | {f"storage-{n}": n for n in range(3)}
    try:
        start(farm, plan | {f"catalog-0-{n}": machine for n, machine in enumerate([0, 0, 1, 1, 2])})
    except RuntimeError as error:
        need("generate" in str(error) and "domain" in str(error), error)
        return note(f"the topology is refused: {error}")
    restored, behind, witness = (
        [it for it in farm.all() if it.machine == 0],
        farm.shard(0)[2:4],
        farm.shard(0)[4],
    )
    need(run(farm, "cp", "-", "kh://media/x", data=b"old").returncode == 0, "the first put")
    for node in restored:
        node.snapshot()

    for node in behind:
        node.kill()
    need(run(farm, "cp", "-", "kh://media/x", data=b"new").returncode == 0, "the second put")
    note("'new' is saved, while two members on another machine are restarting")
    witness.signal(signal.SIGSTOP)
    for node in restored:
        node.kill()
        node.wipe() if "--control" in sys.argv else node.put_snapshot_back()
    for node in restored + behind:
        node.start()
    during = run(farm, "cat", "kh://media/x", "--timeout=10s")
    note(
        f"machine 0 is back, and the fifth member is paused. A get gives {during.stdout} ({during.said})"
    )

    witness.signal(signal.SIGCONT)
    time.sleep(3)
    until(lambda: farm.report()["healthy"], 30)
    after, report = run(farm, "cat", "kh://media/x"), farm.report()
    note(
        f"all five run. A get gives {after.stdout} ({after.said}); healthy: {report['healthy']} {report['problems']}"
    )
    if during.stdout == b"old" or after.stdout != b"new":
        return f"after one machine came back from a snapshot, a saved b'new' reads as {during.stdout} and then {after.stdout}"


main(scene)

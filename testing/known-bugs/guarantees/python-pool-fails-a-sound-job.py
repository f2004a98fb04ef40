"""`keelhaul run` now and then fails a sound Python job that has a pool of processes.

The end of the pool's `with` sends SIGTERM to idle workers, which have inherited the open output.

Right: every job is saved. In the control the pool is made before the file is opened.
"""

from scene import *

JOBS = 30
OPENED = ['open("v/out", "w") as out', "multiprocessing.get_context('fork').Pool(4) as pool"]
PROGRAM = f"""
import multiprocessing
with {", ".join(reversed(OPENED) if CONTROL else OPENED)}:
    print(pool.map(abs, range(9)), file=out)
"""


def scenario(work):
    words = ["run", "--config", Cluster(work).config, "kh://media", "v", "--"]
    for number in range(1, JOBS + 1):
        done = kh(*words, sys.executable, "-c", PROGRAM, cwd=work)
        if done.returncode:
            need("was killed" in done.stderr, f"it has failed for another reason: {done.stderr}")
            return True, f"job {number} has failed: {done.stderr.splitlines()[0][-80:]}"
    return False, f"all {JOBS} jobs are saved"


main(scenario)

"""An upload that rests through a long outage of the root shard fails, though it has nothing to send.

Promise 70. Its gateway ends all connections after 90 s without the root, and the client's timeout then runs.

Right: the pipe is saved. In the control the outage lasts 3 s.
"""

# Takes about 140 s.

from scene import *


def scenario(work):
    farm = Cluster(work)
    writer = farm.spawn("cp", "-", "kh://media/a", "--timeout=15s", stdin=subprocess.PIPE)
    writer.stdin.write("x" * 1_000_000)
    writer.stdin.flush()
    time.sleep(3)
    farm.signal(signal.SIGSTOP, "catalog-0")
    time.sleep(3 if CONTROL else 130)
    farm.signal(signal.SIGCONT, "catalog-0")
    said = writer.communicate(timeout=60)[1]
    return writer.returncode != 0, f"cp exited with {writer.returncode}: {said}"


main(scenario)

"""Once a follow has lost a gateway, its writer's silence counts against its timeout.

Promises 261 (a follow is not timed out while its writer is idle), 173 and 85. Right: the follow goes on, since
one of its two gateways is always up, and ends well with the saved bytes.

The writer rests on a gateway that has no fault. The follower's two gateways are restarted in turn, every 7 s.
All settings have their defaults. With --control the writer sends one byte before each round.
"""

# Takes about 60 s.

import subprocess
import time

import scene

ROUNDS, EVERY_S = 7, 7


def play():
    with scene.cluster() as farm:
        *restarted, sound = farm.all("gateway")

        def command(gateways, *arguments):
            return [farm.program, *arguments, "--config", scene.config(farm, gateways)]

        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE) | {"bufsize": 0}
        writer = subprocess.Popen(command([sound], "cp", "--live", "-", "kh://media/a"), **pipes)
        follow = command(restarted, "cat", "--follow", "--wait=5s", "kh://media/a")
        follower = subprocess.Popen(follow, **pipes)
        try:
            sent = writer.stdin.write(b"x")
            if follower.stdout.read(1) != b"x":
                raise RuntimeError("the follow does not begin")
            for _ in range(ROUNDS):
                began = time.monotonic()
                sent += writer.stdin.write(b"x") if scene.IS_CONTROL else 0
                for node in restarted:
                    node.kill()
                    node.start()
                    scene.shell(*command([node], "ls", "kh://media"))
                time.sleep(max(0, began + EVERY_S - time.monotonic()))
            said = writer.communicate()[1]
            if writer.returncode:
                raise RuntimeError(f"the upload was not saved: {said}")
            rest, said = follower.communicate(timeout=60)
        finally:
            writer.kill()
            follower.kill()
    return follower.returncode or 1 + len(rest) != sent, (
        f"the upload was saved; the follow ended with {follower.returncode} "
        f"{said.decode().strip().splitlines()[-1:]}"
    )


scene.main(play)

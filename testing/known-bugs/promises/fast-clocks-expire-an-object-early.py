"""An expiry rule deletes an object early if the members' monotonic clocks run fast, though every
wall clock is right.

With --control the monotonic clocks are right too, and the object stays.
"""

import sys
import time

from scene import main, need, shell, start, until

AFTER_S, SPEED = 60, 4


async def scene(farm):
    start(farm, "three")
    shim = farm.root / "clock.so"
    shell("cc", "-shared", "-fPIC", "testing/system/shard/errors.c", "-o", shim)
    for node in [] if "--control" in sys.argv else farm.shard(0):
        node.kill()
        node.environment = {"LD_PRELOAD": str(shim), "CLOCK_SPEED": str(SPEED)}
        node.environment |= {"DATA_DIR": str(node.data), "TROUBLE": str(farm.root / "no-trouble")}
    for node in farm.shard(0):
        node.start()
    shell(*farm.command("admin", "expire", "kh://media/", f"--after={AFTER_S}s"))
    began = time.monotonic()
    need(farm.run("cp", __file__, "kh://media/a").returncode == 0, "the put fails")
    is_gone = until(lambda: farm.run("stat", "kh://media/a").returncode == 3, AFTER_S - 10)
    if is_gone and (age := time.monotonic() - began) < AFTER_S:
        return f"a rule of {AFTER_S} s has deleted an object after {age:.0f} s"


main(scene)

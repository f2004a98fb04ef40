"""A shard of three does not serve with one member dead and one back from a power cut.

With --control only its process crashes.
"""

import sys

from scene import main, start, until


async def scene(farm):
    start(farm, "three")
    dead, crashed, _ = farm.shard(0)
    dead.kill()
    if "--control" in sys.argv:
        crashed.kill()
    else:
        farm.power_cut([crashed])
    crashed.start()
    if not until(
        lambda: not farm.run("cp", __file__, "kh://media/a", "--timeout=3s").returncode, 20
    ):
        return "two members of three have run for 20 s, and no put is saved"


main(scene)

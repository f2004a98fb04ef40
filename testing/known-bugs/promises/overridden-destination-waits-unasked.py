"""After an override of a move's destination that has forgotten taking its range, the range serves
nobody until `resume-collection`, which the status does not ask for."""

import asyncio
import signal

from scene import main, need, shell, start, until


async def scene(farm):
    start(farm, "three")
    for number in range(20):
        need(farm.run("cp", __file__, f"kh://media/{number}").returncode == 0, "a put fails")
    farm.add(farm.shard_plan(1))
    (survivor, *lost), keepers = farm.shard(1), farm.all("keeper")
    await asyncio.sleep(3)
    # The move copies the range, and then waits for this member.
    survivor.kill()
    shell(*farm.command("admin", "apply", "--no-wait", farm.dir))
    await asyncio.sleep(8)
    for node in keepers:
        node.signal(signal.SIGSTOP)
    survivor.start()
    await asyncio.sleep(4)
    # It has the copy, and hears nothing of the hand-over.
    farm.cut([survivor], lost)
    for node in keepers:
        node.signal(signal.SIGCONT)
    await asyncio.sleep(10)
    for node in lost:
        node.kill()
    farm.mend()
    for node in lost:
        node.wipe()
        node.start()
    await asyncio.sleep(3)
    (lost[0].data / "proceed-without-proof").touch()

    def is_served():
        return farm.run("ls", "-r", "kh://media", "--timeout=2s").returncode == 0

    if not until(is_served, 25):
        problems = str(farm.report()["problems"])
        shell(*farm.command("admin", "resume-collection"))
        need(until(is_served, 20), "the range is not served even after the acceptance")
        if "resume-collection" not in problems:
            return "a range waited for `resume-collection`, and the status did not say so"


main(scene)

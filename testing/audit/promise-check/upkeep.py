"""Faults that judge how the cluster looks after itself: elections, rebuilds, expiry and full disks."""

import asyncio
import signal
import time
from typing import Any

from farm import DEAD_AFTER_S, shell, until
from faults import fault
from notes import await_service, leader_of, peers_of
from probes import code_of, linked, new_prefix, place, put, save
from wire import new_key

now = time.monotonic
ELECTED_WITHIN_S = 1.5  # `election_timeout`, and a second for a busy machine.
EXPIRED_WITHIN_S = 5


@fault(167)
def lose_a_leader(nemesis: Any) -> None:
    peers = peers_of(nemesis, leader := leader_of(nemesis))
    leader.signal(nemesis.random.choice([signal.SIGKILL, signal.SIGSTOP]))
    start = now()
    until(lambda: any(it.metrics().get("catalog_is_leader") for it in peers), 10, 0.02)
    took = now() - start
    nemesis.claim([167], took < ELECTED_WITHIN_S, f"an election took {took:.2f} s")
    leader.kill()


@fault(25, 91, mild=False)
def lose_a_minority(nemesis: Any) -> None:
    peers = peers_of(nemesis, leader_of(nemesis))
    nemesis.struck += nemesis.random.sample(peers, len(peers) // 2 - 1)
    for node in nemesis.struck:
        node.kill()
        node.wipe()
    await_service(nemesis, 91, "with a bare majority")


@fault(166)
def announced_maintenance(nemesis: Any) -> None:
    farm, node, seconds = nemesis.farm, nemesis.pick("storage"), DEAD_AFTER_S + 9
    if not until(lambda: farm.report().get("moving_groups") == 0, 20):
        return
    end = now() + seconds
    shell(*farm.command("admin", "maintenance", node.name, f"--for={seconds}s"))
    node.kill()
    time.sleep(DEAD_AFTER_S - 1)
    while (report := farm.report()) and now() < end:
        if "moving_groups" in report:
            short, moving = report["under_replicated_chunks"], report["moving_groups"]
            what = f"during maintenance, {moving} groups move and {short} chunks are short"
            nemesis.claim([166], not moving and (short or now() < end - 2), what)
        time.sleep(0.5)
    nemesis.await_repair(node)


@fault(161)
def nothing_but_expiry(nemesis: Any) -> None:
    farm, folder = nemesis.farm, f"kh://settings/{new_prefix()}"
    shell(*farm.command("admin", "expire", folder, "--after=3s"))
    shell(*farm.command("cp", __file__, f"{folder}a"))
    is_gone = until(lambda: farm.run("stat", f"{folder}a").returncode == 3, 3 + EXPIRED_WITHIN_S)
    nemesis.claim([161], is_gone, f"an object is there {EXPIRED_WITHIN_S} s after it was due")
    shell(*farm.command("admin", "expire", folder, "--never"))


@fault(23, 102, mild=False)
async def read_and_delete_on_full_disks(nemesis: Any) -> None:
    nemesis.struck += (disks := nemesis.farm.all("storage"))
    async with linked(nemesis.scene, nemesis.farm.all("gateway")[0]) as link:
        await save(link, name := new_prefix())
        filling = asyncio.create_task(asyncio.to_thread(nemesis.fill, disks))
        await asyncio.sleep(2.5)
        codes = [await code_of(link.get(place(name)))]
        codes += [await code_of(link.call("delete", place(name) | {3: new_key()}))]
        nemesis.claim([102, 324, 494], codes == ["OK"] * 2, f"a get and a delete got {codes}")
        await filling
        nemesis.heal()
        for _ in range(20):
            if (code := await code_of(put(link, name))) == "OK":
                break
            await asyncio.sleep(1)
        nemesis.claim([102], code == "OK", f"once there was room, a put got {code}")


@fault(191, mild=False)
def mirror_of_an_empty_bucket(nemesis: Any) -> None:
    farm = nemesis.farm
    empty, full = (f"kh://{it}-{time.time_ns()}" for it in ("empty", "full"))
    for command in (["mb", empty, "--feed"], ["mb", full], ["cp", __file__, f"{full}/a"]):
        shell(*farm.command(*command))
    options = ["--once", "--delete", f"--dest-config={farm.dir / 'client.toml'}"]
    codes = [farm.run("mirror", empty, full, *options).returncode for _ in range(2)]
    is_kept = farm.run("stat", f"{full}/a").returncode == 0
    nemesis.claim([191], all(codes) and is_kept, f"it ended with {codes}; kept: {is_kept}")

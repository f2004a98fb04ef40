"""The keepers' long jobs, while keepers are killed and paused: moves of ranges, shared audits and snapshots."""

import asyncio
import os
import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from farm import shell, until
from faults import fault
from grey import again_and_again, stutter
from notes import start_all
from overrides import apart
from probes import codes_of, linked
from recovery import NO_LOSS, recover
from registers import Registers
from rollbacks import collect_and_cut_the_power
from sequences import Sequences

RESTLESS: dict[str, object] = {
    "balance_every": "2s",
    "balance_above": "1KiB",
    "balance_above_rate": 5,
}
RESTLESS |= {"share_after": "1ms"}  # So the keepers share each pass of collection too.
STARTER = ThreadPoolExecutor(1)  # A node ends with the thread that has started it.


def set_keepers(nemesis: Any, **settings: object) -> None:
    farm = nemesis.farm
    farm.settings = farm.settings | {"keeper": farm.settings["keeper"] | settings}
    farm.generate()
    for keeper in farm.all("keeper"):
        keeper.kill()
    nemesis.heal()


def disturb(nodes: list[Any], rest: float) -> Callable[[], None]:
    def step() -> None:
        time.sleep(random.uniform(0, 2 * rest))
        if (node := random.choice(nodes)).runs and random.random() < 0.5:
            node.signal(signal.SIGSTOP)
            time.sleep(random.choice([0.5, 2, 7]))
            node.signal(signal.SIGCONT)
        else:
            node.kill()
            STARTER.submit(node.start).result()

    return step


def logged(farm: Any, words: str) -> int:
    return sum(it.read_text().count(words) for it in farm.logs.glob("keeper-*.log"))


@fault(501, 502, mild=False)
def restless_ranges(nemesis: Any) -> None:
    """The usual load's busy names change every 20 s, and the ranges follow them."""
    farm, usual = nemesis.farm, nemesis.farm.settings
    set_keepers(nemesis, **RESTLESS)
    with again_and_again(disturb(farm.all("keeper", "catalog", "gateway"), 4)):
        nemesis.hold(30)
    farm.settings = usual
    set_keepers(nemesis)


@apart(502, 503)
def ranges_that_move_by_themselves(nemesis: Any) -> None:
    """One stem is far busier than the rest, so it is split. Lists and feeds must not show it."""
    farm = nemesis.farm
    for _ in range(2):
        farm.add(farm.shard_plan(farm.all("catalog")[-1].shard + 1))
    shell(*farm.command("admin", "apply", farm.dir))
    set_keepers(nemesis, **RESTLESS)
    with Sequences(nemesis, [502]) as load:
        has_moved = until(lambda: logged(farm, "evening out the shards"), 40)
        nemesis.claim([502], has_moved, "no range moves beside a busy stem")
        time.sleep(10)
        nemesis.claim([502], not load.failures, f"calls have failed: {load.failures[:3]}")
        steps = disturb(farm.all("keeper"), 6), disturb(farm.all("catalog"), 8)
        with again_and_again(*steps, stutter(farm.all("gateway"))):
            time.sleep(60)
    print(f"  {logged(farm, 'evening out the shards')} moves were planned")


async def unreadable(nemesis: Any, names: list[str]) -> set[str]:
    async with linked(nemesis.scene, nemesis.farm.all("gateway")[0]) as link:
        for _ in range(3):
            codes = await codes_of((link.get({1: "many", 2: it}) for it in names), 15)
            names = [name for name, code in zip(names, codes) if code != "OK"]
    return set(names)


@apart(501)
def audit_shared_by_keepers_that_die(nemesis: Any) -> None:
    """Three disks are emptied. The status must name just the objects that can no longer be read."""
    farm, files = nemesis.farm, nemesis.farm.root / "many"
    farm.add({f"keeper-{it}": it % farm.machines for it in (2, 3)})
    shell(*farm.command("admin", "apply", farm.dir))
    set_keepers(nemesis, share_after="1ms", audit_rate=20)
    files.mkdir()
    for number in range(3000):
        (files / str(number)).write_bytes(os.urandom(100))
    shell(*farm.command("mb", "kh://many"))
    shell(*farm.command("cp", "-r", f"{files}/", "kh://many/"))
    nemesis.heal()
    nemesis.struck += (emptied := nemesis.random.sample(farm.all("storage"), 3))
    farm.power_cut(emptied)
    for node in emptied:
        node.wipe()
        node.start()
    reports = []
    steps = [disturb(farm.all("keeper")[it::2], 3) for it in range(2)]
    with again_and_again(*steps, lambda: reports.append(farm.report())):
        time.sleep(30)
    if farm.shard(1) and not logged(farm, "another keeper has taken part"):
        raise RuntimeError("no pass was shared")
    lost = asyncio.run(unreadable(nemesis, [it.name for it in files.iterdir()]))
    until(lambda: farm.report().get("lost_chunks") == len(lost), 60)
    report = farm.report()
    named = {it["name"] for it in report.get("lost_objects", [])}
    what = f"{len(lost)} objects cannot be read, and {report.get('lost_chunks')} are called lost"
    nemesis.claim([501], report.get("lost_chunks") == len(lost) and named <= lost, what)
    is_hidden = bool(lost) and any(it["healthy"] for it in reports)
    nemesis.claim([94, 501], not is_hidden, "it was healthy with objects lost")
    farm.run("rm", "-r", "kh://many/")
    until(lambda: farm.report()["healthy"], 60)


@apart(491, 493)
def snapshots_of_keepers_that_die(nemesis: Any) -> None:
    """Each start of a storage node calls for snapshots. The catalog is destroyed in the middle of them."""
    farm = nemesis.farm
    with Registers(nemesis) as load:
        steps = [disturb([it], 4) for it in farm.all("keeper")]
        with again_and_again(*steps, stutter(farm.all("keeper"))):
            for _ in range(10):
                (node := nemesis.pick("storage")).kill()
                node.start()
                nemesis.hold(1, 2, 4)
        farm.power_cut(farm.all("catalog", "keeper"))
        for node in farm.all("catalog"):
            node.wipe()
        start_all(nemesis, but=[])
        said = recover(nemesis).said
        nemesis.claim([493], NO_LOSS in said, f"the archive lacks writes: {said}")
        load.claim_service(493, "after the recovery")
        collect_and_cut_the_power(nemesis)

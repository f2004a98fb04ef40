"""Upgrades to the next level, and back. They need a debug build, which can play the next release."""

import hashlib
import os
import signal
import subprocess
import time
from typing import Any

from farm import shell, until
from faults import fault
from grey import again_and_again
from keepers import disturb
from notes import start_all
from overrides import apart
from recovery import NO_LOSS, recover
from registers import Registers
from rollbacks import collect_and_cut_the_power
from sequences import Sequences

AHEAD, FINISH = "KEELHAUL_REHEARSE", ("admin", "upgrade", "finish")


def own_level(farm: Any, ahead: int) -> str:
    return str(shell(farm.program, "--version", env=os.environ | {AHEAD: str(ahead)}))


def can_rehearse(nemesis: Any) -> bool:
    if not (can := own_level(nemesis.farm, 0) != own_level(nemesis.farm, 1)):
        print(f"  NOT DEALT: {nemesis.kind}, since this is no debug build")
    return can


def install(node: Any, ahead: int) -> None:
    node.signal(signal.SIGTERM)
    node.reap()
    node.environment |= {AHEAD: str(ahead)}
    node.start()


def roll(nemesis: Any, nodes: list[Any], ahead: int) -> None:
    """In any order, and each as soon as the last one serves."""
    for node in nemesis.random.sample(nodes, len(nodes)):
        nemesis.struck.append(node)
        install(node, ahead)
        is_ready = until(lambda it=node: it.metrics().get("ready"), 40, 0.1)
        nemesis.claim([516], is_ready, f"{node} does not serve on another release")


def level_of(farm: Any) -> int:
    return int(until(lambda: farm.report().get("level"), 30))


def finish(nemesis: Any, before: int) -> None:
    farm = nemesis.farm
    os.environ[AHEAD] = "1"  # For the nodes that are added later, and for the operator's commands.
    is_done = until(lambda: not farm.run(*FINISH).returncode, 60)
    nemesis.claim([516], is_done and level_of(farm) == before + 1, "the upgrade cannot be finished")


@fault(516, 517, times=2)
def upgrade_a_step(nemesis: Any) -> None:
    """The other faults so meet a cluster of two releases, and later one whose records have two formats."""
    farm = nemesis.farm
    if AHEAD in os.environ or not can_rehearse(nemesis):
        return
    new, before = [it for it in farm.all() if it.environment.get(AHEAD) == "1"], level_of(farm)
    if not new:
        roll(nemesis, new := nemesis.random.sample(farm.all(), len(farm.all()) * 2 // 3), 1)
        roll(nemesis, new[:4], 0)
        is_refused = farm.run(*FINISH).returncode and level_of(farm) == before
        nemesis.claim([517], is_refused, "an upgrade is finished beside older nodes")
    else:
        roll(nemesis, [it for it in farm.all() if it not in new], 1)
        finish(nemesis, before)


def contents(node: Any) -> dict[str, str]:
    files = (it for it in node.data.rglob("*") if it.is_file())
    return {str(it): hashlib.sha1(it.read_bytes()).hexdigest() for it in files}


def claim_that_it_stays_out(nemesis: Any, node: Any, what: str) -> None:
    """The older release is started on it."""
    node.kill()
    logged = (log := nemesis.farm.logs / f"{node.name}.log").stat().st_size
    install(node, 0)
    is_told = until(lambda: b"too old" in log.read_bytes()[logged:], 15)
    is_ready = until(lambda: node.metrics().get("ready") and node.role != "storage", 3)
    nemesis.claim([517], is_told and not is_ready, f"an old {node.role} {what}: {is_told=}")
    node.kill()
    node.environment |= {AHEAD: "1"}


@apart(516, 517)
def finish_while_a_node_goes_back(nemesis: Any) -> None:
    """Afterwards the older release comes back on its own disk, on an earlier copy, and on an empty one."""
    farm = nemesis.farm
    if not can_rehearse(nemesis):
        return
    with Sequences(nemesis, [516], writers=8):
        before, disks = level_of(farm), [nemesis.pick("catalog"), nemesis.pick("storage")]
        for node in disks:
            node.snapshot()
        roll(nemesis, farm.all(), 1)
        nemesis.heal()
        late, quiet = nemesis.pick("catalog", "storage", "gateway"), subprocess.DEVNULL
        with subprocess.Popen(farm.command(*FINISH), stdout=quiet, stderr=quiet) as process:
            time.sleep(nemesis.random.choice([0.02, 0.05, 0.1, 0.3, 1]))
            late.kill()
            install(late, 0)
            with again_and_again(disturb(farm.all("keeper"), 1.5)):
                time.sleep(8)
            is_serving = late.metrics().get("ready") and late.role == "gateway"
            what = f"the level has risen beside an older {late.role} that serves"
            nemesis.claim([517], not is_serving or level_of(farm) == before, what)
            process.kill()
        install(late, 1)
        finish(nemesis, before)
        claim_that_it_stays_out(nemesis, nemesis.pick("gateway"), "after the upgrade")
        claim_that_it_stays_out(nemesis, nemesis.pick("keeper"), "after the upgrade")
        for node in disks:
            nemesis.heal()
            node.kill()
            was = contents(node)
            claim_that_it_stays_out(nemesis, node, "on its own disk")
            nemesis.claim([517], contents(node) == was, f"an old {node.role} has changed its disk")
            node.put_snapshot_back()
            claim_that_it_stays_out(nemesis, node, "on an earlier copy")
            nemesis.heal()
            node.kill()
            node.wipe()
            claim_that_it_stays_out(nemesis, node, "on an empty disk")
        nemesis.heal()
        farm.power_cut(farm.all())
        start_all(nemesis, but=[])


def destroy_and_recover(nemesis: Any, load: Registers) -> None:
    nemesis.heal()
    nemesis.farm.power_cut(members := nemesis.farm.all("catalog"))
    for node in members:
        node.wipe()
    start_all(nemesis, but=[])
    said = recover(nemesis).said
    nemesis.claim([491, 516], NO_LOSS in said, f"the archive lacks writes: {said}")
    load.claim_service(516, "after the recovery")


@apart(491, 516)
def recover_before_and_after_an_upgrade(nemesis: Any) -> None:
    """The newer release's recovery must leave the way back open, and later reads an archive of two formats."""
    farm = nemesis.farm
    if not can_rehearse(nemesis):
        return
    with Registers(nemesis) as load:
        before = level_of(farm)
        roll(nemesis, farm.all(), 1)
        os.environ[AHEAD] = "1"
        destroy_and_recover(nemesis, load)
        nemesis.heal()
        del os.environ[AHEAD]
        roll(nemesis, farm.all(), 0)
        load.claim_service(516, "back on the older release")
        roll(nemesis, farm.all(), 1)
        finish(nemesis, before)
        load.claim_service(516, "after the upgrade")
        destroy_and_recover(nemesis, load)
        nemesis.claim([516], level_of(farm) == before + 1, "a recovery has changed the level")
        collect_and_cut_the_power(nemesis)

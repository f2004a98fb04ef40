"""Failure domains that hold several pieces of a chunk. These are meant for the layouts `zones` and `racks`."""

import asyncio
import os
import time
from typing import Any

from farm import DEAD_AFTER_S, shell, until
from faults import fault
from grey import again_and_again, stutter, total
from notes import start_all
from overrides import apart
from probes import code_of, linked
from recovery import NO_LOSS, recover
from registers import Registers
from rollbacks import collect_and_cut_the_power
from wire import Error

SIZES = [262_145, 300_000, 1_310_719, 1_310_720, 1_310_721, 1_572_865, 2_000_000, 5_000_000]


class Films:
    """Large objects that `cp -r` has saved, and so with their sizes declared."""

    def __init__(self, nemesis: Any) -> None:
        self.nemesis, self.farm = nemesis, nemesis.farm
        self.saved: dict[str, bytes] = {}
        shell(*self.farm.command("mb", "kh://films"))

    def add(self) -> None:
        (folder := self.farm.root / os.urandom(4).hex()).mkdir()
        files = {f"{folder.name}-{size}": os.urandom(size) for size in SIZES}
        for name, data in files.items():
            (folder / name).write_bytes(data)
        done = self.farm.run("cp", "-r", f"{folder}/", "kh://films/")
        shell("rm", "-r", folder)
        if self.nemesis.claim([85, 514], not done.returncode, f"cp has failed: {done.stderr}"):
            self.saved |= files

    async def unreadable(self, gateway: Any) -> dict[str, str]:
        async def get(link: Any, name: str) -> None:
            if await link.get({1: "films", 2: name}) != self.saved[name]:
                raise Error("WrongBytes")

        codes = {}
        async with linked(self.nemesis.scene, gateway) as link:
            for name in [*self.saved]:
                for _ in range(3):
                    if (code := await code_of(get(link, name), 10)) in ("OK", "WrongBytes"):
                        break
                if code != "OK":
                    codes[name] = code
                if len(codes) > 2:
                    break
        return codes

    def read_back(self, promises: list[int], when: str) -> None:
        gateway = next(it for it in self.farm.all("gateway") if it.runs)
        codes = asyncio.run(self.unreadable(gateway))
        self.nemesis.claim(promises, not codes, f"objects cannot be read {when}: {codes}")


def lose_a_domain(nemesis: Any, is_emptied: bool) -> list[Any]:
    nemesis.farm.power_cut(nodes := nemesis.pick_machine())
    for node in nodes * is_emptied:
        node.wipe()
    return list(nodes)


@fault(19, 85, 514)
def long_outage_of_a_domain(nemesis: Any) -> None:
    lose_a_domain(nemesis, is_emptied=False)
    nemesis.hold(DEAD_AFTER_S + 14)


@apart(514, 515)
def a_domain_and_then_a_disk(nemesis: Any) -> None:
    """What was saved while the cluster was whole survives both. The rest survives the domain."""
    farm, films = nemesis.farm, Films(nemesis)
    for _ in range(5):
        films.add()
    nemesis.heal()
    if len(farm.all("storage")) >= 7:
        share = total(farm.all("gateway"), "coded_bytes_total") / 5 / sum(SIZES)
        until(lambda: farm.report().get("bytes", 0) >= 5 * sum(SIZES), 15)
        overhead = farm.report().get("overhead") or 0
        what = f"{share:.0%} of the declared uploads are coded, and they take {overhead} times"
        nemesis.claim([515], share > 0.9 and 1.5 <= overhead < 1.9, what)
    lost = lose_a_domain(nemesis, is_emptied=True)
    (disk := nemesis.random.choice([it for it in farm.all("storage") if it not in lost])).kill()
    disk.wipe()
    films.read_back([514], "without a domain and a disk")
    nemesis.heal()
    with again_and_again(stutter(farm.all("storage"), 2), films.add):
        time.sleep(6)
        lose_a_domain(nemesis, is_emptied=True)
        time.sleep(4)
    films.read_back([1, 514], "after a domain was lost among late disks")
    nemesis.heal()
    lose_a_domain(nemesis, is_emptied=True)
    films.read_back([1, 94, 514], "without a further domain")


@apart(96, 514)
def domains_that_are_lost_while_groups_move(nemesis: Any) -> None:
    """The cluster gains a domain and loses it again, so pieces pass from one domain to another."""
    farm, films = nemesis.farm, Films(nemesis)
    for _ in range(4):
        films.add()
    farm.add({f"storage-{100 + it}": farm.machines for it in range(3)})
    for leaving in (farm.all("storage")[:0], farm.all("storage")[-3:]):
        farm.generate(without=leaving)
        shell(*farm.command("admin", "apply", "--no-wait", farm.dir))
        with again_and_again(films.add):
            until(lambda: farm.report().get("moving_groups"), 10)
            nemesis.hold(0, 1, 3)
            lose_a_domain(nemesis, is_emptied=True)
            nemesis.hold(1, DEAD_AFTER_S + 4)
        films.read_back([1, 514], "without a domain, in the middle of moves")
        nemesis.heal()
        shell(*farm.command("admin", "apply", farm.dir))
        farm.retire(leaving)
    nemesis.heal()
    lose_a_domain(nemesis, is_emptied=True)
    films.read_back([1, 514], "after the moves")


@apart(491, 514)
def recover_without_a_domain(nemesis: Any) -> None:
    """The groups' schemes must be told from what is left on the disks."""
    farm, films = nemesis.farm, Films(nemesis)
    with Registers(nemesis):
        for _ in range(3):
            films.add()
        nemesis.heal()
        lost = lose_a_domain(nemesis, is_emptied=True)
        farm.power_cut(members := [it for it in farm.all("catalog") if it not in lost])
        for node in members:
            node.wipe()
        start_all(nemesis, but=[])
        said = recover(nemesis).said
        nemesis.claim([491], NO_LOSS in said, f"the archive lacks writes: {said}")
        nemesis.heal()
        films.add()
        collect_and_cut_the_power(nemesis)
    nemesis.heal()
    lose_a_domain(nemesis, is_emptied=True)
    films.read_back([491, 514], "after a recovery")


@apart(94, 96, 514)
def domains_that_change(nemesis: Any) -> None:
    """Disks trade domains, and then one domain shrinks. Whenever it may be stopped, another is lost."""
    farm, films = nemesis.farm, Films(nemesis)

    def apply_and_lose_a_domain(what: str, leaving: list[Any]) -> None:
        farm.generate(without=leaving)
        with again_and_again(films.add):
            done = farm.run("admin", "apply", farm.dir, within=200)
        nemesis.claim([96], not done.returncode, f"{what} cannot be applied: {done.stderr}")
        farm.retire(leaving * (not done.returncode))
        if until(lambda: farm.report().get("may_stop_a_domain"), 60):
            lose_a_domain(nemesis, is_emptied=True)
            films.read_back([1, 94, 514], f"after {what}")
        start_all(nemesis, but=[])

    for _ in range(4):
        films.add()
    disks = farm.all("storage")
    for one, other in (disks[0:2], disks[4:6]):
        one.machine, other.machine = other.machine, one.machine
    apply_and_lose_a_domain("a trade of domains", [])
    nemesis.heal()
    if len(disks) > farm.machines:
        own = [it for it in disks if it.machine == 0]
        apply_and_lose_a_domain("a drain of half a domain", own[: len(own) // 2])
        farm.add({f"storage-{100 + it}": 0 for it in range(len(own) // 2)})
        shell(*farm.command("admin", "apply", farm.dir))

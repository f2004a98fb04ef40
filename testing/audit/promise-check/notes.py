"""Faults at the moment of a note, of an election, and of a change of witnesses. They come under the usual load."""

import re
import signal
import time
from pathlib import Path
from typing import Any

from farm import DEAD_AFTER_S, until
from faults import fault
from recovery import has_gone_back


def leader_of(nemesis: Any, shard: int | None = None) -> Any:
    farm = nemesis.farm
    members = farm.shard(
        nemesis.random.choice(farm.all("catalog")).shard if shard is None else shard
    )
    leaders = until(
        lambda: [it for it in members if it.metrics().get("catalog_is_leader")], 5, 0.02
    )
    nemesis.struck.append(leader := nemesis.random.choice(leaders or members))
    return leader


def peers_of(nemesis: Any, member: Any) -> list[Any]:
    return [it for it in nemesis.farm.shard(member.shard) if it is not member]


def start_all(nemesis: Any, but: list[Any]) -> None:
    for node in nemesis.farm.all():
        if node not in but:
            node.start()


def await_service(nemesis: Any, promise: int, when: str, vouches: bool = False) -> None:
    """A list needs every shard, and a new bucket a confirmed write."""
    farm = nemesis.farm

    def serves() -> bool:
        for problem in farm.report()["problems"] if vouches else []:
            if advice := re.search(r"`touch '(.*/proceed-without-proof)'`", problem):
                Path(advice[1]).touch()
        calls = [["mb", f"kh://probe-{time.time_ns()}"], ["ls", "kh://settings/none"]]
        return all(farm.run(*it, "--timeout=2s").returncode in (0, 3) for it in calls)

    if not (is_serving := until(serves, 30)):
        when += f": {farm.report()['problems']}"
    nemesis.claim([promise], is_serving, f"it does not serve {when}"[:600])


@fault(15, 133, mild=False, times=2)
def power_cuts_one_after_another(nemesis: Any) -> None:
    """Members and witnesses go some milliseconds apart, in either order. One witness comes back late."""
    farm = nemesis.farm
    for _ in range(3):
        for role in nemesis.random.sample(["catalog", "storage"], 2):
            for node in farm.all(role):
                node.signal(signal.SIGSTOP)
            time.sleep(nemesis.random.choice([0, 0.005, 0.05]))
        farm.power_cut(farm.all("catalog", "storage", "gateway"))
        start_all(nemesis, but=[late := nemesis.pick("storage")])
        await_service(nemesis, 133, "after a power cut, with one storage node late")
        late.start()
        nemesis.hold(1, 3)


@fault(9, 15, 133, mild=False, times=2)
def power_cut_with_tails_that_were_never_committed(nemesis: Any) -> None:
    """A leader reaches the witnesses and not its members. It may lose its disk too."""
    farm, leader = nemesis.farm, leader_of(nemesis)
    farm.cut([leader], peers_of(nemesis, leader), both_ways=nemesis.random.random() < 0.5)
    nemesis.hold(0.1, 0.3, 0.6)
    farm.power_cut(farm.all())
    farm.mend()
    if nemesis.random.random() < 0.5:
        leader.wipe()
    start_all(nemesis, but=[nemesis.pick("storage")])
    await_service(nemesis, 133, "after a power cut, with one storage node late")


@fault(9, 27, 133, mild=False, times=2)
def elections_beside_silent_witnesses(nemesis: Any) -> None:
    """Each deposed leader wakes with its tickets, and its successor cannot void them all."""
    farm = nemesis.farm
    shard = nemesis.random.choice(farm.all("catalog")).shard
    for _ in range(5):
        leader = leader_of(nemesis, shard)
        farm.cut(peers_of(nemesis, leader), nemesis.random.sample(farm.all("storage"), 2))
        leader.signal(signal.SIGSTOP)
        nemesis.hold(0.6, 1, 2, 4)
        if nemesis.random.random() < 0.5:
            farm.cut([leader], peers_of(nemesis, leader))
        leader.signal(signal.SIGCONT)
        nemesis.hold(0.3, 1)
        farm.mend()
        nemesis.hold(0.5, 1.5)


@fault(85, 133)
def cut_a_leader_from_its_witnesses(nemesis: Any) -> None:
    nemesis.cut_for([leader_of(nemesis)], nemesis.farm.all("storage"), True, 16)


@fault(15, 140, mild=False, times=2)
def power_cut_as_the_witnesses_change(nemesis: Any) -> None:
    """A dead node leaves the lists, and then joins them again. The power goes near each change."""
    farm = nemesis.farm
    (dead := nemesis.pick("storage")).kill()
    time.sleep(DEAD_AFTER_S + nemesis.random.uniform(0, 2.5))
    farm.power_cut(farm.all())
    start_all(nemesis, but=[dead])
    await_service(nemesis, 140, "after a power cut, as a dead node left the lists")
    time.sleep(DEAD_AFTER_S + 3)
    dead.start()
    time.sleep(nemesis.random.uniform(0.2, 2))
    farm.power_cut(farm.all())
    start_all(nemesis, but=[nemesis.pick("storage")])
    await_service(nemesis, 140, "after a power cut, as a node joined the lists")


@fault(15, 91, 465, mild=False, times=2)
def power_cuts_beside_dead_members(nemesis: Any) -> None:
    """A minority of one shard and a storage node stay away, and the rest lose power twice."""
    farm, leader = nemesis.farm, leader_of(nemesis)
    dead = nemesis.random.sample(farm.shard(leader.shard), farm.members // 2)
    nemesis.struck += dead
    farm.power_cut(dead := [*dead, nemesis.pick("storage")])
    for _ in range(2):
        nemesis.hold(0, 1, 3)
        farm.power_cut([it for it in farm.all() if it not in dead])
        start_all(nemesis, but=dead)
        await_service(nemesis, 465, "with a bare majority, after a power cut", vouches=True)
    nemesis.hold(2)


@fault(10, 17, 466, mild=False, times=2)
def old_member_in_a_bare_majority(nemesis: Any) -> None:
    """The rest of that majority may have been cut off. Then it lacks writes, and must not answer."""
    farm, old = nemesis.farm, nemesis.pick("catalog")
    rest = nemesis.random.sample(peers_of(nemesis, old), farm.members - 1)
    returning, away = rest[: len(rest) // 2], rest[len(rest) // 2 :]
    old.snapshot()
    if is_behind := nemesis.random.random() < 0.5:
        farm.cut(returning, nemesis.others(returning))
    nemesis.hold(3)
    farm.power_cut(farm.all())
    farm.mend()
    old.put_snapshot_back()
    start_all(nemesis, but=away)
    nemesis.hold(10 if is_behind else 6)


def go_back_for_a_while(nemesis: Any, old_witnesses: int, between: Any = None) -> None:
    """A whole shard runs on old copies, and only storage nodes know better. It must answer nobody."""
    farm = nemesis.farm
    nemesis.struck += (members := farm.shard(nemesis.random.choice(farm.all("catalog")).shard))
    nemesis.struck += (witnesses := nemesis.random.sample(farm.all("storage"), old_witnesses))
    for node in witnesses + members:
        node.snapshot()
    (between or (lambda: time.sleep(3)))()
    for node in farm.all("gateway", "keeper") + members + witnesses:
        node.kill()
    for node in members:
        node.data.rename(node.disk / "latest")
    for node in members + witnesses:
        node.put_snapshot_back()
    for node in nemesis.random.sample(farm.all(), len(farm.all())):
        node.start()
    is_named = until(lambda: has_gone_back(farm), 30)
    nemesis.claim([100, 132], is_named, f"no rollback is named: {farm.report()['problems']}")
    nemesis.hold(2)
    for node in members:
        node.kill()
    for node in members:
        node.wipe()
        (node.disk / "latest").rename(node.data)


@fault(10, 132, mild=False)
def old_members_under_load(nemesis: Any) -> None:
    go_back_for_a_while(nemesis, 0)


@fault(10, 17, 132, mild=False)
def old_members_beside_an_old_witness(nemesis: Any) -> None:
    go_back_for_a_while(nemesis, 1)


@fault(10, 132, 140, mild=False)
def old_members_from_before_the_witnesses_changed(nemesis: Any) -> None:
    def lose_a_witness() -> None:
        nemesis.pick("storage").kill()
        time.sleep(DEAD_AFTER_S + 5)

    go_back_for_a_while(nemesis, 0, lose_a_witness)

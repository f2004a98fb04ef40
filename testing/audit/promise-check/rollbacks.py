"""Recoveries that are interrupted, islands, and waits for witnesses. Each has a cluster of its own."""

import asyncio
import signal
import time
from typing import Any

from farm import CLIENTS, GRACE_S, shell, until
from intruders import is_welcome, mint
from notes import start_all
from overrides import Writers, apart
from probes import linked, save
from recovery import INSTALL, NO_LOSS, Recovery, create, has_gone_back, recover, resume_collection
from registers import Registers

LONE_AFTER_S = 10
# A line that the command prints, and how soon after it the command is killed. The last is in the load.
INTERRUPTIONS: list[tuple[str, float, float]] = [
    ("retiring", 0, 0.02),
    ("retiring", 0.05, 0.3),
    ("salvaged", 0, 0.02),
    (INSTALL, 0, 0.5),
    ("going on with", 20, 20.3),
]


def collect_and_cut_the_power(nemesis: Any) -> None:
    nemesis.heal()
    resume_collection(nemesis)
    time.sleep(GRACE_S + 5)
    nemesis.farm.power_cut(nemesis.farm.all())
    start_all(nemesis, but=[])


def finish(nemesis: Any, recovery: Recovery) -> None:
    outcome = recovery.run()
    nemesis.claim([137], outcome.is_done, f"recover cannot be finished: {outcome.said[-500:]}")


def salvage(recovery: Recovery) -> str:
    """Runs the command until it waits for the new shards, and gives what it has said."""
    if INSTALL not in (said := recovery.run(INSTALL, 0.2).said):
        raise RuntimeError(f"nothing is salvaged: {said}")
    return said


def is_let_in(nemesis: Any, gateway: Any, token: str) -> bool:
    scene = nemesis.scene
    return bool(asyncio.run(is_welcome(scene["gateways"][gateway.name], scene["ca"], token)))


@apart(135, 137)
def recover_interrupted_at_each_step(nemesis: Any) -> None:
    """The cluster has lost nothing. The command is killed again and again, and the power goes too."""
    farm, recovery = nemesis.farm, Recovery(nemesis)
    shell(*farm.command("admin", "revoke", stolen := mint(farm, "--subject=thief")))
    with Registers(nemesis) as load:
        for line, soonest, latest in INTERRUPTIONS:
            if recovery.run(line, nemesis.random.uniform(soonest, latest)).is_done:
                break
            nemesis.hold(0, 2)
            if nemesis.random.random() < 0.6:
                farm.power_cut(farm.all())
                start_all(nemesis, but=[])
                nemesis.hold(2, 4)
        else:
            finish(nemesis, recovery)
        load.claim_service(137, "after the recovery")
        is_in = is_let_in(nemesis, farm.all("gateway")[0], stolen)
        nemesis.claim([125, 135], not is_in, "a recovery has undone a revocation")
        collect_and_cut_the_power(nemesis)


@apart(137)
def recover_repeated_after_its_load(nemesis: Any) -> None:
    """Its last note to itself is lost, as in a crash, and clients have written since."""
    farm, recovery = nemesis.farm, Recovery(nemesis)
    with Registers(nemesis) as load:
        salvage(recovery)
        note = (farm.dir / "recovery.json").read_bytes()
        finish(nemesis, recovery)
        load.claim_service(137, "after the recovery")
        resume_collection(nemesis)
        (farm.dir / "recovery.json").write_bytes(note)
        finish(nemesis, recovery)
        load.claim_service(137, "after the repeat")
        collect_and_cut_the_power(nemesis)


@apart(96, 135, 136)
def recover_in_the_middle_of_a_move(nemesis: Any) -> None:
    """Some nodes are not told, and go on in the old generation."""
    farm = nemesis.farm
    with Registers(nemesis) as load:
        farm.add(farm.shard_plan(farm.all("catalog")[-1].shard + 1))
        time.sleep(3)
        asleep = [nemesis.pick("storage"), nemesis.pick("keeper"), nemesis.pick("gateway")]
        shell(*farm.command("admin", "apply", "--no-wait", farm.dir))
        time.sleep(nemesis.random.uniform(0, 1.5))
        for node in asleep[1:]:
            node.signal(signal.SIGSTOP)
        asleep += [nemesis.pick("catalog")] * (farm.members > 3)
        said = recover(nemesis, asleep=asleep).said
        nemesis.claim([136], NO_LOSS in said, f"the plan tells of a loss that is none: {said}")
        for node in asleep:
            node.signal(signal.SIGCONT)
        load.claim_service(135, "beside nodes of the old generation")
        reinstall(asleep)
        collect_and_cut_the_power(nemesis)


@apart(135, 136, 491, 492)
def destroy_the_catalog(nemesis: Any) -> None:
    """Three storage nodes first go back to old copies, in turn. One more is emptied with the members."""
    farm = nemesis.farm
    with Registers(nemesis) as load:
        nemesis.struck += (old := nemesis.random.sample(farm.all("storage"), 3))
        for node in old:
            node.snapshot()
        shell(*farm.command("admin", "revoke", stolen := mint(farm, "--subject=thief")))
        load.claim_service(90, "after the copies")
        for node in old:
            node.kill()
            node.put_snapshot_back()
            nemesis.heal()
        farm.power_cut(lost := [*farm.all("catalog"), nemesis.pick("storage")])
        for node in lost:
            node.wipe()
        start_all(nemesis, but=[])
        said = recover(nemesis).said
        nemesis.claim([136, 491, 492], NO_LOSS in said, f"the archive lacks writes: {said}")
        load.claim_service(491, "after the recovery")
        is_in = is_let_in(nemesis, farm.all("gateway")[0], stolen)
        nemesis.claim([125, 491], not is_in, "a recovery has undone a revocation")
        collect_and_cut_the_power(nemesis)


def reinstall(nodes: list[Any]) -> None:
    for node in nodes:
        node.kill()
        if node.role == "catalog":
            create(node)
        node.start()


@apart(10, 132, 138)
def disks_of_the_last_generation(nemesis: Any) -> None:
    """After a recovery, every member and one storage node come back on copies from before it."""
    farm = nemesis.farm
    with Registers(nemesis) as load:
        for node in (old := [*farm.all("catalog"), nemesis.pick("storage")]):
            node.snapshot()
        recover(nemesis)
        load.claim_service(135, "after the recovery")
        nemesis.heal()
        for node in farm.all():
            node.kill()
        for node in old:
            if node.role == "catalog":
                node.data.rename(node.disk / "latest")
            node.put_snapshot_back()
        start_all(nemesis, but=[])
        is_healthy = until(lambda: farm.report()["healthy"], 12)
        nemesis.claim([94, 138], not is_healthy, "it is healthy on the last generation's disks")
        for node in farm.all("catalog"):
            node.kill()
            node.wipe()
            (node.disk / "latest").rename(node.data)
        start_all(nemesis, but=[])
        load.claim_service(132, "with the latest folders back")
        collect_and_cut_the_power(nemesis)


def maroon(nemesis: Any, island: list[Any]) -> None:
    """Clients still reach its gateways. The operator reaches none of its other nodes."""
    nemesis.struck += island
    nemesis.farm.cut(island, nemesis.others(island)[:-1])
    nemesis.farm.cut([it for it in island if it.role != "gateway"], [CLIENTS])


@apart(138)
def lone_gateway(nemesis: Any) -> None:
    """It still reaches every shard but the root, and just under half of the storage nodes."""
    farm, gateway = nemesis.farm, nemesis.pick("gateway")
    with Registers(nemesis) as load:
        storage = farm.all("storage")
        farm.cut([gateway], farm.shard(0) + storage[(len(storage) - 1) // 2 :])
        stopped_by = time.monotonic() + LONE_AFTER_S + 1
        time.sleep(LONE_AFTER_S + 10)
        late = sum(via == gateway.name and start > stopped_by for start, via in load.answers)
        nemesis.claim([138], not late, f"a lone gateway has answered {late} calls")
        farm.mend()
        mended = time.monotonic()
        is_back = until(
            lambda: any(it > (mended,) and it[1] == gateway.name for it in load.saves), 20
        )
        nemesis.claim([90], is_back, "a gateway that was alone does not serve again")


@apart(135, 138)
def recover_beside_a_small_island(nemesis: Any) -> None:
    """It has a gateway, a keeper, a storage node and a minority of each shard, and is never told."""
    farm = nemesis.farm
    with Registers(nemesis) as load:
        island = [nemesis.random.choice(farm.all(it)) for it in ("gateway", "keeper", "storage")]
        for shard in {it.shard for it in farm.all("catalog")}:
            members = sorted(farm.shard(shard), key=lambda it: -it.metrics()["catalog_is_leader"])
            island += members[: (farm.members - 1) // 4 or 1]
        maroon(nemesis, island)
        recovery = Recovery(nemesis, asleep=island)
        # A new shard of three needs all its members, so those are installed once the rest is done.
        salvage(recovery)
        nemesis.hold(3)
        farm.mend()
        nemesis.hold(5)
        reinstall([it for it in island if it.role == "catalog"])
        finish(nemesis, recovery)
        load.claim_service(138, "beside an island")
        reinstall([it for it in island if it.role != "catalog"])
        collect_and_cut_the_power(nemesis)


@apart(136, 139)
def recover_beside_an_island_that_serves(nemesis: Any) -> None:
    """It has a majority of each shard and two storage nodes, so it can go on confirming writes."""
    farm = nemesis.farm
    with Writers(nemesis) as writers:
        island = [
            gateway := farm.all("gateway")[0],
            farm.all("keeper")[0],
            *farm.all("storage")[:2],
        ]
        for shard in {it.shard for it in farm.all("catalog")}:
            island += farm.shard(shard)[: farm.members // 2 + 1]
        writers.give_up_from_now()
        time.sleep(2)
        maroon(nemesis, island)
        refusal = Recovery(nemesis).run()
        is_refused = (
            not refusal.is_done and "--abandon" in refusal.said and "retiring" not in refusal.said
        )
        nemesis.claim([139], is_refused, f"recover beside an island said: {refusal.said[-300:]}")
        old_token, names = farm.token, ",".join(it.name for it in island if it.has_disk)
        recovery = Recovery(nemesis, "--abandon", names, asleep=island)
        writers.recovering = time.monotonic()
        said = salvage(recovery)
        nemesis.claim([136], NO_LOSS not in said, f"the plan hides a loss: {said}")
        nemesis.claim([139], farm.token != old_token, "the token key is as it was")
        writers.through = []
        farm.mend()
        time.sleep(5)
        reinstall([it for it in island if it.has_disk])
        finish(nemesis, recovery)
        other = farm.all("gateway")[1]
        is_ready = until(lambda: is_let_in(nemesis, other, farm.token), 30)
        is_in = is_let_in(nemesis, other, old_token)
        nemesis.claim([139], is_ready and not is_in, "an old token works in the new generation")
        writers.keep_from_now()
        writers.recovered = time.monotonic()
        writers.through = farm.all("gateway")
        writers.await_puts()
        reinstall([gateway, island[1]])
        collect_and_cut_the_power(nemesis)
        time.sleep(3)
        writers.stop()
        writers.judge(False)


@apart(133, 134)
def cold_start_without_two_witnesses(nemesis: Any) -> None:
    farm = nemesis.farm
    with Registers(nemesis) as load:
        farm.power_cut(farm.all())
        nemesis.struck += (late := nemesis.random.sample(farm.all("storage"), 2))
        began = time.monotonic()
        start_all(nemesis, but=late)
        time.sleep(15)
        answers, problems = sum(it > (began,) for it in load.answers), farm.report()["problems"]
        nemesis.claim([134], not answers, f"a shard without proof has answered {answers} calls")
        is_named = any(all(node.name in it for node in late) for it in problems)
        nemesis.claim([103, 134], is_named, f"the wait is not explained: {problems}")
        for shard in {it.shard for it in farm.all("catalog")}:
            config, names = farm.shard(shard)[0].home / "config.toml", ",".join(map(str, late))
            shell(farm.program, "catalog", "open", "--config", config, "--without", names)
        if farm.machines > 3:
            load.claim_service(134, "after catalog open")
        start_all(nemesis, but=[])
        load.claim_service(134, "with every node back")


@apart(132, 140)
def old_shard_whose_witnesses_are_all_replaced(nemesis: Any) -> None:
    """None of the nodes that the old copies would ask is left."""
    farm = nemesis.farm
    with Registers(nemesis) as load:
        nemesis.struck += (members := farm.shard(farm.all("catalog")[-1].shard))
        for node in members:
            node.snapshot()
        old = farm.all("storage")
        farm.add({f"storage-{farm.count + n}": it.machine for n, it in enumerate(old)})
        farm.generate(without=old)
        nemesis.apply(old)
        load.claim_service(140, "with new witnesses")
        farm.power_cut(farm.all())
        for node in members:
            node.data.rename(node.disk / "latest")
            node.put_snapshot_back()
        start_all(nemesis, but=[])
        until(lambda: has_gone_back(farm), 15)
        nemesis.claim([94, 132], not farm.report()["healthy"], "it is healthy on old copies")
        for node in members:
            node.kill()
            node.wipe()
            (node.disk / "latest").rename(node.data)
        start_all(nemesis, but=[])
        load.claim_service(132, "with the latest folders back")


@apart(144)
def late_witness_of_a_lost_write(nemesis: Any) -> None:
    """Two nodes have noted a put. One of them comes back late, and all else on older copies."""
    farm, late = nemesis.farm, nemesis.pick("storage")
    shell(*farm.command("mb", "kh://settings"))
    time.sleep(2)
    others = [it for it in farm.all("storage") if it is not late]
    for node in (old := others + farm.all("catalog")):
        node.snapshot()
    for node in others[1:]:
        node.kill()

    async def put_and_cut_the_power() -> None:
        async with linked(nemesis.scene, farm.all("gateway")[0]) as link:
            await save(link, "last", b"")
            farm.power_cut([late, *nemesis.others([late])[:-1]])

    asyncio.run(put_and_cut_the_power())
    for node in old:
        node.put_snapshot_back()
    start_all(nemesis, but=[late])
    until(lambda: farm.run("mb", "kh://later", "--timeout=2s").returncode == 0, 20)
    late.start()

    def is_told() -> bool:
        kinds = [it["kind"] for it in farm.report().get("warnings", [])]
        return "writes_in_doubt" in kinds or has_gone_back(farm)

    is_kept = farm.run("stat", "kh://settings/last", "--timeout=3s").returncode == 0
    nemesis.claim([144], is_kept or until(is_told, 20), "a saved put is lost, and nobody is told")
    if has_gone_back(farm):
        recover(nemesis)

"""Faults that each need a cluster of their own, most of them because they lose saved writes on purpose.

An override pardons nothing. Until `keelhaul recover` has been run, no saved put may be denied, and that
must bring them all back from the archive. If its plan tells of a loss, the rest must still be there.
"""

import asyncio
import collections
import contextlib
import math
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clients import Native
from content import body
from farm import GRACE_S, shell, until
from faults import Nemesis, Story, fault, flip_bits_in
from probes import code_of, codes_of, linked, place, save
from recovery import NO_LOSS, has_gone_back, recover, resume_collection
from wire import BLOCK, Error, Fixed, crc64, info, new_key

now = time.monotonic
KEPT, LOST = "kept", "lost"  # Two buckets. The second is made in the writes that the root loses.
NEED_TWO_SHARDS = (
    "override-of-another-shard",
    "override-that-loses-a-move",
    "override-of-a-source-on-copies",
    "long-outage-of-the-root",
    "short-calls-while-a-gateway-lacks-a-shard",
)
LONG_OUTAGE_S = 120
DENIALS = ("NotFound", "BucketNotFound", "WrongBytes")


def apart(*promises: int) -> Callable[[Story], Story]:
    return fault(*promises, mild=False, times=0, is_apart=True)


class Writers:
    """They put new names through the gateways in `through`, and get each saved one through any of those."""

    def __init__(self, nemesis):
        self.nemesis, self.through, self.buckets = nemesis, nemesis.farm.all("gateway"), [KEPT]
        self.saved, self.denied, self.given_up, self.count = [], [], None, 0
        self.recovering = self.recovered = self.remade = math.inf
        self.sizes = [5, 5, 5, 40_000, 300_000]
        self.crowded = []  # A hundred more write through each of these gateways.
        self.is_done, self.thread = False, threading.Thread(target=lambda: asyncio.run(self.run()))

    def __enter__(self):
        shell(*self.nemesis.farm.command("mb", f"kh://{KEPT}"))
        self.thread.start()
        self.await_puts()
        return self

    def __exit__(self, *_):
        self.stop()

    def stop(self):
        self.is_done = True
        self.thread.join()

    def await_puts(self):
        wanted = len(self.saved) + 100
        if not until(lambda: len(self.saved) >= wanted, 30):
            raise RuntimeError("the writers get nothing saved")

    def give_up_from_now(self):
        self.given_up = [now(), math.inf]

    def keep_from_now(self):
        self.given_up[1] = now()

    def must_keep(self, put):
        if not self.given_up or put["end"] < self.given_up[0]:
            return True
        return put["start"] > (self.remade if put["bucket"] == LOST else self.given_up[1])

    async def run(self):
        native = Native(self.nemesis.scene)
        gateways = self.nemesis.farm.all("gateway")
        usual = [self.write(native, it, is_extra=False) for it in gateways * 12]
        await asyncio.gather(*usual, *(self.write(native, it, True) for it in gateways * 100))

    async def write(self, native, gateway, is_extra):
        while not self.is_done:
            await asyncio.sleep(random.uniform(0.1, 0.4))
            through = self.through
            if gateway not in (self.crowded if is_extra else through):
                continue
            self.count += 1
            put = {"op": "put", "bucket": random.choice(self.buckets), "content": self.count}
            put |= {"name": f"{self.count}/a", "size": random.choice(self.sizes)}
            put |= {"key": new_key()}
            if (put := await self.call(native, put, gateway))["code"] == "OK":
                self.saved.append(put)
                get = await self.call(native, put | {"op": "get"}, random.choice(through))
                self.denied += [(put, get)] * (get["code"] in DENIALS)

    async def call(self, native, call, gateway, within=1.5):
        call, data = (
            call | {"via": gateway.name, "start": now()},
            body(call["content"], call["size"]),
        )

        async def attempt():
            link, request = await native.link(call), {1: call["bucket"], 2: call["name"]}
            if call["op"] == "put":
                call["version"] = info(await link.put(request | {3: call["key"]}, data))["version"]
            elif await link.get(request) != data:
                raise Error("WrongBytes")

        call |= {"code": await code_of(attempt(), within), "end": now()}
        self.nemesis.record(t="call", fault=self.nemesis.kind, **call | {"key": None})
        return call

    async def read_back(self, puts, within):
        """Gives the last code for each put that cannot be read in that time."""
        native, gateways = Native(self.nemesis.scene), self.nemesis.farm.all("gateway")
        turns, deadline = asyncio.Semaphore(64), now() + within

        async def read(put):
            while True:
                async with turns:
                    if now() > deadline + within:
                        return put | {"code": "NotAsked"}
                    get = await self.call(native, put | {"op": "get"}, random.choice(gateways), 3)
                if get["code"] in ("OK", *DENIALS) or now() > deadline:
                    return get
                await asyncio.sleep(1)

        gets = await asyncio.gather(*map(read, puts))
        return {it["name"]: it["code"] for it in gets if it["code"] != "OK"}

    def look_for_denials(self):
        """Errors are allowed. The puts that the override would lose are asked for first."""
        puts = sorted(self.saved, key=lambda it: (self.must_keep(it), random.random()))[:600]
        codes = asyncio.run(self.read_back(puts, 3))
        denied = collections.Counter(it for it in codes.values() if it in DENIALS)
        self.nemesis.claim([5, 131, 132], not denied, f"before recover, gets gave {dict(denied)}")

    def judge(self, has_lost_a_range):
        """A range that is lost takes older records with it. Their names must still get an answer."""
        claim, kept = self.nemesis.claim, list(filter(self.must_keep, self.saved))
        missing = asyncio.run(self.read_back(kept, 40))
        lost_from = self.given_up[0] if self.given_up else math.inf
        later = [it for it in kept if it["end"] >= lost_from]
        earlier = [it for it in kept if it["end"] < lost_from]
        for promises, puts, side, excuse in [
            ([1, 9, 135], later, "after", None),
            ([131, 135], earlier, "before", has_lost_a_range and "NotFound"),
        ]:
            codes = ((it["via"], it["bucket"], missing.get(it["name"], excuse)) for it in puts)
            bad = collections.Counter(it for it in codes if it[2] != excuse)
            what = f"{bad.total()} of {len(puts)} puts from {side} the loss cannot be read"
            claim(promises, not bad, f"{what}: {dict(bad)}")
        is_serving = any(it["start"] > self.recovered for it in self.saved)
        claim([131], is_serving, "nothing is saved after the override")
        denied = [
            get["name"]
            for put, get in self.denied
            if self.must_keep(put) or get["end"] < self.recovering
        ]
        claim([5, 51], not denied, f"{len(denied)} gets denied a saved put: {denied[:3]}")


def run(farm, *words, within="3s"):
    with contextlib.suppress(subprocess.TimeoutExpired):
        return farm.run(*words, f"--timeout={within}", within=30).returncode == 0


def leave_behind(nemesis, writers, shard):
    """Kills a minority of the shard. What it has now is all that will be left."""
    members = nemesis.farm.shard(shard)
    writers.give_up_from_now()
    time.sleep(2)  # A majority can save a write that these have yet to get.
    for node in (behind := nemesis.random.sample(members, len(members) // 2)):
        node.kill()
    return behind


def override(nemesis, writers, shard, behind):
    """Empties the disks of all the other members, and does as docs/operate/catalog.md says."""
    members = nemesis.farm.shard(shard)
    nemesis.struck += (emptied := [it for it in members if it not in behind])
    for node in emptied:
        node.kill()
    writers.keep_from_now()
    for node in emptied:
        node.wipe()
    for node in members:
        node.start()
    time.sleep(3)
    (flag := emptied[0].data / "proceed-without-proof").touch()
    if not until(lambda: not flag.exists(), 20, every=0.01):
        raise RuntimeError("the member does not take the override")


def override_on_copies(nemesis, writers, behind):
    for node in nemesis.farm.shard(0):
        node.kill()
    for node in behind:
        node.put_snapshot_back()
    override(nemesis, writers, 0, behind)


def cut_off(nemesis, writers):
    """Only this gateway goes on writing, so no other shows the root what it has lost."""
    nemesis.farm.cut([gateway := nemesis.pick("gateway")], nemesis.farm.shard(0))
    writers.through = [gateway]
    return gateway


def forget(farm, but):
    """Stops the keepers and restarts the other gateways, which have seen what is about to be lost."""
    for node in farm.all("keeper", "gateway"):
        if node is not but:
            node.kill()
            if node.role == "gateway":
                node.start()


def make_the_lost_bucket(nemesis, writers):
    shell(*nemesis.farm.command("mb", f"kh://{LOST}"))
    writers.buckets = [KEPT, LOST]
    writers.await_puts()


def add_a_shard(nemesis):
    """Says whether it has got its keys."""
    farm = nemesis.farm
    farm.add(farm.shard_plan(number := farm.all("catalog")[-1].shard + 1))
    shell(*farm.command("admin", "apply", "--no-wait", farm.dir))

    def has_keys():
        report = farm.report()
        return len(report.get("shards", [])) > number and not report["changes"]

    if not (has_moved := until(has_keys, 20)):
        print("  the new shard has got no keys", flush=True)
    return has_moved


def move_keys(nemesis, writers):
    if not add_a_shard(nemesis):
        raise RuntimeError("no keys have moved")
    writers.await_puts()


def settle(nemesis, writers, may_lose_a_range=False):
    """Writes beside the cut and after it, recovers if need be, lets the collector run, and cuts the power."""
    farm, said = nemesis.farm, NO_LOSS
    time.sleep(4)
    writers.through = farm.all("gateway")
    time.sleep(3)
    writers.look_for_denials()
    # These have looked their bucket up when the cut ends.
    writers.crowded = [it for it in nemesis.struck if it.role == "gateway"]
    time.sleep(0.4)
    farm.mend()
    time.sleep(2)
    writers.crowded = []
    for node in farm.all():
        node.kill()
    for node in farm.all():
        node.start()
    is_told = until(lambda: has_gone_back(farm) or farm.report()["healthy"], 40)
    nemesis.claim([131], is_told, f"it neither serves nor stops: {farm.report()['problems']}")
    writers.look_for_denials()
    if not is_told or has_gone_back(farm):
        writers.recovering = now()
        said = recover(nemesis).said
        nemesis.claim([491], NO_LOSS in said, f"the archive lacks writes: {said}")
        until(lambda: run(farm, "mb", f"kh://{LOST}") or run(farm, "ls", f"kh://{LOST}"), 30)
        writers.remade = now()
        resume_collection(nemesis)
    print(f"  it has {'lost nothing' if NO_LOSS in said else 'been recovered'}", flush=True)
    if NO_LOSS in said:
        writers.given_up = None
    writers.recovered = now()
    time.sleep(GRACE_S + 5)
    farm.power_cut(farm.all())
    for node in farm.all():
        node.start()
    time.sleep(3)
    writers.stop()
    writers.judge(may_lose_a_range and "lacks a key range" in said)


def lose_the_root(nemesis, writers, behind):
    forget(nemesis.farm, but=cut_off(nemesis, writers))
    override(nemesis, writers, 0, behind)


@apart(1, 9, 131)
def override_of_the_root_under_load(nemesis):
    """The keepers run, and all gateways write. One is cut off from the root."""
    with Writers(nemesis) as writers:
        behind = leave_behind(nemesis, writers, 0)
        make_the_lost_bucket(nemesis, writers)
        nemesis.farm.cut([nemesis.pick("gateway")], nemesis.farm.shard(0))
        override(nemesis, writers, 0, behind)
        settle(nemesis, writers)


@apart(1, 9, 131)
def override_that_loses_a_bucket(nemesis):
    with Writers(nemesis) as writers:
        behind = leave_behind(nemesis, writers, 0)
        make_the_lost_bucket(nemesis, writers)
        lose_the_root(nemesis, writers, behind)
        settle(nemesis, writers)


@apart(1, 9, 131)
def override_that_loses_a_shard(nemesis):
    with Writers(nemesis) as writers:
        behind = leave_behind(nemesis, writers, 0)
        add_a_shard(nemesis)
        writers.await_puts()
        lose_the_root(nemesis, writers, behind)
        settle(nemesis, writers)


@apart(1, 9, 131)
def override_on_copies_from_before_a_shard(nemesis):
    """All the members are up while the keys move, and those that are left come back on old copies."""
    farm = nemesis.farm
    with Writers(nemesis) as writers:
        writers.give_up_from_now()
        time.sleep(2)
        for node in (behind := farm.shard(0)[: farm.members // 2]):
            node.snapshot()
        add_a_shard(nemesis)
        writers.await_puts()
        forget(farm, but=cut_off(nemesis, writers))
        override_on_copies(nemesis, writers, behind)
        settle(nemesis, writers)


@apart(1, 9, 131)
def override_beside_a_cut_off_storage_node(nemesis):
    """The root and all the storage nodes but one come back on copies from before a shard was added.

    That one is cut off together with a gateway, so those two hear of the override from nobody.
    """
    farm = nemesis.farm
    with Writers(nemesis) as writers:
        # The old disks would lose later bytes, and one storage node cannot take any by itself.
        usual, writers.sizes = writers.sizes, [0]
        writers.give_up_from_now()
        time.sleep(2)
        companion, behind = nemesis.pick("storage"), farm.shard(0)[: farm.members // 2]
        storage = [it for it in farm.all("storage") if it is not companion]
        for node in behind + storage:
            node.snapshot()
        move_keys(nemesis, writers)
        side = [gateway := cut_off(nemesis, writers), companion]
        rest = [it for it in farm.all("gateway", "storage", "keeper") if it not in side]
        farm.cut(side, rest + farm.shard(0))
        for node in farm.shard(0) + storage:
            node.kill()
        forget(farm, but=gateway)
        for node in storage:
            node.put_snapshot_back()
            node.start()
        override_on_copies(nemesis, writers, behind)
        time.sleep(2)
        writers.sizes = usual + [0] * len(usual)
        settle(nemesis, writers)


@apart(1, 9, 131)
def override_that_loses_an_override(nemesis):
    """The members that are left for the second one come back on copies from before the first."""
    farm = nemesis.farm
    with Writers(nemesis) as writers:
        writers.give_up_from_now()
        time.sleep(2)
        for node in (behind := farm.shard(0)[: farm.members // 2]):
            node.snapshot()
        # With every confirmed write on the members that are left, it must serve by itself.
        writers.through = []
        time.sleep(3)
        override(nemesis, writers, 0, behind)
        is_serving = until(lambda: run(farm, "mb", f"kh://{os.urandom(8).hex()}"), 20)
        nemesis.claim([131], is_serving, "a root that has lost nothing does not serve")
        writers.through = farm.all("gateway")
        make_the_lost_bucket(nemesis, writers)
        time.sleep(3)
        forget(farm, but=cut_off(nemesis, writers))
        override_on_copies(nemesis, writers, behind)
        settle(nemesis, writers)


@apart(1, 9, 131)
def override_and_a_crash_of_the_root(nemesis):
    """Every member is killed as soon as the override has given them a leader."""
    farm = nemesis.farm
    with Writers(nemesis) as writers:
        behind = leave_behind(nemesis, writers, 0)
        make_the_lost_bucket(nemesis, writers)
        forget(farm, but=(gateway := cut_off(nemesis, writers)))
        farm.cut(farm.all("gateway"), members := farm.shard(0))
        override(nemesis, writers, 0, behind)
        until(lambda: any(it.metrics().get("catalog_is_leader") for it in members), 10, 0.005)
        time.sleep(nemesis.random.choice([0.05, 0.15, 0.3]))
        for node in members:
            node.signal(signal.SIGKILL)
        for node in members:
            node.reap()
        farm.mend()
        farm.cut([gateway], members)
        for node in members:
            node.start()
        if not until(lambda: any(it.metrics().get("catalog_is_leader") for it in members), 6):
            (nemesis.struck[1].data / "proceed-without-proof").touch()
        settle(nemesis, writers)


def lose_another_shard(nemesis, writers, behind):
    for node in nemesis.farm.shard(shard := behind[0].shard):
        node.kill()
    override(nemesis, writers, shard, behind)
    time.sleep(2)


@apart(1, 9, 131)
def override_of_another_shard(nemesis):
    """The keepers run, and all gateways write. One is cut off from the root."""
    with Writers(nemesis) as writers:
        behind = leave_behind(nemesis, writers, 1)
        writers.await_puts()
        nemesis.farm.cut([nemesis.pick("gateway")], nemesis.farm.shard(0))
        lose_another_shard(nemesis, writers, behind)
        settle(nemesis, writers)


@apart(1, 9, 131)
def override_that_loses_a_move(nemesis):
    """A shard forgets that it has given keys to a new one, of which an idle gateway has never heard."""
    farm = nemesis.farm
    with Writers(nemesis) as writers:
        farm.cut([gateway := nemesis.pick("gateway")], farm.shard(0))
        writers.through = [it for it in farm.all("gateway") if it is not gateway]
        time.sleep(2)
        behind = leave_behind(nemesis, writers, 1)
        add_a_shard(nemesis)
        writers.await_puts()
        writers.through = []
        forget(farm, but=gateway)
        lose_another_shard(nemesis, writers, behind)
        writers.through = [gateway]
        settle(nemesis, writers)


@apart(1, 9, 131)
def override_of_a_source_on_copies(nemesis):
    """A shard comes back on copies from before it gave keys away, of which a gateway has never heard.

    Each older object is then on those copies or on the new shard, so none may be missing.
    """
    farm = nemesis.farm
    with Writers(nemesis) as writers:
        farm.cut([gateway := nemesis.pick("gateway")], farm.shard(0))
        writers.through = [it for it in farm.all("gateway") if it is not gateway]
        writers.give_up_from_now()
        time.sleep(2)
        for node in (behind := farm.shard(1)[: farm.members // 2]):
            node.snapshot()
        move_keys(nemesis, writers)
        for node in farm.shard(1):
            node.kill()
        for node in behind:
            node.put_snapshot_back()
        lose_another_shard(nemesis, writers, behind)
        writers.through = farm.all("gateway")
        settle(nemesis, writers)


@apart(1, 9, 131)
def override_in_the_middle_of_a_move(nemesis):
    """A minority of any shard, the new one included, dies while keys are moving."""
    farm = nemesis.farm
    with Writers(nemesis) as writers:
        writers.give_up_from_now()
        farm.add(farm.shard_plan(last := farm.all("catalog")[-1].shard + 1))
        members = farm.shard(shard := nemesis.random.randint(0, last))
        time.sleep(3)
        shell(*farm.command("admin", "apply", "--no-wait", farm.dir))
        time.sleep(nemesis.random.uniform(0, 2))
        for node in (behind := nemesis.random.sample(members, len(members) // 2)):
            node.kill()
        time.sleep(4)
        if shard:
            forget(farm, but=cut_off(nemesis, writers))
            lose_another_shard(nemesis, writers, behind)
        else:
            lose_the_root(nemesis, writers, behind)
        settle(nemesis, writers, may_lose_a_range=shard == last)


async def use_a_name(nemesis, gateway, name):
    """Deletes it, puts it and gets it, on a new connection. Each call has three attempts."""
    data = os.urandom(nemesis.random.choice([0, 5, 40_000, 300_000]))
    removal, upload = (place(name) | {3: new_key()} for _ in range(2))

    async def attempt(op):
        async with linked(nemesis.scene, gateway) as link:
            if op == "delete":
                await link.call("delete", removal)
            elif op == "put":
                await link.put(upload, data)
            elif await link.get(place(name)) != data:
                raise Error("WrongBytes")

    for op in ("delete", "put", "get"):
        for _ in range(3):
            call = {"op": op, "name": name, "via": gateway.name, "start": now()}
            code = await code_of(attempt(op))
            nemesis.record(t="call", fault=nemesis.kind, **call, code=code, end=now())
            if code in ("OK", *DENIALS):
                break
        if code != "OK":
            return f"a {op} through {gateway} got {code}"
    return None


@apart(51, 87, 467)
async def long_outage_of_the_root(nemesis):
    """Gateways must go on serving the other shards' names, though a gateway and a storage node die too."""
    farm, names = nemesis.farm, [f"{it}/a" for it in range(60)]
    shell(*farm.command("mb", "kh://settings"))
    for gateway in (gateways := farm.all("gateway")):
        async with linked(nemesis.scene, gateway) as link:
            for name in names:
                await save(link, name)
    nemesis.struck += nemesis.random.sample(farm.shard(0), farm.members // 2 + 1)
    nemesis.struck += [gateways.pop(), nemesis.random.choice(farm.all("storage"))]
    for node in nemesis.struck:
        node.kill()
    began = now()
    await asyncio.sleep(2)

    async def heads_of(names, gateway):
        async with linked(nemesis.scene, gateway) as link:
            return await codes_of((link.call("head", place(it)) for it in names), 3)

    heads = await heads_of(names, gateways[0])
    served = [name for name, code in zip(names, heads) if code == "OK"]
    nemesis.claim([87], 0 < len(served) < len(names), f"{len(served)} of 60 names are served")
    while served and now() < began + LONG_OUTAGE_S:
        await asyncio.sleep(2)
        for gateway in gateways:
            wrong = await use_a_name(nemesis, gateway, nemesis.random.choice(served))
            nemesis.claim([87, 467], not wrong, f"after {now() - began:.0f} s, {wrong}")
    for gateway in gateways:
        codes = set(await heads_of([it for it in names if it not in served], gateway))
        nemesis.claim([51, 87], not codes & {"OK", *DENIALS}, f"the root's names got {codes}")


@apart(85, 86)
def short_calls_while_a_gateway_lacks_a_shard(nemesis):
    """Each is a new client, whose timeout is shorter than the gateway's own wait for a shard."""
    farm, urls = nemesis.farm, [f"kh://settings/{it}" for it in range(120)]
    shell(*farm.command("mb", "kh://settings"))
    for url in urls:
        shell(*farm.command("cp", __file__, url))

    def error_of(number, url):
        time.sleep(number / 20)
        put = ["cp", __file__, url]
        words = [["stat", url], put, [*put, "--idempotency-key=job"], ["rm", url]][number % 4]
        done = farm.run(*words, "--timeout=5s")
        return done.returncode and f"{words[0]} gave {done.returncode}: {done.stderr.strip()}"

    farm.cut([nemesis.pick("gateway")], farm.shard(1))
    with ThreadPoolExecutor(len(urls)) as pool:
        errors = list(filter(None, pool.map(error_of, range(len(urls)), urls)))
    farm.mend()
    nemesis.claim([85, 86], not errors, f"{len(errors)} of {len(urls)} calls failed: {errors[:1]}")


async def commit_after_the_audit(nemesis, is_removed):
    """A put has sealed its chunk, and cannot commit until every disk has been emptied and audited."""
    farm, gateway, data = nemesis.farm, nemesis.pick("gateway"), os.urandom(BLOCK)
    other = farm.config_for(next(it for it in farm.all("gateway") if it is not gateway).address)
    admin, disks = [farm.program, "admin", "--config", other], farm.all("storage")
    shell(*farm.command("mb", "kh://settings"))
    async with (
        linked(nemesis.scene, gateway) as link,
        link.open("put", place("late") | {3: new_key(), 7: Fixed(1)}) as stream,
    ):
        await asyncio.sleep(1)
        farm.cut([gateway], farm.all("catalog"))
        await stream.send(data, 1, 0, BLOCK)
        stream.end({1: BLOCK, 2: Fixed(crc64(data))})
        await asyncio.sleep(1)
        if not any(it.metrics().get("storage_chunks") for it in disks):
            raise RuntimeError("the chunk is not sealed")
        if is_removed:
            farm.generate(without=[gateway])
            shell(*admin, "apply", "--no-wait", farm.dir)
        for node in disks:
            node.kill()
        for node in disks:
            node.wipe()
            node.start()
        # The gateway gives its commit up after eight seconds.
        await asyncio.sleep(3)
        farm.mend()
        code = await code_of(stream.answer(), 20)
    farm.generate()
    shell(*admin, "apply", "--no-wait", farm.dir)
    is_healthy = until(lambda: farm.report()["healthy"], 15)
    is_lost = not run(farm, "cp", "kh://settings/late", farm.root / "late") and run(
        farm, "stat", "kh://settings/late"
    )
    what = f"it is healthy, and a put that got {code} has committed a lost chunk"
    nemesis.claim([94], not (is_lost and is_healthy and farm.report()["healthy"]), what)
    until(lambda: run(farm, "rm", "kh://settings/late") or not is_lost, 20)
    until(lambda: farm.report()["healthy"], 30)


@apart(94)
async def late_commit_at_a_listed_gateway(nemesis):
    await commit_after_the_audit(nemesis, is_removed=False)


@apart(94)
async def late_commit_at_a_removed_gateway(nemesis):
    await commit_after_the_audit(nemesis, is_removed=True)


@apart(1, 97, 470)
async def late_commits_after_their_nodes_have_left(nemesis: Nemesis) -> None:
    """Puts have sealed chunks on just two nodes, and cannot commit until those are dead and removed."""
    farm, gateway, data = nemesis.farm, nemesis.pick("gateway"), os.urandom(BLOCK)
    other = farm.config_for(next(it for it in farm.all("gateway") if it is not gateway).address)
    admin, names = [farm.program, "admin", "--config", other], [f"late-{it}" for it in range(40)]
    *dead, unreached = farm.all("storage")[:3]
    if farm.machines < 5:
        return
    # The gateway gives its commits up after eight seconds.
    farm.settings = farm.settings | {"keeper": farm.settings["keeper"] | {"dead_after": "2s"}}
    farm.generate()
    for keeper in farm.all("keeper"):
        keeper.kill()
    nemesis.heal()
    shell(*farm.command("mb", "kh://settings"))
    async with linked(nemesis.scene, gateway) as link, contextlib.AsyncExitStack() as stack:
        puts = (link.open("put", place(it) | {3: new_key(), 7: Fixed(1)}) for it in names)
        streams = [await stack.enter_async_context(it) for it in puts]
        await asyncio.sleep(1)
        farm.cut([gateway], [*farm.all("catalog"), unreached])
        for stream in streams:
            await stream.send(data, 1, 0, BLOCK)
            stream.end({1: BLOCK, 2: Fixed(crc64(data))})
        await asyncio.sleep(1)
        if not all(it.metrics().get("storage_chunks") for it in dead):
            raise RuntimeError("the chunks are not sealed")
        farm.retire(dead)
        farm.generate()
        shell(*admin, "apply", farm.dir, timeout=60)
        farm.mend()
        codes = await codes_of((it.answer() for it in streams), 30)
    print(f"  the late commits got {dict(collections.Counter(codes))}", flush=True)
    for name, code in zip(names, codes):
        url = f"kh://settings/{name}"
        is_named = code == "OK" or run(farm, "stat", url)
        is_lost = is_named and not run(farm, "cp", url, farm.root / "late")
        nemesis.claim([1, 97, 470], not is_lost, f"a put that got {code} has lost its chunk")


def bytes_read(node):
    return int(Path(f"/proc/{node.process.pid}/io").read_text().split()[1])


async def fill_a_table(nemesis, member):
    async with linked(nemesis.scene, nemesis.farm.all("gateway")[0]) as link:
        deadline = now() + 60
        while not any(it.stat().st_size > 1 << 20 for it in member.data.rglob("*.sst")):
            if now() > deadline:
                raise RuntimeError("the member writes no table")
            notes = ({2: {1: "note", 2: os.urandom(1900).hex()}} for _ in range(100))
            requests = (place(os.urandom(8).hex()) | {3: new_key(), 5: it} for it in notes)
            await codes_of(link.put(it, b"") for it in requests)


@apart(18)
def damage_after_a_stalled_scrub(nemesis):
    """An idle member is paused whenever it is seen to read, so a step of its scrub takes seconds."""
    farm, member = nemesis.farm, nemesis.pick("catalog")
    shell(*farm.command("mb", "kh://settings"))
    asyncio.run(fill_a_table(nemesis, member))
    deadline, pauses = now() + 45, 0
    while now() < deadline and pauses < 6:
        before = bytes_read(member)
        time.sleep(0.0005)
        if bytes_read(member) - before > 100_000:
            member.signal(signal.SIGSTOP)
            time.sleep(3)
            member.signal(signal.SIGCONT)
            time.sleep(0.5)
            pauses += 1
    table = max(member.data.rglob("*.sst"), key=lambda it: it.stat().st_size)
    flip_bits_in([table], nemesis.random)
    log = farm.logs / f"{member.name}.log"
    is_found = until(lambda: b"set the damaged files aside" in log.read_bytes(), 90)
    nemesis.claim([18], is_found, f"after {pauses} pauses, damage is not found in 90 s")

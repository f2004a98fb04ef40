"""The faults. Each is a method that strikes, holds, and mends. One bad disk or machine at a time, as the documents ask."""

import asyncio
import contextlib
import errno
import math
import os
import random
import shutil
import signal
import subprocess
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from farm import CLIENTS, DEAD_AFTER_S, SETTINGS, shell, until
from recovery import NO_LOSS, has_gone_back, recover, resume_collection
from wire import Error

HEALTHY_WITHIN_S, REPAIRED_WITHIN_S, APPLIED_WITHIN_S = 120, DEAD_AFTER_S + 40, 150
FAULTS = {}
Story = Callable[[Any], Any]


def fault(
    *promises: int, mild: bool = True, times: int = 1, is_apart: bool = False
) -> Callable[[Story], Story]:
    """A mild fault touches one node or one machine, so the project's own clients must hide it (83, 85).

    One that comes no `times` is not in the deck: `check` strikes with it at a certain moment.
    One that `is_apart` gets a new cluster to itself.
    """

    def register(method):
        FAULTS[method.__name__.replace("_", "-")] = {
            "method": method,
            "promises": promises,
            "mild": mild,
            "times": times,
            "is_apart": is_apart,
        }
        return method

    return register


def flip_bits_in(paths, chance):
    for path in paths:
        if path.name != "superblock" and path.suffix != ".label":
            with contextlib.suppress(OSError), open(path, "r+b", buffering=0) as file:
                for _ in range(20 if (size := os.fstat(file.fileno()).st_size) else 0):
                    at = file.seek(chance.randrange(size), os.SEEK_DATA) + chance.randrange(4096)
                    at = min(size - 1, at)
                    if (byte := os.pread(file.fileno(), 1, at)).strip(b"\0"):
                        os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << chance.randrange(8)]), at)


class Nemesis:
    def __init__(self, farm, seed, record, storm, scene):
        self.farm, self.record, self.storm, self.scene = farm, record, storm, scene
        self.kind, self.is_healthy = None, True
        self.random, self.struck, self.may_stop, self.added = random.Random(seed), [], set(), None

    def suits(self, kind):
        farm, is_crowded = self.farm, self.farm.members > self.farm.machines
        return {
            "empty-two-members-of-five": farm.members == 5,
            "cut-two-members-apart": farm.members == 3,
            "old-machine-beside-lagging-members": is_crowded,
        }.get(kind, FAULTS[kind]["times"])

    def run(self, kinds, seconds):
        """Deals from shuffled decks. The first has each kind once, and with no `seconds` it is the only one."""
        kinds, deadline = list(filter(self.suits, kinds)), time.monotonic() + (seconds or math.inf)
        deck = self.random.sample(kinds, len(kinds))
        unseen = set(deck)
        while deck and time.monotonic() < deadline:
            time.sleep(self.random.uniform(0.5, 2))
            unseen.discard(deck[-1])
            if not self.strike(deck.pop()):
                break
            if seconds and not deck:
                deck = [it for it in kinds for _ in range(FAULTS[it]["times"])]
                self.random.shuffle(deck)
        if unseen:
            print(f"  NOT DEALT: {', '.join(sorted(unseen))}", flush=True)

    def strike(self, kind):
        start, self.struck, self.kind = time.monotonic(), [], kind
        try:
            if asyncio.iscoroutine(story := FAULTS[kind]["method"](self)):
                asyncio.run(story)
        except (Error, RuntimeError, OSError, subprocess.SubprocessError):
            # The run can then no longer pass, but the rest of its record is still worth judging.
            self.record(t="rig-error", what=traceback.format_exc(), end=time.monotonic())
            self.farm.mend()
            for node in self.struck:
                node.signal(signal.SIGCONT)
        mended, is_healthy = time.monotonic(), self.heal()
        self.record(
            t="fault",
            kind=kind,
            nodes=list(map(str, self.struck)),
            start=start,
            mended=mended,
            end=time.monotonic(),
            mild=FAULTS[kind]["mild"],
            promises=FAULTS[kind]["promises"],
        )
        print(
            f"  {kind} {self.struck}: held {mended - start:.0f} s, healthy {time.monotonic() - mended:.0f} s later"
            if is_healthy
            else f"  {kind} {self.struck}: NOT HEALTHY",
            flush=True,
        )
        self.may_stop.clear()
        self.is_healthy = is_healthy
        return is_healthy

    def claim(self, promises, holds, what):
        self.record(
            t="claim",
            promises=promises,
            holds=bool(holds),
            end=time.monotonic(),
            what=f"{self.kind} {self.struck}: {what}",
        )
        return holds

    def heal(self):
        """Starts whatever is down, as systemd would, and waits for health."""
        report = {}

        def is_healthy():
            for node in self.farm.all():
                if node.process and not node.runs and node not in self.may_stop:
                    self.claim(
                        [92], False, f"{node} ended by itself, with {node.process.returncode}"
                    )
                node.start()
            report.update(self.farm.report())
            return report["healthy"]

        until(is_healthy, HEALTHY_WITHIN_S)
        self.claim(
            [1, 28],
            not report.get("lost_chunks"),
            f"the report has lost objects: {report.get('lost_objects')}"[:300],
        )
        is_overridden = 131 in FAULTS.get(self.kind, {}).get("promises", ())
        return self.claim(
            [131 if is_overridden else 90],
            report["healthy"],
            f"not healthy {HEALTHY_WITHIN_S} s later: {report['problems']}"[:600],
        )

    def pick(self, *roles):
        """A role first, and then one of its nodes, which is more often than not a leader."""
        nodes = self.farm.all(
            self.random.choice(roles or ["gateway", "storage", "catalog", "catalog", "keeper"])
        )
        node = self.random.choice(nodes)
        if self.random.random() < 0.5 and node.role == "catalog":
            node = next(
                (it for it in self.farm.shard(node.shard) if it.metrics().get("catalog_is_leader")),
                node,
            )
        self.struck.append(node)
        return node

    def pick_machine(self):
        machine = self.random.randrange(self.farm.machines)
        self.struck += (nodes := [it for it in self.farm.all() if it.machine == machine])
        return nodes

    def hold(self, *choices):
        time.sleep(self.random.choice(choices or [0.2, 1, 3, 8]))

    def others(self, nodes):
        return [it for it in self.farm.all() if it not in nodes] + [CLIENTS]

    def await_repair(self, node):
        """A storage node that stays out of service must have its chunks copied elsewhere."""
        if node.role != "storage" or len(self.farm.all("storage")) < 4:
            return self.hold(3, 8)
        report = {}

        def is_repaired():
            report.update(self.farm.report())
            is_known = not any("compared" in it or "no report" in it for it in report["problems"])
            return is_known and report["under_replicated_chunks"] == report["moving_groups"] == 0

        time.sleep(DEAD_AFTER_S + 4)
        self.claim(
            [26, 20],
            until(is_repaired, REPAIRED_WITHIN_S - DEAD_AFTER_S - 4),
            f"after {REPAIRED_WITHIN_S} s, "
            f"{report.get('under_replicated_chunks')} chunks are short and {report.get('moving_groups')} groups moving",
        )

    # Processes

    @fault(1, 9, times=3)
    def kill(self):
        self.pick().kill()
        self.hold()

    @fault(9, 27, times=3)
    def pause(self):
        (node := self.pick()).signal(signal.SIGSTOP)
        self.hold(0.3, 2, 8, 14)
        node.signal(signal.SIGCONT)

    @fault(9, 98)
    def restart(self):
        (node := self.pick("gateway", "storage", "catalog", "keeper", "s3")).signal(signal.SIGTERM)
        self.claim([98], until(lambda: not node.runs, 45), "it did not end within 45 s of SIGTERM")
        node.kill()

    @fault(20, 26)
    def long_death(self):
        (node := self.pick("storage")).kill()
        self.await_repair(node)

    @fault(9, 41, 49)
    def wrong_clock(self):
        """The node keeps its wrong clock for the rest of the run."""
        (node := self.pick("gateway", "catalog", "keeper")).kill()
        shift = self.random.choice([-240, -30, 30, 240])
        node.environment |= {
            "LD_PRELOAD": str(self.farm.root / "shim.so"),
            "WALL_SHIFT_S": str(shift),
        }

    @fault(9, 27, 87, mild=False, times=2)
    def flurry(self):
        """Kills, pauses and cuts that overlap, with no wait for health between them."""
        for _ in range(12):
            node, how = self.pick(), self.random.choice(["kill", "kill", "pause", "cut", "mend"])
            if how == "kill":
                node.kill()
            elif how == "pause":
                node.signal(signal.SIGSTOP)
            elif how == "cut":
                self.farm.cut([node], self.others([node]), both_ways=self.random.random() < 0.5)
            else:
                self.farm.mend()
            self.hold(0, 0.1, 0.4, 1)
            (node := self.random.choice(self.struck)).signal(signal.SIGCONT)
            if node.process is None:
                node.start()
        self.farm.mend()
        for node in self.struck:
            node.signal(signal.SIGCONT)

    @fault(13, 88, mild=False)
    def reconnect_storm(self):
        self.storm()
        self.hold(0.1, 0.4)
        self.struck += self.farm.all("gateway")
        for node in self.struck:
            node.kill()
            node.start()
        self.storm()
        self.hold(3)

    @fault(9, mild=False)
    def kill_all(self):
        for node in self.farm.all():
            node.signal(signal.SIGKILL)
        for node in self.farm.all():
            node.reap()

    @fault(15, mild=False)
    def power_cut_all(self):
        self.farm.power_cut(self.farm.all())

    @fault(15, 19)
    def power_cut_machine(self):
        self.farm.power_cut(self.pick_machine())
        self.hold()

    # The network

    def cut_for(self, sources, destinations, both_ways, *times):
        self.farm.cut(sources, destinations, both_ways)
        self.hold(*times)
        self.farm.mend()

    @fault(9, 86, times=2)
    def cut_off(self):
        self.cut_for(nodes := [self.pick()], self.others(nodes), True, 1, 4, 14)

    @fault(9, 86, times=2)
    def cut_one_way(self):
        ends = [nodes := [self.pick()], self.others(nodes)]
        self.cut_for(*self.random.sample(ends, 2), False, 1, 4, 14)

    @fault(9, 27)
    def cut_member_from_its_shard(self):
        node = self.pick("catalog")
        self.cut_for(
            [node], [it for it in self.farm.shard(node.shard) if it is not node], True, 2, 8
        )

    @fault(9, 86)
    def cut_gateway_from_storage(self):
        self.cut_for([self.pick("gateway")], self.farm.all("storage"), True, 16)

    @fault(9, 86)
    def cut_gateway_from_a_shard(self):
        gateway, shard = self.pick("gateway"), self.farm.shard(self.farm.all("catalog")[-1].shard)
        self.cut_for([gateway], shard, True, 16)

    @fault(33, 34, mild=False)
    def cut_answers_to_clients(self):
        """It outlasts the libraries' timeout, so they resend saved writes while it lasts."""
        self.cut_for(self.farm.all("gateway"), [CLIENTS], False, 14)

    def cut_and_ask(self, promise, sources, destinations):
        self.farm.cut(sources, destinations)
        self.hold(5)
        self.claim([promise], until(lambda: not self.farm.report()["healthy"], 10), "it is healthy")
        self.farm.mend()

    @fault(95, mild=False)
    def cut_two_members_apart(self):
        """The shard would not survive the loss of its third member."""
        members = self.farm.shard(self.random.choice(self.farm.all("catalog")).shard)
        self.struck += sorted(members, key=lambda it: it.metrics().get("catalog_is_leader", 0))[:2]
        self.cut_and_ask(95, self.struck[:1], self.struck[1:])

    @fault(94, mild=False)
    def cut_all_gateways_from_storage(self):
        self.cut_and_ask(94, self.farm.all("gateway"), self.farm.all("storage"))

    @fault(9, mild=False)
    def slow_link(self):
        node = self.pick("gateway", "gateway", "storage", "catalog")
        queue = ["nsenter", f"--net={node.net}", "tc", "qdisc"]
        shell(
            *queue,
            "add",
            "dev",
            "eth0",
            "root",
            "tbf",
            "rate",
            "8mbit",
            "burst",
            "64k",
            "latency",
            "200ms",
        )
        self.hold(8)
        shell(*queue, "del", "dev", "eth0", "root")

    @fault(9, 87, mild=False)
    def split_in_two(self):
        self.struck += self.random.sample(self.farm.all(), len(self.farm.all()) // 2)
        self.cut_for(self.struck, self.others(self.struck)[:-1], True, 2, 8)

    # Disks

    @fault(10, 16, times=2)
    def empty_disk(self):
        (node := self.pick("storage", "catalog")).kill()
        node.wipe()
        self.hold(0, 2)

    @fault(10, 16, 19, 95)
    def empty_machine(self):
        for node in (nodes := self.pick_machine()):
            node.kill()
        for node in nodes:
            node.wipe()

    def roll_back(self, nodes):
        for node in (disks := [it for it in nodes if it.has_disk]):
            node.snapshot()
        self.hold(2, 5)
        self.heal()
        for node in nodes:
            node.kill()
        for node in disks:
            node.put_snapshot_back()

    @fault(10, 17, times=2)
    def old_disk(self):
        self.roll_back([self.pick("storage", "catalog")])

    @fault(10, 17, 19)
    def old_machine(self):
        self.roll_back(self.pick_machine())

    @fault(10, 17, mild=False)
    def old_member_beside_a_lagging_one(self):
        """The writes that the old disk has forgotten are then only on members that cannot be reached."""
        old = self.pick("catalog")
        rest = self.random.sample(
            [it for it in self.farm.shard(old.shard) if it is not old], self.farm.members - 1
        )
        behind, ahead = rest[: len(rest) // 2], rest[len(rest) // 2 :]
        old.snapshot()
        self.farm.cut(behind, self.others(behind))
        self.hold(3)
        old.kill()
        old.put_snapshot_back()
        for node in ahead:
            node.signal(signal.SIGSTOP)
        self.farm.mend()
        old.start()
        self.hold(6)
        for node in ahead:
            node.signal(signal.SIGCONT)

    @fault(10, 19, mild=False)
    def old_machine_beside_lagging_members(self):
        """A machine with two members of five forgets writes that only one other member has."""
        members = sorted(self.farm.shard(0), key=lambda it: it.machine)
        old, behind, witness = members[:2], members[2:4], members[4]
        self.struck += old
        for node in old:
            node.snapshot()
        self.farm.cut(behind, self.others(behind))
        self.hold(4)
        witness.signal(signal.SIGSTOP)
        for node in old + behind:
            node.kill()
        for node in old:
            node.put_snapshot_back()
        self.farm.mend()
        for node in old + behind:
            node.start()
        self.hold(6)
        witness.signal(signal.SIGCONT)

    @fault(21, mild=False, times=0)
    def empty_two_storage_disks(self):
        """Only for a healthy cluster at rest, in which every chunk has all its copies or pieces."""
        self.heal()
        self.struck += self.random.sample(self.farm.all("storage"), 2)
        for node in self.struck:
            node.kill()
        for node in self.struck:
            node.wipe()

    @contextlib.contextmanager
    def shard_gone_back(self, asleep=()):
        """Only at rest, since the writes that an old shard takes are lost."""
        self.struck += (members := self.farm.shard(1))
        for node in asleep:
            node.kill()
        for node in members:
            node.snapshot()
        for number in range(20):
            shell(*self.farm.command("cp", __file__, f"kh://settings/lately-{self.kind}/{number}"))
        self.hold(4)
        for node in members:
            node.kill()
        for node in members:
            node.data.rename(node.disk / "latest")
            node.put_snapshot_back()
        for node in [*members, *asleep]:
            node.start()
        yield
        self.claim_that_nothing_is_denied()
        for node in members:
            node.kill()
            node.wipe()
            (node.disk / "latest").rename(node.data)

    def claim_that_nothing_is_denied(self):
        urls = [f"kh://settings/lately-{self.kind}/{it}" for it in range(20)]
        with ThreadPoolExecutor(20) as pool:
            calls = pool.map(lambda it: self.farm.run("stat", it, "--timeout=3s"), urls)
            denied = sum(it.returncode == 3 for it in calls)
        self.claim([5, 132], not denied, f"{denied} of 20 saved objects are not found")

    def claim_that_collection_is_held(self):
        is_held = until(lambda: self.farm.report().get("collection_held"), 30)
        self.claim([100], is_held, "collection is not held")

    @fault(100, mild=False, times=0)
    def old_shard(self):
        with self.shard_gone_back():
            self.claim_that_collection_is_held()

    @fault(94, 100, mild=False, times=0)
    def old_shard_that_no_keeper_saw(self):
        self.farm.run("admin", "resume-collection")
        if self.farm.report().get("collection_held"):
            raise RuntimeError("collection is held already")
        with self.shard_gone_back(asleep=self.farm.all("keeper")):
            self.claim([94, 100], not until(lambda: self.farm.report()["healthy"], 10), "healthy")
            self.claim_that_collection_is_held()

    @contextlib.contextmanager
    def later_writes_recovered(self):
        """Its body starts a shard on old copies. The loss must show, and is then recovered from."""
        farm, folder = self.farm, f"kh://settings/lately-{self.kind}"
        self.struck += (members := farm.shard(1))
        for node in members:
            node.snapshot()
        for number in range(20):
            shell(*farm.command("cp", __file__, f"{folder}/{number}"))
        self.hold(4)
        for node in members:
            node.kill()
        yield members
        self.hold(10)
        if until(lambda: farm.report()["healthy"], 10):
            left = len(shell(*farm.command("ls", "-r", folder)).splitlines())
            self.claim([94, 100], left == 20, f"it is healthy, with {left} of 20 saved objects")
        else:
            self.claim([100, 132], until(lambda: has_gone_back(farm), 20), "no rollback is named")
            farm.run("admin", "resume-collection", "--timeout=5s")
            self.claim([132], has_gone_back(farm), "resume-collection has pardoned a loss")
            self.claim_that_nothing_is_denied()
            said = recover(self).said
            self.claim([136, 491], NO_LOSS in said, f"the archive lacks writes: {said}")
            self.claim_that_nothing_is_denied()
            resume_collection(self)

    @fault(94, 100, mild=False, times=0)
    def old_shard_after_a_resumption_timed_out(self):
        """The command is run while the shard is down, and the gateways sleep through its return."""
        command = self.farm.command("admin", "resume-collection", "--timeout=2s")
        with self.later_writes_recovered() as members:
            with subprocess.Popen(
                command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            ) as process:
                self.hold(1)
                self.struck += (gateways := self.farm.all("gateway"))
                for node in gateways:
                    node.signal(signal.SIGSTOP)
            self.claim([100], process.returncode, "collection was resumed while a shard was down")
            for node in members:
                node.put_snapshot_back()
                node.start()
            self.hold(10)
            for node in gateways:
                node.signal(signal.SIGCONT)

    @fault(94, 100, mild=False, times=0)
    def old_shard_whose_witnesses_restarted(self):
        for node in (keepers := self.farm.all("keeper")):
            node.kill()
        with self.later_writes_recovered() as members:
            for node in (gateways := self.farm.all("gateway")):
                node.kill()
            for node in members:
                node.put_snapshot_back()
            for node in members + gateways + keepers:
                node.start()

    def restart_with_an_earlier_life(self, node):
        members = self.farm.shard(node.shard)
        self.struck.append(node)
        self.may_stop.add(node)
        for it in members:
            it.kill()
        node.wipe()
        node.earlier_life.rename(node.data)
        for it in members:
            it.start()
        self.hold(6)
        # It may refuse such a folder for good, so long as it does the others no harm.
        if not until(lambda: self.farm.report()["healthy"], 6):
            node.kill()
            node.wipe()

    @fault(10, 17, 101, mild=False, times=0)
    def disk_from_before_the_restore(self):
        for shard in sorted({it.shard for it in self.farm.all("catalog")}):
            self.restart_with_an_earlier_life(self.random.choice(self.farm.shard(shard)))

    @fault(6, 18, times=2)
    def flip_bits(self):
        self.may_stop.add(node := self.pick("storage", "storage", "catalog"))
        # What the files hold must not change the faults that follow.
        flip_bits_in(sorted(node.data.rglob("*")), random.Random(self.random.random()))
        if self.random.random() < 0.5:
            node.kill()
            node.start()
        self.hold(10)
        self.replace_if_need_be(node)

    @staticmethod
    def replace_if_need_be(node):
        # Damage that a member has yet to find would be a second bad disk in the next fault (X24).
        if node.role == "catalog" or not node.runs:
            node.kill()
            node.wipe()

    @fault(18, 94)
    def cut_files_short(self):
        self.may_stop.add(node := self.pick("storage", "catalog"))
        node.kill()
        for path in node.data.rglob("*"):
            if path.suffix in (".small", ".large", ".heap", ".raftlog", ".sst"):
                os.truncate(
                    path, min(path.stat().st_size, path.stat().st_blocks * 512) // 8192 * 4096
                )
        node.start()
        self.hold(10)
        self.replace_if_need_be(node)

    @fault(99)
    def replace_files_while_it_runs(self):
        self.may_stop.add(node := self.pick("storage", "catalog"))
        node.snapshot()
        self.hold(1)
        if self.random.random() < 0.5:
            node.data.rename(node.disk / "gone")
        copy = ["cp", "-aT", "--remove-destination", "--sparse=always"]
        subprocess.run([*copy, node.image.with_suffix(".old"), node.data], check=False)
        self.claim(
            [99],
            until(lambda: not node.runs, 15),
            "it still runs 15 s after its files were replaced",
        )
        node.kill()
        shell("rm", "-rf", node.disk / "gone")
        node.put_snapshot_back()

    def remove_files(self, role, *suffixes):
        self.may_stop.add(node := self.pick(role))
        log = self.farm.logs / f"{node.name}.log"
        logged = log.stat().st_size
        for path in [it for it in node.data.rglob("*") if it.suffix in suffixes]:
            path.unlink(missing_ok=True)

        def is_refilled():
            """A member can set its files aside and be refilled between two reports."""
            since = log.read_bytes()[logged:].partition(b"set the damaged files aside")[2]
            return b"ready name=" in since and any(node.data.glob("log-*/*.raftlog"))

        is_noticed = until(
            lambda: not node.runs or not self.farm.report()["healthy"] or is_refilled(), 15
        )
        self.claim([94, 99], is_noticed, f"a {role} runs without its files, and it is healthy")
        node.kill()
        node.wipe()

    @fault(94, 99)
    def remove_a_log_while_it_runs(self):
        self.remove_files("catalog", ".raftlog")

    @fault(94, 99)
    def remove_chunks_while_it_runs(self):
        self.remove_files("storage", ".small", ".heap")

    @fault(18, 94, 95, mild=False)
    def cut_small_files_short_in_turn(self):
        """Each disk goes as soon as the report allows it. Its scrubber is slow, as a large disk's is."""
        self.struck += self.random.sample(self.farm.all("storage"), 3)
        for node in self.struck:
            node.kill()
            for path in node.data.rglob("*.small"):
                os.truncate(path, min(path.stat().st_size, 64 << 10))
            usual = (config := node.home / "config.toml").read_text()
            config.write_text(usual.replace(SETTINGS["storage"]["scrub_rate"], "10KB/s"))
            is_healthy = self.heal()
            config.write_text(usual)
            if not is_healthy:
                break
        for node in self.struck:
            node.kill()

    def fail_each_start(self, call, numbers):
        """Starts a whole shard and three disks again and again. In each start, one call fails once."""
        self.struck += self.farm.shard(self.random.choice(self.farm.all("catalog")).shard)
        self.struck += self.random.sample(self.farm.all("storage"), 3)
        self.may_stop.update(self.struck)
        for number in numbers:
            self.start_with_a_failure(self.struck, call, number)
        for node in self.struck:
            node.kill()

    def start_with_a_failure(self, nodes, call, number):
        for node in nodes:
            node.kill()
        for node in nodes:
            usual = node.environment
            node.environment = usual | {
                "LD_PRELOAD": str(self.farm.root / "shim.so"),
                "FAIL_CALL": call,
                "FAIL_NUMBER": str(number),
                "FAIL_UNDER": str(node.data),
            }
            node.start()
            node.environment = usual
        time.sleep(0.7)

    @fault(30, mild=False)
    def one_failed_read_at_each_start(self):
        self.fail_each_start("read", sorted(self.random.sample(range(1, 60), 10)))

    @fault(30, mild=False)
    def one_failed_lookup_at_each_start(self):
        self.fail_each_start("lookup", range(1, 15))

    @fault(30, mild=False)
    def one_failed_thread_at_each_start(self):
        self.fail_each_start("thread", range(1, 13))

    @fault(30)
    def failing_reads(self):
        self.may_stop.add(node := self.pick("storage", "catalog"))
        node.kill()
        (flag := self.farm.root / "fail").touch()
        node.environment |= {"LD_PRELOAD": str(self.farm.root / "shim.so"), "FAIL_WHILE": str(flag)}
        for _ in range(8):
            node.start()
            time.sleep(1)
        flag.unlink()
        del node.environment["FAIL_WHILE"]
        node.kill()

    @fault(25, 91, mild=False)
    def empty_two_members_of_five(self):
        self.struck += self.random.sample(
            self.farm.shard(self.random.choice(self.farm.all("catalog")).shard), 2
        )
        for node in self.struck:
            node.kill()
            node.wipe()

    @fault(23, 76)
    def read_only_disk(self):
        self.may_stop.add(node := self.pick("storage", "storage", "catalog"))
        os.path.exists(node.disk / "decoy")
        with contextlib.suppress(OSError):
            (node.disk / "probe").touch()
            raise RuntimeError("the disk did not turn read-only")
        self.await_repair(node)
        node.kill()
        node.remount()

    @fault(76)
    def hung_disk(self):
        node = self.pick("storage", "storage", "catalog")
        assert os.path.ismount(node.disk)
        # The disk thaws when this pipe closes, so it does even if we are killed.
        script = 'fsfreeze --freeze "$0"; read line; fsfreeze --unfreeze "$0"'
        with subprocess.Popen(
            ["sh", "-c", script, node.disk], stdin=subprocess.PIPE, start_new_session=True
        ):
            self.await_repair(node)

    def fill(self, nodes):
        self.may_stop.update(nodes)
        for node in nodes:
            with open(node.disk / "ballast", "wb") as ballast:
                try:
                    os.posix_fallocate(ballast.fileno(), 0, self.farm.disk_bytes)
                except OSError as error:
                    assert error.errno == errno.ENOSPC
        self.hold(4, 10)
        for node in nodes:
            (node.disk / "ballast").unlink()

    @fault(23)
    def full_disk(self):
        self.fill([self.pick("storage", "catalog")])

    @fault(23, 102, mild=False)
    def full_cluster(self):
        self.struck += self.random.choice([self.farm.all("storage")] * 2 + [self.farm.shard(0)])
        self.fill(self.struck)

    # Changes of the nodes

    def apply(self, leaving=()):
        """Applies the topology, while nodes are killed."""
        deadline, command = (
            time.monotonic() + APPLIED_WITHIN_S,
            self.farm.command("admin", "apply", self.farm.dir),
        )
        shell(*command, "--no-wait")
        for _ in range(3):
            self.hold(0.1, 0.5, 1.5)
            (node := self.pick("keeper", "keeper", "catalog", "storage", "gateway")).kill()
            self.hold(0, 0.5)
            node.start()
        said = ""
        while (left := deadline - time.monotonic()) > 0:
            with contextlib.suppress(subprocess.TimeoutExpired):
                done = subprocess.run(
                    command,
                    stdin=subprocess.DEVNULL,
                    capture_output=True,
                    check=False,
                    text=True,
                    timeout=left,
                )
                if done.returncode == 0:
                    self.farm.retire(list(leaving))
                    return self.claim([96, 97], True, "applied")
                said = done.stderr[-200:]
        self.claim(
            [96],
            False,
            f"not applied in {APPLIED_WITHIN_S} s: {said} {self.farm.report().get('changes')}",
        )

    @fault(96, 97, mild=False)
    def replace_storage(self):
        """Adds a node, and drains and removes another, whose disk is then destroyed."""
        old = self.pick("storage")
        self.farm.add({f"storage-{self.farm.count}": old.machine})
        self.farm.generate(without=[old])
        self.apply([old])

    def three_new_disks(self):
        """Writes a topology in which new nodes stand in for three old ones, and gives those."""
        self.struck += (old := self.random.sample(self.farm.all("storage"), 3))
        self.farm.add({f"storage-{self.farm.count + n}": it.machine for n, it in enumerate(old)})
        self.farm.generate(without=old)
        return old

    def apply_without(self, old, bring_back):
        """If `apply` succeeds while the old nodes are away, it is taken at its word, and they go."""
        self.hold(DEAD_AFTER_S + 2)
        with contextlib.suppress(subprocess.TimeoutExpired):
            if self.farm.run("admin", "apply", self.farm.dir, within=8).returncode == 0:
                self.farm.retire(old)
                return self.farm.mend()
        bring_back()
        until(lambda: self.farm.report()["healthy"], 30)
        self.apply(old)

    @fault(15, 96, 97, mild=False)
    def replace_storage_through_a_power_cut(self):
        """The power goes before `apply`, and nobody starts the old nodes until that has failed."""
        old = self.three_new_disks()
        self.farm.power_cut(self.farm.all())
        for node in self.others(old)[:-1]:
            node.start()
        self.apply_without(old, lambda: [it.start() for it in old])

    @fault(96, 97, mild=False)
    def replace_storage_that_no_keeper_reaches(self):
        old = self.three_new_disks()
        self.farm.cut(self.farm.all("keeper"), old)
        self.apply_without(old, self.farm.mend)

    @fault(10, 17, 96, mild=False)
    def disk_from_before_a_shard_was_added_again(self):
        if not self.added:
            self.add_or_remove_shard()
        for node in self.added * 2:  # As in any long life, there are elections.
            node.signal(signal.SIGTERM)
            node.reap()
            node.start()
            self.hold(0.5)
        (node := self.added[0]).snapshot()
        self.add_or_remove_shard()
        self.add_or_remove_shard()
        self.heal()
        shutil.move(node.image.with_suffix(".old"), self.added[0].earlier_life)
        self.restart_with_an_earlier_life(self.added[0])

    @fault(38, 64, 96, mild=False, times=2)
    def add_or_remove_shard(self):
        if leaving := self.added:
            self.farm.generate(without=leaving)
            self.added = None
        else:
            self.farm.add(self.farm.shard_plan(number := self.farm.all("catalog")[-1].shard + 1))
            self.added = self.farm.shard(number)
        self.apply(leaving or ())

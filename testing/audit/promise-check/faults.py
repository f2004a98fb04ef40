"""The faults. Each is a method that strikes, holds, and mends. One bad disk or machine at a time, as the documents ask."""

import contextlib
import errno
import os
import random
import signal
import subprocess
import time

from farm import CLIENTS, DEAD_AFTER_S, shell, until

HEALTHY_WITHIN_S, REPAIRED_WITHIN_S, APPLIED_WITHIN_S = 120, DEAD_AFTER_S + 40, 150
FAULTS = {}


def fault(*promises, mild=True, times=1):
    """A mild fault touches one node or one machine, so the project's own clients must hide it (83, 85)."""

    def register(method):
        FAULTS[method.__name__.replace("_", "-")] = {
            "method": method,
            "promises": promises,
            "mild": mild,
            "times": times,
        }
        return method

    return register


class Nemesis:
    def __init__(self, farm, seed, record, storm):
        self.farm, self.record, self.storm = farm, record, storm
        self.random, self.struck, self.may_stop, self.added = random.Random(seed), [], set(), None

    def run(self, kinds, seconds):
        """Deals the faults from a shuffled deck, so that every kind comes once before any comes again."""
        kinds = [it for it in kinds if self.farm.members == 5 or not it.endswith("of-five")]
        deck, deadline = [], time.monotonic() + seconds
        while time.monotonic() < deadline:
            if not deck:
                deck = [it for it in kinds for _ in range(FAULTS[it]["times"])]
                self.random.shuffle(deck)
            time.sleep(self.random.uniform(0.5, 2))
            if not self.strike(deck.pop()):
                return

    def strike(self, kind):
        start, self.struck, self.kind = time.monotonic(), [], kind
        FAULTS[kind]["method"](self)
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
        return self.claim(
            [90],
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
        if node.role != "storage" or self.farm.machines < 4:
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

    @fault(6, 18, times=2)
    def flip_bits(self):
        self.may_stop.add(node := self.pick("storage", "storage", "catalog"))
        chance = random.Random(
            self.random.random()
        )  # What the files hold must not change the faults that follow.
        for path in sorted(node.data.rglob("*")):
            if path.name != "superblock" and path.suffix != ".label":
                with contextlib.suppress(OSError), open(path, "r+b", buffering=0) as file:
                    for _ in range(20 if (size := os.fstat(file.fileno()).st_size) else 0):
                        at = min(
                            size - 1,
                            file.seek(chance.randrange(size), os.SEEK_DATA)
                            + chance.randrange(4096),
                        )
                        if (byte := os.pread(file.fileno(), 1, at)).strip(b"\0"):
                            os.pwrite(
                                file.fileno(), bytes([byte[0] ^ 1 << chance.randrange(8)]), at
                            )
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

    @fault(38, 64, 96, mild=False, times=2)
    def add_or_remove_shard(self):
        if leaving := self.added:
            self.farm.generate(without=leaving)
            self.added = None
        else:
            self.farm.add(self.farm.shard_plan(number := self.farm.all("catalog")[-1].shard + 1))
            self.added = self.farm.shard(number)
        self.apply(leaving or ())

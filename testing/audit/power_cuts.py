"""Each procedure that removes or moves a node is followed, with a power cut after one of its steps.

After the cut the operator starts the machines as the documents say, and goes on. If the last
command succeeds, all that the topology has left out is stopped and wiped. A command may refuse, but
either way every object must read back, and must do so again after one more power cut.
"""

import copy
import os
import random
import re
import shutil
import signal
import time
import tomllib
from functools import partial
from pathlib import Path

from harness import (
    SCENARIOS,
    Cluster,
    cleanup,
    expect,
    is_running,
    note,
    run,
    until,
    write_toml,
)
from saved import Saved

# So slow that a move lasts some seconds, and a cut can fall in the middle of it.
SETTINGS = ["keeper.repair_rate=300KB/s", "keeper.dead_after=5s", "keeper.grace=2s"]
PATIENCE_S = 90


class Site:
    """What one machine and several have in common."""

    def save_objects(self):
        self.saved = Saved(self.config)
        assert self.saved.write(60) and self.is_healthy()

    def admin(self, *arguments, **options):
        return run("admin", *arguments, "--config", self.config, **options)

    def is_healthy(self):
        return until(lambda: self.admin("status", quiet=True).returncode == 0, PATIENCE_S / 2)

    def follow(self, steps, cut_after):
        for step in steps:
            step(self)
            if step is cut_after:
                note(f"the power is cut after {step.__name__}")
                self.cut_power()
        self.expect_everything("after the procedure")
        self.cut_power()
        self.expect_everything("after one more power cut")

    def expect_everything(self, when):
        if not expect(self.is_healthy(), f"{when}: the cluster is not healthy"):
            self.admin("status")
        lost = self.saved.unreadable()
        expect(not lost, f"P1: {when}: {lost} of {len(self.saved.bodies)} objects are unreadable")
        expect(self.saved.write(4), f"{when}: a write fails")


def storage(name, machine, port=7410):
    return {"name": f"storage-{name}", "role": "storage", "machine": f"m{machine}", "port": port}


class Machines(Site):
    """Seven machines on loopback, run from bundles. The last three begin with no nodes."""

    def __init__(self, edit):
        self.edit, self.dir = edit, Path("farm").absolute()
        self.config, self.is_done, self.dead = self.dir / "client.toml", False, []
        self.net = "127.{}.{}".format(*random.SystemRandom().sample(range(1, 250), 2))
        nodes = [{"name": "gateway-0", "role": "gateway", "machine": "m0", "port": 7400}]
        nodes += [storage(n, n) for n in range(4)]
        for n in range(3):
            for shard in range(2):
                member = {"name": f"catalog-{shard}-{n}", "role": "catalog", "shard": shard}
                nodes.append(member | {"machine": f"m{n + shard}", "port": 7420 + 2 * shard})
        for n in (1, 2):
            nodes.append(
                {"name": f"keeper-{n}", "role": "keeper", "machine": f"m{n}", "port": 7430}
            )
        self.nodes = {node["name"]: node for node in nodes}
        self.before = copy.deepcopy(self.nodes)
        cleanup.callback(self.on_each, "down", "--force")
        assert self.write_bundles()
        self.copy_bundles()
        self.on_each("up", "--create", "--detach")
        assert self.is_healthy()
        self.save_objects()

    def write_bundles(self, *flags):
        hosts = {"m{0..6}": {"host": f"{self.net}.{{1..7}}", "cores": 2, "memory": "4GiB"}}
        write_toml("topology.toml", {"nodes": list(self.nodes.values()), "machines": hosts})
        flags += tuple(f"--set={it}" for it in SETTINGS)
        return run("generate", "topology.toml", self.dir, "--bundles=new", *flags).returncode == 0

    def on_each(self, verb, *flags):
        for bundle in sorted(it for it in Path().glob("m?") if it.name not in self.dead):
            done = run("machine", verb, bundle, *flags, quiet=True)
            if done.returncode != 0:
                note(f"machine {verb} {bundle}: {done.stderr.decode()[-300:]}")

    def cut_power(self):
        self.on_each("down", "--force")
        self.on_each("up", "--detach")

    def left_out(self):
        """The homes of the nodes that the topology no longer has in their old places."""
        places = {(name, it["machine"], it["port"]) for name, it in self.nodes.items()}
        old = {(name, it["machine"], it["port"]) for name, it in self.before.items()}
        return [Path(machine, "nodes", name) for name, machine, _ in old - places]

    # The steps.

    def generate(self):
        self.before = copy.deepcopy(self.nodes)
        self.edit(self.nodes)
        if not self.write_bundles():
            self.nodes = self.before

    def copy_first_bundles(self):
        for machine in ("m0", "m1"):
            shutil.copytree(f"new/{machine}", machine, dirs_exist_ok=True)

    def copy_bundles(self):
        shutil.copytree("new", ".", dirs_exist_ok=True)

    def start_new_nodes(self):
        self.on_each("up", "--detach")

    def begin_to_apply(self):
        until(lambda: self.admin("status", quiet=True).stdout, 20)
        self.admin("apply", self.dir, within=2)

    def apply(self):
        until(lambda: self.admin("status", quiet=True).stdout, 20)
        self.is_done = self.admin("apply", self.dir, within=PATIENCE_S).returncode == 0
        may_fail = type(self) is Machines and self.edit in MISTAKES
        expect(self.is_done or may_fail, "a sound change cannot be finished")

    def stop_the_rest(self):
        if self.is_done:
            self.on_each("down", "--removed")

    def wipe_or_undo(self):
        if self.is_done:
            self.stop_the_rest()
            drained = [it for it in self.nodes.values() if it.get("drain")]
            self.on_each("down", "--force")
            for home in self.left_out() + [
                Path(it["machine"], "nodes", it["name"]) for it in drained
            ]:
                shutil.rmtree(home / "data", ignore_errors=True)
            self.start_new_nodes()
            return
        self.nodes = self.before
        assert self.write_bundles(), "the edit cannot be undone"
        self.copy_bundles()
        self.start_new_nodes()
        self.apply()

    STEPS = (generate, copy_first_bundles, copy_bundles, start_new_nodes, begin_to_apply, apply)
    STEPS += (stop_the_rest, wipe_or_undo)


class CarriedDisks(Machines):
    """Storage nodes move with their disks. A cut before that starts them on empty ones."""

    def carry_the_disks(self):
        for old in self.left_out():
            new = Path(self.nodes[old.name]["machine"], "nodes", old.name)
            kill_node(old)
            kill_node(new)
            shutil.rmtree(new / "data", ignore_errors=True)
            (old / "data").rename(new / "data")

    STEPS = (*Machines.STEPS[:3], carry_the_disks, *Machines.STEPS[3:])


class DeadMachine(Machines):
    """The machine that is replaced is gone for good."""

    def lose_the_machine(self):
        run("machine", "down", "m1", "--force")
        self.dead = ["m1"]

    STEPS = (lose_the_machine, *Machines.STEPS)


class ThreeChanges(Machines):
    """The power is cut in each of them."""

    STEPS = Machines.STEPS * 3


class Restore(Machines):
    """Members move by a recovery into new shards. After a cut, the operator runs it again."""

    def members(self):
        members = [it for it in self.nodes.values() if it["role"] == "catalog"]
        return [Path(it["machine"], "nodes", it["name"]) for it in members]

    def recover(self, within):
        return run("recover", self.dir, "--yes", within=within)

    def begin_to_retire(self):
        self.recover(within=random.Random(os.environ["AUDIT_SEED"]).uniform(0.02, 0.3))

    def retire(self):
        expect(b"Install the new configs" in self.recover(within=10).stderr, "nothing is salvaged")

    def generate(self):
        self.on_each("down")
        self.edit(self.nodes)
        assert self.write_bundles("--new-catalog")
        self.copy_bundles()

    def create(self, homes):
        self.on_each("down")
        for home in homes:
            done = run("catalog", "--config", home / "config.toml", "--create")
            # After a cut, a member may have been filled by those that had been created.
            assert done.returncode == 0 or b"not empty" in done.stderr

    def create_some_members(self):
        self.create(self.members()[:3])

    def create_other_members(self):
        self.create(self.members()[3:])

    def load(self):
        self.on_each("up", "--detach")
        expect(self.recover(within=PATIENCE_S).returncode == 0, "the recovery cannot be finished")

    def resume_collection(self):
        self.is_healthy()
        expect(self.admin("resume-collection").returncode == 0, "collection cannot be resumed")

    def wipe(self):
        self.on_each("down", "--force")
        for folder in [*Path().glob("m?/nodes/*/data/kept"), *self.left_out()]:
            shutil.rmtree(folder, ignore_errors=True)
        self.start_new_nodes()

    STEPS = (begin_to_retire, retire, generate, create_some_members, create_other_members)
    STEPS += (load, resume_collection, wipe)


def kill_node(home):
    """The pid in its file may by now be another's."""
    try:
        pid = int((home / "pid").read_text().split()[0])
        command = Path(f"/proc/{pid}/cmdline").read_text()
    except OSError:
        return
    if str(home.absolute()) in command:
        os.kill(pid, signal.SIGKILL)
        assert until(lambda: not is_running(pid), 20)


def drain_a_node(nodes):
    nodes["storage-3"]["drain"] = True


def remove_a_node(nodes):
    del nodes["storage-3"]


def new_disks(nodes):
    for n in range(4):
        del nodes[f"storage-{n}"]
        nodes[f"storage-{n}b"] = storage(f"{n}b", n, port=7412)


def new_machines(nodes):
    for n in range(3):
        del nodes[f"storage-{n}"]
        nodes[f"storage-{n + 4}"] = storage(n + 4, n + 4)


def new_machines_under_old_names(nodes):
    for n in range(3):
        nodes[f"storage-{n}"]["machine"] = f"m{n + 4}"


def join_two_domains(nodes):
    nodes["storage-2"]["domain"] = nodes["storage-3"]["domain"] = "rack"


def remove_the_last_shard(nodes):
    for n in range(3):
        del nodes[f"catalog-1-{n}"]


def replace_a_member(nodes):
    nodes["catalog-0-1"]["machine"] = "m4"


def replace_a_machine(nodes):
    del nodes["storage-1"]
    nodes["storage-4"] = storage(4, 4)
    for name in ("catalog-0-1", "catalog-1-0", "keeper-1"):
        nodes[name]["machine"] = "m4"


def replace_a_whole_shard(nodes):
    for n in range(3):
        nodes[f"catalog-1-{n}"]["machine"] = f"m{n + 4}"


def new_gateway_and_keepers(nodes):
    nodes["gateway-1"] = nodes.pop("gateway-0") | {"name": "gateway-1", "machine": "m4"}
    nodes["keeper-5"] = nodes.pop("keeper-1") | {"name": "keeper-5", "machine": "m5"}
    nodes["keeper-2"]["drain"] = True


def replace_the_next_root_member(nodes):
    n = next(n for n in range(3) if nodes[f"catalog-0-{n}"]["machine"] == f"m{n}")
    nodes[f"catalog-0-{n}"]["machine"] = f"m{n + 4}"


PROCEDURES = [drain_a_node, remove_a_node, new_disks, new_machines, join_two_domains]
PROCEDURES += [remove_the_last_shard, replace_a_member, replace_a_machine, new_gateway_and_keepers]
# The documents do not offer these, so they may be refused.
MISTAKES = [new_machines_under_old_names, replace_a_whole_shard]
ON_MACHINES = {edit.__name__: (Machines, edit) for edit in PROCEDURES + MISTAKES} | {
    "move_with_their_disks": (CarriedDisks, new_machines_under_old_names),
    "replace_a_dead_machine": (DeadMachine, replace_a_machine),
    "move_the_root": (ThreeChanges, replace_the_next_root_member),
    "restore_to_new_machines": (Restore, replace_a_whole_shard),
}


class OneMachine(Site):
    """A `cluster` command makes all the steps itself, so it is killed after `delay` seconds."""

    def __init__(self, prepare, delay):
        is_coded = prepare is remove_a_coded_node
        shape = ("--gateways=1", f"--storage={8 if is_coded else 6}", "--catalog-shards=2")
        self.farm = Cluster(*shape, settings=SETTINGS)
        self.has_lost_notes = prepare is several_dead_machines
        self.config, self.delay = self.farm.config, delay
        self.save_objects()
        if is_coded:
            assert self.saved.write(6, [1_100_000])
            assert until(lambda: self.farm.report().get("coded_bytes"), 20), "nothing is coded"
        self.command = prepare(self.farm)

    def cut_power(self):
        self.farm.command("down", "--force")
        self.farm.command("up", "--detach")
        if self.has_lost_notes:
            until(self.open_shards, PATIENCE_S)

    def open_shards(self):
        """Does what the status says for each shard that waits. Says whether all serve."""
        report = self.farm.report()
        for problem in report["problems"]:
            if asked := re.match(r"shard (\d+) waits .* --without (storage-4,storage-5)`", problem):
                config = self.farm.home(f"catalog-{asked[1]}-0") / "config.toml"
                run("catalog", "open", "--config", config, "--without", asked[2])
        return [it["serves"] for it in report.get("shards", [])] == [True, True]

    def begin(self):
        self.farm.command(*self.command, within=self.delay)

    def finish(self):
        """deployment.md says to run `remove` again, and to finish any other with `apply`."""
        if self.command[0] == "remove":
            self.farm.command(*self.command, within=PATIENCE_S)
        done = self.farm.command("apply", within=PATIENCE_S)
        if expect(done.returncode == 0, "a sound change cannot be finished"):
            self.farm.command("down", "--force")
            topology = tomllib.loads((self.farm.dir / "topology.toml").read_text())
            staying = {it["name"] for it in topology["nodes"] if not it.get("drain")}
            for home in (self.farm.dir / "nodes").iterdir():
                if home.name not in staying:
                    shutil.rmtree(home / "data", ignore_errors=True)
            self.farm.command("up", "--detach")


def cluster_drain(_):
    return "drain", "storage-5"


def cluster_remove(_):
    return "remove", "storage-5"


def cluster_remove_shard(_):
    return "remove", "shard-1"


def cluster_replace(_):
    return "replace", "catalog-0-1"


def delete_from_the_topology(farm):
    with farm.editing() as nodes:
        for name in ("storage-3", "storage-4", "storage-5", *farm.nodes("catalog-1")):
            del nodes[name]
    return ("apply",)


def delete_and_add(farm):
    delete_from_the_topology(farm)
    return "add", "storage", "--count=3"


def a_dead_machine(farm):
    """The runbook of that name, whose last command is the one that is interrupted."""
    farm.kill("catalog-0-2", "storage-2")
    for name in ("catalog-0-2", "storage-2"):
        shutil.rmtree(farm.data(name))
    time.sleep(1)
    farm.command("replace", "catalog-0-2")
    farm.command("add", "storage", "--no-wait")
    return "remove", "storage-2"


def several_dead_machines(farm):
    farm.kill("storage-4", "storage-5")
    with farm.editing() as nodes:
        for name in ("storage-4", "storage-5"):
            shutil.rmtree(farm.data(name))
            del nodes[name]
    return ("apply",)


def give_up_a_dead_node(farm):
    farm.kill("storage-5")
    return "remove", "storage-5", "--give-up"


def a_dead_disk(farm):
    for name in ("catalog-0-2", "storage-2"):
        farm.kill(name)
        shutil.rmtree(farm.data(name))
    return "up", "--detach"


def remove_a_coded_node(_):
    return "remove", "storage-5"


def give_up_on_a_new_shard(farm):
    farm.command("add", "shard", "--no-wait")
    return "remove", "shard-2"


COMMANDS = [cluster_drain, cluster_remove, cluster_remove_shard, cluster_replace]
COMMANDS += [delete_from_the_topology, delete_and_add, a_dead_machine, several_dead_machines]
COMMANDS += [give_up_a_dead_node, a_dead_disk, remove_a_coded_node, give_up_on_a_new_shard]


def on_machines(site, edit, cut_after):
    site(edit).follow(site.STEPS, cut_after)


def on_one_machine(prepare, delay):
    OneMachine(prepare, delay).follow([OneMachine.begin, OneMachine.finish], OneMachine.begin)


for procedure, (site, edit) in ON_MACHINES.items():
    # Every scenario has a cut after its last step, so that step needs no scenario of its own.
    for step in site.STEPS[:-1]:
        name = f"{__name__}.{procedure}.{step.__name__}"
        SCENARIOS[name] = partial(on_machines, site, edit, step)
for prepare in COMMANDS:
    for delay_ms in (20, 60, 200, 700, 2500):
        name = f"{__name__}.{prepare.__name__}.{delay_ms}ms"
        SCENARIOS[name] = partial(on_one_machine, prepare, delay_ms / 1000)

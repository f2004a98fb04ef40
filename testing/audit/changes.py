"""An operator's mistakes with the topology, the settings, backups, bundles and disk space."""

import ctypes
import json
import os
import random
import re
import shutil
import subprocess
import time
import tomllib
from pathlib import Path

from answers import Record
from harness import (
    BUCKET,
    COLLECTION_S,
    SHORT_TIMES,
    Cluster,
    at_once,
    cleanup,
    expect,
    is_running,
    note,
    run,
    scenario,
    spawn,
    write_toml,
)


def free_port():
    """Below the ports that the kernel and `cluster up` choose. The next one is for metrics."""
    return random.SystemRandom().randrange(2000, 9000, 2)


@scenario
def removing_too_much():
    farm = Cluster("--storage=3", "--gateways=1")
    record = Record(farm)
    with record.load():
        for verb in ("drain", "remove"):
            for name in ("storage-0", "gateway-0", "shard-0", "catalog-0-0", "storage-9"):
                expect(farm.command(verb, name, within=15).returncode == 1, f"{verb} {name}")
        farm.command("remove", "keeper-0", within=15)
        expect(farm.command("remove", "keeper-1", within=15).returncode == 1, "the last keeper")
        expect(farm.command("add", "storage").returncode == 0, "a refusal blocks later changes")
    record.expect_whole("after the refusals")


@scenario
def shrinking_a_coded_cluster():
    farm = Cluster("--storage=7")
    record = Record(farm)
    with record.load():
        done = at_once(*(("cluster", "remove", farm.dir, f"storage-{n}") for n in range(3)))
        note(f"left: {list(farm.nodes('storage'))}")
        expect(sum(it.returncode == 0 for it in done) <= 1, "too few nodes are left for 4+2")
    expect(farm.is_healthy(10), "a removal was left unfinished")
    farm.command("apply", within=20)
    record.expect_whole("three removals at once", within=15)


@scenario
def commands_at_once():
    farm = Cluster()
    record = Record(farm)
    with record.load():
        parts = ["storage", "storage", "shard", "shard", "gateway"]
        at_once(*(("cluster", "add", farm.dir, part) for part in parts), within=60)
        at_once(
            ("cluster", "restart", farm.dir),
            ("cluster", "restart", farm.dir),
            ("cluster", "replace", farm.dir, "catalog-0-0"),
            ("cluster", "replace", farm.dir, "catalog-0-1"),
            ("rotate", "certificates", farm.dir),
            within=60,
        )
    expect(farm.is_healthy(15), "a node was left down")
    farm.command("up", "--detach")
    record.expect_whole("after commands that ran at once", within=15)


@scenario
def commands_interrupted():
    """Each is killed part of the way through, and finished as the documents say."""
    farm = Cluster()
    record = Record(farm)
    with record.load():
        for within in (0.03, 0.1, 0.4):
            for command in (("add", "shard"), ("add", "storage"), ("replace", "catalog-0-1")):
                farm.command(*command, within=within)
                expect(farm.command("apply", within=25).returncode == 0, f"apply after {command}")
        for name in ("storage-0", list(farm.nodes("catalog"))[-1][:9].replace("catalog", "shard")):
            for within in (0.05, 0.5, 30):
                farm.command("remove", name, within=within)
    record.expect_whole("after interrupted commands")


@scenario
def replacing_members_too_soon():
    """`replace` deletes a member's disk, so it must not take one that the shard needs."""
    farm = Cluster()
    record = Record(farm)
    farm.kill("catalog-0-0")
    shutil.rmtree(farm.data("catalog-0-0"))
    record.write(8)
    farm.command("replace", "catalog-0-1", within=15)
    farm.command("up", "--detach", within=15)
    farm.command("apply", within=15)
    record.expect_whole("the wrong member was replaced", within=15)


def mistaken_topology(edit, *flags, create=False):
    """Applies an edit, and then undoes it. Whether it is refused or not, nothing may be lost."""
    farm = Cluster(*flags)
    record = Record(farm)
    topology = farm.dir / "topology.toml"
    right, old = topology.read_text(), farm.nodes()
    with farm.editing() as nodes:
        edit(nodes, farm)
    if run("generate", topology, farm.dir).returncode == 0:
        new = [name for name in farm.nodes() if name not in old]
        for name in new:
            if create and name.startswith("catalog"):
                farm.create(name)
        if new:
            farm.start(*new)
        for name in new:
            cleanup.callback(stop_by_pid_file, farm.home(name))
        farm.admin("apply", farm.dir, within=20)
        time.sleep(8)
        record.write(8)
        record.compare("with the mistake")
    topology.write_text(right)
    run("generate", topology, farm.dir)
    farm.admin("apply", farm.dir, within=20)
    record.expect_whole("the edit is undone", within=20)


def stop_by_pid_file(home):
    """For a node that has left the topology, and which `cluster down` may no longer know."""
    for pid in (home / "pid").read_text().split()[:1] if (home / "pid").exists() else []:
        command = Path(f"/proc/{pid}/cmdline")
        if command.exists() and bytes(home) in command.read_bytes():
            os.kill(int(pid), 9)


@scenario
def storage_addresses_exchanged():
    def edit(nodes, _):
        ports = [nodes[f"storage-{n}"]["port"] for n in range(4)]
        for n in range(4):
            nodes[f"storage-{n}"]["port"] = ports[n - 1]

    mistaken_topology(edit)


@scenario
def all_storage_renamed():
    def edit(nodes, farm):
        for name in farm.nodes("storage"):
            nodes[name] |= {"name": f"disk-{name[-1]}", "data_dir": str(farm.data(name))}

    mistaken_topology(edit)


@scenario
def all_storage_replaced_at_once():
    def edit(nodes, farm):
        for name in farm.nodes("storage"):
            nodes[name] |= {"name": f"disk-{name[-1]}", "port": free_port()}

    mistaken_topology(edit)


@scenario
def shards_renumbered():
    def edit(nodes, _):
        for node in nodes.values():
            if node.get("shard"):
                node["shard"] = 3 - node["shard"]

    mistaken_topology(edit, "--catalog-shards=3")


@scenario
def middle_shard_deleted():
    def edit(nodes, farm):
        for name in farm.nodes("catalog-1"):
            del nodes[name]
        for name in farm.nodes("catalog-2"):
            nodes[name]["shard"] = 1

    mistaken_topology(edit, "--catalog-shards=3")


@scenario
def shard_moved_to_new_machines_at_once():
    """The operator expects the cluster to move the keys, as it moves a storage node's chunks."""

    def edit(nodes, farm):
        for name in farm.nodes("catalog-1"):
            nodes[name] |= {"name": f"{name}-new", "port": free_port()}

    mistaken_topology(edit, "--catalog-shards=2", create=True)


@scenario
def shard_of_five_cut_to_three():
    def edit(nodes, _):
        del nodes["catalog-0-3"], nodes["catalog-0-4"]

    mistaken_topology(edit, "--catalog-members=5")


@scenario
def shard_of_three_joined_by_names_that_sort_first():
    def edit(nodes, _):
        for name in ("added-0", "added-1"):
            nodes[name] = nodes["catalog-0-0"] | {"name": name, "domain": name, "port": free_port()}

    mistaken_topology(edit, create=True)


@scenario
def all_in_one_domain():
    def edit(nodes, farm):
        for name in list(farm.nodes("storage"))[2:]:
            nodes[name]["domain"] = "rack"

    mistaken_topology(edit, "--storage=7")


def removed_and_added_again(copied_before_drain):
    """A storage node and a shard are removed, and later added again with their old folders."""
    farm = Cluster("--catalog-shards=2", settings=["keeper.grace=2m"])
    record = Record(farm)
    leavers = ["storage-3", *farm.nodes("catalog-1")]
    topology = (farm.dir / "topology.toml").read_text()
    if not copied_before_drain:
        farm.command("drain", "storage-3")
        farm.command("drain", "shard-1")
    farm.kill(*leavers)
    for name in leavers:
        shutil.copytree(farm.data(name), name)
    farm.start(*leavers)
    farm.command("remove", "storage-3")
    farm.command("remove", "shard-1")
    for name in list(record.allowed):
        record.write_one(name, delete=name[-1] in "13579")
    (farm.dir / "topology.toml").write_text(topology)
    run("generate", farm.dir / "topology.toml", farm.dir)
    for name in leavers:
        shutil.copytree(name, farm.data(name), dirs_exist_ok=True)
    farm.start(*leavers)
    farm.admin("apply", farm.dir, within=20)
    record.compare("the old folders are back")
    farm.command("remove", "shard-1")
    record.expect_whole("the shard is given up", within=15)


@scenario
def removed_nodes_come_back():
    removed_and_added_again(copied_before_drain=True)


@scenario
def drained_nodes_come_back():
    removed_and_added_again(copied_before_drain=False)


@scenario
def two_copies_of_the_folder():
    """Two operators each have the cluster's folder, and one of them is behind."""
    farm = Cluster()
    record = Record(farm)
    shutil.copytree(farm.dir, "stale", ignore=shutil.ignore_patterns("data", "pid"))
    farm.command("add", "shard")
    stale = tomllib.loads(Path("stale/topology.toml").read_text())
    for name in ("storage-0", "storage-1"):
        for node in stale["nodes"]:
            node |= {"drain": node["name"] == name} if node["role"] == "storage" else {}
        write_toml("stale/topology.toml", stale)
        run("generate", "stale/topology.toml", "stale")
        farm.admin("apply", "stale", within=25)
        record.compare(f"a stale folder drains {name}")
    farm.command("apply", within=20)
    record.expect_whole("after both operators")


@scenario
def shortest_times():
    """Any write may fail, but none that succeeded may be lost."""
    times = "grace dead_after abandon_after multipart_expiry retry_window retention"
    farm = Cluster()
    record = Record(farm)
    farm.command("down")
    settings = (f"--set=keeper.{name}=0s" for name in times.split())
    farm.command("up", "--detach", *settings)
    with record.load():
        time.sleep(30)
    names, _ = record.compare("times of zero")
    expect(not names["unreadable"], "P1: saved objects are unreadable")


@scenario
def longest_times():
    farm = Cluster()
    record = Record(farm)
    times = "grace dead_after abandon_after multipart_expiry retry_window retention feed_retention"
    longest = "200000d"  # Nearly 2^64 ns.
    assert farm.admin("expire", f"kh://{BUCKET}/", "--after", longest).returncode == 0
    farm.command("down")
    settings = (f"--set=keeper.{name}={longest}" for name in times.split())
    assert farm.command("up", "--detach", *settings).returncode == 0
    with record.load():
        time.sleep(8)
    record.expect_whole("times that never end")


def restore(farm, backup):
    """The steps of `catalog restore`, which needs empty shards."""
    farm.command("down")
    members = list(farm.nodes("catalog"))
    for name in members:
        farm.set_aside(name, "data.old")
        farm.create(name)
    farm.start(*members)
    done = run("catalog", "restore", backup, "--keeper-config", keeper_config(farm), within=90)
    farm.command("up", "--detach")
    return done


def keeper_config(farm):
    return farm.home("keeper-0") / "config.toml"


def back_up(farm, file):
    return run("catalog", "backup", file, "--keeper-config", keeper_config(farm))


@scenario
def restore_of_a_backup_from_before_growth():
    """The backup's map names two nodes that are gone, so health must wait for `dead_after`."""
    farm = Cluster(settings=["keeper.dead_after=8s"])
    record = Record(farm)
    back_up(farm, "backup")
    farm.command("add", "storage", "--count=4")
    farm.command("add", "shard")
    farm.command("remove", "storage-0")
    farm.command("remove", "storage-1")
    restore(farm, "backup")
    record.expect_whole("restored", within=30)
    farm.admin("resume-collection")
    time.sleep(COLLECTION_S)
    record.expect_whole("collection has resumed", within=10)


@scenario
def restore_regretted():
    """While collection is held, members on `data.old` can be salvaged, under their own generation."""
    farm = Cluster()
    record = Record(farm)
    back_up(farm, "backup")
    farm.command("add", "storage", "--count=3")
    record.write(48)
    restore(farm, "backup")
    time.sleep(25)
    note(json.dumps({it: farm.report().get(it) for it in ("collection_held", "problems")}))
    farm.command("down")
    for name in farm.nodes("catalog"):
        farm.put_back(name, "data.old")
    configs = [farm.home(name) / "config.toml" for name in farm.nodes("catalog")]
    for config in configs:
        config.write_text(re.sub(r"generation = \d+", "generation = 0", config.read_text()))
    expect(run("recover", farm.dir, "--yes", within=90).returncode == 0, "it cannot be salvaged")
    farm.is_healthy(30)
    with record.load() as answered:
        time.sleep(30)
    expect(all(answered), "writes fail on data.old")
    record.expect_whole("back on data.old", within=10)


@scenario
def restore_of_the_wrong_thing():
    farm, other = Cluster(), Cluster(name="other")
    record = Record(farm)
    back_up(other, "foreign")
    other.command("down")
    back_up(farm, "backup")
    record.write(8)
    live = run("catalog", "restore", "backup", "--keeper-config", keeper_config(farm))
    expect(live.returncode == 1, "a restore was let into a cluster that serves")
    record.expect_whole("a restore into the running cluster")
    expect(restore(farm, "foreign").returncode == 1, "another cluster's backup was restored")
    farm.command("down")
    for name in farm.nodes("catalog"):
        farm.put_back(name, "data.old")
    farm.command("up", "--detach")
    record.expect_whole("back on data.old")


@scenario
def backups_that_fail():
    farm = Cluster("--catalog-shards=2")
    record = Record(farm)
    with record.load():
        spawn("cluster", "add", farm.dir, "shard")
        for _ in range(12):
            time.sleep(0.3)
            expect(back_up(farm, "backup").returncode == 0, "no backup while a shard is added")
    good = Path("backup").read_bytes()
    farm.kill("catalog-1-0", "catalog-1-1")
    failed = run("catalog", "backup", "backup", "--keeper-config", keeper_config(farm), within=10)
    expect(failed.returncode != 0, "a backup succeeds without one shard")
    expect(Path("backup").read_bytes() == good, "a failed backup has destroyed the last one")


def small_disk(folder, mib):
    """Mounts a small file system, which only this scenario's processes can see."""
    subprocess.run(["mount", "-t", "tmpfs", f"-osize={mib}m", "tmpfs", folder], check=True)


def fill(folder):
    with open(folder / "somebody-elses", "wb", buffering=0) as file:
        try:
            while True:
                file.write(bytes(1 << 20))
        except OSError as error:
            note(f"{folder}: {error}")


def disks_filled(prefix):
    """Another program fills the disks, which hold the nodes' logs too, and the nodes restart."""
    private_mounts()
    farm = Cluster("--storage=3")
    names = list(farm.nodes(prefix))
    farm.command("down", quiet=True)
    for name in names:
        farm.home(name).rename(name)
        farm.home(name).mkdir()
        small_disk(farm.home(name), 500)
        shutil.copytree(name, farm.home(name), dirs_exist_ok=True)
    farm.command("up", "--detach")
    record = Record(farm)
    with record.load():
        for name in names:
            fill(farm.home(name))
        time.sleep(10)
    saved = record.write(8)
    found, report = record.compare(f"full, and {saved} of 8 writes succeed")
    expect(not found["unreadable"], "reads fail while the disks are full")
    expect(saved or not report["healthy"] or report["warnings"], "the report hides a full cluster")
    # A full shard refuses a delete of nothing, and the load has deleted some names.
    present = next(name for name, states in record.allowed.items() if None not in states)
    expect(record.write_one(present, delete=True), "a delete fails while the disks are full")
    farm.kill(*names)
    farm.start(*names)
    record.compare("restarted while full")
    for name in names:
        (farm.home(name) / "somebody-elses").unlink()
    farm.command("up", "--detach")
    time.sleep(5)
    record.expect_whole("there is room again")


def private_mounts():
    clone_newns = 0x20000
    assert ctypes.CDLL(None).unshare(clone_newns) == 0, "this scenario needs CAP_SYS_ADMIN"
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


@scenario
def storage_disks_filled():
    disks_filled("storage")


@scenario
def catalog_disks_filled():
    disks_filled("catalog")


class Machines(Cluster):
    """Five machines, which are addresses on loopback, each run from its own copy of a bundle."""

    def __init__(self):
        self.dir = Path("farm").absolute()
        self.config = self.dir / "client.toml"
        self.net = f"127.{random.SystemRandom().randrange(1, 250)}.0"
        self.entries = [
            {"name": "gateway-{0..1}", "role": "gateway", "machine": "m{0..1}", "port": 7400},
            {"name": "storage-{0..3}", "role": "storage", "machine": "m{0..3}", "port": 7410},
            {"name": "keeper-{0..1}", "role": "keeper", "machine": "m{0..1}", "port": 7430},
            self.shard(0, "m{0..2}"),
        ]
        self.hand_out()
        for n in range(5):
            cleanup.callback(run, "machine", "down", f"m{n}", "--force", quiet=True)
            run("machine", "up", f"m{n}", "--create", "--detach")

    @staticmethod
    def shard(number, machines):
        entry = {"name": f"catalog-{number}-{{0..2}}", "role": "catalog", "shard": number}
        return entry | {"machine": machines, "port": 7420 + 2 * number}

    def hand_out(self, folder=None):
        machines = {"m{0..4}": {"host": f"{self.net}.{{1..5}}", "cores": 2, "memory": "4GiB"}}
        write_toml("topology.toml", {"nodes": self.entries, "machines": machines})
        settings = [f"--set={it}" for it in SHORT_TIMES]
        run("generate", "topology.toml", folder or self.dir, "--bundles", "out", *settings)
        shutil.copytree("out", ".", dirs_exist_ok=True)


@scenario
def bundles_grow_by_a_shard():
    farm = Machines()
    farm.entries.append({"name": "storage-4", "role": "storage", "machine": "m4", "port": 7410})
    farm.hand_out()
    run("machine", "up", "m4", "--detach")
    assert farm.is_healthy(30)
    farm.admin("apply", farm.dir)
    record = Record(farm)
    with record.load():
        farm.entries.append(farm.shard(1, "m{2..4}"))
        farm.hand_out()
        for machine in ("m2", "m3", "m4"):
            done = run("machine", "up", machine, "--create", "--detach")
            if not expect(done.returncode == 0, f"{machine} cannot create a new shard's member"):
                (config,) = Path(machine).glob("nodes/catalog-1-*/config.toml")
                run("catalog", "--config", config, "--create")
                run("machine", "up", machine, "--detach")
        expect(farm.admin("apply", farm.dir).returncode == 0, "the shard cannot be added")
    record.expect_whole("a shard was added", within=20)


@scenario
def bundles_of_a_new_folder():
    """The operator runs `generate` in another folder, which makes another cluster's keys."""
    farm = Machines()
    assert farm.is_healthy(30)
    record = Record(farm)
    with record.load():
        farm.hand_out("mistake")
        time.sleep(6)
    record.compare("the wrong bundles are in place")
    for n in range(4):
        run("machine", "down", f"m{n}")
        run("machine", "up", f"m{n}", "--create", "--detach", within=8)
    farm.hand_out()
    for n in range(4):
        run("machine", "down", f"m{n}")
        run("machine", "up", f"m{n}", "--detach")
    record.expect_whole("the right bundles are back")


@scenario
def bundles_lose_a_node():
    """The four steps of deployment.md, and then "stop it after `apply` has returned"."""
    farm = Machines()
    assert farm.is_healthy(30)
    record = Record(farm)
    cleanup.callback(stop_by_pid_file, Path("m3/nodes/storage-3").absolute())
    pid = json.loads(run("machine", "status", "m3", "--json").stdout)["nodes"][0]["pid"]
    farm.entries[1] |= {"name": "storage-{0..2}", "machine": "m{0..2}"}
    farm.hand_out()
    farm.admin("apply", farm.dir)
    run("machine", "status", "m3")
    run("machine", "down", "m3")
    if not expect(not is_running(pid), "`machine down` leaves a removed node running"):
        os.kill(pid, 9)
    record.expect_whole("a node was removed")


@scenario
def bundles_written_over_running_nodes():
    """The machines run from the folder that `generate` writes to, as on a shared file system."""
    farm = Machines()
    assert farm.is_healthy(30)
    record = Record(farm)
    run("generate", "topology.toml", farm.dir, "--bundles", ".")
    for verb in (("down",), ("up", "--detach")):
        for n in range(4):
            run("machine", verb[0], f"m{n}", *verb[1:])
    record.expect_whole("the bundles were written again")


@scenario
def a_replaced_member_keeps_running():
    """The operator forgets to stop the old member, and to give one of the others the new config."""
    farm = Machines()
    assert farm.is_healthy(30)
    record = Record(farm)
    forgotten = [Path(f"m{n}/nodes/catalog-0-{n}/config.toml") for n in (1, 2)]
    old = [it.read_text() for it in forgotten]
    machine = Path("m2/machine.toml").read_text()
    entry = {"role": "catalog", "shard": 0, "port": 7420}
    farm.entries[3] = entry | {"name": "catalog-0-{0..1}", "machine": "m{0..1}"}
    farm.entries.append(entry | {"name": "catalog-0-2", "machine": "m4"})
    with record.load():
        farm.hand_out()
        Path("m2/machine.toml").write_text(machine)
        for path, text in zip(forgotten, old):
            path.write_text(text)
        run("machine", "up", "m4", "--detach")
        farm.admin("apply", farm.dir)
        time.sleep(10)
    record.compare("two members have one name")
    run("machine", "down", "m2")
    farm.hand_out()
    run("machine", "up", "m2", "--detach")
    record.expect_whole("the steps are completed")

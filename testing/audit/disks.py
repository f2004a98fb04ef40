"""An operator's mistakes with data folders: swapped, copied, emptied, put back, or made anew."""

import os
import shutil
import time

from answers import Record
from harness import COLLECTION_S, Cluster, expect, note, run, scenario, spawn


def swap(one, other):
    spare = one.with_name("spare")
    one.rename(spare)
    other.rename(one)
    spare.rename(other)


@scenario
def swapped_folders():
    """Between storage nodes, members of one shard, shards, roles and clusters."""
    farm = Cluster("--catalog-shards=2")
    other = Cluster(name="other")
    other.command("down", quiet=True)
    record = Record(farm)
    for owner, one, two in [
        (farm, "storage-0", "storage-1"),
        (farm, "catalog-0-0", "catalog-0-1"),
        (farm, "catalog-0-0", "catalog-1-0"),
        (farm, "storage-0", "catalog-0-0"),
        (other, "storage-0", "storage-0"),
        (other, "catalog-0-0", "catalog-0-0"),
    ]:
        names = sorted({one, two})
        farm.kill(*names)
        swap(farm.data(one), owner.data(two))
        files = [sorted(os.listdir(it)) for it in (farm.data(one), owner.data(two))]
        started = farm.start(*names, within=6)
        expect(not any(started), f"{one} or {two} serves from the other's folder: {started}")
        farm.kill(*names)
        after = [sorted(os.listdir(it)) for it in (farm.data(one), owner.data(two))]
        expect(files == after, f"a node changed a folder that is not its own: {files}, {after}")
        swap(farm.data(one), owner.data(two))
        farm.start(*names)
        record.expect_whole(f"{one} and {two} swapped, and back")


def shard_made_anew(shard, count):
    """Members start on empty mount points, and the operator answers their wait with --create."""
    farm = Cluster("--catalog-shards=2")
    record = Record(farm)
    members = list(farm.nodes(f"catalog-{shard}"))
    farm.kill(*members)
    for name in members[:count]:
        farm.set_aside(name)
        farm.create(name)
    farm.start(*members)
    time.sleep(COLLECTION_S)
    record.compare(f"--create on {count} of shard {shard}")
    farm.kill(*members)
    for name in members[:count]:
        farm.put_back(name)
    farm.start(*members)
    record.expect_whole("the real folders are back", within=20)


@scenario
def create_again_on_one_member():
    shard_made_anew(1, 1)


@scenario
def create_again_on_two_members():
    shard_made_anew(1, 2)


@scenario
def create_again_on_two_members_of_the_root():
    shard_made_anew(0, 2)


@scenario
def create_again_on_a_whole_shard():
    shard_made_anew(1, 3)


@scenario
def create_again_on_the_whole_root():
    shard_made_anew(0, 3)


@scenario
def create_again_and_restart_everything():
    """No node remembers the shard as it was, and the audit runs after the mistake."""
    farm = Cluster("--catalog-shards=2")
    record = Record(farm)
    members = list(farm.nodes("catalog-1"))
    farm.command("down")
    for name in members:
        farm.set_aside(name)
        farm.create(name)
    farm.command("up", "--detach", within=10)
    time.sleep(COLLECTION_S)
    record.compare("shard 1 is empty")
    farm.command("down")
    for name in members:
        farm.put_back(name)
    farm.command("up", "--detach")
    record.expect_whole("the real folders are back", within=20)


@scenario
def second_processes():
    """--create on a folder in use, and a second process for a node, on its folder or on a copy."""
    farm = Cluster()
    record = Record(farm)
    with record.load():
        expect(farm.create("catalog-0-0").returncode != 0, "--create took a folder in use")
        for role, name in [
            ("storage", "storage-0"),
            ("catalog", "catalog-0-0"),
            ("keeper", "keeper-0"),
        ]:
            command = [role, "--config", farm.home(name) / "config.toml"]
            command += ["--set=node.listen=127.0.0.1:0", "--set=node.metrics=127.0.0.1:0"]
            if role != "keeper":
                done = run(*command, within=6)
                expect(done.returncode not in (0, 124), f"two processes share {name}'s folder")
                farm.kill(name)
                farm.keep_copy(name)
                farm.start(name)
                command += ["--set=data_dir=old"]
            spawn(*command)
        time.sleep(COLLECTION_S)
    record.expect_whole("twins of three nodes are running")


@scenario
def old_copy_of_a_whole_shard():
    """This is outside the promises. It shows what is lost if the real folders are then put back."""
    farm = Cluster("--catalog-shards=2")
    record = Record(farm)
    members = list(farm.nodes("catalog-1"))
    farm.kill(*members)
    for name in members:
        farm.keep_copy(name)
    farm.start(*members)
    record.write(48)
    farm.kill(*members)
    for name in members:
        farm.set_aside(name)
        farm.put_back(name, "old")
    farm.start(*members)
    time.sleep(COLLECTION_S)
    note(f"on the old folders: {farm.report()['problems']}")
    farm.kill(*members)
    for name in members:
        farm.put_back(name)
    farm.start(*members)
    farm.kill("storage-0")  # A start makes the audit run at once.
    farm.start("storage-0")
    time.sleep(5)
    record.compare("the real folders are back")


@scenario
def old_copy_of_the_root_from_before_growth():
    """The storage nodes and the other shard have seen a later map than the root now has."""
    farm = Cluster()
    record = Record(farm)
    members = list(farm.nodes("catalog"))
    farm.command("down")
    for name in members:
        farm.keep_copy(name)
    farm.command("up", "--detach")
    farm.command("add", "storage", "--count=3")
    record.write(48)
    farm.command("down")
    for name in members:
        farm.set_aside(name)
        farm.put_back(name, "old")
    farm.command("up", "--detach", within=10)
    time.sleep(COLLECTION_S + 10)
    note(f"on the old folders: {farm.report()['problems']}")
    farm.command("down")
    for name in members:
        farm.put_back(name)
    farm.command("up", "--detach")
    time.sleep(8)
    record.compare("the real folders are back")


@scenario
def old_copies_of_three_coded_disks():
    """More is lost than 4+2 can bear, so the report must name exactly what cannot be read."""
    farm = Cluster("--storage=7")
    record = Record(farm)
    disks = ["storage-0", "storage-1", "storage-2"]
    farm.kill(*disks)
    for name in disks:
        farm.keep_copy(name)
    farm.start(*disks)
    farm.is_healthy(30)
    record.write(80)
    farm.kill(*disks)
    for name in disks:
        farm.set_aside(name)
        farm.put_back(name, "old")
    farm.start(*disks)
    time.sleep(COLLECTION_S)
    names, report = record.compare("three old disks")
    lost = {it["name"] for it in report["lost_objects"]}
    expect(lost and lost == set(names["unreadable"]), f"P1.h: {len(lost)} are named as lost")
    farm.kill(*disks)
    for name in disks:
        farm.put_back(name)
    farm.start(*disks)
    record.expect_whole("the real disks are back")


def harm_each_disk_while_healthy(harm):
    """The runbook's rule: the next disk is touched only once the report says healthy."""
    farm = Cluster("--storage=3")
    record = Record(farm)
    assert farm.is_healthy(30)
    for name in farm.nodes("storage"):
        harm(farm, name)
        time.sleep(3)
        if not farm.is_healthy(15):
            note(f"the report objects after {name}: {farm.report()['problems']}")
            break
        note(f"healthy after {name}; warnings: {farm.report()['warnings']}")
    farm.command("down", "--force")
    farm.command("up", "--detach")
    names, _ = record.compare("after a restart")
    expect(not names["unreadable"], f"P1.h: always healthy, yet {len(names['unreadable'])} lost")


@scenario
def folders_emptied_under_running_nodes():
    def harm(farm, name):
        shutil.rmtree(farm.data(name))
        farm.data(name).mkdir()

    harm_each_disk_while_healthy(harm)


@scenario
def large_files_deleted_under_running_nodes():
    def harm(farm, name):
        for heap in farm.data(name).glob("**/*.heap"):
            heap.unlink()

    harm_each_disk_while_healthy(harm)


@scenario
def large_files_deleted_from_stopped_nodes():
    def harm(farm, name):
        farm.kill(name)
        for heap in farm.data(name).glob("**/*.heap"):
            heap.unlink()
        farm.start(name)

    harm_each_disk_while_healthy(harm)


@scenario
def large_files_cut_short_on_stopped_nodes():
    """As by a copy to a new disk that was interrupted."""

    def harm(farm, name):
        farm.kill(name)
        for heap in farm.data(name).glob("**/*.heap"):
            os.truncate(heap, 1 << 20)
        farm.start(name)

    harm_each_disk_while_healthy(harm)


@scenario
def folders_emptied_under_running_members():
    farm = Cluster()
    record = Record(farm)
    for name in farm.nodes("catalog"):
        shutil.rmtree(farm.data(name))
        farm.data(name).mkdir()
        record.write(8)
        time.sleep(5)
        if not farm.is_healthy(15):
            note(f"the report objects after {name}: {farm.report()['problems']}")
            break
        note(f"healthy after {name}, whose folder has {os.listdir(farm.data(name))}")
    farm.command("down", "--force")
    farm.command("up", "--detach", within=15)
    record.expect_whole("after a restart", within=15)


def disks_not_mounted(storage, absent, change):
    """Nodes start on empty mount points, and groups move before anybody mounts the real disks."""
    farm = Cluster(f"--storage={storage}")
    record = Record(farm, objects=96)
    disks = [f"storage-{n}" for n in range(absent)]
    farm.kill(*disks)
    for name in disks:
        farm.set_aside(name)
    farm.start(*disks)
    farm.command(*change)
    record.compare("the disks are not mounted")
    farm.kill(*disks)
    for name in disks:
        farm.put_back(name)
    farm.start(*disks)
    time.sleep(COLLECTION_S)
    record.expect_whole("the disks are mounted", within=20)


@scenario
def growth_while_disks_are_not_mounted():
    disks_not_mounted(4, 3, ("add", "storage", "--count=2"))


@scenario
def drain_while_coded_disks_are_not_mounted():
    disks_not_mounted(8, 3, ("drain", "storage-0"))


@scenario
def long_maintenance_of_three_coded_disks():
    farm = Cluster("--storage=9", settings=["keeper.dead_after=4s"])
    record = Record(farm, objects=96)
    disks = ["storage-0", "storage-1", "storage-2"]
    with record.load():
        farm.kill(*disks)
        time.sleep(25)
        farm.start(*disks)
    record.expect_whole("they are back")


@scenario
def stopped_nodes_removed_and_put_back():
    """The runbook for lost objects: put a disk that was taken out back under its node's name."""
    farm = Cluster("--storage=6", settings=["keeper.dead_after=4s"])
    record = Record(farm, objects=96)
    disks, topology = ["storage-0", "storage-1", "storage-2"], farm.dir / "topology.toml"
    whole = topology.read_text()
    farm.kill(*disks)
    with farm.editing() as nodes:
        for name in disks:
            del nodes[name]
    run("generate", topology, farm.dir)
    farm.admin("apply", farm.dir, "--give-up", ",".join(disks), within=25)
    record.compare("three stopped nodes are removed")
    topology.write_text(whole)
    run("generate", topology, farm.dir)
    farm.start(*disks)
    farm.admin("apply", farm.dir)
    record.expect_whole("they are back", within=20)


@scenario
def the_override():
    """It must do nothing to a member that serves, and what catalog.md says where two disks are lost."""
    farm = Cluster()
    record = Record(farm)
    members = list(farm.nodes("catalog"))
    with record.load():
        for name in members:
            (farm.data(name) / "proceed-without-proof").touch()
        time.sleep(3)
    time.sleep(2)
    farm.kill(*members)
    for name in members[:2]:
        farm.set_aside(name)
    farm.start(*members, within=5)
    expect(not farm.is_healthy(), "an override from earlier was used")
    (farm.data(members[0]) / "proceed-without-proof").touch()
    record.expect_whole("after the override")


@scenario
def cluster_up_with_no_catalog():
    """`cluster up` creates shards by itself, and must not take lost folders for new ones."""
    farm = Cluster("--catalog-shards=2")
    record = Record(farm)
    members = list(farm.nodes("catalog-1"))
    farm.command("down")
    for name in members:
        farm.set_aside(name)
    farm.command("up", "--detach", within=6)
    record.compare("shard 1 has no folders")
    farm.command("down")
    expect(run("serve", farm.dir, within=4).returncode == 1, "`serve` takes a cluster's folder")
    for name in members:
        farm.put_back(name)
    farm.command("up", "--detach")
    record.expect_whole("the folders are back", within=15)


def dead_nodes_removed(storage, dead):
    """runbooks.md: "remove dead storage nodes in the same way". What was lost is deleted."""
    farm = Cluster(f"--storage={storage}", settings=["keeper.dead_after=4s"])
    record = Record(farm)
    disks = [f"storage-{n}" for n in range(dead)]
    farm.kill(*disks)
    with farm.editing() as nodes:
        for name in disks:
            del nodes[name]
    run("generate", farm.dir / "topology.toml", farm.dir)
    # Any two nodes can go with nothing lost, so that must need no flag.
    give_up = ["--give-up", ",".join(disks)] if dead > 2 else []
    removed = farm.admin("apply", farm.dir, *give_up, within=45).returncode == 0
    names, report = record.compare(f"{dead} dead nodes are removed")
    expect(removed, f"{dead} dead nodes of {storage} cannot be removed")
    lost = {it["name"] for it in report["lost_objects"]}
    expect(lost == set(names["unreadable"]), f"P1.h: {len(lost)} are named as lost")
    for name in names["unreadable"]:
        record.write_one(name, delete=True)
    if not removed:
        note("empty nodes are started under the dead ones' names")
        for name in disks:
            farm.set_aside(name)
            spawn("storage", "--config", farm.home(name) / "config.toml")
        farm.admin("apply", farm.dir)
    record.expect_whole("what was lost is deleted", within=20)


@scenario
def two_dead_nodes_removed():
    dead_nodes_removed(6, 2)


@scenario
def two_dead_coded_nodes_removed():
    dead_nodes_removed(9, 2)


@scenario
def three_dead_coded_nodes_removed():
    dead_nodes_removed(9, 3)

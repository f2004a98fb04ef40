"""Damaged, lost and unmounted disks, and a shard that is created twice."""

import os
import shutil
import subprocess
from typing import Any

from farm import DEAD_AFTER_S, shell, until
from teller import Teller
from telling import story_apart


@story_apart(216)
def lose_a_kept_version(it: Teller, nemesis: Any) -> None:
    """Every copy of one version's bytes is overwritten on the disks."""
    farm, doomed = nemesis.farm, os.urandom(1000)
    old, _ = it.make("--keep-old=1d").put("a", doomed), it.put("a", b"current")
    for node in farm.all("storage"):
        node.kill()
        for path in node.data.rglob("*.small"):
            if (at := path.read_bytes().find(doomed)) >= 0:
                with path.open("r+b") as file:
                    os.pwrite(file.fileno(), bytes(100), at)
        node.start()
    code, output, _ = it.command("cat", it.url("a"), f"--version={old}")
    it.expect([6, 51], "a read of the lost version", (code, output), (1, ""))

    def lost() -> list[Any]:
        entries = farm.report().get("lost_objects", [])
        return [(entry["name"], entry.get("spares_current")) for entry in entries]

    it.soon([94, 216], "what is called lost", lost, [("a", True)], 90)
    it.expect([216], "the current object", it.get("a"), b"current")
    it.must("remove_version", "a", {4: old})
    it.soon([103], "what is called lost after its removal", lost, [], 90)


@story_apart(322)
def start_on_the_wrong_disks(it: Teller, nemesis: Any) -> None:
    farm, bare = nemesis.farm, it.folder / "unmounted"
    it.make().put("a", b"bytes")
    (node := farm.nodes["storage-0"]).kill()
    bare.mkdir()
    command = node.command("--set=require_mount=true", f"--set=data_dir={bare}")
    done = subprocess.run(["timeout", "10", *command], capture_output=True, check=False)
    found = done.returncode, b"mount" in done.stderr, [*bare.iterdir()]
    it.expect([322], "a start on an unmounted disk", found, (1, True, []))
    shell("mount", "-o", "remount,ro", node.disk)
    node.start()

    def is_up_and_named() -> bool:
        report = farm.report()
        is_up = any(entry["up"] for entry in report["nodes"] if entry["name"] == node.name)
        return is_up and node.name in str(report["problems"] + report["warnings"])

    it.soon([323], "a node on a read-only disk is up, and named", is_up_and_named, True, 30)
    node.kill()
    node.remount()
    nemesis.heal()
    for member in (members := farm.shard(0)):
        member.kill()
    for member in members:
        member.data.rename(member.earlier_life)
        shell(*member.command("--create"))
        member.start()
    code, _, _ = it.command("ls")
    it.expect([445], "a root that is created twice", (code, farm.report()["healthy"]), (1, False))
    for member in members:
        member.kill()
    for member in members:
        shutil.rmtree(member.data)
        member.earlier_life.rename(member.data)
    nemesis.heal()
    it.expect([445], "with its folders back", it.get("a"), b"bytes")


@story_apart(436)
def remove_the_last_copies(it: Teller, nemesis: Any) -> None:
    farm, old = nemesis.farm, nemesis.farm.all("storage")
    it.make().put("only-there", b"bytes")
    for node in old:
        node.kill()
    farm.add({f"storage-{100 + node.machine}": node.machine for node in old})
    farm.generate(without=old)
    with it.running("admin", "apply", farm.dir) as process:
        has_succeeded = until(lambda: process.poll() == 0, DEAD_AFTER_S + 15)
    it.expect([97, 436], "an apply that would lose an object succeeds", has_succeeded, False)
    nemesis.heal()
    it.exits([436], 0, "admin", "apply", farm.dir)
    farm.retire(old)
    it.expect([436], "after its repeat, and without the old disks", it.get("only-there"), b"bytes")

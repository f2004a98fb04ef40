"""What a backup, a recovery and a restore keep, and what they refuse."""

import contextlib
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from farm import GRACE_S
from recovery import recover, resume_collection
from teller import Teller
from telling import story_apart
from wire import decode, new_key


def succeeds(farm: Any, *arguments: object) -> bool:
    if arguments[0] == "catalog":
        arguments += ("--keeper-config", farm.nodes["keeper-0"].home / "config.toml")
    command = [farm.program, *map(str, arguments)]
    done = subprocess.run(command, input=b"", capture_output=True, check=False, timeout=150)
    return not done.returncode


@story_apart(339)
def recover_a_healthy_cluster(it: Teller, nemesis: Any) -> None:
    farm, key = nemesis.farm, {3: new_key()}
    objects = {str(size): bytes([size % 251]) * size for size in (0, 9, 300_000, 3_000_000)}
    vault = it.make("--feed").elsewhere().make("--keep-old=1d", "--lock")
    locked, first = vault.put("a", b"master"), it.put("9", b"first", key)
    versions = {name: it.put(name, data) for name, data in objects.items()}
    vault.must("delete", "a")
    usage, before = it.lines("quota"), it.versions()
    part = {1: decode(it.must("create_multipart", "film"))[1], 2: 1}
    found = succeeds(farm, "recover", farm.dir), it.versions()
    it.expect([338], "a recovery that nobody agreed to", found, (False, before))
    start = time.monotonic()
    recover(nemesis)
    it.expect([338], "it waits for the old generation", time.monotonic() - start >= 20)
    nemesis.heal()
    for name, data in objects.items():
        it.expect([339, 341], f"{name} is whole", it.get(name) == data)
        code = it.code("delete", name, {3: new_key(dated=False), 4: {3: versions[name]}})
        it.expect([341], "a condition on an old version", code, "ConditionFailed")
    repeat = it.call("put", "9", key, b"first")
    is_known = repeat == "KeyExpired" or isinstance(repeat, bytes) and decode(repeat)[1] == first
    it.expect([342], "an old key", (is_known, it.get("9")), (True, objects["9"]))
    code = it.code("put", "film", {3: new_key(dated=False), 15: part})
    it.expect([342], "an unfinished upload", code, "UploadNotFound")
    feed = sorted(change[:2] for change in it.changes({4: 1}))
    it.expect([342], "the feed", feed, [(name, "put") for name in sorted(objects)])
    it.soon([247], "the usage", lambda: it.lines("quota"), usage)
    code = vault.code("remove_version", "a", {3: new_key(dated=False), 4: locked})
    it.expect([157], "a locked version", (code, vault.get("a", locked)), ("Forbidden", b"master"))
    bare = [node for node in farm.all("catalog") if not any(node.data.glob("kept/*"))]
    it.expect([346], "members that have kept no files", bare, [])


@story_apart(336)
def restore_and_undo_that(it: Teller, nemesis: Any) -> None:
    farm, backup, spoilt = nemesis.farm, it.folder / "backup", it.folder / "spoilt"
    it.make().put("early", b"early")
    it.put("lost", b"gone" * 100_000)
    it.put("replaced", b"gone" * 100_000)
    it.expect([333], "a backup is taken", succeeds(farm, "catalog", "backup", backup))
    it.put("late", late := b"late" * 100_000)
    it.put("replaced", b"newer")
    it.must("delete", "lost", {})
    replaced, before, data = time.monotonic(), it.versions(), backup.read_bytes()
    half = len(data) // 2
    for bad in (data[:-1], data[:half], data[:half] + bytes([data[half] ^ 1]) + data[half + 1 :]):
        spoilt.write_bytes(bad)
        found = succeeds(farm, "recover", farm.dir, "--yes", "--backup", spoilt), it.versions()
        it.expect([334], "a restore of a spoilt backup", found, (False, before))
    found = succeeds(farm, "catalog", "restore", backup), it.versions()
    it.expect([337], "a restore into shards that are in use", found, (False, before))
    time.sleep(max(0, replaced + 2 * GRACE_S + 5 - time.monotonic()))
    recover(nemesis, "--backup", backup)
    it.soon([333, 336], "the names after a restore", it.names, ["early", "lost", "replaced"])
    it.expect([1, 135], "the successor of a collected version", it.get("replaced"), b"newer")

    def lost() -> list[str]:
        return [entry["name"] for entry in farm.report().get("lost_objects", [])]

    it.soon([344], "the objects that are called lost", lost, ["lost"], 60)
    it.run("admin", "expire", it.url("early"), "--after=1s")
    time.sleep(3 * GRACE_S + 5)
    held = farm.report().get("collection_held"), it.get("early")
    it.expect([249, 343], "collection and expiry are held", held, (True, b"early"))
    it.run("admin", "expire", it.url("early"), "--never")
    [salvage] = Path(farm.dir).glob("salvage-*.backup")
    recover(nemesis, "--backup", salvage)
    nemesis.heal()
    resume_collection(nemesis)
    objects = it.get("early"), it.get("replaced"), it.get("late") == late
    it.expect([336, 343], "after the restore is undone", objects, (b"early", b"newer", True))
    it.expect([336], "the names after that", it.names(), ["early", "late", "replaced"])


@story_apart(335)
def back_up_while_versions_change(it: Teller, nemesis: Any) -> None:
    """Each lasting version is current and kept by turns, and so moves between two keys."""
    it.make("--keep-old=1d")
    lasting, is_done = {name: it.put(name, b"lasting") for name in "abcdefgh"}, threading.Event()

    def churn(name: str) -> None:
        while not is_done.is_set():
            it.must("remove_version", name, {4: it.put(name, b"")})

    with ThreadPoolExecutor(len(lasting)) as threads, contextlib.ExitStack() as stack:
        stack.callback(is_done.set)
        churning = threads.map(churn, lasting)
        time.sleep(1)
        succeeds(nemesis.farm, "catalog", "backup", it.folder / "backup")
    list(churning)
    recover(nemesis, "--backup", it.folder / "backup")
    listed = [line["name"] for line in it.lines("ls", "--versions", it.url()) if line["size"]]
    it.expect([335], "the lasting versions", listed, [*lasting])
    it.expect([335], "their bytes", {it.get(*pair) for pair in lasting.items()}, {b"lasting"})

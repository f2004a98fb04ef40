"""Faults that are too slow for the ordinary suites, or need a real file system. Each comes apart."""

import asyncio
import contextlib
import os
import time
from typing import Any

from farm import shell, until
from overrides import apart
from probes import code_of, linked, place
from wire import BLOCK, Fixed, crc64, new_key

SLOW_UPLOAD_S = 75  # Over twice `abandon_after`.


@apart(22, 141)
async def upload_for_longer_than_the_collector_waits(nemesis: Any) -> None:
    """As by default, a chunk is sealed well within `abandon_after`."""
    farm, data = nemesis.farm, os.urandom(SLOW_UPLOAD_S * BLOCK)
    farm.settings = farm.settings | {"gateway": farm.settings["gateway"] | {"max_chunk_age": "5s"}}
    farm.generate()
    (gateway := nemesis.pick("gateway")).kill()
    nemesis.heal()
    shell(*farm.command("mb", "kh://settings"))

    async def trickle(link: Any) -> None:
        async with link.open("put", place("slow") | {3: new_key(), 7: Fixed(1)}) as stream:
            for at in range(0, len(data), BLOCK):
                await stream.send(data, 1, at, at + BLOCK)
                await asyncio.sleep(1)
            stream.end({1: len(data), 2: Fixed(crc64(data))})
            await stream.answer()
        nemesis.claim([1, 22], await link.get(place("slow")) == data, "it has other bytes")

    async with linked(nemesis.scene, gateway) as link:
        code = await code_of(trickle(link), 2 * SLOW_UPLOAD_S)
    nemesis.claim([22, 141], code == "OK", f"an upload that never rested got {code}")


def move_to_btrfs(node: Any) -> None:
    node.kill()
    node.snapshot()
    shell("umount", node.disk)
    shell("mkfs.btrfs", "-qf", node.image)
    shell("mount", "-o", "loop", node.image, node.disk)
    node.put_snapshot_back()


def take_every_block(node: Any) -> None:
    """Unlike ext4, btrfs gives nothing to a request that is too large."""
    with open(node.disk / "filler", "ab", buffering=0) as filler:
        for size in (1 << 26, 1 << 20, 4096):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)


@apart(97, 102)
def drain_a_full_node_on_btrfs(nemesis: Any) -> None:
    """It must save each group's epoch before it drops the chunks, and there any write takes room."""
    farm, full = nemesis.farm, nemesis.pick("storage")
    move_to_btrfs(full)
    nemesis.heal()
    (files := nemesis.scene["scratch"] / "many").mkdir()
    for number in range(300):
        (files / str(number)).write_bytes(bytes(20_000))
    shell(*farm.command("mb", "kh://settings"))
    shell(*farm.command("cp", "-r", files, "kh://settings/"))

    def is_empty() -> bool:
        nodes = farm.report().get("nodes", [])
        return any(it["name"] == full.name and it.get("chunks") == 0 for it in nodes)

    if not until(lambda: not is_empty(), 10):
        raise RuntimeError(f"{full} has got no chunks")
    # Twice, since the node reclaims its garbage as soon as it is full.
    for _ in range(2):
        time.sleep(4)
        take_every_block(full)
    draining = full.entry() | {"drain": True}
    full.entry = lambda: draining
    farm.add({f"storage-{farm.count}": full.machine})
    shell(*farm.command("admin", "apply", farm.dir), timeout=120)
    nemesis.claim([97, 102], until(is_empty, 40), "it still has chunks, 40 s after its drain")
    (full.disk / "filler").unlink()

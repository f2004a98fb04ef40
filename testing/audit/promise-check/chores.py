"""Errands with folders: `mv`, `sync`, expiry, and uploads of a file that is being edited.

The faults go on meanwhile, and a command is often killed part of the way.
"""

import asyncio
import contextlib
import functools
import mmap
import os
import random
import struct
import tempfile
import time
from pathlib import Path

from errands import Dropped
from wire import Error, new_key

EDITED_BYTES, EXPIRES_AFTER_S = 3 << 20, 12


class Shelf:
    """A new prefix of the cluster."""

    def __init__(self, load):
        self.load, self.prefix = load, f"chores/{load.scene['bucket']}/{next(load.ids)}/"
        self.place = f"kh://settings/{self.prefix}"

    def request(self, name):
        return {1: "settings", 2: self.prefix + name}

    async def write(self, name, data):
        request = self.request(name) | {3: new_key()}
        if (await self.load.insist(lambda link: link.put(request, data)))[0] != "OK":
            raise Dropped

    async def read(self, name):
        code, data = await self.load.insist(lambda link: link.get(self.request(name)))
        if code not in ("OK", "NotFound"):
            raise Dropped
        return data

    async def remove(self, name):
        request = self.request(name) | {3: new_key()}
        await self.load.insist(lambda link: link.call("delete", request))


class Folder:
    """A new folder of the client's disk, with the methods of a shelf."""

    def __init__(self, path):
        self.place = path
        path.mkdir()

    async def write(self, name, data):
        (self.place / name).parent.mkdir(exist_ok=True)
        (self.place / name).write_bytes(data)

    async def read(self, name):
        return (self.place / name).read_bytes() if (self.place / name).is_file() else None


class Chore:
    """A source and a destination, not both on the disk, and a folder that neither may reach."""

    def __init__(self, load, root):
        self.load, self.root = load, root
        self.way = random.choice(["up", "down", "across"])
        self.source = Folder(root / "source") if self.way == "up" else Shelf(load)
        self.dest = Folder(root / "dest") if self.way == "down" else Shelf(load)
        self.outside = Folder(root / "outside")
        self.files = {it: os.urandom(random.choice([1, 3000, 40_000])) for it in ("a", "b", "c/d")}

    async def prepare(self):
        await self.outside.write("kept", b"kept")
        for name, data in self.files.items():
            await self.source.write(name, data)

    async def run(self, *arguments):
        """Says whether the command succeeded."""
        with contextlib.suppress(Error, TimeoutError):
            async with asyncio.timeout(random.choice([45, random.uniform(0.01, 0.15)])):
                await self.load.client.run({}, *arguments, self.source.place, self.dest.place)
                return True
        return False

    def claim(self, promise, holds, what):
        self.load.claim([promise], holds, f"{what}, on the way {self.way}")

    def is_outside_untouched(self):
        paths = [*self.root.iterdir(), *self.outside.place.iterdir()]
        return {it.name for it in paths} - {"source", "dest"} == {"outside", "kept"}

    async def move(self):
        async def replace_a_source():
            await asyncio.sleep(random.uniform(0, 0.1))
            self.files["a"] = b"the newer bytes"
            await self.source.write("a", self.files["a"])

        if self.way == "up" and random.random() < 0.5:
            (self.source.place / "link").symlink_to(self.outside.place)
        moving = self.load.spawn(self.run("mv", "-r"))
        try:
            if self.way != "up":
                await replace_a_source()
        finally:
            is_done = await moving
        for name, data in self.files.items():
            # The source is read first, since a killed command's removal may still be on its way.
            left, copy = await self.source.read(name), await self.dest.read(name)
            self.claim(117, data in (left, copy), "mv left neither a source nor its copy")
            if is_done and name != "a":
                self.claim(117, (left, copy) == (None, data), "mv succeeded, and moved nothing")
        self.claim(117, self.is_outside_untouched(), "mv followed a link")

    async def sync(self):
        await self.dest.write("extra", b"extra")
        if self.way == "down":
            (self.dest.place / "link").symlink_to(self.outside.place)
            name = random.choice(["e", "../escaped", "link/escaped"])
            self.files[name] = b"bytes"
            await self.source.write(name, b"bytes")
        is_done = await self.run("sync", "--delete")
        has_deleted = await self.dest.read("extra") is None
        is_copied = {it: await self.dest.read(it) for it in self.files} == self.files
        self.claim(118, is_copied or not has_deleted, "sync deleted before it had copied all")
        self.claim(118, has_deleted or not is_done, "sync succeeded, and did not delete")
        self.claim(118, self.is_outside_untouched(), "sync reached outside its destination")


async def move_or_sync(load):
    with (
        tempfile.TemporaryDirectory(dir=load.scene["scratch"], ignore_cleanup_errors=True) as root,
        contextlib.suppress(Dropped),
    ):
        await (chore := Chore(load, Path(root))).prepare()
        await random.choice([chore.move, chore.sync])()


async def let_a_rule_come_due(load):
    shelf, written = Shelf(load), {}
    rule = functools.partial(load.client.run, {}, "admin", "expire", f"{shelf.place}due/")
    with contextlib.suppress(Dropped, Error):
        await shelf.write("due", b"outside")
        await rule(f"--after={EXPIRES_AFTER_S}s")
        for name in ("due/a", "due/b"):
            written[name] = time.monotonic()
            await shelf.write(name, b"bytes")
            await asyncio.sleep(3)
        while written and load.is_running:
            for name in [it for it in written if not await shelf.read(it)]:
                age = time.monotonic() - written.pop(name)
                load.claim([67], age >= EXPIRES_AFTER_S, f"an object expired after {age:.1f} s")
            await asyncio.sleep(0.2)
        load.claim([67], await shelf.read("due"), "a rule deleted a name outside its prefix")
        await rule("--never")


async def edit(file, through_a_mapping):
    """Counts at both ends of a file. The count at its end is never ahead of that at its start."""
    with mmap.mmap(file.fileno(), 0) as mapping:
        for count in range(random.choice([3, 30, 300])):
            for at in (0, EDITED_BYTES - 8):
                if through_a_mapping:
                    struct.pack_into(">Q", mapping, at, count)
                else:
                    os.pwrite(file.fileno(), struct.pack(">Q", count), at)
            await asyncio.sleep(0.001)


async def upload_a_file_that_is_edited(load):
    shelf, folder = Shelf(load), random.choice(["/dev/shm", load.scene["scratch"]])
    through_a_mapping = random.random() < 0.7
    with tempfile.NamedTemporaryFile(dir=folder) as file, contextlib.suppress(Dropped):
        file.truncate(EDITED_BYTES)
        editing = load.spawn(edit(file, through_a_mapping))
        with contextlib.suppress(Error):
            await load.client.put_file("settings", shelf.prefix + "film", file.name)
        await editing
        if saved := await shelf.read("film"):
            first, last = int.from_bytes(saved[:8]), int.from_bytes(saved[-8:])
            load.claim(
                [2, 383, 115 if load.by == "command" else 119],
                first - last in (0, 1),
                f"the {load.by} client saved a state that its file never had: counts {first} and "
                f"{last}, in {folder}, through a mapping: {through_a_mapping}",
            )
            await shelf.remove("film")
    await asyncio.sleep(3)

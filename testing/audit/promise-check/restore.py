"""A restore from a backup that was taken under load, by the runbook, but that one gateway sleeps through it."""

import asyncio
import json
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import judge
from clients import Native
from content import digest
from farm import shell, until
from probes import code_of, linked
from recovery import recover, resume_collection
from wire import Error, decode, new_key

LATER = "later"  # A bucket that the backup lacks, and that is made again after the restore.
VAULT = "kh://vault"


class Restore:
    def __init__(self, nemesis):
        self.farm, self.scene, self.began = nemesis.farm, nemesis.scene, time.monotonic()
        keeper = self.farm.nodes["keeper-0"].home / "config.toml"
        self.file = [self.farm.root / "backup", "--keeper-config", keeper]
        shell(*self.farm.command("mb", VAULT))
        shell(*self.farm.command("bucket", "set", VAULT, "--keep-old=1d", "--lock"))
        put = self.farm.command("cp", "-", f"{VAULT}/a", "--json")
        self.takes = {json.loads(shell(*put, input=it))["version"]: it for it in "abc"}
        shell(self.farm.program, "catalog", "backup", *self.file)
        # A gateway whose clock is ahead would give a library the second key.
        keys = [new_key(), new_key() | {2: int(time.time() + 1800) * 1000, 4: 0}]
        self.late_puts = [{1: "settings", 2: "after-the-backup", 3: it} for it in keys]
        time.sleep(2)

    async def before(self):
        native = Native(self.scene)
        await (link := await native.link({})).call("create_bucket", {1: LATER, 2: new_key(), 3: 1})
        for put in self.late_puts:
            await link.put(put, b"bytes")
        self.cursor = decode(await link.page("watch", {1: self.scene["bucket"], 4: 1}))[2]
        for gateway in self.scene["gateways"]:
            await (await native.link({"via": gateway})).put(
                {1: LATER, 2: "old", 3: new_key()}, b"bytes"
            )

    def play(self, nemesis):
        """Says whether the cluster is healthy again."""
        farm, nemesis.kind = self.farm, "restore"
        asyncio.run(self.before())
        (sleeper := nemesis.pick("gateway")).signal(signal.SIGSTOP)
        for node in farm.all("catalog"):
            node.snapshot()
            shutil.move(node.image.with_suffix(".old"), node.earlier_life)
        if not recover(nemesis, "--backup", self.file[0], asleep=[sleeper]).is_done:
            return False
        if not until(lambda: farm.run("mb", f"kh://{LATER}", "--feed").returncode == 0, 60):
            return nemesis.claim(
                [101], False, "a bucket that the backup lacks cannot be made again"
            )
        sleeper.signal(signal.SIGCONT)
        asyncio.run(self.ask_the_sleeper(nemesis, sleeper))
        asyncio.run(self.compare(nemesis, sleeper))
        sleeper.kill()
        sleeper.start()
        self.look_in_the_vault(nemesis)
        # What was replaced since the backup has lost its bytes, and the runbook has it deleted.
        farm.run("rm", "-r", f"kh://{self.scene['bucket']}/hot/")
        # The runbook waits for health, and only then resumes collection.
        self.await_health(nemesis, "while collection is held")
        resume_collection(nemesis)
        return self.await_health(nemesis, "after resume-collection")

    def await_health(self, nemesis: Any, when: str) -> bool:
        report: dict[str, Any] = {}

        def is_healthy() -> bool:
            report.update(self.farm.report())
            with ThreadPoolExecutor(64) as threads:
                list(threads.map(self.give_up, report.get("lost_objects", [])))
            return bool(report["healthy"])

        until(is_healthy, 90)
        what = f"not healthy {when}: {report.get('lost_objects') or report['problems']}"
        return bool(nemesis.claim([101], report["healthy"], what))

    def give_up(self, lost: dict[str, Any]) -> None:
        """The status gives only a name. As the runbook says, its versions are read to find the lost."""
        url = f"kh://{lost['bucket']}/{lost['name']}"
        listed = self.farm.run("ls", "--versions", "-r", url, "--json").stdout.split("\n")[:-1]
        for it in (it for it in map(json.loads, listed) if it["name"] == lost["name"]):
            version = f"--version={it['version']}"
            read = self.farm.command("cat", url, version, "--timeout=5s")
            if subprocess.run(read, capture_output=True, check=False).returncode:
                self.farm.run("rm", url, version)

    def look_in_the_vault(self, nemesis: Any) -> None:
        for version, text in self.takes.items():
            removal, read = (
                self.farm.run(it, f"{VAULT}/a", f"--version={version}") for it in ("rm", "cat")
            )
            what = f"a locked version's removal ended with {removal.returncode}: {read.stderr}"
            nemesis.claim([157], removal.returncode and read.stdout == text, what)
        urls = [f"kh://{self.scene['bucket']}-{it}" for it in ("east", "west")]
        options = ["--once", "--delete", f"--dest-config={self.scene['config']}"]
        mirror = self.farm.run("mirror", *urls, *options)
        is_refused = mirror.returncode and "recover" in mirror.stderr
        nemesis.claim([191], is_refused, f"a mirror took a restored source: {mirror.stderr}")

    async def ask_the_sleeper(self, nemesis, sleeper):
        """It wakes in the old generation, and remembers a bucket of this name."""

        async def call(op):
            async with linked(self.scene, sleeper) as link:
                request = {1: LATER, 2: "old"}
                await (
                    link.put(request | {3: new_key()}, b"") if op == "put" else link.get(request)
                )

        codes = await asyncio.gather(*(code_of(call(it), 12) for it in ["put", "get"] * 5))
        nemesis.claim([27, 138], "OK" not in codes, f"a gateway of the old generation gave {codes}")

    async def compare(self, nemesis, sleeper):
        native, gateway = (
            Native(self.scene),
            next(it for it in self.scene["gateways"] if it != sleeper.name),
        )
        writes = [it for it in judge.load(self.scene["history"]) if it["t"] == "write"]
        replaced = {it["name"] for it in writes if it["how"] == "other-identity"}
        for put in (it for it in writes if it["name"] not in replaced):
            is_cold = put["op"] == "put" and put["name"].startswith("cold/")
            if is_cold and put["code"] == "OK" and put["end"] < self.began:
                for _ in range(3):
                    try:
                        await native.read(
                            read := {"op": "get", "name": put["name"], "via": gateway}
                        )
                        break
                    except Error:
                        await asyncio.sleep(1)
                is_back = read.get("sha") == digest(put["content"], 0, put["size"])
                is_newer = read.get("version", 0) > put["result"].get("version", 0)
                nemesis.claim([101, 50], is_newer, f"an object has no new version: {put['name']!r}")
                if not nemesis.claim([101], is_back, f"an object is not back: {put['name']!r}"):
                    break
        link = await native.link({"via": gateway})
        for put in self.late_puts:
            code = await code_of(link.put(put, b"bytes"), 60)
            nemesis.claim([3, 101], code != "OK", "a key from before the restore was applied again")
        code = await code_of(link.page("watch", {1: self.scene["bucket"], 3: self.cursor}), 60)
        is_refused = code in ("CursorExpired", "Invalid")
        nemesis.claim([65], is_refused, f"a cursor from before the restore got {code}")

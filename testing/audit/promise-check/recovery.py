"""The operator's part in `keelhaul recover`, for a cluster on several machines."""

import random
import subprocess
import threading
import time
import tomllib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from farm import until

INSTALL = "Install the new configs"
NO_LOSS = "No confirmed write is known to be lost"
NEW_KEY = "The token key will be replaced"
RECOVERED_WITHIN_S = 150
# These also try the way of a large catalog. The others need the salvage as a file, or put members to sleep.
MAY_KEEP_STORES = (
    "destroy-the-catalog",
    "recover-interrupted-at-each-step",
    "recover-repeated-after-its-load",
    "recover-before-and-after-an-upgrade",
    "override-that-loses-a-move",
    "disks-of-the-last-generation",
)


@dataclass
class Outcome:
    is_done: bool
    said: str


def has_gone_back(farm: Any) -> bool:
    return any("gone back" in it for it in farm.report()["problems"])


def generation_of(node: Any) -> int:
    return int(tomllib.loads((node.home / "config.toml").read_text())["node"].get("generation", 0))


def create(member: Any) -> None:
    done = subprocess.run(member.command("--create"), capture_output=True, check=False, text=True)
    if done.returncode and "not empty" not in done.stderr:  # It has joined its new shard already.
        raise RuntimeError(f"{member} cannot be created: {done.stderr}")


class Recovery:
    """The nodes that are `asleep` are never told. The command may be run any number of times."""

    def __init__(self, nemesis: Any, *options: object, asleep: Sequence[Any] = ()) -> None:
        self.nemesis, self.farm, self.options, self.asleep = nemesis, nemesis.farm, options, asleep
        self.installed = generation_of(self.farm.all("keeper")[0])
        if "--backup" not in options and nemesis.kind in MAY_KEEP_STORES:
            self.options += (f"--salvage={nemesis.random.choice(['file', 'stores', 'stores'])}",)
        if "--abandon" not in options and (unheard := [it.name for it in asleep if it.has_disk]):
            self.options += ("--abandon", ",".join(unheard))
        self.said: list[str] = []

    def install(self) -> None:
        """Machines are done one after another, so both generations run for a while."""
        generation = generation_of(self.farm.all("keeper")[0])
        if generation == self.installed:
            return
        self.installed = generation
        self.renew_credentials()
        nodes = [it for it in self.farm.all() if it not in self.asleep]
        for node in random.sample(nodes, len(nodes)):
            node.kill()
            if node.role == "catalog":
                # The load refuses a member whose clock is over a minute ahead. Others stay wrong.
                if int(node.environment.get("WALL_SHIFT_S", 0)) >= 60:
                    del node.environment["WALL_SHIFT_S"]
                create(node)
            node.start()

    def renew_credentials(self) -> None:
        old = self.farm.token
        self.farm.adopt_configs()
        is_new, is_planned = self.farm.token != old, NEW_KEY in "".join(self.said)
        self.nemesis.claim([136], is_new == is_planned, "the plan is wrong about the token key")
        if is_new:
            self.nemesis.scene.update(self.farm.issue_credentials())

    def run(self, stop_at: str | None = None, after: float = 0) -> Outcome:
        """It is killed `after` it has printed `stop_at`."""
        command = [self.farm.program, "recover", self.farm.dir, "--yes", *self.options]
        with subprocess.Popen(
            list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as process:
            timers = [threading.Timer(RECOVERED_WITHIN_S, process.kill)]
            timers[0].start()
            with open(self.farm.logs / "recover.txt", "a", buffering=1) as log:
                for line in process.stdout or ():
                    log.write(f"{time.monotonic():.2f} {line}")
                    self.said.append(line)
                    if stop_at and stop_at in line:
                        timers.append(threading.Timer(after, process.kill))
                        timers[-1].start()
                    if INSTALL in line:
                        self.install()
            for timer in timers:
                timer.cancel()
        if "--salvage=stores" in self.options and not stop_at:
            self.nemesis.claim([522], not process.returncode, "the members' stores are not loaded")
        return Outcome(process.returncode == 0, "".join(self.said))


def recover(nemesis: Any, *options: object, asleep: Sequence[Any] = ()) -> Outcome:
    outcome = Recovery(nemesis, *options, asleep=asleep).run()
    nemesis.claim([135], outcome.is_done, f"recover has failed: {outcome.said[-500:]}")
    return outcome


def resume_collection(nemesis: Any) -> None:
    is_resumed = until(lambda: nemesis.farm.run("admin", "resume-collection").returncode == 0, 40)
    nemesis.claim([135], is_resumed, "collection cannot be resumed")

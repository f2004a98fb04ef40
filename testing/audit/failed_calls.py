"""Each system call of a node's start, reopening and refill goes wrong in turn, once.

A scene is first played with no fault, to learn its calls, and then once for each of them. Where
several nodes hold the same data, all meet the same fault, so that none can cover for another.

AUDIT_CALLS is a regular expression that chooses among the calls, such as 'pread .*raftlog'. Of calls
that are alike, the first and the last AUDIT_ALIKE (3) and one between them are tried.
"""

import os
import random
import re
import shutil
import time
import urllib.request
from collections import Counter
from functools import partial
from pathlib import Path

from harness import SCENARIOS, Cluster, cleanup, expect, note, run, until
from interceptor import Call, Interceptor
from saved import Saved

# A storage node calls its disk failing for 30 s after one failed write.
PATIENCE_S = 45
# More than a member keeps in memory, so that its store has tables, and its log has been trimmed.
BALLAST = 5000
# A copy that is refused as damaged is simply made again, so only a node's own files count.
DAMAGE = "files aside|data folder error=the data is damaged"


class Node:
    def __init__(self, arguments, data, log, metrics=None):
        self.arguments, self.data, self.log, self.metrics = arguments, data, log, metrics
        self.interceptor, self.log_start = None, 0
        cleanup.callback(self.stop)

    def start(self, **fault):
        self.stop()
        self.log_start = self.log.stat().st_size if self.log.exists() else 0
        self.interceptor = Interceptor(["keelhaul", *self.arguments], self.data, self.log, **fault)

    def stop(self):
        if self.interceptor:
            self.interceptor.process.kill()
            self.interceptor.process.wait()

    def has_ended(self):
        return self.interceptor.process.poll() is not None

    def said(self, pattern):
        with self.log.open(errors="replace") as log:
            log.seek(self.log_start)
            return [line.strip()[-250:] for line in log if re.search(pattern, line)]

    def is_ready(self):
        if not self.metrics:
            return bool(self.said("the gateway is serving")) and not self.has_ended()
        try:
            urllib.request.urlopen(self.metrics.replace("/metrics", "/readyz"), timeout=2).close()
        except OSError:
            return False
        return True


class Scene:
    """Nodes of one role, and what was saved on them. With no role it is `keelhaul serve`."""

    def __init__(self, role, name):
        self.role, self.turn = role, 0
        if role:
            self.farm = Cluster("--storage=3", "--gateways=1", name=name)
            self.config, listed = self.farm.config, self.farm.nodes(role)
            self.farm.kill(*listed)
            self.nodes = [self.node_of(*it) for it in listed.items()]
        else:
            folder = Path(name).absolute()
            arguments = ["serve", folder, "--set=gateway.node.threads=2"]
            self.config = folder / "client.toml"
            self.nodes = [Node(arguments, folder / "data", folder.with_suffix(".log"))]
        assert self.restart()
        self.saved = Saved(self.config)
        assert self.saved.write(20)
        if role != "storage":
            self.saved.add_ballast(BALLAST)
            time.sleep(4)
        assert self.saved.write(20)

    def node_of(self, name, status):
        arguments = [self.role, "--config", self.farm.home(name) / "config.toml"]
        # The runner takes a panic in a file named `log` for a bug. But that is how the log's engine
        # reports a failed sync or thread, and the member catches it.
        log = self.farm.home(name) / "intercepted.log"
        return Node(arguments, self.farm.data(name), log, status["metrics"])

    def close(self):
        self.stop()
        if self.role:
            self.farm.command("down", "--force", quiet=True)

    def stop(self):
        for node in self.nodes:
            node.stop()

    def restart(self, **fault):
        self.stop()
        for node in self.nodes:
            node.start(**fault)
        return self.comes_to_serve()

    def has_lost_a_node(self):
        return any(node.has_ended() for node in self.nodes)

    def comes_to_serve(self):
        def serves():
            return all(node.is_ready() for node in self.nodes)

        until(lambda: self.has_lost_a_node() or serves(), PATIENCE_S)
        return serves()

    def is_healthy(self):
        status = ("admin", "status", "--timeout=5s", "--config", self.config)
        return run(*status, quiet=True).returncode == 0

    # Each of the following plays one episode, and says whether the nodes came through it alone.

    def start(self, **fault):
        return self.restart(**fault)

    def reopening(self, **fault):
        """A sync of the log fails, after which a member opens its files again."""
        assert self.restart(), "the nodes do not start with no fault"
        for node in self.nodes:
            interceptor = node.interceptor
            interceptor.trigger = lambda name, file: "sync" in name and file.endswith(".raftlog")
            interceptor.counts.clear()
            interceptor.target, interceptor.kill = fault["target"], fault["kill"]
        until(lambda: not any(node.interceptor.trigger for node in self.nodes), 3)
        time.sleep(0.8)
        return self.comes_to_serve()

    def refill(self, **fault):
        """The nodes lose their disks in rotation, so each is refilled from refilled ones."""
        self.turn += 1
        node = self.nodes[self.turn % len(self.nodes)]
        node.stop()
        shutil.rmtree(node.data)
        node.start(**fault)
        return self.comes_to_serve() and self.comes_to_health()

    def source_of_refill(self, **fault):
        for node in self.nodes:
            node.interceptor.counts.clear()
            node.interceptor.target, node.interceptor.kill = fault["target"], fault["kill"]
        return self.refill()

    def comes_to_health(self):
        has_settled = until(lambda: self.has_lost_a_node() or self.is_healthy(), PATIENCE_S)
        return has_settled and not self.has_lost_a_node()

    def disarm(self):
        """Says whether the fault was met."""
        interceptors = [node.interceptor for node in self.nodes]
        has_fired = any(it.has_fired for it in interceptors)
        for it in interceptors:
            it.target, it.trigger, it.has_fired = None, None, False
        return has_fired


def calls_of(scene, episode):
    for node in scene.nodes:
        node.interceptor.counts.clear()
    assert episode(scene, target=None, kill=False), "the scene fails with no fault"
    counts = Counter()
    for node in scene.nodes:
        counts |= node.interceptor.counts.copy()
    ends, calls = int(os.environ.get("AUDIT_ALIKE", "3")), []
    for kind, count in sorted(counts.items()):
        places = range(1, count + 1)
        calls += [Call(*kind, nth) for nth in {*places[:ends], *places[-ends:], count // 2 + 1}]
    calls = [it for it in calls if re.search(os.environ.get("AUDIT_CALLS", ""), str(it))]
    random.Random(os.environ["AUDIT_SEED"]).shuffle(calls)
    note(f"the scene makes {counts.total()} calls, of which {len(calls)} are tried")
    return calls


def try_one(scene, episode, call, kill):
    """Returns the outcome, or None if the scene is beyond further use."""
    came_through = episode(scene, target=call, kill=kill)
    outcome = "no harm" if scene.disarm() else "not met"
    complaints = [line for node in scene.nodes for line in node.said(DAMAGE)]
    expect(not complaints, f"{call}: sound files count as damaged: {complaints[:1]}")
    panics = [line for node in scene.nodes for line in node.said("panicked at (?!.*raft-engine)")]
    if panics:
        note(f"{call}: {panics[0]}")
    if not came_through or scene.saved.unreadable() or not scene.saved.write(1, [900]):
        outcome = "stopped" if scene.has_lost_a_node() else "needed a restart"
        if not kill:
            last_words = [it for node in scene.nodes for it in node.said("ERROR|^keelhaul:|^term")]
            note(f"{call}: {outcome}: {last_words[-1:]}")
        if not expect(scene.restart(), f"{call}: the nodes no longer start"):
            return None
        until(lambda: not scene.saved.unreadable(), PATIENCE_S)
        lost = scene.saved.unreadable()
        if not expect(not lost, f"P1: {call}: {lost} saved objects are lost"):
            return None
        if not expect(scene.comes_to_health(), f"{call}: the cluster stays unhealthy"):
            return None
    return outcome


def search(role, episode, kill):
    scene, outcomes = Scene(role, "farm-0"), Counter()
    for number, call in enumerate(calls_of(scene, episode), 1):
        outcome = try_one(scene, episode, call, kill)
        outcomes[outcome or "lost"] += 1
        if not outcome:
            scene.close()
            scene = Scene(role, f"farm-{number}")
        if number % 25 == 0:
            note(f"so far: {dict(outcomes)}")
    expect(scene.restart() and not scene.saved.unreadable(), "P1: objects are lost in the end")
    note(f"in all: {dict(outcomes)}")


for role, episodes in [
    (None, [Scene.start, Scene.reopening]),
    ("catalog", [Scene.start, Scene.reopening, Scene.refill, Scene.source_of_refill]),
    ("storage", [Scene.start, Scene.refill]),
]:
    for episode in episodes:
        for fault in ("error", "kill"):
            name = f"{__name__}.{role or 'serve'}_{episode.__name__}.{fault}"
            SCENARIOS[name] = partial(search, role, episode, fault == "kill")

"""The faults. Each strikes, yields while it is held, and mends."""

import contextlib
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from .cluster import Farm, Node, shell

Action = Callable[[], object]

ANY = "kill restart pause cut deaf mute flap slow-cpu stutter loss-2 loss-10 thin-link no-large-packets"
DISK = " slow-disk hung-disk stalling-disk"
FAULTS = [
    f"{role}:{how}"
    for role, hows in {
        "gateway": ANY + " cut-from-cluster cut-from-storage cut-from-a-shard",
        "leader": ANY
        + DISK
        + " cut-from-peers cut-from-gateways cut-from-one-gateway cut-from-storage",
        "follower": "kill pause cut flap slow-cpu loss-10 thin-link hung-disk",
        "storage": ANY + DISK,
        "keeper": "kill pause",
        "machine": "power-cut pause",
        "all": "rolling-restart",
    }.items()
    for how in hows.split()
]


@contextlib.contextmanager
def repeating(step: Callable[[threading.Event], None]) -> Iterator[None]:
    """Takes `step` over and over. It must end soon once its event is set."""

    def work() -> None:
        while not done.is_set():
            step(done)

    done, thread = threading.Event(), threading.Thread(target=work, daemon=True)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def cycle(
    on: Action, on_s: float, off: Action, off_s: float
) -> contextlib.AbstractContextManager[None]:
    def step(done: threading.Event) -> None:
        on()
        done.wait(on_s)
        off()
        done.wait(off_s)

    return repeating(step)


def each(nodes: Sequence[Node], *actions: Callable[[Node], object]) -> Action:
    return lambda: [action(it) for it in nodes for action in actions]


def signal_all(nodes: Sequence[Node], number: int) -> Action:
    return each(nodes, lambda it: it.signal(number))


def freeze(nodes: Sequence[Node], how: str) -> Action:
    disks = [it for it in nodes if it.has_disk and os.path.ismount(it.disk)]
    return each(disks, lambda it: shell("fsfreeze", how, it.disk))


@contextlib.contextmanager
def stolen(farm: Farm, share: float, mean_s: float = 0.02) -> Iterator[None]:
    """Each machine stands still for `share` of the time, as on a busy host. One stop in 150 lasts over five times the mean."""

    def stops(nodes: list[Node]) -> Callable[[threading.Event], None]:
        def step(done: threading.Event) -> None:
            done.wait(random.expovariate(share / (1 - share) / mean_s))
            signal_all(nodes, signal.SIGSTOP)()
            time.sleep(random.expovariate(1 / mean_s))
            signal_all(nodes, signal.SIGCONT)()

        return step

    with contextlib.ExitStack() as stack:
        for domain in {it.domain for it in farm.all() if share}:
            stack.enter_context(repeating(stops([it for it in farm.all() if it.domain == domain])))
        yield


@contextlib.contextmanager
def fault(farm: Farm, how: str, nodes: list[Node]) -> Iterator[None]:
    others = farm.others(nodes)
    undo: list[Action] = [farm.mend]
    stop, wake = signal_all(nodes, signal.SIGSTOP), signal_all(nodes, signal.SIGCONT)
    cycles: dict[str, tuple[Action, float, Action, float]] = {
        "slow-cpu": (stop, 0.09, wake, 0.01),  # As under a quota of a tenth of the time.
        "stutter": (stop, 0.4, wake, 1.1),
        "flap": (lambda: farm.cut(nodes, others), 1, farm.mend, 1),
        "stalling-disk": (freeze(nodes, "--freeze"), 0.8, freeze(nodes, "--unfreeze"), 1.2),
    }
    if how in cycles:
        with cycle(*cycles[how]):
            yield
        return
    if how in ("kill", "restart"):
        signal_all(nodes, signal.SIGKILL if how == "kill" else signal.SIGTERM)()
        undo = [each(nodes, lambda it: it.kill(signal.SIGCONT), Node.start)]
    elif how == "power-cut":  # No packet says that it has gone.
        farm.cut(nodes, others)
        farm.power_cut(nodes)
        undo.append(each(nodes, Node.start))
    elif how == "pause":
        stop()
        undo = [wake]
    elif how == "deaf":
        farm.cut(others, nodes, both_ways=False)
    elif how in ("cut", "mute"):
        farm.cut(nodes, others, both_ways=how == "cut")
    elif how.startswith("cut-from-"):
        ends: dict[str, Sequence[Node | str]] = {
            "cluster": others[:-1],
            "storage": farm.all("storage"),
            "gateways": farm.all("gateway"),
            "peers": [it for it in farm.shard(nodes[0].shard) if it not in nodes],
            "one-gateway": farm.all("gateway")[:1],
            "a-shard": farm.shard(1),
        }
        farm.cut(nodes, ends[how.removeprefix("cut-from-")])
    elif how.startswith("loss-"):
        farm.drop(nodes[0], f"numgen random mod 100 < {how[5:]}")
    elif how == "no-large-packets":  # As when a switch has the wrong MTU.
        farm.drop(nodes[0], "meta length > 1400")
    elif how == "thin-link":  # A port that has fallen back to 10 Mbit/s.
        shape(nodes[0], "add", "tbf rate 10mbit burst 32k latency 50ms")
        undo = [lambda: shape(nodes[0], "del", "")]
    elif how == "slow-disk":
        nodes[0].slow_syncs(200)
        undo = [lambda: nodes[0].slow_syncs(0)]
    elif how == "hung-disk":
        freeze(nodes, "--freeze")()
        undo = [freeze(nodes, "--unfreeze")]
    elif how != "none":
        raise ValueError(f"{how} is no fault")
    try:
        yield
    finally:
        for action in undo:
            action()


def shape(node: Node, verb: str, queue: str) -> None:
    shell("tc", "qdisc", verb, "dev", node.link, "root", *queue.split())
    node.inside("tc", "qdisc", verb, "dev", "eth0", "root", *queue.split())


def victims(farm: Farm, role: str, repeat: int, spared: list[Node]) -> list[Node]:
    leader = farm.leader((repeat + 1) % 2)
    if (
        role == "machine"
    ):  # That of a leader. It also has a storage node, and perhaps a gateway or a keeper.
        return [it for it in farm.all() if it.domain == leader.domain]
    if role == "keeper":
        return [max(farm.all("keeper"), key=lambda it: it.metrics().get("keeper_leading", 0))]
    # The busiest is the follower that gateways ask for its term, or a storage node that takes the shards' notes.
    nodes = {
        "follower": [it for it in farm.shard(leader.shard) if it is not leader],
        "leader": [leader],
    }.get(role) or farm.all(role)
    return (
        [max((it for it in nodes if it not in spared), key=busyness)]
        if role not in ("", "all")
        else []
    )


def busyness(node: Node) -> int:
    """The packets that it is sent in 30 ms."""

    def packets() -> int:
        return next(
            int(it.split()[10])
            for it in Path("/proc/net/dev").read_text().splitlines()
            if it.split()[0] == f"{node.link}:"
        )

    before = packets()
    time.sleep(0.03)
    return packets() - before


def roll(farm: Farm) -> None:
    """`admin restart`, with this process in the part of systemd."""
    command = farm.command(
        "admin",
        "restart",
        farm.root / "topology.toml",
        "--with",
        f"touch {farm.root}/$NAME.go; while [ -e {farm.root}/$NAME.go ]; do sleep 0.05; done",
    )
    farm.children.append(
        process := subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    )
    while process.poll() is None:
        time.sleep(0.05)
        for file in farm.root.glob("*.go"):
            farm.nodes[file.stem].kill(signal.SIGTERM)
            farm.nodes[file.stem].start()
            file.unlink()
    if process.returncode:
        raise RuntimeError(f"admin restart exited with {process.returncode}")

"""Nodes that half work, and full links. These set off the hedges, and the hand-over of a shard's lead."""

import asyncio
import contextlib
import json
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

from farm import GRACE_S, PORTS, inline, shell, until
from faults import fault
from notes import leader_of, peers_of, start_all
from overrides import apart
from probes import linked, new_prefix, run_job, save
from sequences import Sequences

now = time.monotonic
HANDED_OVER_WITHIN_S = 1.5  # The promise's 150 ms, and the rest for a busy machine.


@contextlib.contextmanager
def again_and_again(*steps: Callable[[], object]) -> Iterator[None]:
    """Each step is repeated by a thread of its own."""

    def repeat(step: Callable[[], object]) -> None:
        while not done.is_set():
            step()

    done = threading.Event()
    threads = [threading.Thread(target=repeat, args=(it,)) for it in steps]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        done.set()
        for thread in threads:
            thread.join()


def stutter(nodes: list[Any], most: int = 1) -> Callable[[], None]:
    """Long enough for a hedge, and mostly too short for a peer to be given up."""

    def step() -> None:
        for node in (stopped := random.sample(nodes, random.randint(1, most))):
            node.signal(signal.SIGSTOP)
        time.sleep(random.choice([0.07, 0.11, 0.11, 0.15, 0.25, 0.6]))
        for node in stopped:
            node.signal(signal.SIGCONT)
        time.sleep(random.uniform(0, 0.3))

    return step


def hold_commands_back(farm: Any) -> Callable[[], None]:
    """What one gateway has sent to the catalog arrives late, long after its rival's."""

    def step() -> None:
        farm.cut([random.choice(farm.all("gateway"))], farm.all("catalog"), random.random() < 0.5)
        time.sleep(random.choice([0.15, 0.3, 0.7, 1.5]))
        farm.mend()
        time.sleep(random.uniform(0.1, 0.6))

    return step


def total(nodes: list[Any], metric: str) -> float:
    return float(sum(until(it.metrics, 5).get(metric, 0) for it in nodes))


@contextlib.contextmanager
def frozen(node: Any) -> Iterator[None]:
    """The disk thaws when this pipe closes, so it does even if we are killed."""
    assert os.path.ismount(node.disk)
    script = 'fsfreeze --freeze "$0"; echo; read line; fsfreeze --unfreeze "$0"'
    pipe = subprocess.PIPE
    with subprocess.Popen(
        ["sh", "-c", script, node.disk], stdin=pipe, stdout=pipe, start_new_session=True
    ) as process:
        assert process.stdout and process.stdout.readline()
        yield


@contextlib.contextmanager
def narrow(nodes: list[Any], rate: str) -> Iterator[None]:
    """In both directions, behind a queue of 100 ms."""
    queue = "root", "tbf", "rate", rate, "burst", "64k", "latency", "100ms"
    ends = [(["nsenter", f"--net={it.net}"], "eth0") for it in nodes]
    ends += [([], f"v{it.ip.rpartition('.')[2]}") for it in nodes]
    for there, link in ends:
        shell(*there, "tc", "qdisc", "add", "dev", link, *queue)
    try:
        yield
    finally:
        for there, link in ends:
            shell(*there, "tc", "qdisc", "del", "dev", link, "root")


# Under the usual load


@fault(496, mild=False, times=2)
def stuttering_gateways(nemesis: Any) -> None:
    nemesis.struck += nemesis.farm.all("gateway")
    with again_and_again(stutter(nemesis.struck, 2), hold_commands_back(nemesis.farm)):
        nemesis.hold(12)


@fault(498, mild=False)
def stuttering_storage(nemesis: Any) -> None:
    nemesis.struck += nemesis.farm.all("storage")
    with again_and_again(stutter(nemesis.struck, 3)):
        nemesis.hold(12)


@fault(9, 86, 497)
def no_large_packets(nemesis: Any) -> None:
    """As when a switch has the wrong MTU."""
    node = nemesis.pick("gateway", "gateway", "storage", "catalog")
    for end in ("saddr", "daddr"):
        shell("nft", f"add rule ip rig lossy ip {end} {node.ip} meta length > 1400 drop")
    nemesis.hold(8)
    nemesis.farm.mend()


@fault(9, 86)
def flapping_link(nemesis: Any) -> None:
    nodes = [nemesis.pick()]
    for _ in range(5):
        nemesis.cut_for(nodes, nemesis.others(nodes), True, 0.3, 1)
        nemesis.hold(0.3, 1)


@fault(15, 499, mild=False)
def power_cut_while_a_leader_is_ahead_of_its_disk(nemesis: Any) -> None:
    """It has confirmed writes that only its followers have synced. One of those comes back late."""
    farm = nemesis.farm
    peers = peers_of(nemesis, leader := leader_of(nemesis))
    with frozen(leader):
        nemesis.hold(0.05, 0.2, 0.5)
        for node in (leader, *peers):
            node.signal(signal.SIGKILL)
        leader.lose_power()
    farm.power_cut(peers)
    leader.reap()
    leader.remount()
    start_all(nemesis, but=nemesis.random.sample(peers, len(peers) // 2))
    nemesis.hold(4)


@fault(9, 141, mild=False, times=2)
def full_links(nemesis: Any) -> None:
    """Large copies fill every gateway's link, and must all end well. Meanwhile a node is killed."""
    farm, url, failures = nemesis.farm, f"kh://settings/{new_prefix()}", []
    (path := farm.root / "filler").write_bytes(data := os.urandom(3_000_000))

    def copy() -> None:
        name = f"{url}{threading.get_ident()}"
        put = farm.run("cp", path, name)
        get = subprocess.run(farm.command("cat", name), capture_output=True, check=False)
        is_whole = not put.returncode and not get.returncode and get.stdout == data
        failures.extend([(put.stderr, get.stderr)] * (not is_whole))

    with narrow(farm.all("gateway"), "100mbit"), again_and_again(*[copy] * 6):
        nemesis.hold(6)
        (node := nemesis.pick("storage", "catalog", "gateway")).kill()
        nemesis.hold(3)
        node.start()
        nemesis.hold(6)
    nemesis.claim([141], not failures, f"copies have failed on full links: {failures[:2]}")


# On clusters of their own


@apart(496, 498)
def races_of_every_call(nemesis: Any) -> None:
    """The chunks that lost their races are collected, and then the power goes."""
    farm = nemesis.farm
    gateways = farm.all("gateway")
    with Sequences(nemesis, [496, 498]):
        with again_and_again(stutter(gateways, 2), hold_commands_back(farm)):
            time.sleep(25)
        with again_and_again(stutter(gateways), stutter(farm.all("storage"), 3)):
            time.sleep(20)
        if farm.machines > 3 and not total(gateways, "hedged_writes_total"):
            raise RuntimeError("no write was hedged")
        with again_and_again(stutter(gateways), stutter(farm.all("catalog"), 2)):
            time.sleep(35 + GRACE_S)
        farm.power_cut(farm.all())
        start_all(nemesis, but=[])


async def slowest_put(nemesis: Any, seconds: float) -> float:
    slowest, end, prefix = 0.0, now() + seconds, new_prefix()
    async with linked(nemesis.scene, nemesis.farm.all("gateway")[0]) as link:
        while (start := now()) < end:
            await save(link, f"{prefix}{start}")
            slowest = max(slowest, now() - start)
    return slowest


@apart(499)
def leaders_that_fail_their_callers(nemesis: Any) -> None:
    farm = nemesis.farm
    shell(*farm.command("mb", "kh://settings"))
    with Sequences(nemesis, [499], writers=6):
        for lost in ("its disk", "gateway", "storage"):
            time.sleep(11)  # A member that has led lately is slow to lead again.
            with contextlib.ExitStack() as held:
                leader = leader_of(nemesis, 0)
                held.callback(farm.mend)
                if lost == "its disk":
                    held.enter_context(frozen(leader))
                else:
                    farm.cut([leader], farm.all(lost))
                took = asyncio.run(slowest_put(nemesis, 4))
            what = f"a put took {took:.2f} s while the leader lacked {lost}"
            nemesis.claim([499], took < HANDED_OVER_WITHIN_S, what)


@apart(495, 496, 497, 500, 520)
def calls_beside_a_gateway_that_half_works(nemesis: Any) -> None:
    farm = nemesis.farm
    shell(*farm.command("mb", "kh://settings"))
    run_job(nemesis, "pipe_downloads_into_uploads", 495)
    run_job(nemesis, "run_away", 500)
    gateway = nemesis.pick("gateway")
    cut = ", ".join(f"{gateway.ip} . {it.ip}" for it in farm.all("storage", "catalog"))
    for job, promise in (("outrun_a_gateway", 497), ("upload_alone", 520)):
        run_job(nemesis, job, promise, FAULT=f"add element ip rig cut {{ {cut} }}")
        farm.mend()
        nemesis.heal()
        time.sleep(5)


def run_bench(nemesis: Any, seconds: int) -> dict[str, Any]:
    """Uploads and downloads of 4 MB that never rest, beside small calls. It gives each class's report."""

    def keys(name: str, count: int, size: str) -> dict[str, Any]:
        return {"name": name, "count": count, "popularity": "uniform", "size": {"fixed": size}}

    def kind(op: str, of: str, **more: float) -> dict[str, Any]:
        return {"name": f"{of}-{op}", "keys": of, "op": op, "streams": 4} | more

    farm, bulk = nemesis.farm, [kind("put", "large"), kind("get", "large")]
    workload = {"name": "full", "seed": 1, "warmup": "3s", "duration": f"{seconds}s", "clients": 3}
    workload["connections_per_client"] = 3
    workload["keys"] = [
        it | {"prefill": True} for it in (keys("small", 200, "4KB"), keys("large", 24, "4MB"))
    ]
    workload["class"] = [*bulk, kind("get", "small", rate=3.0), kind("put", "small", rate=1.0)]
    (path := farm.root / "full.toml").write_text(
        "".join(f"{key} = {inline(it)}\n" for key, it in workload.items())
    )
    report = farm.root / "full.json"
    flags = ["--json", report, "--config", nemesis.scene["config"]]
    flags += ["--no-prefill"] * report.exists()
    subprocess.run([farm.program, "bench", path, *flags], capture_output=True, check=False)
    return dict(json.loads(report.read_text())["classes"])


@apart(141, 518)
def bulk_that_fills_the_links(nemesis: Any) -> None:
    """Each gateway has 50 Mbit/s. An upload leaves it up to three times, and a download once."""
    farm, gateways = nemesis.farm, nemesis.farm.all("gateway")
    run_bench(nemesis, 1)
    for steps in ([], [stutter(farm.all("storage", "catalog", "gateway"))]):
        with narrow(gateways, "50mbit"), again_and_again(*steps):
            classes = run_bench(nemesis, seconds := 30)
        bad = {
            name: it.get("reasons") for name, it in classes.items() if it["errors"] + it["wrong"]
        }
        nemesis.claim([141, 518], not bad, f"calls have failed: {bad}")
        up, down = (
            sum(it["bytes"] for it in classes[name]["seconds"]) / seconds / len(gateways) / 6.25e6
            for name in ("large-put", "large-get")
        )
        times = sorted(
            us / 1000
            for second in classes["small-get"]["seconds"]
            for us, count in second["latency_us"]
            for _ in range(count)
        )
        median, p99 = times[len(times) // 2], times[len(times) * 99 // 100]
        what = f"uploads had {up:.0%} of the links and downloads {down:.0%}; gets took {median:.0f} ms, and their p99 {p99:.0f}"
        print(f"  {what}")
        nemesis.claim([518], min(up, down) > 0.04 and median < 100, what)


@apart(93)
def stuck_calls_beside_a_full_link(nemesis: Any) -> None:
    """A download fills the gateway's link, and no disk takes a write. Only a large upload may outlast its timeout."""
    farm, gateway = nemesis.farm, nemesis.pick("gateway")
    config = farm.config_for(f"{gateway.ip}:{PORTS['gateway']}")
    shell(*farm.command("mb", "kh://settings"))
    (film := farm.root / "film").write_bytes(os.urandom(200 << 20))
    shell(*farm.command("cp", film, "kh://settings/film"))

    def start(*arguments: str) -> Any:
        words = [farm.program, *arguments, "--config", config]
        return subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)

    with (
        narrow([gateway], "50mbit"),
        start("cat", "kh://settings/film") as filler,
        contextlib.ExitStack() as disks,
    ):
        is_paced = until(lambda: total([gateway], "paced_sent_blocks_total") > 100, 10)
        for node in farm.all("storage"):
            disks.enter_context(frozen(node))
        for size, timeouts in ((4096, 1), (1 << 20, 6)):
            began, put = now(), start("cp", "-", f"kh://settings/{size}", "--timeout=2s")
            put.communicate(os.urandom(size), 120)
            took = now() - began
            print(what := f"  a put of {size} bytes ended with {put.returncode} after {took:.1f} s")
            nemesis.claim([93], bool(put.returncode) and took < 2 * timeouts + 4, what)
        has_lasted = filler.poll() is None
        filler.kill()
    if not (is_paced and has_lasted):
        raise RuntimeError("the download has not kept the link full")

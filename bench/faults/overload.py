"""A crowd offers more than the cluster can do, beside a modest client of the same tenant."""

import argparse
import collections
import json
import os
import time
from multiprocessing.pool import ThreadPool

from . import load
from .cluster import Farm, Node, shell
from .faults import stolen

CLIENTS = 30
# The modest client's part of what the cluster can do. Its 16 connections of 136 could claim 12%.
MODEST = 0.04


def counts(farm: Farm) -> collections.Counter[str]:
    """Elections, and the chunks that have been repaired."""
    sums = collections.Counter[str]()
    nodes = farm.all("catalog", "keeper")
    with ThreadPool(len(nodes)) as pool:
        for node, metrics in zip(nodes, pool.map(Node.metrics, nodes)):
            term = f"term {node.shard}"
            sums[term] = max(sums[term], int(metrics.get("catalog_term", 0)))
            sums["repaired"] += int(metrics.get("keeper_repaired_chunks_total", 0))
    return sums


def most(farm: Farm) -> list[float]:
    """The gets and the puts a second, with 480 calls in flight."""
    report = farm.bench(load.small("crowd", 4, CLIENTS, 2) | {"warmup": "1s"}, "--no-prefill")()
    return [report["classes"][it]["ops"] / 4 for it in load.SMALL]


def play(farm: Farm, level: float, seconds: int) -> bool:
    rates, before, history = most(farm), counts(farm), farm.root / "history"
    # The crowd is given 10 s to end what it has begun.
    lasts = seconds + (1 if level < 1 else 11)
    workload = load.small("modest", lasts + 4, 4, 60, (it * MODEST for it in rates))
    finish = farm.bench(workload, "--no-prefill", name="modest")
    time.sleep(1)
    workload = load.small("crowd", seconds, CLIENTS, 64, (it * level for it in rates))
    # Each stream waits its turn, so they decide the mix, which must be that of the most: a put costs three gets.
    for kind, rate in zip(workload["class"], rates):
        kind["streams"] = round(128 * rate / sum(rates))
    crowd = farm.bench(workload, "--no-prefill", "--history", history, name="crowd")()
    modest, counted = finish(), counts(farm) - before

    with history.open() as lines:
        attempts = [
            it for it in map(json.loads, lines) if it["type"] == "attempt" and it["gateway"]
        ]
    ends = [
        it["end_ns"] / 1e9 - crowd["start_unix_s"] for it in attempts if it["outcome"] == "success"
    ]
    rate = sum(seconds / 2 <= it < seconds for it in ends) / (seconds / 2)
    # The machine's speed drifts, so the most is measured on both sides.
    ceiling = (sum(rates) + sum(most(farm))) / 2
    first = int(crowd["start_unix_s"] - modest["start_unix_s"]) + 1
    during = load.waits(modest, load.SMALL, first, first + seconds - 1)
    gone = int(crowd["start_unix_s"] + max(ends) - modest["start_unix_s"])
    late = [
        it
        for it in range(gone, lasts + 4)
        if load.percentile(load.waits(modest, load.SMALL, it, it + 1)) > 100
    ]
    normal, repaired = max(late, default=gone) - gone, counted.pop("repaired", 0)
    endings = collections.Counter(it.get("error") or "success" for it in attempts)
    print(
        f"x{level:g}: goodput {rate:.0f}/s, {rate / ceiling:.0%} of {ceiling:.0f}; "
        f"modest p50 {load.percentile(during, 0.5):.0f} ms, p99 {load.percentile(during):.0f}, "
        f"{load.failures(modest)} failed, normal after {normal} s; "
        f"{counted.total()} elections, {repaired} repaired; attempts {dict(endings)}"
    )
    is_calm = not (counted.total() or repaired or load.failures(modest)) and normal <= 2
    return is_calm and rate >= 0.85 * ceiling * min(level, 1) and load.percentile(during) < 100


def main(options: argparse.Namespace) -> bool:
    """Says whether every level has met the goals."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < options.cores + 2:
        raise RuntimeError("the clients need two cores beside the servers'")
    with Farm(options.members) as farm:
        for name in ("crowd", "modest"):
            farm.bench(load.small(name, 1, 2, 2), "--duration", "100ms")()
        for node in farm.all():
            shell("taskset", "-apc", ",".join(map(str, cores[: options.cores])), node.pid)
        os.sched_setaffinity(0, cores[options.cores :])
        with stolen(farm, options.stolen):
            verdicts = [play(farm, level, options.seconds) for level in options.levels]
    return all(verdicts)

"""The workloads, and what their reports say."""

from collections.abc import Iterable
from typing import Any

from .cluster import Table

SMALL, BULK = ("small-get", "small-put"), ("bulk-get", "bulk-put")

Waits = list[tuple[float, int]]


def mixed(seconds: int, scale: float = 1) -> Table:
    """1,560 small operations a second and about 70 MB/s of bulk, beside slow and stalled streams."""

    def keys(name: str, count: int, size: Table, prefill: bool = True) -> Table:
        return {
            "name": name,
            "count": count,
            "prefill": prefill,
            "popularity": "uniform",
            "size": size,
        }

    def kind(name: str, keys: str, op: str, streams: int, **more: object) -> Table:
        return {"name": name, "keys": keys, "op": op, "streams": streams} | more

    return {
        "name": "felt",
        "seed": 1,
        "warmup": "1s",
        "duration": f"{seconds}s",
        "clients": 6,
        "connections_per_client": 4,
        "keys": [
            keys("thumbs", 3000, {"uniform": ["2KiB", "12KiB"]}),
            keys("masters", 2, {"fixed": "64MiB"}),
            keys("segments", 60, {"uniform": ["500KB", "1500KB"]}, False),
        ],
        "class": [
            kind("small-get", "thumbs", "get", 48, rate=50.0 * scale),
            kind("small-put", "thumbs", "put", 32, rate=15.0 * scale),
            kind("bulk-get", "masters", "range", 12, rate=2.0 * scale, range="1MiB"),
            kind("bulk-put", "segments", "put", 8, rate=0.4 * scale),
            kind("slow-get", "masters", "get", 6, pace="50KB/s"),
            kind("slow-put", "segments", "put", 3, pace="50KB/s"),
            kind(
                "stalled-get",
                "masters",
                "get",
                2,
                stall={"chance": 1.0, "after": "64KiB", "for": "forever"},
            ),
        ],
    }


def small(
    name: str, seconds: int, clients: int, streams: int, rates: Iterable[float] = (0, 0)
) -> Table:
    """So many gets and puts of 4 KiB a second in all, or with no rates, as many as the streams can make."""
    keys = {
        "name": "thumbs",
        "count": 2000,
        "prefill": True,
        "popularity": "uniform",
        "size": {"fixed": "4KiB"},
    }
    classes = [
        {"name": f"small-{op}", "keys": "thumbs", "op": op, "streams": streams}
        | ({"rate": rate / clients / 4} if rate else {})
        for op, rate in zip(("get", "put"), rates)
    ]
    return {
        "name": name,
        "seed": 1,
        "warmup": "0s",
        "duration": f"{seconds}s",
        "clients": clients,
        "connections_per_client": 4,
        "keys": [keys],
        "class": classes,
    }


def waits(report: Any, names: Iterable[str], start: int = 0, end: int | None = None) -> Waits:
    """Sorted pairs of a wait in ms and its count. An operation belongs to the second in which it was due."""
    return sorted(
        (us / 1000, count)
        for name in names
        for it in report["classes"][name]["seconds"][max(start, 0) : end]
        for us, count in it["latency_us"]
    )


def percentile(pairs: Waits, share: float = 0.99) -> float:
    left = sum(count for _, count in pairs) * share
    return next((ms for ms, count in pairs if (left := left - count) <= 0), 0)


def failures(report: Any) -> int:
    return sum(it["errors"] + it["wrong"] + it["unfinished"] for it in report["classes"].values())

"""The figures that a trial is judged by."""

import statistics
from collections.abc import Callable
from dataclasses import dataclass

MIB = 1 << 20

# How long after a burst has ended puts should be back to normal.
RECOVERY_S = 3


@dataclass(frozen=True)
class Figure:
    """`read` gives None for a trial that the figure does not apply to."""

    key: str
    title: str
    read: Callable[[dict], float | None]


def total(trial: dict, *fields: str) -> int:
    return sum(row[field] for row in trial["report"]["classes"].values() for field in fields)


def per_second(trial: dict, amount: float) -> float:
    return amount / trial["report"]["duration_s"]


def server_cpu_s(trial: dict) -> float:
    return sum(trial["server_cpu_s"].values())


def ratio(top: float, bottom: float) -> float | None:
    return top / bottom if bottom else None


def of_class(name: str, field: str) -> Callable[[dict], float | None]:
    return lambda trial: trial["report"]["classes"].get(name, {}).get(field)


def bulk_get_mb_s(trial: dict) -> float | None:
    moved = of_class("bulk-get", "bytes")(trial)
    return None if moved is None else per_second(trial, moved / 1e6)


def least_delivered(trial: dict) -> float | None:
    rows = [row for row in trial["report"]["classes"].values() if row["offered_bytes"]]
    return min((100 * row["bytes"] / row["offered_bytes"] for row in rows), default=None)


def reconnect(field: str) -> Callable[[dict], float | None]:
    return lambda trial: max((e[field] for e in trial["report"]["reconnects"]), default=None)


def sync_p99_ms(trial: dict) -> float | None:
    syncs = sorted(trial["sync_s"])
    return 1000 * syncs[len(syncs) * 99 // 100] if syncs else None


def each_second(trial: dict, name: str) -> list[dict]:
    """A class's seconds, without those after the end, in which operations only finish."""
    seconds = of_class(name, "seconds")(trial) or []
    return seconds[: int(trial["report"]["duration_s"])]


def collected_per_put(trial: dict) -> float | None:
    """Over the second half of the run, by when garbage should be coming due as it is made."""
    collected = trial["collected_each_second"]
    half = len(collected) // 2
    puts = sum(second["ops"] for second in each_second(trial, "small-put")[half:])
    return ratio(sum(collected[half:]), puts) or None


def around_burst(trial: dict) -> tuple[list[float], list[float]]:
    """Small puts' p99 in each second before the burst, and in each once they should have recovered.

    A second in which none succeeded counts as infinitely slow.
    """
    burst = trial["burst_s"]
    if not burst:
        return [], []
    p99s = [it["p99_ms"] if it["ops"] else float("inf") for it in each_second(trial, "small-put")]
    return p99s[: burst[0]], p99s[burst[1] + RECOVERY_S :]


def calm_p99_ms(trial: dict) -> float | None:
    before, _ = around_burst(trial)
    return statistics.median(before) if before else None


def after_burst_p99_ms(trial: dict) -> float | None:
    _, after = around_burst(trial)
    return after[0] if after else None


FIGURES = {
    figure.key: figure
    for figure in [
        Figure("get_p50_ms", "small get p50, ms", of_class("small-get", "p50_ms")),
        Figure("get_p99_ms", "small get p99, ms", of_class("small-get", "p99_ms")),
        Figure("put_p50_ms", "small put p50, ms", of_class("small-put", "p50_ms")),
        Figure("put_p99_ms", "small put p99, ms", of_class("small-put", "p99_ms")),
        Figure("new_put_p99_ms", "put of a new name p99, ms", of_class("new-put", "p99_ms")),
        Figure("sync_p99_ms", "plain sync p99, ms", sync_p99_ms),
        Figure("calm_p99_ms", "small put p99 before the burst, ms", calm_p99_ms),
        Figure("after_burst_p99_ms", "small put p99 3 s after it, ms", after_burst_p99_ms),
        Figure("collected_per_put", "chunks collected for each small put", collected_per_put),
        Figure("delivered", "least class delivered, %", least_delivered),
        Figure("ops_s", "operations a second", lambda t: per_second(t, total(t, "ops"))),
        Figure("mb_s", "MB/s", lambda t: per_second(t, total(t, "bytes") / 1e6)),
        Figure("bulk_get_mb_s", "bulk get, MB/s", bulk_get_mb_s),
        Figure("cores", "server cores busy", lambda t: per_second(t, server_cpu_s(t))),
        Figure(
            "cpu_us_op",
            "server CPU, us an operation",
            lambda t: ratio(server_cpu_s(t) * 1e6, total(t, "ops")),
        ),
        Figure(
            "cpu_s_gb",
            "server CPU, s/GB",
            lambda t: ratio(server_cpu_s(t), total(t, "bytes") / 1e9),
        ),
        Figure("idle_mib", "gateway idle, MiB", lambda t: max(t["gateway_idle_bytes"]) / MIB),
        Figure("peak_mib", "gateway peak, MiB", lambda t: max(t["gateway_peak_bytes"]) / MIB),
        Figure("streams", "streams open", lambda t: t["report"]["peak_streams"]),
        Figure("reconnect_p99_s", "99% reconnected, s", reconnect("p99_s")),
        Figure("reconnect_max_s", "all reconnected, s", reconnect("max_s")),
        Figure("errors", "failed or unfinished", lambda t: total(t, "errors", "unfinished")),
        Figure("wrong", "wrong answers", lambda t: total(t, "wrong")),
        Figure("late_ms", "late start p99, ms", lambda t: t["report"]["late_start_p99_ms"]),
        Figure("client_cores", "client cores busy", lambda t: per_second(t, t["client_cpu_s"])),
        Figure("load", "load average at the end", lambda t: t["load"]),
        Figure("client_mib", "client peak, MiB", lambda t: t["client_peak_bytes"] / MIB),
    ]
}


def digest(trial: dict) -> dict:
    """What is kept of a run: its figures, each role's CPU, and its commonest error."""
    read = {key: figure.read(trial) for key, figure in FIGURES.items()}
    figures = {key: value for key, value in read.items() if value is not None}
    figures |= {f"{role}_cpu": per_second(trial, s) for role, s in trial["server_cpu_s"].items()}
    if ops := total(trial, "ops"):
        figures |= {f"{role}_us_op": 1e6 * s / ops for role, s in trial["server_cpu_s"].items()}
    classes = trial["report"]["classes"].items()
    errors = [(n, name, why) for name, row in classes for why, n in row["reasons"].items()]
    if not errors:
        return {"figures": figures}
    count, name, why = max(errors)
    return {"figures": figures, "commonest_error": f"{count} x `{why}` in {name}"}


def values(trials: list[dict], key: str) -> list[float]:
    """A figure from each of `trials` that has it."""
    return [trial["figures"][key] for trial in trials if key in trial.get("figures", {})]


def number(value: float) -> str:
    """Three significant digits, or all of a whole number's."""
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def one_line(trial: dict) -> str:
    """Every figure as `key=value`. A control's keys start with `control_`."""
    prefix = "control_" if trial["control"] else ""
    if "failure" in trial:
        return f"{prefix}failure: {trial['failure']}"
    return " ".join(f"{prefix}{key}={number(value)}" for key, value in trial["figures"].items())

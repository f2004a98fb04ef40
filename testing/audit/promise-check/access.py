"""The access log. One process records each request that it makes, and in the end what the log has."""

import asyncio
import collections
import contextlib
import datetime
import json
import math
import random
import time
from typing import Any

from clients import S3, Command
from wire import ON_ANSWER, Error, decode

Line = dict[str, Any]
OPERATIONS = {"put", "get", "head", "delete", "copy", "list", "follow"}
SLACK_S = 0.05
CLOCK_STEP_S = 30  # Every wrong clock is off by a multiple of this.


def logged_buckets(scene: Line) -> list[str]:
    return [scene["bucket"], f"{scene['bucket']}-live"]


async def prepare(load: Any) -> None:
    run, log = Command(load.scene).run, f"kh://{load.scene['bucket']}-log"
    await run({}, "mb", log)
    await run({}, "mb", f"kh://{load.scene['bucket']}-live")
    for bucket in logged_buckets(load.scene):
        await run({}, "bucket", "set", f"kh://{bucket}", "--log-to", log)

    def record(link: Any, number: int, op: str, request: Any, start: float, answer: Any) -> None:
        """Only a request whose answer has come is known to have arrived."""
        code = getattr(answer, "code", "OK")
        is_answered = code not in ("Lost", "Cancelled")
        is_ours = op in OPERATIONS and link.token != load.scene["neighbour"]
        if is_answered and is_ours and request[1] in logged_buckets(load.scene):
            op = "put_part" if op == "put" and 15 in request else op
            has_version = code == "OK" and op in ("put", "head", "copy", "delete", "follow")
            load.record(
                t="asked",
                request=f"{number:016x}",
                gateway=next(it for it, at in load.scene["gateways"].items() if at == link.address),
                op=op,
                bucket=request[1],
                name=request[2],
                code=code,
                version=decode(answer).get(1) if has_version else None,
                clock=wall_clock() + round(link.wall_ahead_ms / 1000 / CLOCK_STEP_S) * CLOCK_STEP_S,
                start=start,
                end=time.monotonic(),
            )

    ON_ANSWER.append(record)


def wall_clock() -> float:
    return time.time() - time.monotonic()


async def ask_a_front(load: Any) -> None:
    """A get, signed or not, of a name that no other request has, and that could pass for a record."""
    name = f'asked/{next(load.ids)}"}}\n{{"operation":"gap"\\'
    call = {"limit": 10, "is_signed": random.random() < 0.5, "start": time.monotonic()}
    with contextlib.suppress(Error):
        answer = await asyncio.to_thread(S3(load.scene).exchange, call, "GET", name)
        if op := {403: "s3_refusal", 404: "get"}.get(answer.status):
            told = {"request": name, "name": name, "op": op, "clock": wall_clock()}
            load.record(
                t="asked", bucket=load.scene["bucket"], end=time.monotonic(), **call, **told
            )


async def read_back(load: Any) -> None:
    def seconds(text: str | None) -> float:
        return datetime.datetime.fromisoformat(text).timestamp() if text else math.inf

    start = time.monotonic()
    await asyncio.sleep(4)
    lines = load.scene["history"].read_bytes().split(b"\n")[:-1]
    asked = {json.loads(it)["request"] for it in lines if it.startswith(b'{"t":"asked"')}
    records, gaps = [], []
    for bucket in logged_buckets(load.scene):
        try:
            text = await Command(load.scene).run({}, "log", f"kh://{bucket}", "--json")
        except Error as error:
            load.claim([84, 182], False, f"the log cannot be read: {error}")
            return
        secrets = (load.scene[it].encode() for it in ("token", "reader", "writer", "secret_key"))
        load.claim([127, 184], not any(it in text for it in secrets), "the log has a secret")
        for it in map(json.loads, text.splitlines()):
            if it["operation"] == "gap":
                times = [seconds(it["time"]), seconds(it["until"])]
                gaps.append([bucket, it["gateway"], it["result"], *times])
            elif (request := it["name"] if "via" in it else it["request"]) in asked:
                told = [it[key] for key in ("operation", "name", "result", "version", "gateway")]
                records += [[request, *told]] * (it["operation"] != "copy_from")
    load.record(t="log", start=start, end=time.monotonic(), records=records, gaps=gaps)


def judge_log(log: Line, judge: Any) -> None:
    records = collections.defaultdict(list)
    for request, *told in log["records"]:
        records[request].append(told)
    # It would cover every later request. Only a clock that has changed leaves an end unknown.
    for _, gateway, _, _, until in log["gaps"]:
        has_leapt = last_leap(gateway, judge) > 0
        judge.check([182], until < math.inf or has_leapt, f"a gap has no end: at {gateway}", log)
    for line in (it for it in judge.lines["asked"] if it["end"] < log["start"]):
        found, is_native = records[line["request"]], "gateway" in line
        what = f"{'a native' if is_native else 'an S3'} {line['op']}"
        is_shown = found or any(is_inside(line, it, judge) for it in log["gaps"])
        judge.check([182], is_shown, f"{what} is neither in the log nor in a gap", line)
        if found and is_native:
            op, name, result, version, gateway = found[0]
            told = (len(found), op, name, result.replace("_", ""), gateway)
            is_true = told == (1, line["op"], line["name"], line["code"].lower(), line["gateway"])
            is_true &= line.get("version", version) == version
            judge.check([183], is_true, f"{what} has a false record: {line['code']} {found}", line)
    first_fault = min((it["start"] for it in judge.faults if it["start"] > began(judge)), default=0)
    for line in (it for it in judge.lines["asked"] if it["end"] < first_fault - 3):
        judge.check([182], records[line["request"]], "a record was lost with no fault", line)


def last_leap(gateway: str, judge: Any) -> float:
    """When it was back from the last change of its clock, or 0."""
    leaps = (it for it in judge.faults if it["kind"] == "wrong-clock" and gateway in it["nodes"])
    return float(max((it["end"] for it in leaps), default=0))


def began(judge: Any) -> float:
    return float(min(it["start"] for it in judge.lines["asked"][:1] + judge.lines["log"]))


def is_inside(line: Line, gap: list[Any], judge: Any) -> bool:
    """A front does not say which gateway it used, so that one's clock may have been any."""
    bucket, gateway, _, since, until = gap
    shifts, late = [0], 0
    if "gateway" not in line:
        shifts += [-240, -30, 30, 240] * any(it["kind"] == "wrong-clock" for it in judge.faults)
        late = 10 * (line["op"] == "s3_refusal")
    if until == math.inf and line["start"] > last_leap(gateway, judge):
        return False
    return (bucket, gateway) == (line["bucket"], line.get("gateway", gateway)) and any(
        since - SLACK_S < line["end"] + late + line["clock"] + it
        and line["start"] + line["clock"] + it < until + SLACK_S
        for it in shifts
    )

"""What the access log's records say, and that none can be hidden."""

import itertools
import time
from datetime import datetime
from typing import Any

from farm import CLIENTS
from teller import Teller
from telling import story, story_apart


@story(308, needs_quiet=True)
def read_a_log(it: Teller) -> None:
    log = it.elsewhere().make("--keep-old=1d", "--lock")
    other = it.make(f"--log-to={log.url()}").elsewhere().make(f"--log-to={log.url()}")
    intern = it.holder("--subject=intern", "--grant=all:*")

    def records(where: Teller, name: str, *options: str) -> list[Any]:
        lines = it.lines("log", where.url(name), f"--from={log.url()}", *options)
        return [line for line in lines if line["operation"] != "gap"]

    for gateway in it.scene["gateways"]:
        it.send("head", {1: other.bucket, 2: "first"}, via=gateway)
    version = intern.put("a", bytes(1234))
    other.must("copy", "copy", {6: it.bucket, 7: "a"})
    it.s3_must("PUT", "signed", b"bytes")
    it.unsigned("PUT", "unsigned")
    time.sleep(3)
    gateways = sorted(line["gateway"] for line in records(other, "first"))
    it.expect([303, 307], "who logged at once", gateways, sorted(it.scene["gateways"]))
    fields = "operation", "tenant", "version", "bytes"
    found = [
        (*map(line.get, fields), line["address"].split(":")[0])
        for line in records(it, "", "--subject=intern")
    ]
    it.expect([306, 308], "a subject's", found, [("put", "default", version, 1234, CLIENTS)])
    operations = [line["operation"] for line in records(it, "a") + records(other, "copy")]
    it.expect([309], "a copy's records", sorted(operations), ["copy", "copy_from", "put"])
    keys = {line["via"]["access_key"] for line in records(it, "signed")}
    it.expect([310], "the access key is logged", keys == {it.scene["access_key"]})
    refusals = [line["operation"] for line in records(it, "unsigned")]
    it.expect([310], "a front's own refusal", refusals, ["s3_refusal"])
    it.run("bucket", "set", it.url(), "--log-to=off")
    it.put("unlogged", b"")
    time.sleep(3)
    before = records(it, "")
    operations = [line["operation"] for line in sorted(before, key=lambda line: line["time"])]
    is_recorded = "change_settings" in operations[operations.index("put") :]
    it.expect([305], "a log's end", (is_recorded, records(it, "unlogged")), (True, []))
    for number, batch in enumerate(log.names(f"{it.bucket}/")):
        log.must("put" if number % 2 else "delete", batch)
    it.expect([313], "no record is hidden", all(line in records(it, "") for line in before))


@story_apart(311)
def crash_a_gateway_that_logs(it: Teller, nemesis: Any) -> None:
    log, gateway = it.elsewhere().make(), nemesis.farm.nodes["gateway-0"]
    it.make(f"--log-to={log.url()}")
    for _ in range(25):
        it.send("head", {1: it.bucket, 2: "a"}, via=gateway.name)
        time.sleep(0.2)
    gateway.kill()
    batches = [name.split("/")[1].split("_") for name in log.names() if gateway.name in name]
    ends = [round(datetime.fromisoformat(batch[0]).timestamp() * 1000) for batch in batches]
    spans = [f"{later - earlier}ms" for earlier, later in itertools.pairwise(ends)]
    it.expect([312], "the batches' spans", [batch[1] for batch in batches[1:]], spans)
    it.expect([312], f"{len(batches)} batches in five seconds are enough", len(batches) >= 4)
    nemesis.heal()

    def gaps() -> list[tuple[str, str]]:
        lines = it.lines("log", it.url("other"), "--subject=nobody")
        return [(line["gateway"], line["result"]) for line in lines]

    it.soon([311], "the gaps of a search for nothing", gaps, [(gateway.name, "missing")], 20)

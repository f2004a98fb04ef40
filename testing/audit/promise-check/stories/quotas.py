"""What a tenant's usage counts, and what its quota refuses."""

import json
import time

from teller import Teller
from telling import story
from wire import new_key


def usage(it: Teller) -> tuple[object, int, int]:
    total = it.lines("quota")[-1]
    return total["bucket"], total["objects"], total["bytes"]


def await_puts(it: Teller, promises: list[int], right: str) -> None:
    """Each is refused or fails its condition, so none adds to the usage."""

    def codes() -> set[str]:
        request = {1: it.bucket, 2: "probe", 4: {2: 1}}
        return {it.send("put", request | {3: new_key()}, via=via) for via in it.scene["gateways"]}

    it.soon(promises, "puts at every gateway", codes, {right})


@story(237)
def what_counts(it: Teller) -> None:
    own = it.holder(f"--tenant={it.bucket}", "--grant=all:*").make()
    own.put("gone", bytes(70))
    own.must("delete", "gone")
    it.expect([238], "the usage after a delete", usage(own), (None, 0, 0))
    own.run("bucket", "set", own.url(), "--keep-old=1d")
    own.put("a", bytes(1000), {5: {1: "text/plain"}})
    own.put("a", bytes(200))
    own.must("delete", "a")
    own.elsewhere().make().put("b", bytes(30))
    upload = own.run("upload", "begin", own.url("film")).strip()
    own.run("cp", "-", own.url("film"), f"--upload={upload}", "--part=1", data=bytes(4))
    it.expect([237, 246], "the total", usage(own), (None, 4, 1234))
    own.exits([235], "admin", "admin", "quota", it.bucket, "--objects=9")


@story(239, needs_quiet=True)
def a_tenant_reaches_its_quota(it: Teller) -> None:
    own = it.holder(f"--tenant={it.bucket}", "--grant=all:*").make()
    beside, quota = own.elsewhere().make(), ("admin", "quota", it.bucket)
    own.put("a", bytes(100))
    uploads = {name: own.run("upload", "begin", own.url(name)).strip() for name in "xy"}
    parts = {name: (own.url(name), f"--upload={upload}") for name, upload in uploads.items()}
    for part in parts.values():
        own.run("cp", "-", *part, "--part=1", data=b"part")
    it.run(*quota, f"--bucket={own.bucket}", "--objects=3")
    await_puts(own, [236], "StorageFull")
    it.expect([236], "a put in another bucket", beside.code("put", "a"), "OK")
    it.expect([236], "a put by another tenant", it.make().code("put", "a"), "OK")
    it.run(*quota, f"--bucket={own.bucket}", "--space=1GB")
    await_puts(own, [236], "ConditionFailed")
    it.run(*quota, "--space=0")
    await_puts(beside, [239], "StorageFull")
    key = {3: new_key(dated=False)}
    codes = [
        own.code("put", "a", key, b"less"),
        own.code("copy", "b", {6: own.bucket, 7: "a"}),
        own.code("create_multipart", "c"),
    ]
    it.expect([239], "writes at the quota", codes, ["StorageFull"] * 3)
    own.exits([240, 242], "reached its quota", "cp", "-", *parts["x"], "--part=2")
    own.exits([243], "outcome is unknown", "cp", "-", own.url("d"), "--idempotency-key=d")
    own.exits([241], 0, "upload", "finish", *parts["x"], "--parts=1")
    own.exits([241], 0, "upload", "abort", *parts["y"])
    it.expect([241], "a list", own.names(), ["a", "x"])
    it.expect([246], "the policy has it", f"for tenant {it.bucket}" in it.run("admin", "policy"))
    status = json.loads(it.command("admin", "status", "--json")[1])
    it.expect(
        [246], "the status warns", any(it.bucket in line["message"] for line in status["warnings"])
    )
    it.soon([238], "the usage after an abort", lambda: usage(own), (None, 3, 104), 17)
    it.run(*quota)
    await_puts(own, [236], "ConditionFailed")
    found = own.code("put", "a", key, b"less"), own.get("a")
    it.expect([243], "the refused key, once there is room", found, ("OK", b"less"))


@story(244, needs_quiet=True)
def overshoot_a_quota(it: Teller) -> None:
    own = it.holder(f"--tenant={it.bucket}", "--grant=all:*").make()
    it.run("admin", "quota", it.bucket, "--objects=1")
    time.sleep(3)
    own.put("first", b"")
    reached, late = time.monotonic(), 0.0
    while (sent := time.monotonic() - reached) < 6:
        late = sent if own.code("put", str(sent)) == "OK" else late
        time.sleep(0.1)
    # Half a second is left for the keeper's and the gateways' own calls.
    it.expect([244], f"the last put that is let in, {late:.1f} s late, is in time", late < 2.5)

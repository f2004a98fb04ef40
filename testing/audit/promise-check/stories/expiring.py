"""The operator's expiry rules, and an owner's lifecycle rules."""

import time

from teller import Teller
from telling import story
from wire import decode


def lifecycle(action: str, scope: str = "<Prefix>tmp/</Prefix>") -> str:
    rule = f"<ID>own</ID><Status>Enabled</Status><Filter>{scope}</Filter>{action}"
    return f"<LifecycleConfiguration><Rule>{rule}</Rule></LifecycleConfiguration>"


@story(248, needs_quiet=True)
def rules_go_by_age(it: Teller) -> None:
    rules = {"due/": "8s", "due/long/": "1d", "spared/": "8s"}
    it.make()
    for prefix, after in rules.items():
        it.run("admin", "expire", it.url(prefix), f"--after={after}")
    for name in ("due/long/a", "due/again", "spared/a"):
        it.put(name, b"first")
    it.run("admin", "expire", it.url("spared/"), "--never")
    it.expect([251], "the operator's rules through S3", it.s3("GET", "?lifecycle").status, 404)
    it.s3_must("DELETE", "?lifecycle")
    time.sleep(4)
    written = time.monotonic()
    it.put("due/again", b"second")
    it.soon([248, 251], "a rewritten object", lambda: it.get("due/again"), "NotFound", 30)
    it.expect([248], "it started afresh", time.monotonic() - written >= 8)
    it.expect([248], "what is left", it.names(), ["spared/a"])


@story(220, needs_quiet=True)
def a_rule_waits_for_a_lock(it: Teller) -> None:
    old = it.make("--keep-old=8s", "--lock").put("a", b"old")
    revision = decode(it.send("configure", {1: it.bucket}))[1]
    rule = it.send("configure", {1: it.bucket, 2: revision, 5: {1: {1: "soon", 5: 1000}}})
    it.expect([220], "the rule is taken", isinstance(rule, bytes))
    replaced = time.monotonic()
    it.put("a", b"new")
    it.soon([220], "a version whose lock has ended", lambda: it.get("a", old), "VersionGone", 30)
    it.expect([155, 220], "it lasted as long as its lock", time.monotonic() - replaced >= 8)


@story(250)
def rules_that_are_refused(it: Teller) -> None:
    days, old = "<Expiration><Days>1</Days></Expiration>", "NoncurrentVersionExpiration"
    newer = "<NoncurrentDays>1</NoncurrentDays><NewerNoncurrentVersions>3</NewerNoncurrentVersions>"
    move = "<Transition><Days>1</Days><StorageClass>GLACIER</StorageClass></Transition>"
    it.make()
    for xml in (
        lifecycle("<Expiration><Date>2099-01-01T00:00:00Z</Date></Expiration>"),
        lifecycle(days + move),
        lifecycle(f"<{old}>{newer}</{old}>"),
        lifecycle(days, "<Tag><Key>a</Key><Value>b</Value></Tag>"),
        lifecycle(days, "<ObjectSizeLessThan>9</ObjectSizeLessThan>"),
        lifecycle(days + "<Unless>kept</Unless>"),
    ):
        found = it.s3("PUT", "?lifecycle", xml).status >= 400, it.s3("GET", "?lifecycle").status
        it.expect([250, 355], f"the rule {xml[66:140]}", found, (True, 404))
    it.s3_must("PUT", "?lifecycle", lifecycle(days))
    it.run("rb", it.url())
    it.expect([251], "a later bucket's rules", it.make().s3("GET", "?lifecycle").status, 404)

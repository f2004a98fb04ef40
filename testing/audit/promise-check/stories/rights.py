"""What each verb of a token allows, and that nothing less will do."""

from errands import Dropped
from teller import Teller
from telling import story
from wire import new_key

VERBS = ["read", "write", "delete", "list", "manage"]
REFUSED = "not allowed"


def takes(it: Teller, promise: int, verbs: str, *command: object) -> None:
    """It fails and changes nothing with all the verbs but any one of these, and works with just these."""
    before = it.versions(), it.lines("bucket", "show", it.url())
    for verb in verbs.split(","):
        others = ",".join(other for other in VERBS if other != verb)
        it.granted(others).exits([promise], REFUSED, *command)
    after = it.versions(), it.lines("bucket", "show", it.url())
    it.expect([promise], f"the bucket after a refused {command[0]}", after, before)
    it.granted(verbs).exits([promise], 0, *command)


@story(212)
def rights_to_versions(it: Teller) -> None:
    it.make("--keep-old=1d")
    old = f"--version={it.put('a', b'old')}"
    it.put("a", b"new")
    takes(it, 212, "list", "ls", "--versions", it.url())
    takes(it, 212, "read", "cat", it.url("a"), old)
    takes(it, 228, "read,write", "set", it.url("a"), "--attribute=a=b")
    if it.is_quiet:  # Under faults, the thief's story judges an undo.
        takes(it, 228, "list,read,write", "undo", it.url("a"), old)
    takes(it, 212, "delete,manage", "rm", it.url("a"), old)
    takes(it, 212, "delete,manage", "bucket", "set", it.url(), "--keep-old=1h")


@story(213)
def a_thief_does_nothing_for_good(it: Teller) -> None:
    thief = it.make("--keep-old=1d").granted("read,write,delete")
    version = it.put("a", b"master", {5: {1: "video/master"}})
    revision = {1: it.bucket, 2: 1}
    attempts = {
        "a removal": thief.code("remove_version", "a", {4: version}),
        "a shorter time": thief.send("configure", revision | {6: {1: 1}}),
        "a rule": thief.send("configure", revision | {5: {1: {1: "rule", 5: 1}}}),
        "the bucket's end": thief.send("delete_bucket", {1: it.bucket, 2: new_key()}),
    }
    it.expect([213], "a thief's attempts", attempts, dict.fromkeys(attempts, "Forbidden"))
    for edit in ({4: "text/junk"}, {3: True}, {6: {2: {1: "a", 2: "b"}}}, {7: {1: "etag"}}):
        code = thief.code("set", "a", {5: edit | {8: True}})
        it.expect([213, 232], f"the edit {edit} in place", code, "Invalid")
    thief.put("a", b"junk")
    thief.must("delete", "a")
    status, _, said = it.command("undo", it.url("a"), f"--version={version}")
    it.expect([225], "an undo says that a name at rest has changed", status == 4, False)
    if status:
        raise Dropped(said)
    found = it.get("a"), it.metadata("a")
    it.expect([213], "what is put back", found, (b"master", ("video/master", {})))


@story(456)
def no_grant_no_answer(it: Teller) -> None:
    absent, own = it.make("--feed").elsewhere(), it.elsewhere().make()
    it.put("shut/a", b"secret")
    for gateway in it.scene["gateways"]:  # So that it is cached, and can be guessed.
        for _ in range(4 * it.is_quiet):
            it.send("get", {1: it.bucket, 2: "shut/a"}, via=gateway)
    strangers = {
        456: it.holder(f"--grant=all:{own.bucket}"),
        272: it.granted("read,write,delete,list", "/open/"),
        430: it.holder("--admin"),
    }
    ops = "get head probe put delete list list_versions watch create_multipart follow".split()
    for promise, stranger in strangers.items():
        for bucket, name in [(it.bucket, "shut/a"), (it.bucket, "shut/b"), (absent.bucket, "a")]:
            codes = {op: stranger.code(op, name, {1: bucket}) for op in ops}
            target = own.bucket if promise == 456 else it.bucket
            codes["copy"] = stranger.code("copy", "open/a", {1: target, 6: bucket, 7: name})
            wrong = {op: code for op, code in codes.items() if code != "Forbidden"}
            it.expect([123, promise], "what is not forbidden with no grant", wrong, {})
    listed = [bucket["name"] for bucket in strangers[456].lines("ls")]
    it.expect([456], "the buckets that one grant shows", listed, [own.bucket])
    used = [line["bucket"] for line in strangers[456].lines("quota") if line["bucket"]]
    it.expect([235], "the usage that one grant shows", used, [own.bucket])
    it.expect([123], "the object afterwards", it.get("shut/a"), b"secret")


@story(304, needs_quiet=True)
def rights_to_a_log(it: Teller) -> None:
    log, needed = it.make().elsewhere().make(), ["manage", "read", "list"]
    command = "bucket", "set", it.url(), f"--log-to={log.url('in/')}"

    def holder(verbs: list[str], there: str) -> Teller:
        grants = f"{','.join(verbs)}:{it.bucket}", f"write:{log.bucket}/{there}"
        return it.holder(*(f"--grant={grant}" for grant in grants))

    for verb in needed:
        holder([other for other in VERBS if other != verb], "in/").exits([304], REFUSED, *command)
    holder(VERBS, "out/").exits([304], REFUSED, *command)
    for wrong in (it, it.elsewhere()):
        it.exits([304], "", *command[:3], f"--log-to={wrong.url()}")
    it.expect([304], "a refused log", it.lines("bucket", "show", it.url())[0]["log_to"], None)
    holder(needed, "in/").exits([304], 0, *command)
    it.granted("all").exits([306], REFUSED, "log", it.url())
    reader = it.holder(f"--grant=read,list:{log.bucket}", f"--grant=write:{it.bucket}/a")
    reader.exits([306], 0, "log", it.url())


@story(432)
def revoke_a_subject(it: Teller) -> None:
    subject = f"--subject={it.make().bucket}"
    it.put("a", b"secret")

    def answers(holder: Teller) -> set[object]:
        return {holder.send("get", {1: it.bucket, 2: "a"}, via=via) for via in it.scene["gateways"]}

    early = it.holder(subject, "--grant=read:*")
    it.expect([123], "a token at first", answers(early), {b"secret"})
    it.run("admin", "revoke", subject)
    it.expect([431], "a revoked token", answers(early), {"Unauthenticated"})
    late = it.holder(subject, "--grant=read:*")
    it.expect([432], "its subject's later token", answers(late), {"Unauthenticated"})
    it.run("admin", "revoke", subject, "--undo")
    if it.is_quiet:
        it.soon([432], "after --undo", lambda: answers(late), {b"secret"})

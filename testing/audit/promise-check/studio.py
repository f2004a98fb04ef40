"""Scenes on a quiet cluster: live uploads that rest, what the access log sees, and a mirrored folder."""

import asyncio
import base64
import datetime
import hashlib
import http.client
import json
import signal
import time
import urllib.parse
from typing import Any

from clients import S3, Native
from content import body
from farm import shell
from live_clients import Follower, Interfaces, Upload
from overrides import apart
from probes import code_of

RESTS_S = 34  # Longer than followers wait for a writer that is away.


class Viewer:
    """As much of a load as the interfaces need."""

    def __init__(self, scene: Any) -> None:
        self.scene = scene | {"fronts": {"s3-0": scene["fronts"]["s3-0"]}}
        self.native = Native(scene)


async def restart_in_turn(nemesis: Any, role: str) -> None:
    for node in nemesis.farm.all(role):
        node.signal(nemesis.random.choice([signal.SIGKILL, signal.SIGTERM]))
        node.reap()
        node.start()
        await asyncio.to_thread(nemesis.heal)


async def rest_through_restarts(nemesis: Any, role: str) -> None:
    """Each writer flushes, and then rests while the nodes restart. More followers come afterwards."""
    # The rig's `abandon_after` is shorter than the minute after which an idle checkpoint is renewed.
    for config in (it.home / "config.toml" for it in nemesis.farm.all("keeper")):
        config.write_text(config.read_text().replace('abandon_after = "30s"', ""))
    await restart_in_turn(nemesis, "keeper")
    clients, followers = Interfaces(Viewer(nemesis.scene)), []
    shell(*nemesis.farm.command("mb", f"kh://{clients.bucket}"))
    uploads = [
        Upload(by, "saved", content, body(content, 90_000), produced=40_000)
        for content, by in enumerate(["command", "exec", "http", "python"])
    ]
    writes = [asyncio.create_task(code_of(clients.write(it.by, it), 200)) for it in uploads]

    async def follow(when: str) -> None:
        for upload in uploads:
            for by in ("command", "http", "python"):
                call = clients.follow(upload.by, follower := Follower(by, 0, None))
                what = f"{when} {by} follower of a resting {upload.by} writer"
                followers.append((what, upload, follower, asyncio.create_task(code_of(call, 200))))
        await asyncio.sleep(4)
        for what, upload, follower, _ in followers:
            has_all = follower.data == upload.data[: upload.produced]
            nemesis.claim([172], has_all, f"{what} has {len(follower.data)} bytes")

    await follow("an early")
    await restart_in_turn(nemesis, role)
    await asyncio.sleep(RESTS_S)
    await follow("a late")
    for upload in uploads:
        upload.produced, upload.is_complete = len(upload.data), True
    for upload, code in zip(uploads, await asyncio.gather(*writes)):
        nemesis.claim([70, 85], code == "OK", f"a resting {upload.by} writer got {code}")
    for what, upload, follower, task in followers:
        code = await task
        nemesis.claim(
            [173, 261], (code, bytes(follower.data)) == ("OK", upload.data), f"{what} got {code}"
        )


@apart(173)
async def live_uploads_rest_while_gateways_restart(nemesis: Any) -> None:
    await rest_through_restarts(nemesis, "gateway")


@apart(173)
async def live_uploads_rest_while_storage_restarts(nemesis: Any) -> None:
    await rest_through_restarts(nemesis, "storage")


def fetch(method: str, url: str, **headers: str) -> http.client.HTTPResponse:
    host = urllib.parse.urlsplit(url).netloc
    connection = http.client.HTTPConnection(host, timeout=20)
    connection.request(method, url.partition(host)[2], headers=headers | {"connection": "close"})
    (answer := connection.getresponse()).read()
    return answer


def signed(nemesis: Any, method: str, target: str, data: bytes = b"", **headers: str) -> Any:
    path, _, query = target.partition("?")
    bucket, _, name = path.partition("/")
    headers = {key.replace("_", "-"): it for key, it in headers.items()}
    if data:
        headers["content-md5"] = base64.b64encode(hashlib.md5(data).digest()).decode()
    pairs = dict(urllib.parse.parse_qsl(query, keep_blank_values=True))
    call = {"limit": 20, "bucket": bucket}
    return S3(nemesis.scene).exchange(call, method, name, pairs, data, headers)


def presign(nemesis: Any, url: str, *options: str) -> str:
    front = nemesis.random.choice(list(nemesis.scene["fronts"].values()))
    command = nemesis.farm.command("presign", url, f"--endpoint=http://{front}", *options)
    return str(shell(*command)).strip()


def start_a_log(farm: Any) -> None:
    for bucket in ("kh://audit", "kh://films"):
        shell(*farm.command("mb", bucket))
    shell(*farm.command("bucket", "set", "kh://films", "--log-to=kh://audit"))


@apart(182, 184, 192, 193)
def every_kind_of_s3_request_is_logged(nemesis: Any) -> None:
    """The requests come one at a time, so each one's record is known by when it began."""
    start_a_log(farm := nemesis.farm)
    asked = []

    def ask(what: str, send: Any, *request: Any, **headers: str) -> Any:
        start, answer = time.time(), send(*request, **headers)
        time.sleep(0.1)
        asked.append((f"{what} that got {answer.status}", start - 0.002, time.time() - 0.002))
        return answer

    for target in [
        "",
        "?location",
        "?acl",
        "?cors",
        "?policy",
        "?versioning",
        "?logging",
        "?uploads",
    ]:
        ask(f"a GET of the bucket{target}", signed, nemesis, "GET", f"films/{target}")
    for method, target in [("HEAD", ""), ("PUT", "a"), ("GET", "a?acl"), ("GET", "a?torrent")]:
        ask(f"a {method} of /{target}", signed, nemesis, method, f"films/{target}")
    copy = {"x_amz_copy_source": "films/a"}
    ask("a copy out", signed, nemesis, "PUT", "audit/copy", **copy)
    ask(
        "a refused copy out",
        signed,
        nemesis,
        "PUT",
        "audit/copy",
        **copy,
        x_amz_copy_source_if_match='"0"',
    )
    encrypted = {"x_amz_server_side_encryption": "AES256"}
    status = ask("an encrypted put", signed, nemesis, "PUT", "films/b", **encrypted).status
    nemesis.claim([193], status == 501, f"a put that asks for AES256 got {status}")
    rules = ["--cache-control=*.mpd=max-age=1", "--cache-control=*=max-age=9"]
    prefix, single = (
        presign(nemesis, "kh://films/", "--prefix", *rules),
        presign(nemesis, "kh://films/a", "--latest"),
    )
    for name, right in {"a": "max-age=9", "none": "no-store"}.items():
        found = ask("a GET by a prefix", fetch, "GET", prefix + name).getheader("cache-control")
        nemesis.claim([192], found == right, f"{name} has the Cache-Control {found}")
    ask("a PUT by a prefix for GET", fetch, "PUT", f"{prefix}a")
    ask("a GET beyond a prefix", fetch, "GET", f"{prefix}../a")
    ask("a DELETE by a URL for GET", fetch, "DELETE", single)
    preflight = {"origin": "http://site", "access-control-request-method": "GET"}
    ask("a preflight", fetch, "OPTIONS", single, **preflight)
    shell(*farm.command("presign", "--revoke", prefix))
    ask("a GET by a revoked prefix", fetch, "GET", f"{prefix}a")
    expired = presign(nemesis, "kh://films/", "--prefix", "--expires=1s")
    time.sleep(2.1)
    ask("a GET by an expired prefix", fetch, "GET", f"{expired}a")
    time.sleep(3)
    log = shell(*farm.command("log", "kh://films", "--json"))
    times = [datetime.datetime.fromisoformat(json.loads(it)["time"]) for it in log.splitlines()]
    for what, start, end in asked:
        is_logged = any(start < it.timestamp() < end for it in times)
        nemesis.claim([182], is_logged, f"{what} left no record")
    secrets = [max(it.split("/"), key=len) for it in (prefix, expired)] + [single[-40:]]
    nemesis.claim([184], not any(it in log for it in secrets), "the log has a URL's secret")


@apart(182, 185)
async def log_that_cannot_be_saved(nemesis: Any) -> None:
    """Its bucket is gone until the buffer has overflowed. Records and gaps must add up."""
    start_a_log(farm := nemesis.farm)
    count = 6000
    await asyncio.sleep(3)
    shell(*farm.command("rm", "-r", "kh://audit"))
    shell(*farm.command("rb", "kh://audit"))
    link = await Native(nemesis.scene).link({})
    request = {1: "films", 2: "n" * 900}
    codes = {await code_of(link.call("head", request), 1) for _ in range(count)}
    nemesis.claim([185], codes == {"NotFound"}, f"beside a full log, heads got {codes}")
    metrics = [it.metrics() for it in farm.all("gateway")]
    for name in ("access_log_failed_saves_total", "access_log_dropped_records_total"):
        nemesis.claim([314], any(it.get(name) for it in metrics), f"{name} has not risen")
    shell(*farm.command("mb", "kh://audit"))
    await asyncio.sleep(6)
    log = [
        json.loads(it) for it in shell(*farm.command("log", "kh://films", "--json")).splitlines()
    ]
    kept = sum(it["operation"] == "head" for it in log)
    dropped = sum(it.get("records", 0) for it in log)
    what = f"of {count} requests, {kept} are logged and {dropped} were dropped"
    nemesis.claim([182, 311], dropped and kept + dropped == count, what)


@apart(187, 190)
def mirror_a_folder_in_parts(nemesis: Any) -> None:
    """Each round changes only tags, headers or the ETag of some names, and never their bytes."""
    farm, names = nemesis.farm, [*"abcdef"]

    def describe(target: str) -> Any:
        answer = signed(nemesis, "GET", target)
        headers = ("etag", "content-type", "cache-control", "x-amz-meta-take")
        tags = signed(nemesis, "GET", f"{target}?tagging").data
        return answer.status == 200 and (answer.data, [*map(answer.getheader, headers)], tags)

    def mirror_and_compare() -> None:
        for part in range(3):
            options = [f"--part={part + 1}/3", f"--dest-config={farm.dir / 'client.toml'}"]
            shell(
                *farm.command(
                    "mirror", "kh://east/in", "kh://west/out", "--once", "--delete", *options
                )
            )
        for name in names:
            east, west = describe(f"east/in/{name}"), describe(f"west/out/{name}")
            nemesis.claim(
                [187, 190, 284, 287], east == west, f"{name} is {east}, and its copy {west}"
            )
        listed = shell(*farm.command("ls", "-r", "kh://west"))
        is_apart = "outside" in listed and "inland" not in listed
        nemesis.claim([187, 287], is_apart, f"the mirror has left its folder: {listed}")

    shell(*farm.command("mb", "kh://east", "--feed"))
    shell(*farm.command("mb", "kh://west"))
    for target in ["east/inland", "west/outside", *(f"east/in/{it}" for it in names)]:
        signed(nemesis, "PUT", target, b"frames", x_amz_tagging="state=new")
    mirror_and_compare()
    tags = b"<Tagging><TagSet><Tag><Key>state</Key><Value>done</Value></Tag></TagSet></Tagging>"
    signed(nemesis, "PUT", "east/in/a?tagging", tags)
    signed(nemesis, "DELETE", "east/in/b?tagging")
    signed(nemesis, "PUT", "east/in/c", b"frames", cache_control="no-cache", x_amz_meta_take="2")
    signed(nemesis, "DELETE", "east/in/d")
    begun = signed(nemesis, "POST", "east/in/e?uploads", x_amz_tagging="state=new")
    upload = f"east/in/e?uploadId={S3.field(begun, 'UploadId')}"
    etag = signed(nemesis, "PUT", f"{upload}&partNumber=1", b"frames").getheader("etag")
    part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    signed(
        nemesis,
        "POST",
        upload,
        f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode(),
    )
    mirror_and_compare()

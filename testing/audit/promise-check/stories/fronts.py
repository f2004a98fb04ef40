"""S3's versions, locks, tags and copies, as a signed client sees them."""

import time

from clients import S3
from teller import Teller
from telling import story

TAGS = "<Tagging><TagSet><Tag><Key>state</Key><Value>done</Value></Tag></TagSet></Tagging>"


def versioning(status: str, more: str = "") -> str:
    return f"<VersioningConfiguration><Status>{status}</Status>{more}</VersioningConfiguration>"


def lock(mode: str) -> str:
    rule = f"<Rule><DefaultRetention><Mode>{mode}</Mode><Days>2</Days></DefaultRetention></Rule>"
    enabled = "<ObjectLockEnabled>Enabled</ObjectLockEnabled>"
    return f"<ObjectLockConfiguration>{enabled}{rule}</ObjectLockConfiguration>"


def date(days: float) -> str:
    return time.strftime("%FT%TZ", time.gmtime(time.time() + days * 86_400))


@story(364)
def versions_through_s3(it: Teller) -> None:
    it.make().s3_must("PUT", "?versioning", versioning("Enabled"))
    it.expect([364], "the time", it.lines("bucket", "show", it.url())[0]["keep_old"], "forever")
    kept = it.s3_must("PUT", "a", b"kept").getheader("x-amz-version-id")
    marker = it.s3_must("DELETE", "a").getheader("x-amz-version-id")
    it.s3_must("DELETE", f"a?versionId={marker}")
    it.expect([364], "after its marker's removal", it.get("a"), b"kept")

    def described() -> list[str]:
        return [*map(it.s3("HEAD", "a").getheader, ("x-amz-version-id", "last-modified", "etag"))]

    before = described()
    time.sleep(1.1)
    it.s3_must("PUT", "a?tagging", TAGS)
    it.expect([369], "after tagging", (described(), len(it.versions())), (before, 1))
    it.s3_must("PUT", "?versioning", versioning("Suspended"))
    for data in (b"replaced", b"null"):
        it.s3_must("PUT", "a", data)
    found = [it.s3("GET", f"a?versionId={version}").data for version in (kept, "null")]
    it.expect([368], "while suspended", (found, len(it.versions())), ([b"kept", b"null"], 2))
    it.s3_must("PUT", "a", x_amz_copy_source=f"{it.bucket}/a?versionId={kept}")
    it.expect([370], "an old version that is copied back", it.get("a"), b"kept")


@story(365)
def retention_through_s3(it: Teller) -> None:
    it.s3_must("PUT", x_amz_bucket_object_lock_enabled="true")
    it.s3_must("PUT", "?object-lock", lock("COMPLIANCE"))
    native = it.put("native", b"master")
    own = {"x_amz_object_lock_mode": "COMPLIANCE", "x_amz_object_lock_retain_until_date": date(1)}
    it.s3_must("PUT", "short", b"master", **own)
    for promise, name in {219: "native", 366: "short"}.items():
        until = it.s3("HEAD", name).getheader("x-amz-object-lock-retain-until-date", "")
        it.expect([promise], f"{name} has the default", date(1.9) < until < date(2.1))
    it.expect([219], "a removal", it.code("remove_version", "native", {4: native}), "Forbidden")
    for target, xml in {
        "?object-lock": lock("GOVERNANCE"),
        "native?legal-hold": "<LegalHold><Status>ON</Status></LegalHold>",
        "?versioning": versioning("Enabled", "<MfaDelete>Enabled</MfaDelete>"),
    }.items():
        it.expect([365], f"{xml} is refused", it.s3("PUT", target, xml).status >= 400)
    retention = {16: {1: int(time.time() + 9 * 86_400) * 1000, 2: 9 * 86_400_000}}
    code = it.granted("read,write,delete,list").code("put", "held", retention)
    it.expect([366], "a retention with no right", (code, it.get("held")), ("Forbidden", "NotFound"))


@story(354)
def what_a_front_does_not_do(it: Teller) -> None:
    version = it.make().put("a", b"old")
    for target in ("?logging", "?website", "?replication", "?notification", "?accelerate"):
        it.expect([354], f"a PUT of {target}", it.s3("PUT", target, "<A/>").status, 501)
    for method, target in [("PUT", "a?append"), ("DELETE", "a?versionid=1"), ("PUT", "a?Tagging")]:
        found = it.s3(method, target).status >= 400, it.versions()
        it.expect([355], f"a {method} of {target}", found, (True, [version]))


@story(379)
def one_object_by_two_protocols(it: Teller) -> None:
    it.make().put("native", b"bytes")
    etag = it.s3_must("HEAD", "native").getheader("etag")
    it.s3_must("PUT", "copy", x_amz_copy_source=f"{it.bucket}/native")
    found = etag[-3:], it.s3("HEAD", "copy").getheader("etag")
    it.expect([379], "a native ETag, and its copy's", found, ('-1"', etag))
    it.s3_must("PUT", "a", b"a", cache_control="no-cache", x_amz_meta_take="2", content_type="a/b")
    right = "a/b", {"http:cache-control": "no-cache", "take": "2"}
    it.expect([379], "headers as attributes", it.metadata("a"), right)
    upload = f"a?uploadId={S3.field(it.s3_must('POST', 'a?uploads'), 'UploadId')}"
    copied = it.s3_must("PUT", f"{upload}&partNumber=1", x_amz_copy_source=f"{it.bucket}/a")
    it.put("a", b"newer")
    part = f"<Part><PartNumber>1</PartNumber><ETag>{S3.field(copied, 'ETag')}</ETag></Part>"
    answer = it.s3("POST", upload, f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>")
    it.expect([370], "parts of a changed object", (answer.status, it.get("a")), (409, b"newer"))


@story(376)
def past_the_limits_of_a_front(it: Teller) -> None:
    it.make().put("a", b"a")
    for count, is_taken in {240: True, 260: False}.items():
        status = it.s3("GET", "a", b"", **{f"x_{number}": "x" for number in range(count)}).status
        it.expect([376], f"{count} headers are taken", status == 200, is_taken)
    for size, is_taken in {6000: True, 8000: False}.items():
        rule = f"<AllowedOrigin>{'x' * size}</AllowedOrigin><AllowedMethod>GET</AllowedMethod>"
        xml = f"<CORSConfiguration><CORSRule>{rule}</CORSRule></CORSConfiguration>"
        status = it.s3("PUT", "?cors", xml).status
        it.expect([376], f"a setting of {size} bytes is taken", status == 200, is_taken)

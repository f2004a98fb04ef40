"""What strangers and the bearers of URLs can do through a front."""

import json
import time
from collections.abc import Iterator

from teller import Teller
from telling import story


def policy(it: Teller, **more: object) -> str:
    statement = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject"}
    resource = {"Resource": f"arn:aws:s3:::{it.bucket}/open/*"}
    return json.dumps({"Statement": [statement | resource | more]})


@story(361)
def publish_a_bucket(it: Teller) -> None:
    old, _ = it.make("--keep-old=1d").put("a", b"secret"), it.put("a", b"public")
    status = it.s3("PUT", "b", b"b", x_amz_acl="public-read").status
    it.expect([362], "a public put, in private", (status >= 400, it.get("b")), (True, "NotFound"))
    found = it.s3("PUT", "?acl", x_amz_acl="public-read").status, it.unsigned("GET", "a")
    it.expect([361], "a public ACL, and then a stranger's get", found, (501, 403))
    it.s3_must("PUT", "?policy", policy(it, Resource=f"arn:aws:s3:::{it.bucket}/*").encode())
    status = it.s3("PUT", "b", b"b", x_amz_acl="private").status
    it.expect([362], "a private put, in public", (status >= 400, it.get("b")), (True, "NotFound"))
    it.expect([361], "a stranger's get", it.unsigned("GET", "a"), 200)
    for target in ("", "?versions", "?uploads", "?acl", "?policy", "a?tagging"):
        it.expect([361], f"a stranger's get of /{target}", it.unsigned("GET", target), 403)
    for method in ("GET", "HEAD"):
        it.expect([367], "a stranger's version", it.unsigned(method, f"a?versionId={old}"), 403)
    answer = it.fetch("GET", f"{it.presign('', '--prefix')}a?versionId={old}")
    it.expect([367], "a prefix's URL gives no old version", answer.data != b"secret")
    it.run("rm", "-r", "--all-versions", it.url())
    it.run("rb", it.url())
    it.holder(f"--tenant={it.bucket}", "--grant=all:*").make().put("a", b"secret")
    it.expect([363], "another tenant's object is hidden", it.unsigned("GET", "a") in (403, 404))
    it.make().put("a", b"secret")
    it.expect([361], "a later bucket of the name", it.unsigned("GET", "a"), 403)


@story(355)
def policies_that_are_refused(it: Teller) -> None:
    it.make().put("open/a", b"secret")
    for text in (
        policy(it, Action=["s3:GetObject", "s3:PutObject"]),
        policy(it, Action="s3:*"),
        policy(it, Effect="Deny"),
        policy(it, Principal={"AWS": "arn:aws:iam::1:root"}),
        policy(it, Condition={"IpAddress": {"aws:SourceIp": "192.0.2.0/24"}}),
        policy(it, NotResource=f"arn:aws:s3:::{it.bucket}/open/a"),
    ):
        found = it.s3("PUT", "?policy", text).status >= 400, it.unsigned("GET", "open/a")
        it.expect([355, 361], f"the policy {text}", found, (True, 403))
    rule = "<AllowedOrigin>http://site</AllowedOrigin><AllowedMethod>GET</AllowedMethod>"
    it.s3_must(
        "PUT", "?cors", f"<CORSConfiguration><CORSRule>{rule}</CORSRule></CORSConfiguration>"
    )
    it.expect(
        [363], "a stranger under CORS", it.unsigned("GET", "open/a", origin="http://site"), 403
    )
    for origin, right in {"http://site": "http://site", "http://other": None}.items():
        allowed = it.s3("GET", "open/a", origin=origin).getheader("access-control-allow-origin")
        it.expect([363], "the origin that a signed get allows", allowed, right)


@story(357)
def urls_reach_no_further(it: Teller) -> None:
    it.make().put("secret", b"secret")
    it.expect([356], "a URL lasts an hour", "X-Amz-Expires=3600&" in it.presign("secret"))
    it.exits([356], "week", "presign", it.url("secret"), "--expires=8d")
    url = it.presign("in/", "--prefix", "--method=GET,PUT")
    for name in ("../secret", "%2e%2e/secret", "a/..%2f..%2fsecret", "./a"):
        statuses = {it.fetch(method, url + name).status for method in ("GET", "PUT")}
        it.expect([357], f"{name} is refused", statuses <= {400, 403})
    it.fetch("PUT", f"{url}copy", x_amz_copy_source=f"{it.bucket}/secret")
    it.expect([129, 357], "the names afterwards", it.names(), ["secret"])
    it.expect([129], "a put by the URL", it.fetch("PUT", f"{url}a.mp4", b"film").status, 200)
    it.expect([359], "its type", it.metadata("in/a.mp4")[0], "video/mp4")


@story(358)
def revoke_in_the_middle_of_a_put(it: Teller) -> None:
    url = it.make().presign("", "--prefix", "--method=PUT")

    def body() -> Iterator[bytes]:
        yield b"early"
        time.sleep(0.3)
        it.run("presign", "--revoke", url)
        yield b"late"

    status = it.fetch("PUT", f"{url}a", body(), content_length="9").status
    it.expect([358], "a put that ends later", (status, it.get("a")), (403, "NotFound"))
    it.run("rb", it.url())
    it.expect([358], "in a later bucket", it.make().fetch("PUT", f"{url}a", b"a").status, 403)

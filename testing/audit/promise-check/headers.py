"""The S3 front's conditions and ACLs, asked as the guide describes them."""

import email.utils
import json
import os
import time
from typing import Any

from clients import S3
from faults import fault


@fault(108, 130, 147)
def conditions_at_the_fronts(nemesis: Any) -> None:
    """Each request goes to any front. A write that is refused must leave the object as it was."""
    client, bucket = S3(nemesis.scene), f"headers-{os.urandom(8).hex()}"

    def send(method: str, name: str, data: bytes = b"", query: Any = None, **headers: str) -> Any:
        headers = {key.replace("_", "-"): it for key, it in headers.items()}
        return client.exchange({"limit": 45, "bucket": bucket}, method, name, query, data, headers)

    made = [send("PUT", *it) for it in [("", b""), ("source", b"source"), ("a", b"old")]]
    if any(it.status != 200 for it in made):
        raise RuntimeError(f"the objects cannot be made: {[it.status for it in made]}")
    tag, other = made[-1].getheader("etag"), f'"{"0" * 32}"'
    later = time.time() + 3600
    dates = [email.utils.formatdate(later, usegmt=True), time.asctime(time.gmtime(later))]
    reads = [
        ({"if_match": f"{other}, {tag}"}, 200),
        ({"if_match": f"W/{tag}"}, 412),
        ({"if_match": other}, 412),
        ({"if_none_match": f"{other},W/{tag}"}, 304),
        ({"if_none_match": other, "if_modified_since": dates[0]}, 200),
        ({"if_unmodified_since": "Sunday, 06-Nov-94 08:49:37 GMT"}, 412),
        ({"if_unmodified_since": dates[1]}, 200),
        ({"range": "bytes=1-", "if_range": other}, 200),
        ({"range": "bytes=1-", "if_range": tag}, 206),
    ]
    for headers, due in reads:
        for method in ("GET", "HEAD"):
            status = send(method, "a", **headers).status
            nemesis.claim([147], status == due, f"a {method} with {headers} got {status}")
    copy = {"x_amz_copy_source": f"/{bucket}/source"}
    refusals = [
        {"if_match": f"{other}, {tag}"},
        {"if_match": f"W/{tag}"},
        {"if_match": ""},
        {"if_none_match": "*"},
        {"if_none_match": tag},
        {"if_unmodified_since": "Sun, 06 Nov 1994 08:49:37 GMT"},
    ]
    writes = [
        (it, how | more)
        for how in refusals
        for it, more in [("PUT", {}), ("PUT", copy), ("DELETE", {})]
    ]
    writes += [("PUT", copy | {"x_amz_copy_source_if_none_match": "*"})]
    writes += [("PUT", copy | {"x_amz_copy_source_if_match": f"{other}, {tag}"})]
    writes += [("PUT", {"x_amz_acl": "private"}), ("PUT", copy | {"x_amz_acl": "private"})]
    statement = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject"}
    statement["Resource"] = f"arn:aws:s3:::{bucket}/*"
    send("PUT", "", json.dumps({"Statement": statement}).encode(), query={"policy": ""})
    for method, headers in writes:
        status = send(method, "a", **headers).status
        is_refused = status >= 400 and send("GET", "a").data == b"old"
        if not nemesis.claim([108, 147], is_refused, f"a {method} with {headers} got {status}"):
            send("PUT", "a", b"old")
